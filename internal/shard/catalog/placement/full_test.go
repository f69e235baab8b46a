package placement

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestAFullNodeGivesButDoesNotTake(t *testing.T) {
	c := newCluster(t, 4, 1, 30)
	held := func(id api.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(c.shards), func(s Shard) bool { return !slices.Contains(s.Staying, id) }))
	}
	c.settle()
	c.nodes[0].Full = true
	before := held(1)
	c.create(30)
	c.settle()
	if held(1) > before {
		t.Errorf("the full node went from %d replicas to %d", before, held(1))
	}

	for i := range c.nodes {
		c.nodes[i].Full = true
	}
	c.create(3) // It has to go somewhere.
	before = held(2)
	c.addNode("zone0")
	c.settle()
	if held(2) >= before {
		t.Error("a new node took nothing from a full one")
	}
}
