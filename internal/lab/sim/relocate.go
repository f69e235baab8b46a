package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
)

// A call whose shard has been split or merged goes on at a child, by the real client's rule. A real
// client hears of that some time after the catalog has decided it, and until then calls the parent.

// home returns the shard at which a call belongs by some view.
func (k *call) home(view *topology.View) api.ShardID {
	return k.homeIn(view.Table(k.view.Shard(k.Shard).GetTable()))
}

func (k *call) homeIn(table *api.Table) api.ShardID {
	switch write, get, scan := k.request.GetWrite(), cmp.Or(k.homeKey, k.request.GetGet()), k.request.GetScan(); {
	case table == nil:
	case write != nil:
		return schema.RecordShard(table, must(schema.WriteKey(table, write)))
	case get != nil:
		return schema.RecordShard(table, must(schema.ExactKey(table, get.Key)))
	case k.request.GetQuery() != nil && k.view.Shard(k.Shard).GetKind() == api.Shard_BASE:
		return partitionShard(table, k.request.GetQuery().Match)
	case scan.GetSpan() != nil:
		if shard, whole := schema.SpanShard(table, scan.Span); whole {
			return shard
		}
	}
	return k.Shard
}

// follow is called before a call starts. Now and then it sends the call to a parent, as an old view would.
func (k *call) follow() {
	c := k.client
	if c.resharding == nil {
		return
	}
	c.resharding.located = append(c.resharding.located, k)
	step := topology.ChildIn(c.view.Table(c.view.Shard(k.Shard).GetTable()), k.Shard)
	if step != nil && c.timeout == 0 && !c.audit && k.request.GetScan() == nil && c.chance(30) {
		table := c.view.Table(c.view.Shard(k.Shard).Table).CloneVT()
		table.Ranges = slices.Clone(step.Parents)
		table.Ranges[0] = &api.Range{Shard: step.Parents[0].Shard}
		k.Shard = k.homeIn(table)
	}
	k.relocateSoon()
}

func (k *call) relocateSoon() {
	if c := k.client; k.home(c.view) != k.Shard {
		late := c.upTo(time.Second)
		if c.audit || c.timeout > 0 {
			late = 0
		}
		c.after(late, k.relocate)
	}
}

func (k *call) relocate() {
	c := k.client
	to := k.home(c.view)
	if to == k.Shard || !slices.Contains(c.resharding.located, k) {
		return
	}
	c.route(func(r *router.Router) {
		k.relocating = true
		again, retry := r.Relocate(&k.Call, k.view, c.view.Shard(to))
		if k.relocating = false; !again {
			c.fail("a call did not follow its record from shard %d to shard %d", k.Shard, to)
			return
		}
		c.stats.Reshards.Relocated++
		k.view, k.reply = c.view, nil
		k.Call = router.Call{Request: k, Shard: to, Timeout: k.deadline - c.now, Margin: margin, Hedge: k.Hedge, Write: k.Write, Retry: retry}
		r.Start(&k.Call, c.now)
	})
}

func (k *call) unfollow() {
	if r := k.client.resharding; r != nil {
		r.located = slices.DeleteFunc(r.located, func(other *call) bool { return other == k })
	}
}
