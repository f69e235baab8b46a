package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func (c *cluster) loads() map[api.NodeID]int {
	loads := map[api.NodeID]int{}
	for _, s := range c.shards {
		loads[s.Preferred] += s.Load
	}
	return loads
}

func TestAHotShardsNodeGivesUpItsOtherLeaderships(t *testing.T) {
	c := newCluster(t, 27, 3, quillmart...)
	for i := range c.shards[1:] {
		c.shards[1+i].Load = 100
	}
	if changes := c.plan().Changes(); len(changes) > 0 {
		t.Fatalf("changes for an even load: %+v", changes)
	}
	first := &c.shards[len(c.shards)-1]
	second := &c.shards[1+slices.IndexFunc(c.shards[1:], func(s Shard) bool { return s.Preferred == first.Preferred })]
	first.Load, second.Load = 2500, 2500
	if copies := c.settle(); copies > 0 {
		t.Errorf("%d copies", copies)
	}
	if first.Preferred == second.Preferred {
		t.Error("one node leads both hot shards")
	}
	// The three have 9,000 between them.
	for _, id := range first.Staying {
		if load := c.loads()[id]; load > 3300 {
			t.Errorf("node %d has a load of %d", id, load)
		}
	}
}

func TestNodesHoldAndLeadInProportionToTheirSize(t *testing.T) {
	for _, load := range []int{0, 100} {
		c := newCluster(t, 9, 3)
		for i := range c.nodes {
			c.nodes[i].Size = 1 + i/6*3
		}
		for _, count := range append([]int{1, 1, 1, 1, 1, 1}, quillmart...) {
			c.create(count)
		}
		c.checkLinks("with one large copyset", 2)
		for i := range c.shards[1:] {
			c.shards[1+i].Load = load
		}
		c.nodes[0].Size, c.nodes[8].Size = 2, 0
		c.settle()
		replicas, leaders := c.tally()
		for _, ids := range [][3]api.NodeID{{1, 4, 2}, {7, 4, 4}, {8, 5, 4}, {9, 6, 1}} {
			if ratio := float64(replicas[0][ids[0]]) / float64(replicas[0][ids[1]]) / float64(ids[2]); ratio < 0.9 || ratio > 1.1 {
				t.Errorf("replicas: %v", replicas[0])
			}
		}
		if leaders[0][7] < 3*leaders[0][4] {
			t.Errorf("with a load of %d, leaders: %v", load, leaders[0])
		}
	}
}

func TestAnyLoadsAndSizesSettle(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			c := newCluster(t, 5+rng.IntN(20), 1+rng.IntN(5), 1+rng.IntN(60), 1+rng.IntN(20), 1+rng.IntN(20))
			for i := range c.nodes {
				c.nodes[i].Size = rng.IntN(MaxSize + 1)
			}
			for i, s := range c.shards[1:] {
				if s.Group != c.shards[1].Group {
					c.shards[1+i].Load = 10_000 / (1 + rng.IntN(100))
				} else if seed%2 == 0 {
					c.shards[1+i].Replicas = 5
				}
			}
			c.settle()
		})
	}
}

// An eighth of a very small load rounds to nothing, which must not make it worth handing over.
func TestTheSmallestLoadsSettle(t *testing.T) {
	for size := 1; size <= MaxSize; size++ {
		for load := 1; load <= slackOneIn; load++ {
			c := newCluster(t, 3, 3, 1, 1)
			for i := range c.nodes {
				c.nodes[i].Size = size
			}
			c.shards[1].Load, c.shards[2].Load = 1000, load
			c.settle()
		}
	}
}

func TestAShareInProportionWeighsTheSameAtEverySize(t *testing.T) {
	var smallest, n node
	smallest.Size = 1
	for n.Size = 1; n.Size <= MaxSize; n.Size++ {
		if got, want := n.weigh(n.Size), smallest.weigh(1); got != want {
			t.Errorf("at size %d it weighs %d, not %d", n.Size, got, want)
		}
	}
}
