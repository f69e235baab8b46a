package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAGivenUpNodeIsEitherFilledAgainOrStaysEmptyForGood(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   int
		away    time.Duration
		retired bool
	}{
		"back soon":   {4, awayAfter / 2, false},
		"long away":   {4, 2 * awayAfter, true},
		"much needed": {3, 2 * awayAfter, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOrders(t, c.nodes)
			lost := w.nodes[2]
			lost.stop()
			w.must(w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{3}}}}).Error)
			if w.run(c.away); w.view().Drained(3) != c.retired {
				t.Fatalf("the node is %v", w.view().Node(3))
			}
			lost.start(w.rng.Uint64())
			if w.run(awayAfter); (w.view().CountOn(3) == 0) != c.retired {
				t.Fatalf("after its return it has %d replicas", w.view().CountOn(3))
			}
			if c.retired {
				undrain := &api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: lost.node.Name}}
				w.refused(w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: undrain}}).Error, api.Error_INVALID)
			}
		})
	}
}

func TestANodeThatHasLongBeenAwayIsRetiredUnlessItsZoneIsOut(t *testing.T) {
	t.Parallel()
	for _, wholeZone := range []bool{false, true} {
		w := newWorld(t, 4)
		if wholeZone {
			w.nodes[3].node.Zone = "far"
		}
		w.run(5 * time.Second)
		w.nodes[3].stop()
		if w.run(55 * time.Minute); w.view().Drained(4) {
			t.Fatal("the node is retired within an hour")
		}
		if w.run(10 * time.Minute); w.view().Drained(4) == wholeZone || w.view().Node(4).GivenUp {
			t.Fatalf("the node is %v", w.view().Node(4))
		}
		if !wholeZone {
			undrain := &api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: "n4"}}
			w.refused(w.ask(w.request(undrain)).Error, api.Error_INVALID)
		}
	}
}

func TestTheCatalogHasFiveReplicasWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	has := func(w *world, replicas int) {
		t.Helper()
		if w.run(20 * time.Second); len(w.view().Shard(api.CatalogShard).Members) != replicas {
			t.Fatalf("the catalog is %v", w.view().Shard(api.CatalogShard))
		}
	}
	w := newWorld(t, 6)
	has(w, 3)
	w.join("n7")
	has(w, 5)
	for _, name := range []string{"n7", "n6"} {
		w.do(w.drain(name))
	}
	has(w, 5)
	w.do(w.drain("n5")) // The default refuses no drain.
	has(w, 3)

	w = newWorld(t, 6)
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Replicas: 3}}}))
	w.join("n7")
	has(w, 3)
}

func TestTheCatalogGoesBackToThreeReplicasWhereFiveWouldHoldUpADrainOrCrowdAZone(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		dead  []int
		drain string
	}{{[]int{1, 4}, "n1"}, {[]int{0, 3, 6}, "n1"}, {[]int{1, 2}, ""}} {
		w := newWorld(t, 7)
		w.setZones("abcabca")
		members := func() int { return len(w.view().Shard(api.CatalogShard).Members) }
		w.until("five replicas", func() bool { return members() == 5 })
		for _, i := range c.dead {
			w.nodes[i].stop()
		}
		if w.run(awayAfter + time.Minute); c.drain != "" {
			w.do(w.drain(c.drain))
		}
		if w.run(time.Minute); members() != 3 || c.drain != "" && !w.view().Drained(1) {
			t.Errorf("with the nodes at %v dead, the catalog is %v", c.dead, w.view().Shard(api.CatalogShard))
		}
	}
}
