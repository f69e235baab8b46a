package replica

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// checkFormat refuses a client's request that uses what the cluster's data format lacks. Our own clients do not send
// one, but any program may speak the native protocol, and a write of that kind would stop the older followers.
func (r *replica) checkFormat(req *wire.Request) *api.Error {
	if !req.Writes() && req.GetTransactGet() == nil && req.GetScan() == nil && req.GetQuery() == nil && !req.Bulk() {
		return nil
	}
	view := r.set.View()
	refusal := version.Permit(view.Format, req)
	if refusal != nil && req.CatalogVersion > view.Version {
		return NotLeader(r.shard, 0) // The client may have heard first that the format has risen. It will ask again.
	}
	return refusal
}
