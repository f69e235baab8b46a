package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// timekeeper is as much of a node as one round of reading clocks needs.
type timekeeper struct {
	asker
	wall, told time.Time
	elapsed    time.Duration
	sent       *wire.ClockReading
}

func (k *timekeeper) Wall() time.Time { return k.wall.Add(k.elapsed) }

func (k *timekeeper) Now() time.Duration { return k.elapsed }

func (k *timekeeper) Tell(_ shard.Address, r *wire.Request) { k.sent = r.GetCatalog().GetClock() }

func (k *timekeeper) SetClusterTime(told time.Time, _ time.Duration, _ time.Time, _ clustertime.Instant) {
	k.told = told
}

// Only one clock of three is wrong at any instant: the second node's is mended after it has answered, and another
// then goes wrong before the third answers.
func TestTwoClocksThatAreWrongInTurnAreNoMajorityOfARound(t *testing.T) {
	right := time.UnixMilli(1_800_000_000_000)
	delta := &api.Delta{Version: 1, Format: version.Format5}
	for id := range api.NodeID(3) {
		delta.Nodes = append(delta.Nodes, &api.Node{Id: id + 1, State: api.Node_ACTIVE})
	}
	start := func(node int, wrongBy, ranFor time.Duration) (*agent, *timekeeper) {
		env := &timekeeper{wall: right.Add(wrongBy - ranFor)}
		env.asker = asker{view: new(topology.View).Apply(delta), rng: rand.New(rand.NewPCG(1, 0))}
		a := &agent{Config: Config{Node: delta.Nodes[node]}, env: env}
		for ; env.elapsed < ranFor; env.elapsed += time.Second {
			a.readOwnClocks()
		}
		return a, env
	}
	for _, wrongBy := range []time.Duration{time.Hour, -time.Hour} {
		for _, next := range []string{"none", "the asker's", "the third", "the third, at a restart"} {
			first, firstEnv := start(0, 0, time.Minute)
			second, secondEnv := start(1, wrongBy, time.Minute)
			third, thirdEnv := start(2, 0, time.Minute)
			first.tickClock()
			question := firstEnv.sent
			second.hearClock(1, question)
			first.hearClock(2, secondEnv.sent)
			switch next {
			case "the asker's":
				firstEnv.wall = firstEnv.wall.Add(wrongBy)
			case "the third":
				thirdEnv.wall = thirdEnv.wall.Add(wrongBy)
			case "the third, at a restart":
				third, thirdEnv = start(2, wrongBy, 0)
			}
			third.hearClock(1, question)
			first.hearClock(3, thirdEnv.sent)
			if told := firstEnv.told; !told.Equal(right) && (next == "none" || !told.IsZero()) {
				t.Errorf("the next clock to be off by %v is %s, and the node takes %v for %v", wrongBy, next, told, right)
			}
		}
	}
}

func TestDuringAnUpgradeANodeGetsATimeWithoutTheCatalog(t *testing.T) {
	right := time.UnixMilli(1_800_000_000_000)
	delta := &api.Delta{Version: 1, Format: version.Format4, Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}}
	env := &timekeeper{wall: right, asker: asker{view: new(topology.View).Apply(delta)}}
	a := &agent{Config: Config{Node: delta.Nodes[0]}, env: env}
	for _, after := range []string{"a start", "a pause in which its clock went fast"} {
		began := env.elapsed
		for env.told = (time.Time{}); env.told.IsZero() && env.elapsed-began < time.Minute; a.tickClock() {
			env.elapsed += shard.TickInterval
		}
		if waited := env.elapsed - began; waited < beatTimeout || waited > 3*beatTimeout || !env.told.Equal(right.Add(env.elapsed)) {
			t.Fatalf("%v after %s, the node's time is %v", waited, after, env.told)
		}
		env.elapsed, env.wall = env.elapsed+10*time.Second, env.wall.Add(time.Hour)
	}
	if env.sent != nil {
		t.Error("it has sent a message that format 4 lacks")
	}
}

// carrier is a node whose uptime runs a quarter slow.
type carrier struct{ timekeeper }

func (c *carrier) Uptime() time.Duration { return c.elapsed * 3 / 4 }
func (c *carrier) KeepCeiling(time.Time) {}

func TestANodeCarriesTheCeilingByItsUptimeAlone(t *testing.T) {
	start := time.UnixMilli(1_800_000_000_000)
	env := &carrier{timekeeper{wall: start, asker: asker{view: new(topology.View).Apply(&api.Delta{Version: 1, Format: version.Format6})}}}
	a := &agent{env: env, ceiling: clustertime.Ceiling{Origin: start}}
	env.elapsed, env.wall = time.Minute, env.wall.Add(10*time.Second)
	if got := a.carryCeiling().Sub(start); got != env.Uptime() {
		t.Errorf("after an uptime of %v the ceiling has moved by %v", env.Uptime(), got)
	}
}
