package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// quillmart is the shard counts of the main job's tables and indexes.
var quillmart = []int{30, 270, 16, 64}

// cluster carries out a plan's changes, each round's at once.
type cluster struct {
	testing.TB
	nodes  []Node
	shards []Shard
	copies int
}

func newCluster(t testing.TB, nodes, zones int, groups ...int) *cluster {
	c := &cluster{TB: t}
	for i := range nodes {
		c.addNode(fmt.Sprint("zone", i%zones))
	}
	c.shards = []Shard{{ID: 1, Staying: []api.NodeID{1, 2, 3}[:min(nodes, 3)], Preferred: 1}}
	for _, count := range groups {
		c.create(count)
	}
	return c
}

func (c *cluster) addNode(zone string) {
	c.nodes = append(c.nodes, Node{ID: api.NodeID(len(c.nodes) + 1), Zone: zone, Up: true})
}

func (c *cluster) plan() *Plan {
	for i := range c.shards {
		s := &c.shards[i]
		s.Leader, s.Healthy = 0, 0
		for _, id := range s.Staying {
			if c.nodes[id-1].Up {
				s.Healthy++
				if s.Leader != s.Preferred {
					s.Leader = id
				}
			}
		}
		if s.Healthy <= len(s.Staying)/2 {
			s.Leader = 0
		}
	}
	return New(c.nodes, c.shards)
}

func (c *cluster) create(count int) {
	first := api.ShardID(len(c.shards) + 1)
	for _, s := range c.plan().Place(first, count, Replicas) {
		s.Group = uint64(first)
		c.shards = append(c.shards, s)
	}
}

// settle returns how many replicas were copied before the changes ran out.
func (c *cluster) settle() int {
	c.Helper()
	before := c.copies
	for range 5000 {
		changes := c.plan().Changes()
		if len(changes) == 0 {
			return c.copies - before
		}
		c.apply(changes)
	}
	c.Fatal("the changes never end")
	return 0
}

func (c *cluster) apply(changes []Change) {
	c.Helper()
	received, all := map[api.NodeID]int{}, 0
	for _, change := range changes {
		s := &c.shards[change.Shard-1]
		if to := change.Add; to != 0 {
			if n := c.nodes[to-1]; !n.Up || n.Emptying || slices.Contains(s.Staying, to) || s.Leader == 0 {
				c.Fatalf("%+v cannot be done to %+v", change, s)
			}
			s.Staying = append(slices.DeleteFunc(s.Staying, func(id api.NodeID) bool { return id == change.Remove }), to)
			received[to]++
			if all++; received[to] > repairsPerSize*c.largestSize() || all > copiesInAll {
				c.Fatalf("too many copies at once: %v", received)
			}
		}
		if change.Add == 0 {
			s.Staying = slices.DeleteFunc(s.Staying, func(id api.NodeID) bool { return id == change.Remove })
		}
		if change.Preferred != 0 {
			s.Preferred = change.Preferred
		}
	}
	c.copies += all
}

// gap returns how far apart the fullest and the emptiest node of any one zone are.
func (c *cluster) gap(count map[api.NodeID]int, byZone bool) (gap int) {
	zones := map[string][]int{}
	for _, n := range c.nodes {
		if !byZone {
			n.Zone = ""
		}
		if reserved := len(c.nodes) > reserveAbove && slices.Contains(c.shards[0].Staying, n.ID); !n.Emptying && !reserved {
			zones[n.Zone] = append(zones[n.Zone], count[n.ID])
		}
	}
	for _, counts := range zones {
		gap = max(gap, slices.Max(counts)-slices.Min(counts))
	}
	return gap
}

// tally counts replicas and leaders by group and node. Group 0 is all but the catalog.
func (c *cluster) tally() (replicas, leaders map[uint64]map[api.NodeID]int) {
	replicas, leaders = map[uint64]map[api.NodeID]int{}, map[uint64]map[api.NodeID]int{}
	for _, s := range c.shards[1:] {
		for _, g := range []uint64{0, s.Group} {
			if replicas[g] == nil {
				replicas[g], leaders[g] = map[api.NodeID]int{}, map[api.NodeID]int{}
			}
			leaders[g][s.Preferred]++
			for _, id := range s.Staying {
				replicas[g][id]++
			}
		}
	}
	return replicas, leaders
}

// checkSafe holds every shard to the rules, and the replicas to being even in each zone.
func (c *cluster) checkSafe() {
	c.Helper()
	zones, nodes := map[string]bool{}, 0
	for _, n := range c.nodes {
		if !n.Emptying {
			zones[n.Zone] = true
			nodes++
		}
	}
	for _, s := range c.shards {
		used, distinct := map[string]bool{}, map[api.NodeID]bool{}
		for _, id := range s.Staying {
			if !c.nodes[id-1].Emptying {
				used[c.nodes[id-1].Zone], distinct[id] = true, true
			}
		}
		if len(s.Staying) != min(nodes, Replicas) || len(distinct) != len(s.Staying) || len(used) != min(len(zones), Replicas) || !distinct[s.Preferred] {
			c.Fatalf("badly placed: %+v", s)
		}
	}
	replicas, _ := c.tally()
	for g, count := range replicas {
		if gap := c.gap(count, true); gap > 1 && g != 0 || gap > 1+catalogWeight {
			c.Errorf("replicas of group %d are %d apart", g, gap)
		}
	}
}

// checkEven also holds leaders to being even, which zones of unlike sizes may prevent.
func (c *cluster) checkEven() {
	c.Helper()
	c.checkSafe()
	_, leaders := c.tally()
	for g, count := range leaders {
		if gap := c.gap(count, false); gap > 1 && g != 0 || gap > 2 {
			c.Errorf("leaders of group %d are %d apart", g, gap)
		}
	}
}

func eachSize(t *testing.T, test func(*cluster)) {
	for _, size := range [][2]int{{3, 1}, {3, 3}, {4, 1}, {4, 2}, {9, 1}, {9, 3}, {20, 5}, {300, 3}, {900, 1}, {900, 3}} {
		t.Run(fmt.Sprintf("%d nodes in %d zones", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			test(newCluster(t, size[0], size[1], quillmart...))
		})
	}
}

func TestNewShardsNeedNoMoves(t *testing.T) {
	eachSize(t, func(c *cluster) {
		c.checkEven()
		if changes := c.plan().Changes(); len(changes) > 0 {
			c.Errorf("changes straight after placing: %+v", changes)
		}
	})
}

func TestNewNodeTakesItsShareAndLittleMore(t *testing.T) {
	eachSize(t, func(c *cluster) {
		c.addNode("zone0")
		copies := c.settle()
		c.checkSafe()
		replicas, _ := c.tally()
		share := replicas[0][api.NodeID(len(c.nodes))]
		c.Logf("%d copies for a share of %d", copies, share)
		limit := share + share/5 + 2
		if len(c.nodes) == 21 {
			limit += 5 * share / 2 // It completes a copyset, so the shards of two nodes that were left over are gathered too.
		}
		if share == 0 || copies > limit {
			c.Errorf("%d copies for a share of %d", copies, share)
		}
	})
}

func TestLostNodeIsRebuiltOnceAndRefilledOnItsReturn(t *testing.T) {
	eachSize(t, func(c *cluster) {
		replicas, _ := c.tally()
		held := replicas[0][2] + 1
		if len(c.nodes) > reserveAbove {
			held += len(c.shards) * Replicas / len(c.nodes) // The catalog's next node is emptied.
		}
		c.nodes[1].Up = false
		if changes := c.plan().Changes(); len(changes) > 0 {
			c.Errorf("changes for a node that is only down: %+v", changes)
		}
		c.nodes[1].Emptying = true
		copies := c.settle()
		c.Logf("%d copies for %d lost replicas", copies, held)
		if len(c.nodes) > Replicas {
			c.checkSafe()
		}
		limit := held + held/5 + 2
		if zones := c.plan().zones; len(c.nodes) == 9 && zones == 1 || zones == 5 {
			// The node's two fellows have its shards already, so they must take their part of the extra load from others.
			limit += 9
		}
		if copies > limit {
			c.Errorf("%d copies for %d lost replicas", copies, held)
		}
		c.nodes[1].Up, c.nodes[1].Emptying = true, false
		c.settle()
		c.checkEven()
	})
}

func TestLargeClusterSparesTheCatalogAndLeadsOneShardANode(t *testing.T) {
	c := newCluster(t, 900, 3, quillmart...)
	replicas, leaders := c.tally()
	if most := slices.Max(slices.Collect(maps.Values(leaders[0]))); most > 1 {
		t.Errorf("a node leads %d shards", most)
	}
	for _, id := range c.shards[0].Staying {
		if replicas[0][id] > 0 {
			t.Errorf("the catalog's node %d has %d other replicas", id, replicas[0][id])
		}
	}
}

func TestTheCatalogsNodesAreEmptiedWhenTheClusterGrowsLarge(t *testing.T) {
	c := newCluster(t, 30, 3, quillmart...)
	for i := range 70 {
		c.addNode(fmt.Sprint("zone", i%3))
	}
	c.settle()
	c.checkEven()
	replicas, _ := c.tally()
	for _, id := range c.shards[0].Staying {
		if replicas[0][id] > 0 {
			t.Errorf("the catalog's node %d has %d other replicas", id, replicas[0][id])
		}
	}
}

func TestSmallClusterGrowsToThreeReplicas(t *testing.T) {
	c := newCluster(t, 1, 1, 8)
	for range 3 {
		c.addNode("zone0")
		c.settle()
		c.checkEven()
	}
}

func TestShardWithoutLeaderIsLeftAlone(t *testing.T) {
	c := newCluster(t, 5, 1)
	c.nodes[1], c.nodes[2] = Node{ID: 2, Emptying: true}, Node{ID: 3, Emptying: true}
	if copies := c.settle(); copies != 0 {
		t.Errorf("%d copies of a shard with no majority", copies)
	}
}

func TestCopiesUnderWayCount(t *testing.T) {
	c := newCluster(t, 3, 1, 100)
	c.addNode("zone0")
	for _, change := range c.plan().Changes() {
		if s := &c.shards[change.Shard-1]; change.Add != 0 {
			c.apply([]Change{change})
			s.Joining, s.Leaving = []api.NodeID{change.Add}, []api.NodeID{change.Remove}
		}
	}
	c.apply(c.plan().Changes())
	if c.copies != movesPerNode {
		t.Errorf("%d copies to one node at once", c.copies)
	}
}

func (c *cluster) largestSize() int {
	return max(slices.MaxFunc(c.nodes, func(a, b Node) int { return a.Size - b.Size }).Size, 1)
}

func TestALargerNodeTakesMoreRepairsAtOnce(t *testing.T) {
	for size, want := range map[int]int{1: 8, 5: 40} {
		c := newCluster(t, 3, 1, quillmart...)
		c.addNode("zone0")
		c.nodes[0].Size, c.nodes[1].Size, c.nodes[3].Size = 5, 5, size
		c.nodes[0].Lanes, c.nodes[1].Lanes, c.nodes[3].Lanes = 5, 5, 5
		c.nodes[2].Up, c.nodes[2].Emptying, c.nodes[2].Gone = false, true, true
		if c.apply(c.plan().Changes()); c.copies != want {
			t.Errorf("a node of size %d is sent %d copies at once, and not %d", size, c.copies, want)
		}
	}
}

func TestRandomHistoriesSettle(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			zones := 1 + rng.IntN(5)
			c := newCluster(t, 5+rng.IntN(20), zones)
			for range 12 {
				switch n := &c.nodes[4+rng.IntN(len(c.nodes)-4)]; rng.IntN(3) {
				case 0:
					c.addNode(fmt.Sprint("zone", rng.IntN(zones)))
				case 1:
					n.Emptying = !n.Emptying
				case 2:
					c.create(1 + rng.IntN(60))
				}
				if a, b := c.plan().Changes(), c.plan().Changes(); !reflect.DeepEqual(a, b) {
					t.Fatalf("two plans differ:\n%+v\n%+v", a, b)
				}
				c.apply(c.plan().Changes())
			}
			c.settle()
			c.checkSafe()
		})
	}
}

func BenchmarkPlace900(b *testing.B) {
	c := newCluster(b, 900, 3, 30)
	for b.Loop() {
		c.plan().Place(100, 270, Replicas)
	}
}

func BenchmarkIdle900(b *testing.B) {
	c := newCluster(b, 900, 3, quillmart...)
	for b.Loop() {
		c.plan().Changes()
	}
}
