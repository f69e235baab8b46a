package frontend

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// An entry is offered to so many other nodes, so that it has as many copies as a record, though one of them is down.
	auditCopies = 3
	// auditCopyTimeout is short, since a change waits for it, and the operator may be mending those very nodes.
	auditCopyTimeout = 300 * time.Millisecond
)

// shareAudit gives entries to other nodes, so that they outlast this one. A node that does not answer goes without.
func (s *Server) shareAudit(topic audit.Topic, entries []*api.AuditEntry) {
	b := s.backend.Load()
	if b == nil {
		return
	}
	req := &wire.AuditCopy{Topic: string(topic), Entries: entries}
	keepers := auditKeepers(b.Host.View().Nodes(), s.Transport.Identity().Node)
	surveyWithin(s.life, s, keepers, auditCopyTimeout, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (struct{}, bool) {
		_, err := peer.KeepAudit(ctx, req)
		return struct{}{}, err == nil
	})
}

// auditKeepers returns the active nodes that follow a node in the order of ids, those of other zones first.
func auditKeepers(nodes []*api.Node, own *api.Node) []*api.Node {
	next := max(slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Id > own.Id }), 0)
	var far, near []*api.Node
	for _, n := range slices.Concat(nodes[next:], nodes[:next]) {
		switch {
		case n.Id == own.Id || n.State != api.Node_ACTIVE:
		case n.Zone != own.Zone:
			far = append(far, n)
		default:
			near = append(near, n)
		}
	}
	all := append(far, near...)
	return all[:min(len(all), auditCopies)]
}

func (p peer) KeepAudit(_ context.Context, req *wire.AuditCopy) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, p.AuditLog.Keep(audit.Topic(req.Topic), req.Entries)
}
