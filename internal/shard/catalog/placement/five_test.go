package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// checkSpread holds every shard to its number of replicas, and each zone to its part of them.
func (c *cluster) checkSpread(replicas, zones int) {
	c.Helper()
	for _, s := range c.shards {
		inZone := map[string]int{}
		for _, id := range s.Staying {
			inZone[c.nodes[id-1].Zone]++
		}
		distinct := len(slices.Compact(slices.Sorted(slices.Values(s.Staying))))
		if distinct != replicas || len(s.Staying) != replicas || slices.Max(slices.Collect(maps.Values(inZone))) > (replicas+zones-1)/zones || !slices.Contains(s.Staying, s.Preferred) {
			c.Fatalf("badly placed: %+v", s)
		}
	}
}

func (c *cluster) want(replicas int) {
	for i := range c.shards {
		c.shards[i].Replicas = replicas
	}
}

func TestShardsGoToFiveReplicasAndBack(t *testing.T) {
	for _, size := range [][2]int{{5, 1}, {5, 3}, {5, 5}, {9, 3}, {20, 5}, {90, 3}} {
		t.Run(fmt.Sprintf("%d nodes in %d zones", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size[0], size[1], 30, 16)
			c.want(5)
			c.settle()
			c.checkSpread(5, size[1])

			first := api.ShardID(len(c.shards) + 1)
			for _, s := range c.plan().Place(first, 64, 5) {
				s.Group = uint64(first)
				c.shards = append(c.shards, s)
			}
			c.checkSpread(5, size[1])

			c.want(3)
			c.settle()
			c.checkSpread(3, size[1])
			c.checkSafe()
		})
	}
}

func TestANodeThatIsAwayIsNotMadeToLeaveAShardThatNeedsEveryNode(t *testing.T) {
	c := newCluster(t, 5, 1, 8)
	c.nodes[2].Up, c.nodes[2].Emptying = false, true
	held := slices.IndexFunc(c.shards, func(s Shard) bool { return slices.Contains(s.Staying, 3) })
	c.want(5)
	c.settle()
	if s := c.shards[held]; len(s.Staying) != 5 {
		t.Errorf("badly placed: %+v", s)
	}
}
