package sched

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// restFactor is how many times as long as a job took a class rests at its least share.
const restFactor = 24

type handClock struct{ now time.Duration }

func (c *handClock) Now() time.Duration { return c.now }
func (c *handClock) Wall() time.Time    { return time.Unix(0, int64(c.now)) }

// diary is a lane that notes what it has done.
type diary struct {
	*Lane
	clock   handClock
	entries []string
}

func newDiary() *diary {
	d := &diary{}
	d.Lane = NewLoop(&d.clock).NewLane(1, func(work func()) { work() }, flusher(d.note("flush")))
	return d
}

func (d *diary) note(what string) func() { return func() { d.entries = append(d.entries, what) } }

func (d *diary) turn(t *testing.T, want ...string) {
	t.Helper()
	d.entries = nil
	if worked := d.Turn(); worked != (len(want) > 0) || !slices.Equal(d.entries, want) {
		t.Fatalf("the turn did %q, want %q", d.entries, want)
	}
}

func TestATurnRunsPostsThenDueTimersThenFlushesOnce(t *testing.T) {
	d := newDiary()
	d.After(3, d.note("not due"))
	d.After(2, d.note("second"))
	d.After(2, d.note("third"))
	d.After(1, d.note("first"))
	d.Post(d.note("a"))
	d.Post(d.note("b"))
	d.clock.now = 2
	d.turn(t, "a", "b", "first", "second", "third", "flush")
	d.turn(t)
	if d.loop.nextTimer(d.Now()) != 3 || d.Backlog() != 0 {
		t.Errorf("next timer %v, backlog %d", d.loop.nextTimer(d.Now()), d.Backlog())
	}
}

func TestWorkThatMakesMoreWorkCannotKeepATurnFromEnding(t *testing.T) {
	d := newDiary()
	d.Post(func() { d.Post(d.note("post")) })
	d.After(0, func() { d.After(0, d.note("timer")) })
	d.turn(t, "flush")
	d.turn(t, "post", "timer", "flush")
}

func TestEveryKeepsItsPhaseAndSkipsWhatItMissed(t *testing.T) {
	d := newDiary()
	d.clock.now = 3
	d.Every(10, d.note("tick"))
	d.clock.now = 47
	d.turn(t, "tick", "flush")
	if d.loop.nextTimer(d.Now()) != 50 {
		t.Errorf("the next tick is at %d", d.loop.nextTimer(d.Now()))
	}
}

func TestBackgroundWorkYieldsToClients(t *testing.T) {
	d := newDiary()
	var running []func()
	for range IdleShare + 2 {
		d.Schedule(cause.Maintenance, 0, nil, func(finish func()) { running = append(running, finish) })
	}
	after := func(wait time.Duration, want int) {
		t.Helper()
		for d.clock.now += wait; d.Turn(); {
		}
		if len(running) != want {
			t.Fatalf("%d jobs have started, want %d", len(running), want)
		}
	}
	after(0, IdleShare)

	const took = 10 * time.Millisecond
	d.SetLoad(Load{Open: 1000})
	after(took, IdleShare)
	for _, finish := range running {
		finish()
	}
	after(restFactor*took-1, IdleShare)
	after(1, IdleShare+1)
}

func TestBackgroundWorkGetsLessAsMoreRequestsAreOpen(t *testing.T) {
	for open, want := range map[int]float64{0: IdleShare, 1: IdleShare, 3: 1, 12: 0.25, 1000: 0.04} {
		d := newDiary()
		for range 100 {
			d.SetLoad(Load{Open: open})
		}
		if got := d.Allowance(cause.Maintenance, 0); got < 0.99*want || got > 1.01*want {
			t.Errorf("with %d requests open, %v is spare, want %v", open, got, want)
		}
	}
}

func TestBulkWorkRestsOnlyWhileTheLaneServesAnotherAccount(t *testing.T) {
	const took = time.Millisecond
	d := newDiary()
	serve := func(account uint64) {
		for range 2 * busyRequests {
			d.Foreground(account)
		}
	}
	expect := func(account uint64, want time.Duration) {
		t.Helper()
		if got := time.Duration(float64(took) * (1/d.Allowance(cause.Lookup, account) - 1)); got != want {
			t.Errorf("account %d rests for %v, want %v", account, got, want)
		}
	}
	serve(1)
	serve(2)
	expect(2, restFactor*took)
	d.clock.now += busyWindow
	expect(1, 0)
	serve(2)
	expect(1, restFactor*took)
	expect(2, 0)
}

func TestTheDelayCountsTimeWithoutACoreWhileThereAreClients(t *testing.T) {
	const away = 20 * time.Millisecond
	for clients, want := range map[int]time.Duration{0: 0, busyRequests: away - probeInterval} {
		d := newDiary()
		for range clients {
			d.Foreground(1)
		}
		d.MeasureDelay()
		d.clock.now += away
		d.Turn()
		if average, _ := d.MeasureDelay(); average != want {
			t.Errorf("with %d requests the delay is %v, want %v", clients, d.Delay(), want)
		}
	}
}

func TestOnlyAQueueThatNeverDrainsIsStanding(t *testing.T) {
	const late = 20 * time.Millisecond
	for want, waits := range map[time.Duration][]time.Duration{0: {late, 0, late}, late: {late, 2 * late}} {
		d := newDiary()
		for range busyRequests {
			d.Foreground(1)
		}
		d.MeasureDelay()
		for _, wait := range waits {
			d.clock.now += probeInterval + wait
			d.Turn()
		}
		if _, standing := d.MeasureDelay(); standing != want {
			t.Errorf("after waits of %v the standing delay is %v, want %v", waits, standing, want)
		}
	}
}

func TestACopyKeepsItsShareUnderAnyLoad(t *testing.T) {
	const took = 10 * time.Millisecond
	for open, rest := range map[int]time.Duration{0: 0, 1: 7 * took, 1000: 3 * took} {
		d := newDiary()
		d.SetLoad(Load{Open: open, Refused: float64(open / 1000)})
		var starts []time.Duration
		for range 2 {
			d.Schedule(cause.Copy, 0, nil, func(finish func()) {
				starts = append(starts, d.Now())
				d.After(took, finish)
			})
		}
		for ; d.clock.now < time.Second; d.clock.now += time.Millisecond {
			for d.Turn() {
			}
		}
		if len(starts) != 2 || starts[1]-starts[0] != took+rest {
			t.Errorf("with %d requests open, the jobs started at %v", open, starts)
		}
	}
}

func TestSlackDelaysOnlyTheWakeUpForPeriodicTimers(t *testing.T) {
	d := newDiary()
	d.SetSlack(60)
	d.Every(50, d.note("tick"))
	if d.turn(t); d.loop.nextTimer(0) != 110 {
		t.Errorf("the loop wakes at %d", d.loop.nextTimer(0))
	}
	d.After(70, d.note("timer"))
	if d.turn(t); d.loop.nextTimer(0) != 70 {
		t.Errorf("with another timer the loop wakes at %d", d.loop.nextTimer(0))
	}
	d.clock.now = 55
	d.turn(t, "tick", "flush")
}

func TestALongTurnShowsItsDelayBeforeItEnds(t *testing.T) {
	d := newDiary()
	var delays []time.Duration
	d.Overdue = func() {
		_, standing := d.MeasureDelay()
		delays = append(delays, standing)
	}
	for range 12 {
		d.Post(func() { d.clock.now += overdueEvery / 5 })
	}
	if d.Turn(); !slices.Equal(delays, []time.Duration{overdueEvery, 2 * overdueEvery}) {
		t.Errorf("within the turn, the delays were %v", delays)
	}
}
