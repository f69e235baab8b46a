package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	// Before a worker begins a call, it sees to it that so many others wait for the next ones.
	minWaiting = 4
	// Beyond so many, a worker leaves. The thousands that a stall leaves behind would
	// make each later collection of the generator's own garbage look like another.
	maxWaiting = 256
	// A worker looks at the context at least this often.
	longestSleep = 50 * time.Millisecond
)

var errNoWorker = errors.New("the generator has too many calls in flight")

// Generator drives one store with one part of the traffic.
type Generator struct {
	// Store loads and audits. Clients get the measured operations, at random, and are only Store unless replaced.
	Store   Store
	Clients []Store
	Data    *quillmart.Data
	Part    quillmart.Part
	Oracle  *oracle.Oracle
	// MaxInFlight bounds the calls that are under way.
	MaxInFlight int

	epoch time.Time
	runs  uint64
	seen  sightings
	// The audit has waited in vain for an index once, and will not again.
	diverged atomic.Bool
}

// New returns a generator for an empty store. Follow with Load or Resume.
func New(store Store, data *quillmart.Data, part quillmart.Part, maxInFlight int) *Generator {
	return &Generator{
		Store: store, Clients: []Store{store}, Data: data, Part: part, Oracle: oracle.New(data, part), MaxInFlight: maxInFlight,
		epoch: time.Now(), seen: newSightings(),
	}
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
	// RoundTrip, unless nil, makes a bare one. It is scheduled and timed like an operation.
	RoundTrip func() error
}

// Errors describes the failed operations of a run, by their code.
type Errors struct {
	Counts   map[string]int64
	Examples map[string]string
}

type run struct {
	*Generator
	Plan
	start    oracle.Time
	followed float64

	// mu guards the schedule, and the counts of workers.
	mu       sync.Mutex
	schedule *schedule
	// So many workers wait for a job's time, or are on their way to. So many others are in a call.
	waiting, busy int
	// alarms holds those that no worker sleeps by.
	alarms []*alarm

	finished sync.WaitGroup
	failures struct {
		sync.Mutex
		Errors
	}
}

// Run sends the load, and returns when every call has ended. If ctx ends, it
// sends no more, but lets calls finish so that their outcomes are known.
func (g *Generator) Run(ctx context.Context, plan Plan) (Errors, error) {
	g.runs++
	r := &run{Generator: g, Plan: plan, start: g.time(plan.Start), followed: plan.Mix.followed()}
	r.failures.Errors = Errors{map[string]int64{}, map[string]string{}}
	r.schedule = newSchedule(r, rand.New(rand.NewPCG(g.Data.Seed, g.runs<<32|uint64(g.Part.Index))))
	defer func() {
		for _, a := range r.alarms {
			a.close()
		}
	}()
	for range maxWaiting {
		a, err := newAlarm()
		if err != nil {
			return Errors{}, err
		}
		r.alarms = append(r.alarms, a)
	}
	r.mu.Lock()
	r.hire(ctx)
	r.mu.Unlock()
	r.finished.Wait()
	return r.failures.Errors, nil
}

// hire needs the lock.
func (r *run) hire(ctx context.Context) {
	for r.waiting < minWaiting {
		turn, ok := r.takeTurn()
		if !ok {
			return
		}
		w := &worker{run: r, rng: rand.New(rand.NewPCG(r.schedule.rng.Uint64(), 0))}
		r.finished.Go(func() { w.work(ctx, turn) })
	}
}

// turn is a job, and the alarm by which its worker waits for it.
type turn struct {
	job
	alarm *alarm
}

// takeTurn needs the lock. It gives out the next job, unless enough workers wait already or there is none.
func (r *run) takeTurn() (t turn, ok bool) {
	if r.waiting == maxWaiting {
		return t, false
	}
	if t.job, ok = r.schedule.next(); ok {
		r.waiting++
		t.alarm, r.alarms = r.alarms[len(r.alarms)-1], r.alarms[:len(r.alarms)-1]
	}
	return t, ok
}

// work does one job after another, each at its time.
func (w *worker) work(ctx context.Context, t turn) {
	for more := true; more; {
		for now := w.now(); now < t.due && ctx.Err() == nil; now = w.now() {
			t.alarm.sleep(min(t.due.Sub(now), longestSleep))
		}
		w.mu.Lock()
		w.waiting--
		w.alarms = append(w.alarms, t.alarm)
		if ctx.Err() != nil {
			w.mu.Unlock()
			return
		}
		w.hire(ctx)
		w.busy++
		room := w.busy <= w.MaxInFlight
		w.mu.Unlock()

		if room {
			w.do(t.job)
		} else if t.kind < report.Operations {
			w.finish(t.kind, t.due, t.due, errNoWorker)
		}

		w.mu.Lock()
		w.busy--
		t, more = w.takeTurn()
		w.mu.Unlock()
	}
}

func (r *run) record(kind report.Kind, from, to oracle.Time, failed bool) {
	r.Recorder.Record(kind, from.Sub(r.start), to.Sub(r.start), failed)
}
