package frontend

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// checkFormat lets a call pass at a node that has no cluster yet, since whatever comes next refuses it there.
func (s *Server) checkFormat(ctx context.Context, check func(format uint32) *api.Error) error {
	b := s.backend.Load()
	if b == nil || !version.Gated(b.Host.View().Format) {
		return nil
	}
	if task.Of(ctx).Decline() {
		return declined()
	}
	return b.Gateway.CheckFormat(ctx, check)
}
