package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A base shard waits for no token, but must refuse that of a write to its records which has been lost. The token names one of these:
//
//   - This shard or an ancestor. Their eras tell. A loss always begins an era, so a write of the present one is not lost, even if it is undecided.
//   - One of its children. They write only after its seal, and a barrier has just shown that it has none. So the write is lost.
//   - Another shard that the catalog lists, or a former one. That never had any of these records.
//   - A stranger (topology/former.go). It may have had them in a lost history, unless it is only newer than the node's copy of the catalog.

const askCatalogTimeout = 2 * time.Second

// acceptsTokens must follow a barrier, at a shard that is not sealed. If it returns false, it sees to the request's refusal.
func (r *reads) acceptsTokens(req *shard.Request, tokens []string) bool {
	strangers, err := r.checkTokens(tokens)
	switch {
	case err != nil:
		req.Fail(shard.AsError(err))
	case len(strangers) > 0:
		r.refuseStrangers(req, strangers)
	default:
		return true
	}
	return false
}

func (r *reads) checkTokens(tokens []string) (strangers []api.ShardID, _ error) {
	view := r.term.View()
	demand, err := token.DemandOf(tokens, view, r.table)
	if demand.LaterTable {
		return nil, token.LostTable(r.table.Name)
	} else if len(demand.Positions) == 0 {
		return nil, err
	}
	children := topology.ParentIn(view.Table(r.table.Id), r.id).GetChildren()
	var unlisted []api.ShardID
	for _, at := range demand.Positions {
		var lost bool
		switch ancestor := wire.FindAncestor(r.timelines.Ancestors, at.Shard); {
		case at.Shard == r.id:
			lost = wire.ShardEraOf(r.timelines.Eras, at.LSN) != at.Era
		case ancestor != nil:
			lost = !ancestor.Has(at.Era, at.LSN)
		case view.Shard(at.Shard) == nil:
			unlisted = append(unlisted, at.Shard)
		default:
			lost = topology.Has(children, at.Shard)
		}
		if lost {
			return nil, token.NoSuchWrite(at.Shard)
		}
	}
	// Where nothing was ever lost, a stranger can only be new.
	if len(unlisted) == 0 || view.History().CatalogEra() == 0 && r.eraCount() == 0 {
		return nil, nil
	}
	return view.Strangers(r.table.Id, unlisted), nil
}

// refuseStrangers asks the catalog's leader whether some shards are lost. If they are not, the node is about to hear of them, and the caller tries again.
func (r *reads) refuseStrangers(req *shard.Request, strangers []api.ShardID) {
	view, table := r.term.View(), r.table.Id
	ask := &wire.Request{Op: &wire.Request_Catalog{Catalog: &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: view.Read()}}}}
	r.term.CallFor(req, api.CatalogShard, ask, askCatalogTimeout, func(reply *wire.Reply) {
		if delta := reply.GetCatalog().GetDelta(); delta != nil {
			if lost := view.Reset(delta).Strangers(table, strangers); len(lost) > 0 {
				req.Fail(token.NoSuchWrite(lost[0]))
				return
			}
		}
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "a token names shard %d, of which this node has yet to hear from the catalog; try again", strangers[0]))
	})
}
