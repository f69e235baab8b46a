package frontend

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
)

// alignFeeds finishes a change that may have switched change feeds on, once all their shards have logged it
// (stream.Align). A retry of the change does this again.
func alignFeeds(ctx context.Context, g *gateway.Gateway, req *api.AlterRequest) error {
	var name string
	switch set, finish := req.GetSetChanges(), req.GetFinishRestore(); {
	case set.GetRetention() != nil && set.GetBackup() == 0:
		name = set.Table
	case finish.GetChanges() != nil:
		name = finish.Table
	case req.GetPromote() == nil:
		return nil
	}
	if err := g.Refresh(ctx); err != nil {
		return err
	}
	for _, t := range g.View().Tables() {
		if name != "" && t.Name != name || t.Changes == nil || t.Restoring || t.Dropping {
			continue
		}
		// Any other refusal says that the feed has ended since.
		err := stream.Align(ctx, stream.Privileged(g.Changes), t)
		if errors.Is(err, &api.Error{Code: api.Error_UNAVAILABLE}) || errors.Is(err, &api.Error{Code: api.Error_OVERLOADED}) {
			return err
		}
	}
	return nil
}
