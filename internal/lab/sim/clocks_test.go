package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/checker"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Some or all clocks are wrong by seconds, hours or years, and the callers go by them, while results expire, tries are
// held up, and a table is dropped again and again. Then the clocks are put right, and every write must succeed.
func TestWrongClockSchedules(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+min(*schedules/5, 40); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := plainWorld(t, seed, func(s *settings) { s.retention = time.Second })
			load := newWorkload(w)
			load.pause *= 4
			load.createTables()
			w.rest()
			load.startClients()
			load.reuseNames()
			nearMiss := w.misleadClocks()
			w.recovers(load)
			w.sleep(4 * time.Second) // The heartbeats carry the news.
			for n := int64(0); n < 20 && w.err == nil; n++ {
				// A few seconds ahead, the ids of the wrong clocks have taken the present.
				if draws := load.writeByRightClock(oneOf(w.schedule, users, orders, trials), n); draws > 1 && !nearMiss {
					w.fail("an id of the right time was refused, though none near it was ever drawn")
				}
				w.sleep(w.upTo(time.Second))
			}
			w.rest()
			load.audit()
			w.await("the audit", func() bool { return load.running == 0 })
			if err := checker.History(&w.history, checker.Options{Audited: w.err == nil, WholePages: w.maxChecked == 0}).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

// misleadClocks sets clocks wrongly a few times, and then right. It reports whether any was only seconds ahead.
func (w *world) misleadClocks() (nearMiss bool) {
	const year = 365 * 24 * time.Hour
	w.misled = true
	for range between(w.schedule, 1, 2) {
		off := oneOf(w.schedule, 20*time.Second, 20*time.Second, 5*time.Hour, 10*year, -20*time.Second, -5*time.Hour, -10*year)
		nearMiss = nearMiss || off == 20*time.Second
		share, length := oneOf(w.schedule, 40, 70, 100, 100), between(w.schedule, 5*time.Second, 25*time.Second)
		for _, m := range w.machines {
			if w.chance(share) {
				m.jumpClockBy(off - m.wallError)
			}
		}
		if w.chance(40) {
			w.victim().keepDown(w.upTo(length), false)
		}
		w.sleep(length)
	}
	for _, m := range w.machines {
		m.jumpClockBy(-m.wallError)
	}
	return nearMiss
}

// writeByRightClock writes a new record as our clients do, and returns how many ids that took.
func (l *workload) writeByRightClock(table string, n int64) (draws int) {
	return l.writeByClock(0, table, n)
}

func (l *workload) writeByClock(off time.Duration, table string, n int64) (draws int) {
	c := l.newClient("right")
	c.timeout = leasesOver
	_, err := idtime.Draw(l.trueTime().Add(off), func(drawn time.Time) (reply *api.WriteReply, err error) {
		draws++
		req, done := l.newWrite(api.WriteRequest_PUT, table, fields{"id": 100 + n}, fields{}), false
		req.RequestId = schema.NewRequestID(drawn, uint64(l.stamps)).Bytes()
		shard := schema.RecordShard(l.view.TableNamed(table), must(schema.WriteKey(l.view.TableNamed(table), req)))
		c.recordedCall(shard, &wire.Request{Op: &wire.Request_Write{Write: req}}, c.writeRecorder(new(bool)), func(_ history.Call, _ *wire.Reply, refusal error) {
			done, err = true, refusal
		})
		l.await("a write", func() bool { return done })
		return nil, err
	})
	if err != nil {
		l.fail("with every clock right, a write failed: %v", err)
	}
	return draws
}

// withClocks returns a world at rest in which the first machine's clock is off by some time, and all others by another.
func withClocks(t *testing.T, first, others, retention time.Duration) *workload {
	w := plainWorld(t, 1, func(s *settings) { s.retention = retention })
	load := newWorkload(w)
	load.createTables()
	w.rest()
	w.machines[0].jumpClockBy(first)
	for _, m := range w.machines[1:] {
		m.jumpClockBy(others)
	}
	w.sleep(4 * time.Second)
	return load
}

func TestARightCallersOwnIDIsTakenThoughMostNodesAreSlow(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{time.Minute, schema.MaxMinorityLead - time.Second} {
		if withClocks(t, 0, -slow, 0).writeByRightClock(orders, 0) > 1 {
			t.Errorf("with most clocks %v slow, an id of the right time was refused", slow)
		}
	}
}

// To the nodes this is the same as the test above. The results must outlast the times in their ids.
func TestAFastCallerThatOneNodeAgreesWithCostsOthersNothing(t *testing.T) {
	t.Parallel()
	const fast = 40 * time.Second
	load := withClocks(t, fast, 0, time.Second)
	for range 5 {
		if load.writeByClock(fast, orders, load.stamps) > 1 {
			t.Fatal("the fast caller's id was refused")
		}
		load.sleep(time.Second)
	}
	load.machines[0].jumpClockBy(-fast)
	for range fast / time.Second {
		if load.sleep(time.Second); load.writeByRightClock(orders, load.stamps) > 1 {
			t.Fatal("an id of the right time was refused")
		}
	}
}

// No store of bounded size passes these: journal/bugs/bug-slow-nodes-refuse-own-ids.md.
func TestARightCallersOwnIDIsTakenWhateverTheNodesClocksSayOrHaveSaid(t *testing.T) {
	t.Parallel()
	const bug = "wrong clocks have the ids of right callers refused"
	refusal := func(load *workload) error {
		if load.writeByRightClock(orders, load.stamps) > 1 {
			return errors.New("an id of the right time was refused")
		}
		return nil
	}
	xfail.Known(t, bug+": most are an hour slow", refusal(withClocks(t, 0, -time.Hour, 0)))
	xfail.Known(t, bug+": all are a minute slow", refusal(withClocks(t, -time.Minute, -time.Minute, 0)))

	const fast = 20 * time.Second
	load := withClocks(t, fast, fast, time.Second)
	load.misled = true
	for range 2 * fast / time.Second {
		load.writeByClock(fast, orders, load.stamps)
		load.sleep(time.Second)
	}
	for _, m := range load.machines {
		m.jumpClockBy(-fast)
	}
	xfail.Known(t, bug+": all were fast for longer than results are kept", refusal(load))
}

// refusalsAfterARestart counts the ids of a right clock that are refused some time after four nodes have restarted,
// two of them with slow clocks. The catalog then takes seven seconds to decide the time.
func refusalsAfterARestart(t *testing.T, after time.Duration) (refused int) {
	w, load := worldWithTables(t, 1, 4)
	w.rest()
	w.machines[1].jumpClockBy(-time.Hour)
	w.machines[2].jumpClockBy(-7 * time.Minute)
	for _, m := range w.machines {
		m.crash(false)
	}
	for _, m := range w.machines {
		m.boot()
	}
	w.sleep(after)
	for n := range int64(20) {
		refused += load.writeByRightClock(orders, n) - 1
	}
	return refused
}

func TestARightIDIsTakenAfterARestartThoughHalfOfTheClocksAreSlow(t *testing.T) {
	t.Parallel()
	if refused := refusalsAfterARestart(t, 5*time.Second); refused > 0 {
		t.Errorf("%d ids were refused once the nodes had read each other's clocks", refused)
	}
	var broken error
	if refusalsAfterARestart(t, time.Second) > 0 {
		broken = errors.New("an id of the right time was refused")
	}
	xfail.Known(t, "a node that has just started goes by its own slow clock", broken)
}
