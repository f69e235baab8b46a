package agent

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// timekeeper is as much of a node as one round of reading clocks needs.
type timekeeper struct {
	asker
	wall, told time.Time
}

func (k *timekeeper) Wall() time.Time { return k.wall }

func (k *timekeeper) SetClusterTime(told time.Time, _ time.Duration, _ time.Time, _ clustertime.Instant) {
	k.told = told
}

// Only one clock of three is wrong at any instant: the second node's is mended after it has answered, and the third's then
// goes wrong before it answers (-DSWIFT in model/clocks.pml).
func TestTwoClocksThatAreWrongInTurnAreNoMajorityOfARound(t *testing.T) {
	right := time.UnixMilli(1_800_000_000_000)
	errorAfter := func(second, third time.Duration) time.Duration {
		delta := &api.Delta{Version: 1, Format: version.Format5}
		for id := range api.NodeID(3) {
			delta.Nodes = append(delta.Nodes, &api.Node{Id: id + 1, State: api.Node_ACTIVE})
		}
		env := &timekeeper{wall: right}
		env.asker = asker{view: new(topology.View).Apply(delta), rng: rand.New(rand.NewPCG(1, 0)), asked: map[api.NodeID]bool{}}
		a := &agent{Config: Config{Node: delta.Nodes[0]}, env: env}
		a.tickClock()
		round := a.clock.round.id
		a.hearClock(2, &wire.ClockReading{Answers: round, WallMs: right.Add(second).UnixMilli()})
		a.hearClock(3, &wire.ClockReading{Answers: round, WallMs: right.Add(third).UnixMilli()})
		return env.told.Sub(right)
	}
	if off := errorAfter(time.Hour, 0); off != 0 {
		t.Fatalf("one wrong clock moves the time by %v", off)
	}
	var misdated error
	if off := errorAfter(time.Hour, time.Hour); off > 0 {
		misdated = fmt.Errorf("the node would date commits %v ahead", off)
	}
	xfail.Known(t, "two clocks that are wrong in turn can misdate commits", misdated)
}
