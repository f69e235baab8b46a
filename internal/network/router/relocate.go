package router

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Relocate ends a call whose request belongs to another shard by a newer copy of the catalog. The call was started by the copy `before`.
// It returns whether the driver is to start the request again at that shard, instead of passing the call's error on, and what Call.Retry must be then.
//
// A shard that comes of a split or a merge has its parents' results, so a write that is in doubt goes on there as a retry.
// A new table of the same name has none. It may only get a write of which no try can have taken effect.
func (r *Router) Relocate(c *Call, before *topology.View, to *api.Shard) (again, retry bool) {
	if c.ended {
		return false, false
	}
	retry = c.InDoubt()
	r.Abort(c, api.Errorf(api.Error_UNAVAILABLE, "the table was dropped and created again"))
	return !retry || before.Shard(c.Shard).GetTable() == to.Table, retry
}
