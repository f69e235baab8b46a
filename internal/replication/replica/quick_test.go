package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// roundRig is a leader whose rounds a test answers by hand.
type roundRig struct {
	*rig
	testing.TB
	now    time.Duration
	passed int
}

func leadsRounds(t *testing.T, ids ...api.ReplicaID) *roundRig {
	g := &roundRig{rig: foundedBy(t, ids...), TB: t}
	g.logs(1, nil)
	g.beginTerm()
	g.applied.Term = g.term.number
	return g
}

// wait lets time pass, and runs the timers.
func (g *roundRig) wait(d time.Duration) {
	g.now += d
	g.set.Lane.Clock = clockAt(g.now)
	g.set.Lane.Turn()
}

func (g *roundRig) wantAsked(want ...api.ReplicaID) {
	g.Helper()
	g.node.sent = nil
	g.set.StartRounds()
	var asked []api.ReplicaID
	for _, e := range g.node.sent {
		asked = append(asked, e.GetReadIndex().GetTo())
	}
	if !slices.Equal(asked, want) {
		g.Fatalf("at %v it asked %v, want %v", g.now, asked, want)
	}
}

func (g *roundRig) readAsks(want ...api.ReplicaID) {
	g.Helper()
	g.term.afterRound(func() { g.passed++ })
	g.wantAsked(want...)
}

func (g *roundRig) answer(ids ...api.ReplicaID) {
	for _, id := range ids {
		m := &wire.ReadIndex{From: id, To: g.id, Term: g.term.number, Current: g.term.number, Round: g.term.rounds.round, Ack: true, VectorHash: g.rejoin.Hash()}
		g.confirmed(api.NodeID(id), m)
	}
}

func TestARoundGoesToTheQuickFollowerUntilThatIsLate(t *testing.T) {
	g := leadsRounds(t, 1, 2, 3)
	g.readAsks(2, 3)
	g.answer(3, 2)
	g.readAsks(3)
	g.answer(3)
	g.wait(slowAnswer / 2)
	g.readAsks(3)
	g.wait(slowAnswer / 2)
	g.wantAsked()
	if g.wait(slowAnswer / 2); g.passed != 2 {
		t.Fatalf("%d reads have passed, and two were answered", g.passed)
	}
	g.wantAsked(2, 3)
	if g.answer(2); g.passed != 3 {
		t.Fatal("the other follower's answer does not do")
	}
	g.readAsks(2)
	g.answer(2)
	g.wait(peerclock.Interval)
	g.readAsks(2, 3)
}

func TestARoundOfFiveVotersGoesToTwoFollowers(t *testing.T) {
	g := leadsRounds(t, 1, 2, 3, 4, 5)
	g.readAsks(2, 3, 4, 5)
	g.answer(5, 3, 2, 4)
	g.readAsks(3, 5)
	if g.answer(3); g.passed != 1 {
		t.Fatal("a read has passed without a majority")
	}
}

func TestAcrossASlowNetworkEveryRoundGoesToAll(t *testing.T) {
	g := leadsRounds(t, 1, 2, 3)
	for range 3 {
		g.readAsks(2, 3)
		g.wait(time.Millisecond)
		g.answer(2, 3)
	}
}
