package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func newClusterWithLanes(t *testing.T, nodes, lanes int) *cluster {
	c := newCluster(t, nodes, 3)
	for i := range c.nodes {
		c.nodes[i].Size, c.nodes[i].Lanes = lanes, lanes
	}
	for _, count := range quillmart {
		c.create(count)
	}
	return c
}

// busiestLane returns how many times the mean lane's work the busiest one has.
func (c *cluster) busiestLane(work func(Shard) float64) float64 {
	lanes, all := map[[2]int]float64{}, 0.0
	for _, s := range c.shards[1:] {
		lanes[[2]int{int(s.Preferred), api.LaneOf(s.ID, c.nodes[0].Lanes)}] += work(s)
		all += work(s)
	}
	return slices.Max(slices.Collect(maps.Values(lanes))) * float64(len(c.nodes)*c.nodes[0].Lanes) / all
}

func TestNewTablesAreLedEvenlyByAllLanes(t *testing.T) {
	// These are about the main job's shares of the work, by the first shard of each table and index.
	work := map[uint64]float64{2: 5.0 / 30, 32: 50.0 / 270, 302: 15.0 / 16, 318: 30.0 / 64}
	for _, size := range []struct {
		nodes, lanes int
		most         float64
	}{{3, 5, 1.2}, {3, 6, 1.2}, {9, 2, 1.2}, {6, 6, 1.3}, {12, 6, 1.6}} {
		c := newClusterWithLanes(t, size.nodes, size.lanes)
		c.settle()
		if got := c.busiestLane(func(s Shard) float64 { return work[s.Group] }); got > size.most {
			t.Errorf("of %d nodes with %d lanes, one lane has %.2f times the mean work", size.nodes, size.lanes, got)
		}
	}
}

func TestAHotShardsLaneGivesUpItsOtherLeaderships(t *testing.T) {
	c := newClusterWithLanes(t, 3, 5)
	for i := range c.shards[1:] {
		c.shards[1+i].Load = 100
	}
	c.shards[len(c.shards)-1].Load = 1500
	load := func(s Shard) float64 { return float64(s.Load) }
	before := c.busiestLane(load)
	c.settle()
	if after := c.busiestLane(load); before < 1.45 || after > 1.3 {
		t.Errorf("the busiest lane went from %.2f to %.2f times the mean load", before, after)
	}
}
