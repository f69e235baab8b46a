package rates

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// cluster has nodes that each send a heartbeat once a second.
type cluster struct {
	*rand.Rand
	now         time.Time
	view        *topology.View
	key         *api.APIKey
	nodes       []Limiter
	demands     []float32
	catalogDown bool
}

func newCluster(nodes int, rate uint32) *cluster {
	c := &cluster{Rand: rand.New(rand.NewPCG(1, 2)), now: time.Unix(0, 0), nodes: make([]Limiter, nodes), demands: make([]float32, nodes)}
	c.key = &api.APIKey{Id: 1, Rate: rate}
	delta := &api.Delta{Version: 1, ApiKeys: []*api.APIKey{c.key}}
	for i := range nodes {
		delta.Nodes = append(delta.Nodes, &api.Node{Id: api.NodeID(i + 1)})
	}
	c.view = new(topology.View).Apply(delta)
	return c
}

// run calls traffic in every millisecond, and returns how many calls a second that has got through.
func (c *cluster) run(seconds int, traffic func() (admitted float64)) float64 {
	admitted := 0.0
	for ms := range 1000 * seconds {
		c.now = c.now.Add(time.Millisecond)
		if gap := 1000 / len(c.nodes); ms%1000%gap == 0 && ms%1000/gap < len(c.nodes) {
			c.beat(ms % 1000 / gap)
		}
		admitted += traffic()
	}
	return admitted / float64(seconds)
}

func (c *cluster) beat(node int) {
	c.demands[node] = 0
	for _, d := range c.nodes[node].Demands(c.view, c.now) {
		c.demands[node] = d.CallsPerSecond
	}
	sum := &wire.Demand{ApiKey: c.key.Id}
	for _, d := range c.demands {
		sum.CallsPerSecond += d
	}
	if !c.catalogDown {
		c.nodes[node].Hear([]*wire.Demand{sum})
	}
}

// offer sends requests of some size at random times, each to one of the first few nodes.
func (c *cluster) offer(callsPerSecond, size float64, nodes int) func() float64 {
	due := 0.0
	return func() (admitted float64) {
		for due -= callsPerSecond / size / 1000; due < 0; due += c.ExpFloat64() {
			if c.nodes[c.IntN(nodes)].Admit(c.view, c.key, size, c.now) == nil {
				admitted += size
			}
		}
		return admitted
	}
}

func between(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	t.Logf("%s: %.1f calls a second", what, got)
	if got < least || got > most {
		t.Errorf("that is not from %g to %g", least, most)
	}
}

func TestARateHoldsForTheWholeCluster(t *testing.T) {
	for _, s := range []struct {
		nodes, used int
		rate, size  float64
	}{{1, 1, 100, 1}, {3, 3, 100, 1}, {3, 1, 100, 1}, {3, 3, 1, 1}, {9, 9, 50, 100}, {300, 1, 1000, 1}, {300, 300, 1000, 1}, {300, 300, 20, 1}} {
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			t.Parallel()
			c := newCluster(s.nodes, uint32(s.rate))
			flood := c.offer(5*s.rate, s.size, s.used)
			c.run(20, flood)
			between(t, "a flood", c.run(60, flood), 0.8*s.rate, 1.2*s.rate)
		})
	}
}

func TestACallerWithinItsRateIsNotRefusedWhereverItCalls(t *testing.T) {
	c := newCluster(300, 100)
	c.run(3, func() float64 { return 0 })
	calls := 0
	between(t, "moving on every few seconds", c.run(30, func() float64 {
		calls++
		if calls%25 != 0 || c.nodes[calls/3000].Admit(c.view, c.key, 1, c.now) != nil {
			return 0
		}
		return 1
	}), 40, 40)
}

func TestANewRateBitesAtOnceAndOutlastsTheCatalog(t *testing.T) {
	c := newCluster(9, 200)
	flood := c.offer(5000, 1, 9)
	between(t, "the first second, with its burst", c.run(1, flood), 200, 420)
	between(t, "the next three", c.run(3, flood), 180, 220)
	c.catalogDown = true
	between(t, "without the catalog", c.run(10, flood), 180, 220)
	c.key.Rate = 20
	between(t, "lowered", c.run(5, flood), 15, 25)
}

func TestASuddenFloodIsHeldWithinThreeSeconds(t *testing.T) {
	c := newCluster(9, 200)
	c.run(5, func() float64 { return 0 })
	flood := c.offer(5000, 1, 9)
	between(t, "the first three seconds", c.run(3, flood), 200, 9*200)
	between(t, "the next three", c.run(3, flood), 180, 220)
}

func TestCallersWhoWaitAsTheyAreToldGetTheRate(t *testing.T) {
	c := newCluster(3, 300)
	var backAt [8]time.Time
	loops := func() (admitted float64) {
		for i := range backAt {
			if c.now.Before(backAt[i]) {
				continue
			}
			if refusal := c.nodes[c.IntN(3)].Admit(c.view, c.key, 1, c.now); refusal != nil {
				backAt[i] = c.now.Add(time.Duration(refusal.RetryAfterMs) * time.Millisecond)
			} else {
				admitted++
			}
		}
		return admitted
	}
	between(t, "eight loops", c.run(30, loops), 270, 330)
}

func TestAPageOfManyRoundsPassesAtTheLowestRateAfterTheWait(t *testing.T) {
	const shards = 64
	c := newCluster(1, 1)
	var refusal *api.Error
	for refusal == nil {
		refusal = c.nodes[0].AdmitPart(c.view, c.key, 1.0/shards, c.now)
	}
	c.now = c.now.Add(time.Duration(refusal.RetryAfterMs) * time.Millisecond)
	for part := range 6 * shards {
		if c.nodes[0].AdmitPart(c.view, c.key, 1.0/shards, c.now) != nil {
			t.Fatalf("part %d was refused", part)
		}
	}
}
