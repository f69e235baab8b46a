package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func dropsNames(f fault) bool { return f.name == "drop-cut-off" || f.name == "broken-links" }

// dropCutOff drops a table or an index just after one of its shards has been cut
// off from the catalog, and creates it again as soon as the drop is acknowledged.
func (n *nemesis) dropCutOff() (string, func()) {
	if !n.renewing.CompareAndSwap(false, true) {
		return "", nil
	}
	whole, kind := n.aim.IntN(2) == 0, api.Shard_INDEX
	if whole && n.aim.IntN(3) > 0 {
		kind = api.Shard_BASE
	}
	stop := n.trial.Visit()
	time.Sleep(300 * time.Millisecond)
	shard, side := n.MajorityApart(n.trial.Table, kind)
	did, undo := "cut nothing off", func() {}
	if side != nil {
		n.hold += 5 * time.Second
		did, undo = n.isolate(side...)
		did += fmt.Sprint(", a majority of shard ", shard)
	}
	healed := make(chan struct{})
	n.chores.Go(func() {
		n.complain(n.trial.Renew(context.Background(), whole))
		<-healed
		time.Sleep(500 * time.Millisecond) // What was written on either side must get the chance to be missed.
		stop()
		n.renewing.Store(false)
	})
	what := "the index of table "
	if whole {
		what = "table "
	}
	return did + ", and dropped " + what + n.trial.Table + " to create it again", func() {
		undo()
		close(healed)
	}
}

// MajorityApart finds a shard of a table, or of its index, and a majority of its
// nodes that the catalog can do without. It returns no nodes if there is no such shard.
func (lab *Lab) MajorityApart(table string, kind api.Shard_Kind) (shard api.ShardID, side []int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	whole, _ := lab.Admin().Catalog(ctx) // An old copy will do.
	t := new(topology.View).Apply(whole).TableNamed(table)
	ranges := t.GetRanges()
	if kind == api.Shard_INDEX {
		ranges = topology.IndexNamed(t, workload.TrialIndex).GetRanges()
	}
	catalog := lab.Replicas(api.CatalogShard)
	inCatalog := func(i int) bool { return slices.Contains(catalog, i) }
	for _, s := range lab.status.Shards {
		nodes := lab.replicas(s)
		if len(nodes) == 0 || !slices.ContainsFunc(ranges, func(r *api.Range) bool { return r.Shard == s.Shard.Id }) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(nodes), inCatalog)
		size := len(nodes)/2 + 1
		if 2*(size-len(others)) < len(catalog) {
			return s.Shard.Id, append(others, slices.DeleteFunc(nodes, func(i int) bool { return !inCatalog(i) })...)[:size]
		}
	}
	return 0, nil
}
