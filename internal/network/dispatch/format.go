package dispatch

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// permit keeps a request from being sent while its shard's leader may be too old to understand all of it.
func permit(view *topology.View, req *api.NativeRequest) *api.Error {
	if !version.Gated(view.Format) {
		return nil
	}
	if req.Query.GetInexact() && version.Lacks(view.Format, version.ExactWalks) { // Until then every walk is.
		req.Query = req.Query.CloneVT()
		req.Query.Inexact = false
	}
	return version.Permit(view.Format, req)
}

// CheckFormat applies a check to the cluster's data format. It reads the catalog before it refuses,
// so that a feature works through every node from the moment that the format has risen.
func (d *Dispatcher) CheckFormat(ctx context.Context, check func(format uint32) *api.Error) error {
	refusal := d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) error {
		if refusal := check(view.Format); refusal != nil {
			return refusal
		}
		return nil
	})
	if refusal != nil {
		return refusal
	}
	return nil
}
