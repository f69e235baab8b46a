package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// A leader and one follower are a majority, and may have been paused together. Nothing that the two know shows that. So a
// login that would rest on a source lease also waits for the other follower's clock. It need not wait long, since it
// has another way: if that clock is late, it asks its base shard meanwhile, or gets a new lease. model/thirdclock.pml checks this, and
// journal/indexes/third-clock.md tells why pages do not wait.

// thirdClockSlack is how much longer than twice the majority's time the third clock may take before it is late.
const thirdClockSlack = time.Millisecond

type thirdClock struct {
	// wanted says that the next round must go to every follower.
	wanted bool
	// waiting is in order of round. Open requests bound it. The first so many have been called late.
	waiting  []thirdClockWait
	late     int
	timerSet bool
	// answering is the round of the login that is being answered, or 0.
	answering uint64
}

type thirdClockWait struct {
	round      uint64
	lateAt     time.Duration
	req        *shard.Request
	late, done func()
}

func (t *term) AwaitThirdClock(req *shard.Request, late func()) (then func(done func())) {
	c, round, began := &t.clocks.third, t.rounds.round+1, t.Now()
	c.wanted = true
	return func(done func()) {
		now := t.Now()
		lacks, unwell := t.lacksClock(round, now)
		if !lacks {
			c.answer(round, done)
			return
		}
		w := thirdClockWait{round: round, lateAt: now, req: req, late: late, done: done}
		if !unwell {
			w.lateAt += now - began + thirdClockSlack
		}
		c.waiting = append(c.waiting, w)
		t.watchThirdClock()
	}
}

// answer has Elapsed go by every clock that has answered a round. One that has just been late may make a lease seem
// over. That would have a page check all its rows, but costs a login only one read.
func (c *thirdClock) answer(round uint64, done func()) {
	c.answering = round
	defer func() { c.answering = 0 }()
	done()
}

// lacksClock also reports whether one of those that are missing is known to be unwell.
func (t *term) lacksClock(round uint64, now time.Duration) (lacks, unwell bool) {
	for node := range t.clocks.Missing(round, now) {
		peer := t.r.set.Peer(node)
		lacks, unwell = true, unwell || peer.Down || peer.Suspect || peer.Sick
	}
	return lacks, unwell
}

// releaseThirdClock is called when a clock has been heard, and at each tick, by when the leases that one could time may have ended.
func (t *term) releaseThirdClock() {
	c := &t.clocks.third
	for len(c.waiting) > 0 {
		first := c.waiting[0]
		if lacks, _ := t.lacksClock(first.round, t.Now()); lacks && !first.req.Answered() {
			return
		}
		fifo.Pop(&c.waiting)
		if c.late = max(c.late-1, 0); !first.req.Answered() {
			c.answer(first.round, first.done)
		}
	}
}

// watchThirdClock calls those late whose time is up.
func (t *term) watchThirdClock() {
	c := &t.clocks.third
	for c.late < len(c.waiting) && c.waiting[c.late].lateAt <= t.Now() {
		w := c.waiting[c.late]
		if c.late++; !w.req.Answered() {
			w.late()
		}
	}
	if c.late < len(c.waiting) && !c.timerSet {
		c.timerSet = true
		t.After(c.waiting[c.late].lateAt-t.Now(), func() {
			c.timerSet = false
			t.watchThirdClock()
		})
	}
}

// forgetAnswered keeps one login that waits for long from holding the memory of those behind it.
func (c *thirdClock) forgetAnswered() {
	kept, late := c.waiting[:0], 0
	for i, w := range c.waiting {
		if w.req.Answered() {
			continue
		}
		if kept = append(kept, w); i < c.late {
			late++
		}
	}
	clear(c.waiting[len(kept):])
	c.waiting, c.late = kept, late
}
