package traffic

import (
	"math/rand/v2"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

const (
	// Visibility is probed once for so many operations, within these rates a second.
	opsPerProbe          = 200
	minProbes, maxProbes = 2, 50
	// So many bare round trips are timed each second, at most one for each operation.
	floorRate = 500
)

// job is an operation or a probe, with the choices that need the schedule's memory.
type job struct {
	kind     report.Kind
	due      oracle.Time
	merchant int64
	recent   bool
}

// schedule gives out a run's jobs in the order of their times, which no answer can change.
// It spaces operations evenly, with the parts taking turns.
type schedule struct {
	*run
	rng *rand.Rand
	// The phase in hand lasts from one time to the other, and later has those after it.
	from, to oracle.Time
	later    []Phase
	// These are in microseconds from the phase's beginning.
	operations, probes, floors beat
	// last is when the latest operation is due, and with it any probe or round trip that follows.
	last oracle.Time
	// The merchants of the latest creates, in a ring.
	creators []int32
	created  int
}

type beat struct{ next, gap float64 }

// passed reports whether the beat comes before a time, and if so moves it on.
func (b *beat) passed(time float64) bool {
	if b.next >= time {
		return false
	}
	b.next += b.gap
	return true
}

func newSchedule(r *run, rng *rand.Rand) *schedule {
	s := &schedule{run: r, rng: rng, to: r.start, later: r.Phases}
	s.beginPhase(r.start.Add(-r.Warmup))
	return s
}

func (s *schedule) beginPhase(from oracle.Time) {
	phase := s.later[0]
	s.from, s.to, s.later = from, s.to.Add(phase.Duration), s.later[1:]
	rate := phase.Rate / float64(s.Part.Count)
	gap := 1e6 / (rate * s.Mix.scheduled())
	s.operations = beat{gap * float64(s.Part.Index) / float64(s.Part.Count), gap}
	// At low rates these come once for each operation, and no more often.
	s.probes = beat{s.operations.next, max(gap, 1e6/min(max(rate/opsPerProbe, minProbes), maxProbes))}
	s.floors = beat{s.operations.next, max(gap, 1e6/floorRate)}
	s.creators, s.created = make([]int32, 1+int(rate*oracle.Recent.Seconds()*s.Mix[report.Create]/s.Mix.total())), 0
}

// next reports false once the last phase is over.
func (s *schedule) next() (job, bool) {
	if s.probes.passed(s.operations.next) {
		return s.drawProbe(s.last), true
	}
	if s.RoundTrip != nil && s.floors.passed(s.operations.next) {
		return job{kind: report.Floor, due: s.last}, true
	}
	for s.from+oracle.Time(s.operations.next) >= s.to {
		if len(s.later) == 0 {
			return job{}, false
		}
		s.beginPhase(s.to)
	}
	s.last = s.from + oracle.Time(s.operations.next)
	s.operations.next += s.operations.gap
	return s.draw(s.last), true
}

func (s *schedule) draw(due oracle.Time) job {
	j := job{kind: s.Mix.draw(s.rng.Float64()), due: due}
	switch j.kind {
	case report.Create:
		j.merchant = s.drawMerchant(s.rng)
		s.creators[s.created%len(s.creators)] = int32(j.merchant)
		s.created++
	case report.Close:
		if j.recent = s.created > 0 && s.rng.IntN(2) == 0; j.recent {
			j.merchant = int64(s.creators[s.rng.IntN(min(s.created, len(s.creators)))])
		}
	}
	return j
}

func (r *run) drawMerchant(rng *rand.Rand) int64 {
	if r.Giant > 0 && rng.Float64() < r.Giant {
		return r.Data.Merchants
	}
	return r.Data.Merchant(rng.Float64())
}

func (s *schedule) drawProbe(due oracle.Time) job {
	if s.Mix[report.StatusList] > 0 && s.rng.IntN(2) == 0 {
		return job{kind: report.StatusVisible, due: due}
	}
	return job{kind: report.Visible, due: due}
}
