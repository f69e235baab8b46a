package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// checkLinks holds the nodes to so many links on average.
func (c *cluster) checkLinks(when string, most float64) {
	c.Helper()
	p, links := c.plan(), 0
	for _, n := range p.open {
		links += len(n.shared)
	}
	if mean := float64(links) / float64(len(p.open)); mean > most {
		c.Errorf("%s, a node has %.2f links", when, mean)
	}
}

func TestNodesThatDivideIntoThreesHaveTwoLinksEach(t *testing.T) {
	for _, size := range [][2]int{{9, 1}, {9, 3}, {27, 3}, {81, 3}} {
		t.Run(fmt.Sprintf("%d nodes in %d zones", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size[0], size[1], quillmart...)
			c.checkLinks("at first", 2)

			c.nodes[4].Up, c.nodes[4].Emptying = false, true
			c.settle()
			c.nodes[4].Up, c.nodes[4].Emptying = true, false
			c.settle()
			c.checkLinks("after a node was lost and came back", 2)

			for i := range 3 {
				c.addNode(fmt.Sprint("zone", i%size[1]))
			}
			c.settle()
			c.checkLinks("with three more nodes", 2)

			for i := range 3 {
				c.nodes[size[0]+i].Emptying = true
			}
			c.settle()
			c.checkLinks("when those are drained", 2)
			c.checkEven()
		})
	}
}

func TestOtherNumbersOfNodesHaveFewLinks(t *testing.T) {
	for nodes := 10; nodes <= 32; nodes++ {
		for _, zones := range []int{1, 2, 3, 5} {
			newCluster(t, nodes, zones, quillmart...).checkLinks(fmt.Sprintf("with %d nodes in %d zones", nodes, zones), 6.5)
		}
	}
}

func TestScatteredShardsAreGathered(t *testing.T) {
	c, rng := newCluster(t, 9, 3, quillmart...), rand.New(rand.NewPCG(1, 0))
	for _, s := range c.shards[1:] {
		for zone := range 3 {
			s.Staying[zone] = api.NodeID(1 + zone + 3*rng.IntN(3))
		}
		c.shards[s.ID-1].Preferred = s.Staying[0]
	}
	c.settle()
	c.checkEven()
	// Evenness comes first, and can keep a few out.
	strays := slices.DeleteFunc(c.plan().shards, func(s *shard) bool { return s.pull(s.staying[0], s.staying[0]).fellows == 2 })
	if len(strays) > len(c.shards)/50 {
		t.Errorf("%d shards are not on a copyset", len(strays))
	}
}
