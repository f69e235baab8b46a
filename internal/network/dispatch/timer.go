package dispatch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/router"
)

// timer is a dispatcher's only one. Every call gives its router a time at which it would be slow, and its link one at
// which the node would be silent, and hardly any call lasts until then. A timer for each would wake a thread for
// nothing, about as often as calls are made. This one is set for the earliest of them all, and then finds out what is left.
type timer struct {
	// epoch is where the dispatcher's times count from.
	epoch time.Time
	// loop, unless nil, fires it in a turn. The ticks then wake no thread, and find the links in that core's cache.
	loop *Loop
	// at is when it fires, or router.Never. It is changed under the lock.
	at atomic.Int64

	mu    sync.Mutex
	timer *time.Timer
	// watched holds the links whose nodes may owe an answer.
	watched []check

	held heldAnswers
}

// check says when a link is next looked at.
type check struct {
	link *link
	at   time.Duration
}

// newEpoch returns a whole second, so that all of a process's dispatchers have the same beat.
func newEpoch() time.Time {
	now := time.Now()
	return now.Add(-time.Duration(now.Nanosecond()))
}

func (t *timer) init(d *Dispatcher) {
	t.epoch = newEpoch()
	t.at.Store(int64(router.Never))
	t.timer = time.AfterFunc(router.Never, d.tick)
	if t.loop = d.config.Loop; t.loop != nil {
		t.epoch = t.loop.epoch
		t.loop.members.change(func(members map[*timer]*Dispatcher) { members[t] = d })
	}
}

func (t *timer) stop() {
	t.timer.Stop()
	if t.loop != nil {
		t.loop.members.retain(func(other *timer) bool { return other != t })
	}
}

func (t *timer) now() time.Duration { return time.Since(t.epoch) }

// fireBy must follow the change that makes something due then.
func (t *timer) fireBy(at time.Duration) {
	if at >= time.Duration(t.at.Load()) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if at >= time.Duration(t.at.Load()) {
		return
	}
	t.at.Store(int64(at))
	if t.loop != nil {
		t.loop.tickBy(at)
	} else {
		t.timer.Reset(at - t.now())
	}
}

// watch has a link checked once, by some time at the latest. If it can, that is on a beat, so that checks share their wake-ups.
func (t *timer) watch(l *link, now, at time.Duration) {
	if onBeat := at.Truncate(l.owner.config.Silence / 4); onBeat > now {
		at = onBeat
	}
	t.mu.Lock()
	t.watched = append(t.watched, check{l, at})
	t.mu.Unlock()
	t.fireBy(at)
}

// takeDue appends the links whose checks are due, and returns when the next one is. The timer is then no longer set.
func (t *timer) takeDue(due []*link) (_ []*link, next time.Duration) {
	now, next := t.now(), router.Never
	t.mu.Lock()
	defer t.mu.Unlock()
	t.at.Store(int64(router.Never))
	t.watched = slices.DeleteFunc(t.watched, func(c check) bool {
		if c.at > now {
			next = min(next, c.at)
			return false
		}
		due = append(due, c.link)
		return true
	})
	return due, next
}

// tick runs when the timer fires.
func (d *Dispatcher) tick() {
	t := &d.timer
	links, next := t.takeDue(make([]*link, 0, 32))
	t.fireBy(next)
	for _, l := range links {
		l.watch()
	}
	now := t.now()
	t.tickInquiries(now)
	for i := range d.stripes {
		s := &d.stripes[i]
		if due := time.Duration(s.dueAt.Load()); due <= now {
			s.tick()
		} else {
			t.fireBy(due)
		}
	}
}
