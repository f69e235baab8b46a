package frontend

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// require refuses a kind of call that data format 3 lacks, until the cluster's data format has risen. This node
// could serve some of them sooner, but an application would then work through some nodes and fail through others.
func (s *Server) require(ctx context.Context, feature string) error {
	return s.checkFormat(ctx, func(format uint32) *api.Error { return version.Require(format, version.Format4, feature) })
}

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
