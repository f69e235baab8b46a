package pebblekv

import (
	"bytes"
	"maps"
	"sync"
	"time"
)

// So that no reader is the first to meet a long run of deleted keys, one goroutine looks for holes to both sides
// of some of the keys that are deleted. It goes on for as long as it finds new ones. Keys that are deleted
// in random order form runs only at the very end, and then everywhere at once.

const (
	// A space asks for a sweep after so many deletes.
	sweepEvery = 1024
	// A sweep goes in steps of so many live keys, and ends with one that finds no hole.
	sweepStepKeys = 16
)

// sweeps are those that have been asked for: the latest of each space.
type sweeps struct {
	mu     sync.Mutex
	around map[*view][]byte
	asked  chan struct{}
}

func (s *sweeps) ask(v *view, deleted []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.around[v] = bytes.Clone(deleted)
	signal(s.asked)
}

func (s *sweeps) take() map[*view][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.around)
	return maps.Clone(s.around)
}

// sweepAsked keeps to the family of the deleted key. It works half of the time at most.
func (e *Engine) sweepAsked() {
	restedAt := time.Now()
	pause := func() {
		if worked := time.Since(restedAt); worked >= timeSlice {
			sleep(min(worked, maxRest))
			restedAt = time.Now()
		}
	}
	for v, key := range e.sweeps.take() {
		all := familyOf(key).keys()
		for i, rest := range [...]keyRange{{key, all.upper}, {all.lower, key}} {
			for ; !rest.empty() && e.serving.Load(); pause() {
				rest = v.sweepStep(rest, i == 1, pause)
			}
		}
	}
}

// sweepStep returns what is still worth sweeping of a range.
func (v *view) sweepStep(r keyRange, reverse bool, pause func()) keyRange {
	v.holes.watch(true)
	defer v.holes.watch(false)
	found := false
	c := &cursor{view: v, rest: r, reverse: reverse, pause: pause, addHole: func(hole keyRange, deleted int) {
		found = true
		v.holes.addUnlessFilled(hole, deleted)
	}}
	defer c.close()
	more := c.first()
	for live := 1; more && live < sweepStepKeys; live++ {
		more = c.next()
	}
	switch {
	case !more || !found:
		return keyRange{}
	case reverse:
		return keyRange{r.lower, c.from}
	}
	return keyRange{c.from, r.upper}
}
