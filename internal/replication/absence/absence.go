// Package absence notices when a node has not run for so long that an operator may have given it up.
//
// A give-up first watches the node stay silent for longer than that. So a node that was given up while it was stopped
// or paused always comes back with an absence, and so does one that has rebooted, since it cannot tell how long that
// took. The absence lasts until the catalog has said what became of the node. Until then
//
//   - the node takes no credentials that may have been revoked meanwhile (catalog/agent/keys.go); and
//   - where it leads or campaigns, it counts no follower that has an absence too (host/filter.go).
//
// Every majority thus has a node that stayed up, and so was not given up. The catalog has nobody to ask, so its own
// replicas ask each other instead (replica/absence.go). The clock only ever adds a wait. model/absence.pml checks the
// rule, and journal/recovery/long-absence.md has the other designs.
package absence

import (
	"sync"
	"sync/atomic"
	"time"
)

// SteadyAfter is how long a process must have run without a break before that counts as being present. A shorter life
// may fall between two probes of a give-up, as those of a process that keeps crashing would.
const SteadyAfter = time.Second

// Config is what a Tracker works with.
type Config struct {
	// Long is the longest that a node may be away without having an absence.
	Long time.Duration
	// Uptime returns the time since the machine booted, including any for which it was suspended.
	Uptime func() time.Duration
	// Store keeps, for the node's next process, when this one was last present, and whether an absence lasted then.
	Store func(presentAt time.Duration, absent bool)
}

// Tracker numbers the absences of one process, from 1. It is safe for concurrent use.
type Tracker struct {
	cfg Config
	// These change only under mu. They are read without it, for every frame that the node sends.
	presentAt                    atomic.Int64
	latest, keysConfirmed, ended atomic.Uint64

	mu                     sync.Mutex
	tickedAt, runningSince time.Duration
}

// NewTracker takes what the last process has stored. If that is not known, the node begins with an absence.
func NewTracker(cfg Config, presentAt time.Duration, absent, known bool) *Tracker {
	now := cfg.Uptime()
	t := &Tracker{cfg: cfg, tickedAt: now, runningSince: now}
	if !known || presentAt > now {
		t.begin(now)
		return t
	}
	if t.presentAt.Store(int64(presentAt)); absent {
		t.keysConfirmed.Store(t.latest.Add(1))
	}
	t.store()
	return t
}

// Latest returns the number of the last absence, or 0, and whether it still lasts.
// It reads the clock, since a process that wakes may handle a request before its next tick.
func (t *Tracker) Latest() (number uint64, lasts bool) {
	if now := t.cfg.Uptime(); t.overdue(now) {
		t.mu.Lock()
		t.notice(now)
		t.mu.Unlock()
	}
	number = t.latest.Load()
	return number, number != t.ended.Load()
}

// Lasts reports whether the node has an absence that has not ended.
func (t *Tracker) Lasts() bool {
	_, lasts := t.Latest()
	return lasts
}

// Tick must be called several times a second, and only while the node answers the probes of a give-up.
func (t *Tracker) Tick() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.cfg.Uptime()
	t.notice(now)
	if now-t.tickedAt > SteadyAfter/2 {
		t.runningSince = now
	}
	if t.tickedAt = now; now-t.runningSince >= SteadyAfter {
		t.presentAt.Store(int64(now))
		t.store()
	}
}

// ConfirmKeys says that the node has saved all revocations from before an absence, from some node that has them.
func (t *Tracker) ConfirmKeys(number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keysConfirmed.Store(max(t.keysConfirmed.Load(), number))
	t.store()
}

// KeysConfirmed reports whether that has been said of the last absence.
func (t *Tracker) KeysConfirmed() bool {
	number, _ := t.Latest()
	return number == t.keysConfirmed.Load()
}

// End says that the node has acted on an answer of the catalog, to a question that it asked during an absence.
func (t *Tracker) End(number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended.Store(max(t.ended.Load(), number))
	t.store()
}

func (t *Tracker) overdue(now time.Duration) bool {
	return now-time.Duration(t.presentAt.Load()) > t.cfg.Long
}

func (t *Tracker) notice(now time.Duration) {
	if t.overdue(now) {
		t.begin(now)
	}
}

// begin counts first, so that a reader who sees the new time also sees the absence.
func (t *Tracker) begin(now time.Duration) {
	t.latest.Add(1)
	t.presentAt.Store(int64(now))
}

// store leaves the old time until the node's keys are confirmed, so that the next process finds the same gap.
func (t *Tracker) store() {
	if number := t.latest.Load(); number == t.keysConfirmed.Load() {
		t.cfg.Store(time.Duration(t.presentAt.Load()), number != t.ended.Load())
	}
}
