package sim

import (
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// Machines that work, but slowly: at computing, at reading, or at compacting.

const (
	// One schedule in so many has such spells.
	slownessOdds = 4
	// A starved process stands still for the first of these in each of the second.
	starvedFor, starvedPeriod = 40 * time.Millisecond, 50 * time.Millisecond
	// A slow read takes this long. Those of one turn stop a process for at most the second time.
	slowRead, longestReadStall = 5 * time.Millisecond, 200 * time.Millisecond
)

// planSlowness has chance of its own, so that the schedules which it spares do not depend on it.
func (w *world) planSlowness(within time.Duration) {
	own := &schedule{rand: rand.New(rand.NewPCG(w.digest.Sum64(), 0))}
	if own.rand.IntN(slownessOdds) != 0 {
		return
	}
	for range between(own, 1, 3) {
		w.inject(between(own, 0, within), oneOf(own, w.starveOne, w.slowOnesReads, w.setOneEngineBehind))
	}
}

func (w *world) starveOne() {
	m, starved := w.victim(), 0
	w.raise(m.String()+" has a fifth of its CPU", between(w.schedule, time.Second, longest), &starved)
	var stop func()
	stop = func() {
		if starved == 0 {
			return
		}
		if m.process != nil {
			m.process.freeze(starvedFor)
		}
		w.after(starvedPeriod, stop)
	}
	stop()
}

func (w *world) slowOnesReads() {
	m := w.victim()
	w.raise("the reads of "+m.String()+" are slow", between(w.schedule, time.Second, longest), &m.slowReads)
}

func (w *world) setOneEngineBehind() {
	m, length := w.victim(), between(w.schedule, time.Second, longest)
	m.behind = oneOf(w.schedule, 0.02, 0.5, 1)
	w.note("for %v: the engine of %s is behind by %v", length, m, m.behind)
	w.during(length, func() { m.behind = 0 })
}

// offloadLatency is how long work off the lane takes, of which most is reading.
func (m *machine) offloadLatency() time.Duration {
	return m.diskLatency() + time.Duration(m.slowReads)*slowRead
}

// timedEngine charges a process for the reads that its lanes make without prefetching.
type timedEngine struct {
	kv.Engine
	process *process
}

func (e timedEngine) Space(id uint64) kv.Space {
	return &timedSpace{Space: e.Engine.Space(id), process: e.process}
}

type timedSpace struct {
	kv.Space
	process *process
	// prefetched is set while a request is served after its prefetch, which is taken to have covered all its reads.
	prefetched bool
}

func (s *timedSpace) Get(key []byte) []byte {
	s.charge()
	return s.Space.Get(key)
}

func (s *timedSpace) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	s.charge()
	s.Space.Scan(lo, hi, reverse, visit)
}

// charge stops the process after its turn, since no time can pass within one. It notes the file that has read.
func (s *timedSpace) charge() {
	p := s.process
	if s.prefetched || p.machine.slowReads == 0 || !p.inTurn {
		return
	}
	_, file, _, _ := runtime.Caller(2)
	p.unprefetched[filepath.Base(filepath.Dir(file))+"/"+filepath.Base(file)]++
	if stall := max(p.thawAt-p.now, 0) + slowRead; stall <= longestReadStall {
		p.freeze(stall)
	}
}

func (s *timedSpace) Prefetch() kv.Prefetch { return timedPrefetch{s.Space.Prefetch(), s} }

type timedPrefetch struct {
	kv.Prefetch
	space *timedSpace
}

func (p timedPrefetch) Use(f func()) {
	outer := p.space.prefetched
	p.space.prefetched = true
	p.Prefetch.Use(f)
	p.space.prefetched = outer
}
