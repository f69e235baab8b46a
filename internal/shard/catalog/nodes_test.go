package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (w *world) drain(name string) *wire.CatalogRequest {
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: name}})
}

// rest waits until the catalog has stopped changing, and checks that every
// shard is whole and that every running node has it all, on disk too.
func (w *world) rest() {
	w.Helper()
	version, since := uint64(0), w.now
	w.until("rest", func() bool {
		if w.view().Version != version {
			version, since = w.view().Version, w.now
		}
		return w.now-since > 2*abandonAfter
	})
	for _, s := range w.view().Shards() {
		if len(s.Members) != s.WantedReplicas() || len(s.Joining) > 0 || slices.ContainsFunc(s.Members, (*api.Member).GetLeaving) || member(s, s.PreferredLeader) == nil {
			w.Fatalf("not at rest: %v", s)
		}
	}
	whole := w.view().Whole()
	for _, n := range w.nodes {
		if n.agent != nil && (!n.view.Whole().EqualVT(whole) || !n.saved.EqualVT(whole)) {
			w.Fatalf("node %s has another catalog", n.node.Name)
		}
	}
}

func (w *world) holds(node api.NodeID, least, most int) {
	w.Helper()
	if n := w.view().CountOn(node); n < least || n > most {
		w.Errorf("node %d has %d replicas, want %d to %d", node, n, least, most)
	}
}

func TestGenesisSpreadsTheCatalogOverZones(t *testing.T) {
	var founders []*api.Node
	for _, zone := range []string{"a", "a", "b", "b", "c"} {
		founders = append(founders, &api.Node{Zone: zone})
	}
	s := Genesis(1, founders, []uint64{11, 12, 13, 14, 15}).Shards[0]
	if len(s.Members) != 3 || member(s, 1) == nil || member(s, 3) == nil || member(s, 5).GetIncarnation() != 15 {
		t.Errorf("members: %v", s.Members)
	}
}

func TestAwayNodeIsRebuiltAndRefilled(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.nodes[1].stop()
	w.run(awayAfter - time.Second)
	w.hasProblem("Down: node n2.")
	if w.view().Node(2).State != api.Node_ACTIVE {
		t.Error("the node was taken to be away too soon")
	}
	w.failOver()
	w.until("away", func() bool { return w.view().Node(2).State == api.Node_AWAY })
	w.rest()
	w.holds(2, 0, 0)
	w.nodes[1].restart()
	w.rest()
	w.holds(2, 9, 10)
	if problems := w.status().Problems; len(problems) > 0 {
		t.Errorf("problems: %q", problems)
	}
}

func TestADeadNodeIsAwayThoughTheCatalogKeepsChangingLeaders(t *testing.T) {
	const term = awayAfter / 4
	w := worldWithOrders(t, 4)
	// The second absence counts from its own start.
	for range 2 {
		w.nodes[1].stop()
		var waited time.Duration
		for ; w.view().Node(2).State != api.Node_AWAY && waited <= 2*awayAfter; waited += shard.TickInterval {
			if waited%term == 0 {
				w.failOver()
			}
			w.run(shard.TickInterval)
		}
		if waited < awayAfter || waited > 2*awayAfter {
			t.Fatalf("after %v the node is %v", waited, w.view().Node(2).State)
		}
		w.nodes[1].restart()
		w.rest()
	}
}

func TestEmptyDiskTakesOverInAClusterOfThree(t *testing.T) {
	w := worldWithOrders(t, 3)
	old := w.nodes[2]
	old.stop()
	w.join("n3")
	late := w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_Join{Join: &wire.Join{Node: old.node}}})
	w.refused(late.Error, api.Error_FORBIDDEN)
	w.rest()
	if w.holds(4, 13, 13); w.view().Node(3) != nil {
		t.Error("the old store is still listed")
	}
	old.restart()
	w.until("the old disk is turned away", func() bool { return old.expelled })
}

// A revocation does not wait for a store that was replaced, so that must know of its absence if it returns.
func TestAStoreIsNotReplacedUntilItHasBeenLongAbsent(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.nodes[2].stop()
	join := &wire.CatalogRequest{Op: &wire.CatalogRequest_Join{Join: &wire.Join{Node: w.describe("n3"), Run: 1}}}
	for range api.GiveUpWatch / time.Second {
		w.refused(w.ask(join).Error, api.Error_UNAVAILABLE)
		w.run(time.Second)
	}
	w.run(2 * time.Second)
	w.must(w.ask(join).Error)
}

// After a restore a shard may be waiting for a node that no longer holds it, and would go on once the catalog forgot that store.
func TestAFormerHolderOfAShardWithoutALeaderIsNotReplacedOrForgotten(t *testing.T) {
	for _, replacedBefore := range []bool{false, true} {
		w := worldWithOrders(t, 7)
		old := w.nodes[6]
		w.do(w.drain("n7"))
		w.rest()
		shards := w.view().Shards()
		s := shards[slices.IndexFunc(shards, func(s *api.Shard) bool { return len(s.Removals) > 0 && member(s, 1) == nil })]
		old.stop()
		w.run(w.machine.options.ReplaceAfter)
		join := &wire.CatalogRequest{Op: &wire.CatalogRequest_Join{Join: &wire.Join{Node: w.describe("n7"), Run: 1}}}
		for _, m := range s.Members {
			w.nodes[m.Node-1].stop()
		}
		if replacedBefore { // Its other replicas have only now been rebuilt.
			w.leader.(*leader).change(func(e *edit) { e.node(old.node.Id).State = api.Node_REPLACED })
		}
		for range 2 * downAfter / time.Second { // At first the catalog still has the dead leader's report.
			if !replacedBefore {
				w.refused(w.ask(join).Error, api.Error_UNAVAILABLE)
			}
			if w.run(time.Second); w.view().Node(old.node.Id) == nil {
				t.Fatal("the store is forgotten")
			}
		}
		for _, m := range s.Members {
			w.nodes[m.Node-1].restart()
		}
		w.run(time.Second)
		w.join("n7")
		w.until("the store is forgotten", func() bool { return w.view().Node(old.node.Id) == nil })
	}
}

func TestAStoreThatReturnsTakesItsNameBack(t *testing.T) {
	w := worldWithOrders(t, 3)
	old := w.nodes[2]
	old.stop()
	w.join("n3").stop()
	old.restart()
	w.until("the old store is active", func() bool { return w.view().Node(3).GetState() == api.Node_ACTIVE })
	if old.expelled || current(w.view().Node(4)) {
		t.Errorf("got nodes %v", w.view().Nodes())
	}
}

func TestJoinIsIdempotentAndGuardsNames(t *testing.T) {
	w := newWorld(t, 3)
	join := &wire.CatalogRequest{Op: &wire.CatalogRequest_Join{Join: &wire.Join{Node: w.nodes[1].node}}}
	if id := w.ask(join).GetCatalog().GetNode(); id != 2 {
		t.Errorf("the same store is now node %d", id)
	}
	join.GetJoin().Node = w.describe("n2")
	join.GetJoin().Node.Address = "elsewhere:7100"
	w.refused(w.ask(join).Error, api.Error_UNAVAILABLE)
}

func TestNodeSaysThatItHasMoved(t *testing.T) {
	w := newWorld(t, 3)
	w.nodes[1].node.Address = "elsewhere:7100"
	w.nodes[1].restart()
	w.until("the others know", func() bool { return w.nodes[2].view.Node(2).Address == "elsewhere:7100" })
}

func TestDrainEmptiesEvenTheCatalogsNode(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.refused(w.ask(w.drain("n1")).Error, api.Error_INVALID)
	w.refused(w.ask(w.drain("n9")).Error, api.Error_NOT_FOUND)
	w.join("n4")
	w.do(w.drain("n1"))
	w.rest()
	w.holds(1, 0, 0)
	w.nodes[0].stop()
	if w.run(2 * awayAfter); len(w.status().Problems) > 0 {
		t.Errorf("a drained node is missed: %q", w.status().Problems)
	}
}

func TestTableMadeWithANodeDownStillHasThreeReplicas(t *testing.T) {
	w := newWorld(t, 3)
	w.nodes[2].stop()
	w.run(downAfter)
	w.do(w.createTable("orders", 12))
	w.holds(3, 13, 13)
	w.hasProblem("Too few healthy replicas of 13 shards")
	w.nodes[2].restart()
	w.rest()
}

func TestJoinerThatDiesIsReplaced(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.rest()
	joiner := w.join("n5")
	joiner.stop()
	w.until("a move", func() bool { return w.view().CountOn(5) > 0 })
	w.failOver()
	w.rest()
	w.holds(5, 0, 0)
}

func TestJoinerThatRestartsIsAddedAfresh(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.nodes[2].stop()
	joiner := w.join("n3")
	// A replica assigned to an earlier run never catches up.
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if m := member(s, 4); m != nil && m.Incarnation != 77 {
			if r.SettledVersion = 0; m.Leaving {
				r.Removed = []api.ReplicaID{m.Replica}
			}
		}
	}
	w.until("a move", func() bool { return w.view().CountOn(4) > 0 })
	joiner.start(77)
	w.rest()
	w.holds(4, 13, 13)
}

// With three nodes, a member that is leaving a drained one has nowhere to go, so its shard never settles.
func TestShardsThatCannotSettleDoNotHoldUpRepair(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		r.SettledVersion = 0
		if member(s, 4) != nil {
			r.Removed, r.Joined = []api.ReplicaID{member(s, 3).GetReplica()}, s.Joining
		}
	}
	w.leader.(*leader).change(func(e *edit) {
		e.node(1).State = api.Node_DRAINING
		for _, s := range w.view().Shards() {
			leave(e.shard(s.Id), 1)
		}
	})
	w.nodes[2].stop()
	w.join("n3")
	w.until("every shard is repaired", func() bool { return w.view().Node(3) == nil })
}

func TestARecallThatComesTooLateEndsInANewReplica(t *testing.T) {
	w := worldWithOrders(t, 3)
	id := w.orders().Ranges[0].Shard
	old := member(w.view().Shard(id), 1).Replica
	w.leader.(*leader).change(func(e *edit) { leave(e.shard(id), 1) })
	w.until("the recall", func() bool { return member(w.view().Shard(id), 1).GetRecalled() })
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == id {
			r.Removed = []api.ReplicaID{old}
		}
	}
	w.rest()
	if member(w.view().Shard(id), 1).Replica == old {
		t.Error("the catalog counts on a replica that its shard has removed")
	}
}

func TestNodeThatIsFarBehindGetsTheWholeCatalog(t *testing.T) {
	w := newWorld(t, 5)
	w.nodes[4].stop()
	w.run(downAfter)
	for range 3 {
		w.do(w.createTable("orders", 4096))
		w.do(w.dropTable("orders"))
	}
	if len(w.machine.touches) > maxTouches || w.machine.since(1).Since != 0 {
		t.Errorf("%d changes are remembered", len(w.machine.touches))
	}
	w.nodes[4].restart()
	w.rest()
}

func TestUnrulyNetworkAndFailoversEndInOrder(t *testing.T) {
	history := func() *api.Delta {
		w := worldWithOrders(t, 6)
		w.unruly = true
		for i := range 40 {
			switch n := w.nodes[1+w.rng.IntN(len(w.nodes)-1)]; w.rng.IntN(5) {
			case 0:
				w.join(fmt.Sprint("new", i))
			case 1:
				w.send(w.createTable(fmt.Sprint("t", i), 5))
			case 2:
				w.failOver()
			case 3:
				n.stop()
				w.run(time.Duration(w.rng.Int64N(int64(2 * awayAfter))))
				fallthrough
			default:
				n.restart()
			}
			w.run(time.Duration(w.rng.Int64N(int64(time.Second))))
		}
		w.unruly = false
		w.rest()
		if problems := w.status().Problems; len(problems) > 0 {
			t.Errorf("problems: %q", problems)
		}
		return w.view().Whole()
	}
	if !history().EqualVT(history()) {
		t.Error("one seed gave two histories")
	}
}

func TestIdleNodeCostsOneSmallCallASecond(t *testing.T) {
	const nodes, seconds = 900, 5
	w := newWorld(t, nodes)
	w.do(w.createTable("orders", 400))
	w.run(2 * time.Second)
	w.heartbeats, w.bytes = 0, 0
	w.run(seconds * time.Second)
	t.Logf("%d heartbeats a second, of %d bytes", w.heartbeats/seconds, w.bytes/w.heartbeats)
	if w.heartbeats > nodes*seconds*5/4 || w.bytes > 64*w.heartbeats {
		t.Errorf("%d heartbeats, of %d bytes in all", w.heartbeats, w.bytes)
	}
}

func TestStatusWithoutTheCatalogSaysWhoIsAwaited(t *testing.T) {
	view := new(topology.View).Apply(Genesis(1, []*api.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, []uint64{1, 2, 3}))
	waiting := Heard{Replicas: 1, Reports: []*wire.Report{{Shard: api.CatalogShard, WaitingFor: []api.NodeID{2}}}}
	status := Status(view, false, map[api.NodeID]Heard{1: waiting, 3: waiting})
	if got := status.Shards[0].WaitingFor; !slices.Equal(got, []api.NodeID{2}) || len(status.Problems) != 4 {
		t.Errorf("waiting for %v, with problems %q", got, status.Problems)
	}
}

// BenchmarkAt900Nodes shows what the catalog's leader, and each holder of a copy, pay for ten times the shards.
func BenchmarkAt900Nodes(b *testing.B) {
	for _, shards := range []uint32{300, 3000} {
		w := newWorld(b, 900)
		w.do(w.createTable("orders", shards))
		w.do(w.createIndex(false))
		w.run(2 * time.Second)
		view := w.view()
		whole := wire.Encode(view.Whole())
		b.Run(fmt.Sprint("leader's tick/", shards), func(b *testing.B) {
			timed := &timedLeader{Leader: w.leader}
			for w.leader = timed; b.Loop(); {
				w.run(shard.TickInterval)
			}
			b.ReportMetric(float64(timed.took.Nanoseconds())/float64(b.N), "ns/op")
		})
		b.Run(fmt.Sprint("first copy/", shards), func(b *testing.B) {
			for b.Loop() {
				new(topology.View).Apply(decode[api.Delta](whole))
			}
			b.ReportMetric(float64(len(whole)), "bytes")
		})
		b.Run(fmt.Sprint("one shard changes/", shards), func(b *testing.B) {
			delta := &api.Delta{Since: view.Version, Version: view.Version + 1, Shards: view.Shards()[1:2]}
			for b.Loop() {
				view.Apply(delta)
			}
		})
	}
}

// timedLeader keeps the time of its ticks apart from the agents'.
type timedLeader struct {
	shard.Leader
	took time.Duration
}

func (l *timedLeader) Tick() {
	began := time.Now()
	l.Leader.Tick()
	l.took += time.Since(began)
}
