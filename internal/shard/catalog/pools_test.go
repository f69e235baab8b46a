package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// strays counts the replicas of index shards on other nodes, and those of other shards on index nodes.
func (w *world) strays() (index, other int) {
	for _, s := range w.view().Shards() {
		for _, m := range s.Members {
			switch onIndexNode := w.view().Node(m.Node).IndexNode; {
			case s.Kind == api.Shard_INDEX && !onIndexNode:
				index++
			case s.Kind != api.Shard_INDEX && onIndexNode:
				other++
			}
		}
	}
	return index, other
}

func TestIndexNodesHoldAllIndexesWhileThereAreEnoughOfThem(t *testing.T) {
	w := worldWithIndex(t, false)
	expect := func(when string, apart bool) {
		t.Helper()
		w.rest()
		if index, other := w.strays(); (index == 0) != apart || other > 0 {
			t.Fatalf("%s, %d replicas of indexes and %d others are on the wrong sort of node", when, index, other)
		}
	}
	first := w.join("index1")
	w.join("index2")
	expect("with two index nodes", false)
	w.join("index3")
	expect("with three", true)

	first.stop()
	w.until("away", func() bool { return w.view().Node(first.node.Id).State == api.Node_AWAY })
	expect("with one of them away", false)
	first.restart()
	expect("after its return", true)

	w.do(w.dropIndex())
	w.do(w.createIndex(true))
	w.settlesAt("READY")
	if index, other := w.strays(); index+other > 0 {
		t.Errorf("a new index began with %d replicas elsewhere", index)
	}
}

// withIndexNodes has so many ordinary nodes and then some index nodes, each in the zone of one letter.
func withIndexNodes(t *testing.T, ordinary int, zones string) *world {
	w := newWorld(t, ordinary)
	for i := range len(zones) - ordinary {
		w.join(fmt.Sprint("index", i))
	}
	w.setZones(zones)
	return w
}

func TestIndexNodesAreNotUsedAloneIfOneZoneWouldHaveMostReplicas(t *testing.T) {
	w := withIndexNodes(t, 5, "aabbc"+"aaabc")
	create := w.createTable("orders", 4)
	create.GetAlter().GetCreateTable().Replicas = 5
	w.do(create)
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	if w.run(5 * time.Second); len(zoneProblems(w.view())) > 0 {
		t.Error(zoneProblems(w.view()))
	}
}

func TestAnIndexIsFoundedWithoutAnAbsentIndexNode(t *testing.T) {
	w := withIndexNodes(t, 3, "abc"+"abc")
	w.do(w.createTable("orders", 4))
	w.machine.options.AbsentAfter = time.Second
	absent := w.nodes[5]
	absent.stop()
	w.until("its absence", func() bool { return !w.leader.(*leader).roll.heard.up(absent.node.Id) })
	w.do(w.createIndex(false))
	w.until("the index's shards", func() bool { return len(w.named().Ranges) > 0 })
	for _, r := range w.named().Ranges {
		s := w.view().Shard(r.Shard)
		at := slices.IndexFunc(s.Founders, func(m *api.Member) bool { return m.Node == absent.node.Id })
		if len(s.Founders) != 3 || at < 0 || s.AbsentFounder != s.Founders[at].Replica {
			t.Errorf("the shard is %v", s)
		}
	}
}

func TestIndexNodesAreNotChargedForBaseShards(t *testing.T) {
	w := withIndexNodes(t, 3, "abc"+"abc")
	for _, n := range w.nodes {
		if n.memoryBytes = 1 << 30; n.node.IndexNode {
			n.memoryBytes = 64 << 20
		}
		n.restart()
	}
	w.run(2 * time.Second)
	w.must(w.ask(w.createTable("orders", 400)).Error)
	w.must(w.indexOrders("x", 16))
	w.refused(w.indexOrders("y", 200), api.Error_INVALID)
}
