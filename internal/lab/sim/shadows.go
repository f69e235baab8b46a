package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Resharding an index changes no promise, so the history says nothing of it. What can go wrong lies at the
// switch, which is over in a moment. So faults are aimed at that, and clients go on asking the old build.

// unusedShard is an id that no shard has.
const unusedShard api.ShardID = math.MaxUint32

// planIndexReshards has the operator ask for a few within some time. One may come while another is under way.
func (l *workload) planIndexReshards(within time.Duration) {
	l.pretendUntil(l.now + within)
	if !l.shadowing || l.calm {
		return
	}
	if l.hiding {
		l.reshardIndex(l.open, 5)
		l.running++
		l.hideBesideShadow(l.newClient("closer"), l.anyOrder(), l.now+within)
	}
	for range between(l.schedule, 1, 3) {
		l.after(between(l.schedule, 0, within/2), func() {
			if l.stopped {
				return
			}
			x := oneOf(l.schedule, l.indexes...)
			l.reshardIndex(x, uint32(between(l.schedule, 1, 4)))
			l.aimAtSwitch(x, l.now+within)
			if l.chance(30) {
				l.harass()
			}
			if x.Online && l.chance(30) {
				l.after(l.upTo(2*time.Second), func() { l.dropIndex(x) })
			}
		})
	}
}

func (l *workload) reshardIndex(x *shopIndex, shards uint32) {
	l.note("index %s is to have %d shards", x.Name, shards)
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: x.Table, Index: x.Name, Shards: shards}}}, nil)
}

// maybeReshardTrial has a drop of the table whose name is reused, or of its index, meet a shadow.
func (r *reuser) maybeReshardTrial() {
	if x := topology.IndexNamed(r.view.TableNamed(trials), trialIndex); r.shadowing && x != nil && !topology.Dropping(x) && r.chance(70) {
		reshard := &api.Reshard{Table: trials, Index: trialIndex, Shards: x.Definition.Shards%3 + 1}
		r.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: reshard}}, nil)
	}
}

// aimAtSwitch waits for an index's shadow to be ready. It then has one value changed and read without a pause,
// and most often keeps the news of the switch from the leader of that value's old shard.
func (l *workload) aimAtSwitch(x *shopIndex, giveUpAt time.Duration) {
	table := l.view.TableNamed(x.Table)
	old := topology.IndexNamed(table, x.Name)
	if l.stopped || l.healed || l.now > giveUpAt || x != l.byEmail && x != l.open {
		return
	}
	if topology.Shadow(table, old).GetState() != api.Index_READY {
		l.after(20*time.Millisecond, func() { l.aimAtSwitch(x, giveUpAt) })
		return
	}
	id := schema.BucketShard(old.Ranges, must(schema.NewIndex(table, old.Definition).Value(x.value(0).Encode())), 0)
	t := l.truths[id]
	if t == nil || t.term == 0 {
		return
	}
	leader, length := t.leader(), between(l.schedule, 2*time.Second, longest)
	l.faultsUntil = max(l.faultsUntil, l.now+length)
	l.running++
	l.churn(l.newClient("churner"), x, leader.node, l.now+length)
	l.inject(between(l.schedule, 0, time.Second), oneOf(l.schedule,
		func() { leader.machine.deafen(length) }, func() { leader.machine.deafen(length) }, func() { l.cutOffMajority(id) }, l.harass))
}

// hideBesideShadow opens and closes one order until a shadow of the open orders is being built. The order's
// old index shard then goes down for longer than its lease, so that the next close stays hidden while the shadow gets ready.
func (l *workload) hideBesideShadow(c *client, order fields, giveUpAt time.Duration) {
	if l.stopped || l.healed || l.now > giveUpAt {
		l.running--
		return
	}
	set := func(status string, done func()) {
		order["status"] = status
		c.write(l.newWrite(api.WriteRequest_PUT, orders, fields{"id": int64(0)}, maps.Clone(order)), func(*api.WriteReply) { done() })
	}
	set("open", func() {
		table := l.view.TableNamed(orders)
		old := topology.IndexNamed(table, l.open.Name)
		if topology.Shadow(table, old).GetState() == api.Index_BUILDING && !l.healed {
			value := must(schema.NewIndex(table, old.Definition).Value(fields{"merchant": order["merchant"]}.Encode()))
			l.faultsUntil = max(l.faultsUntil, l.now+leasesOver)
			l.silence(schema.BucketShard(old.Ranges, value, 0), leasesOver)
		}
		set("closed", func() { l.after(l.upTo(200*time.Millisecond), func() { l.hideBesideShadow(c, order, giveUpAt) }) })
	})
}

// deafen keeps the catalog's news from a machine.
func (m *machine) deafen(d time.Duration) {
	m.note("for %v: %s hears nothing of the catalog", d, m)
	m.stranded = unusedShard
	m.during(d, func() { m.stranded = 0 })
}

// buildToAsk returns the build that has a name or, as a client with an old copy of the catalog would, the one that had it.
func (c *client) buildToAsk(table *api.Table, name string) *api.Index {
	x := topology.IndexNamed(table, name)
	earlier := topology.Replaced(table, x)
	if at := slices.IndexFunc(earlier, (*api.Index).GetSuperseded); at >= 0 && !c.calm && !c.audit && c.chance(50) {
		return earlier[at]
	}
	return x
}

// reshardCalmly has no fault. Indexes are resharded one after another, and every call must be answered meanwhile.
func (l *workload) reshardCalmly() {
	l.start(time.Second)
	l.sleep(2 * time.Second)
	l.settle("before resharding")
	for range 3 {
		x := oneOf(l.schedule, l.open, l.byEmail)
		named := func() *api.Index { return topology.IndexNamed(l.view.TableNamed(x.Table), x.Name) }
		shards := named().Definition.Shards%4 + 1
		l.reshardIndex(x, shards)
		for end := l.now + settleTimeout; l.err == nil && (named().Definition.Shards != shards || named().WantedShards != 0); {
			if l.mustServe(l.now+time.Second, "an index was resharded"); l.now > end {
				l.fail("index %s is not resharded", x.Name)
			}
		}
	}
}

// superseded reports whether an index has been resharded since a build had its name. A real client then asks again at once.
func (w *world) superseded(x *shopIndex, build *api.Index) bool {
	return build.Definition.Shards != topology.IndexNamed(w.view.TableNamed(x.Table), x.Name).Definition.Shards
}
