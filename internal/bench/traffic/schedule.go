package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/bench/report"
	"github.com/ledgerline/ledgerline/internal/quillmart"
)

const (
	// Visibility is probed once for so many operations, within these rates a second.
	opsPerProbe          = 200
	minProbes, maxProbes = 2, 50
	// The schedule looks at its context at least this often.
	longestSleep = 50 * time.Millisecond
)

var errNoWorker = errors.New("the generator has too many calls in flight")

// Generator drives one store with one part of the traffic.
type Generator struct {
	Store  Store
	Data   *quillmart.Data
	Part   quillmart.Part
	Oracle *oracle.Oracle
	// MaxInFlight bounds the workers.
	MaxInFlight int

	epoch time.Time
	runs  uint64
	// The audit has waited in vain for an index once, and will not again.
	diverged atomic.Bool
}

// New returns a generator for an empty store. Follow with Load or Resume.
func New(store Store, data *quillmart.Data, part quillmart.Part, maxInFlight int) *Generator {
	return &Generator{Store: store, Data: data, Part: part, Oracle: oracle.New(data, part), MaxInFlight: maxInFlight, epoch: time.Now()}
}

func (g *Generator) now() oracle.Time { return g.time(time.Now()) }

func (g *Generator) time(t time.Time) oracle.Time {
	return oracle.Time(g.epoch.UnixMicro()).Add(t.Sub(g.epoch))
}

// Phase is a time of even load.
type Phase struct {
	// Rate is in operations per second, of all parts together.
	Rate     float64
	Duration time.Duration
}

// Plan describes a run.
type Plan struct {
	Mix    Mix
	Phases []Phase
	// The recorder's time begins at Start, and the first phase this much earlier.
	Start    time.Time
	Warmup   time.Duration
	Recorder *report.Recorder
	// Giant is the share of the merchants' traffic that goes to the last of them, who is otherwise the quietest.
	Giant float64
	// Bystanders may be nil.
	Bystanders Bystanders
}

// Errors describes the failed operations of a run, by their code.
type Errors struct {
	Counts   map[string]int64
	Examples map[string]string
}

// job is an operation or a probe, with the choices that need the schedule's memory.
type job struct {
	kind     report.Kind
	due      oracle.Time
	merchant int64
	recent   bool
}

type run struct {
	*Generator
	Plan
	start    oracle.Time
	followed float64

	// The schedule's own.
	rng     *rand.Rand
	workers int
	// The merchants of the latest creates, in a ring.
	creators []int32
	created  int

	jobs     chan job
	finished sync.WaitGroup
	failures struct {
		sync.Mutex
		Errors
	}
}

// Run sends the load, and returns when every call has ended. If ctx ends, it
// sends no more, but lets calls finish so that their outcomes are known.
func (g *Generator) Run(ctx context.Context, plan Plan) Errors {
	g.runs++
	r := &run{
		Generator: g, Plan: plan, start: g.time(plan.Start), followed: plan.Mix.followed(),
		rng:  rand.New(rand.NewPCG(g.Data.Seed, g.runs<<32|uint64(g.Part.Index))),
		jobs: make(chan job),
	}
	r.failures.Errors = Errors{map[string]int64{}, map[string]string{}}
	from := r.start.Add(-plan.Warmup)
	to := r.start
	for _, phase := range plan.Phases {
		to = to.Add(phase.Duration)
		r.schedule(ctx, phase.Rate/float64(g.Part.Count), from, to)
		from = to
	}
	close(r.jobs)
	r.finished.Wait()
	return r.failures.Errors
}

// schedule spaces operations evenly, with the parts taking turns.
func (r *run) schedule(ctx context.Context, rate float64, from, to oracle.Time) {
	gap := 1e6 / (rate * r.Mix.scheduled())
	probeGap := 1e6 / min(max(rate/opsPerProbe, minProbes), maxProbes)
	r.creators = make([]int32, 1+int(rate*oracle.Recent.Seconds()*r.Mix[report.Create]/r.Mix.total()))
	r.created = 0

	next, nextProbe := gap*float64(r.Part.Index)/float64(r.Part.Count), 0.0
	for due := from + oracle.Time(next); due < to && ctx.Err() == nil; {
		now := r.now()
		if due > now {
			sleep(min(due.Sub(now), longestSleep))
			continue
		}
		for ; due <= now && due < to; due = from + oracle.Time(next) {
			r.dispatch(r.draw(due))
			if next += gap; next > nextProbe {
				nextProbe += probeGap
				r.dispatch(r.drawProbe(due))
			}
		}
	}
}

func (r *run) draw(due oracle.Time) job {
	j := job{kind: r.Mix.draw(r.rng.Float64()), due: due}
	switch j.kind {
	case report.Create:
		j.merchant = r.drawMerchant(r.rng)
		r.creators[r.created%len(r.creators)] = int32(j.merchant)
		r.created++
	case report.Close:
		if j.recent = r.created > 0 && r.rng.IntN(2) == 0; j.recent {
			j.merchant = int64(r.creators[r.rng.IntN(min(r.created, len(r.creators)))])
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

func (r *run) drawProbe(due oracle.Time) job {
	if r.Mix[report.StatusList] > 0 && r.rng.IntN(2) == 0 {
		return job{kind: report.StatusVisible, due: due}
	}
	return job{kind: report.Visible, due: due}
}

func (r *run) dispatch(j job) {
	select {
	case r.jobs <- j:
		return
	default:
	}
	if r.workers < r.MaxInFlight {
		r.workers++
		w := &worker{run: r, rng: rand.New(rand.NewPCG(r.rng.Uint64(), 0)), first: j}
		r.finished.Go(w.work)
	} else if j.kind < report.Operations {
		r.finish(j.kind, j.due, j.due, errNoWorker)
	}
}

func (r *run) record(kind report.Kind, from, to oracle.Time, failed bool) {
	r.Recorder.Record(kind, from.Sub(r.start), to.Sub(r.start), failed)
}
