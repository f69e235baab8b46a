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

// The format of a client's copy may be long out of date, since nothing refuses a request for being old-fashioned.
// So whoever would do without a feature, and answer worse for that, reads the catalog first.

// refreshIfLacking returns nil once the copy has a feature, or all changes that were made before the call.
func (d *Dispatcher) refreshIfLacking(ctx context.Context, f version.Feature) error {
	deadline := d.Deadline(ctx, time.Now())
	for version.Lacks(d.View().Format, f) {
		err := d.awaitRefresh(ctx, deadline)
		if err == nil {
			break
		}
		if asError(err).Code != api.Error_UNAVAILABLE || ctx.Err() != nil || d.crew.Life.Err() != nil || !time.Now().Before(deadline) {
			return WithCause(ctx, asError(err))
		}
	}
	return nil
}

// wouldLoseInexact reports whether permit would take that option from a query which needs it.
func (d *Dispatcher) wouldLoseInexact(req *api.QueryRequest) bool {
	return req.Inexact && req.Cursor != "" && version.Lacks(d.View().Format, version.ExactWalks)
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
