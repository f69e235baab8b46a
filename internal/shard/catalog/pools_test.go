package catalog

import (
	"testing"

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
