package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// keepsTime runs the world, and fails if a node is ever told a time that is not nearly right.
func (w *world) keepsTime(d time.Duration) {
	w.Helper()
	for end := w.now + d; w.now < end; w.run(shard.TickInterval) {
		for _, n := range w.nodes {
			if n.told.Abs() > time.Second {
				w.Fatalf("%s was told a time that is %v off", n.node.Name, n.told)
			}
		}
	}
}

func TestOneWrongClockOfTwoDoesNotMoveTheClustersTime(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		w := newWorld(t, 3)
		w.nodes[1].ahead = off
		w.nodes[2].stop()
		w.keepsTime(10 * time.Second)
		w.failOver()
		w.keepsTime(10 * time.Second)
		if got := w.nodes[0].dispute; (got - max(off, 0)).Abs() > time.Second {
			t.Errorf("with a clock %v off, callers may be %v ahead", off, got)
		}
		w.nodes[0].ahead = off
		w.until("the time of both clocks", func() bool { return (w.nodes[0].told - off).Abs() < time.Second })
	}
}

func TestALeaderThatRestartsWithAWrongClockBesideADeadNodeDoesNotMoveTheTime(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		w := newWorld(t, 3)
		w.run(3 * time.Second)
		w.nodes[2].stop()
		w.nodes[0].ahead, w.untoldError = off, off
		w.nodes[0].restart()
		w.failOver()
		w.keepsTime(15 * time.Second)
	}
}

func TestOfTwoClocksAloneTheEarlierIsTheClustersTime(t *testing.T) {
	w := newWorld(t, 3)
	w.nodes[2].stop()
	w.nodes[0].ahead, w.untoldError = time.Hour, time.Hour
	w.nodes[0].restart()
	w.nodes[1].restart()
	w.failOver()
	w.keepsTime(15 * time.Second)
}

// delaying holds up every heartbeat that it gets, as the socket of a frozen node does.
type delaying struct {
	shard.Leader
	held []*wire.Request
}

func (d *delaying) Serve(r *shard.Request) {
	d.held = append(d.held, r.Request)
	r.Reply(unavailable())
}

func TestLateHeartbeatsDoNotSetTheClustersTimeBack(t *testing.T) {
	w := newWorld(t, 3)
	w.run(3 * time.Second)
	frozen := &delaying{Leader: w.leader}
	w.leader = frozen
	w.run(30 * time.Second)
	w.leader = frozen.Leader
	for _, req := range frozen.held[:len(frozen.held)/3] {
		w.send(req.GetCatalog())
	}
	w.keepsTime(5 * time.Second)
}

func TestOneClockThatIsAheadIsBelievedOnlyForMinutes(t *testing.T) {
	for ahead, want := range map[time.Duration]time.Duration{4 * time.Minute: 4 * time.Minute, 6 * time.Minute: 0, -4 * time.Minute: 0} {
		w := newWorld(t, 3)
		w.nodes[1].ahead = ahead
		w.keepsTime(10 * time.Second)
		if got := w.nodes[0].dispute; (got - want).Abs() > time.Second {
			t.Errorf("with a clock %v ahead, callers may be %v ahead", ahead, got)
		}
	}
}
