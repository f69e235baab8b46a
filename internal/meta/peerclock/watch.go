package peerclock

import (
	"sync"
	"time"
)

const (
	// MaxLoss is how much time a clock may lose unnoticed. It is well within what a source waits beyond the end of a lease.
	MaxLoss = 200 * time.Millisecond
	// A reading that took longer says too little of when it was taken, for later ones to be held to it.
	quickAnswer = MaxLoss / 4
	// One reading is kept for each second of the watched clock, and enough of them to reach back beyond a lease.
	keptSeconds = int(usedFor/time.Second) + 2
)

// Verdict says what a watched clock has done since before the oldest lease that it can be timing.
type Verdict int

// The verdicts. Untimed says that there is no reading from so long ago.
const (
	Ran Verdict = iota
	Untimed
	Stopped
)

// Watch lets a caller hold another node's clock to its own. The zero Watch has heard nothing. It is safe for concurrent use.
type Watch struct {
	mu  sync.Mutex
	run uint64
	// seconds has the latest first.
	seconds [keptSeconds]second
	kept    int
}

// second sums up the readings that a clock has given within one of its seconds.
type second struct {
	last time.Duration
	// ahead is the most by which the watcher's clock is known to have been ahead.
	ahead time.Duration
}

// Hear takes a reading that the watcher asked for at some time on its own clock, and has now got.
func (w *Watch) Hear(r Reading, askedAt, now time.Duration) Verdict {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.Run != w.run {
		w.run, w.kept = r.Run, 0
	}
	ahead, verdict := askedAt-r.Time, Untimed
	for _, s := range w.seconds[:w.kept] {
		if s.last+usedFor > r.Time {
			continue
		}
		if verdict = Ran; ahead-s.ahead > MaxLoss {
			verdict = Stopped
		}
		break
	}
	if now-askedAt <= quickAnswer {
		w.keep(r.Time, ahead)
	}
	return verdict
}

func (w *Watch) keep(reading, ahead time.Duration) {
	switch latest := &w.seconds[0]; {
	case w.kept > 0 && reading/time.Second == latest.last/time.Second:
		latest.last, latest.ahead = max(latest.last, reading), max(latest.ahead, ahead)
	case w.kept == 0 || reading > latest.last:
		copy(w.seconds[1:], w.seconds[:])
		*latest, w.kept = second{reading, ahead}, min(w.kept+1, keptSeconds)
	}
}

// CanTime reports whether a reading that is asked for now would get another verdict than Untimed, if the clock has run.
func (w *Watch) CanTime(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.kept == 0 {
		return false
	}
	oldest := w.seconds[w.kept-1]
	return now-oldest.ahead >= oldest.last+usedFor+quickAnswer
}
