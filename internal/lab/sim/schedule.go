package sim

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// schedule is the simulation's time, chance and memory of what happened.
type schedule struct {
	now    time.Duration
	rand   *rand.Rand
	events events
	serial uint64
	// digest sums up every frame, answer and fault with its time, so that two
	// runs of one seed can be compared.
	digest *xxhash.Digest
	trace  Trace
}

type event struct {
	at     time.Duration
	serial uint64 // orders events of one instant
	do     func()
}

func newSchedule(seed uint64, trace Trace) *schedule {
	return &schedule{rand: rand.New(rand.NewPCG(seed, 0)), digest: xxhash.New(), trace: trace}
}

func (s *schedule) after(d time.Duration, do func()) {
	s.serial++
	heap.Push(&s.events, &event{s.now + d, s.serial, do})
}

// runUntil runs events until done, and reports false if the limit passes first.
func (s *schedule) runUntil(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; !done(); {
		if len(s.events) == 0 || s.events[0].at > end {
			s.now = end
			return false
		}
		e := heap.Pop(&s.events).(*event)
		s.now = e.at
		e.do()
	}
	return true
}

func (s *schedule) chance(percent int) bool { return s.rand.IntN(100) < percent }

// between is uniform, with both ends included.
func between[T ~int | ~int64](s *schedule, low, high T) T {
	return low + T(s.rand.Int64N(int64(high-low)+1))
}

func oneOf[T any](s *schedule, choices ...T) T { return choices[s.rand.IntN(len(choices))] }

// upTo is as likely to be near each of limit, a half of it, a quarter and so on.
// Races hide at every scale, and a uniform choice would visit only the largest.
func (s *schedule) upTo(limit time.Duration) time.Duration {
	limit >>= s.rand.IntN(8)
	return between(s, limit/2, limit)
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
