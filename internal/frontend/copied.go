package frontend

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
)

// refuseIfCopied keeps a give-up from a node whose own directory is a copy that has yet to catch up.
func (s *Server) refuseIfCopied(b *Backend) error {
	if b.OtherHistories == nil {
		return nil
	}
	self := map[api.NodeID]catalog.Heard{s.Transport.Identity().Node.GetId(): {OtherHistories: b.OtherHistories()}}
	return catalog.RefuseCopies(b.Host.View(), self)
}
