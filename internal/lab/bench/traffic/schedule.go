package traffic

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	// Visibility is probed once for so many operations, within these rates a second.
	opsPerProbe          = 200
	minProbes, maxProbes = 2, 50
	// So many bare round trips are timed each second.
	floorRate = 500
	// One goroutine hands out at most so many operations a second. It must wake a worker for each.
	dispatcherRate = 50_000
	maxIdle        = 512
	// A schedule that is behind sends so many operations before it reads replies again.
	maxBurst = 8
	// An operation that is so late is sent by any dispatcher that has time.
	helpAfter = 300 * time.Microsecond
	// The schedule looks at its context at least this often.
	longestSleep = 50 * time.Millisecond
)

var errNoWorker = errors.New("the generator has too many calls in flight")

// Generator drives one store with one part of the traffic.
type Generator struct {
	// Store loads and audits. Clients get the measured operations, at random, and are only Store unless replaced.
	Store   Store
	Clients []Store
	// Loops, if there are any, serve the clients in turn: the first client is the first loop's, and so on.
	Loops  []Loop
	Data   *quillmart.Data
	Part   quillmart.Part
	Oracle *oracle.Oracle
	// MaxInFlight bounds the workers.
	MaxInFlight int
	// TrackedOrders, unless 0, bounds the loaded orders that the oracle keeps in memory.
	TrackedOrders int64
	// StageEnded, unless nil, hears how long each stage of a shared audit took. Calls may overlap.
	StageEnded func(stage string, took time.Duration)

	// stretchOrders is about how many of a merchant's loaded orders one reader of a shared audit gets.
	stretchOrders int64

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
		stretchOrders: 1 << 20, epoch: time.Now(), seen: newSightings(),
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
	// Dying, unless nil, reports whether an order's shard is led by a node that will die at Death.
	// The run must go on for HoldTime and a timeout after that.
	Dying func(order int64) bool
	Death time.Time
	// StatusReady, unless nil, reports whether by_status has been built. Until then its pages are asked of merchants.
	StatusReady func() bool
	// RoundTrip, unless nil, makes a bare one. It is scheduled and timed like an operation.
	RoundTrip func() error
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
	// races says that a sign-up wants the same new email at the same time.
	races bool
}

// run is what the dispatchers share.
type run struct {
	*Generator
	Plan
	start    oracle.Time
	followed float64
	// timetables has one for each phase.
	timetables []*timetable

	finished sync.WaitGroup
	failures struct {
		sync.Mutex
		Errors
	}
}

// dispatcher keeps a share of the schedule, with workers of its own.
type dispatcher struct {
	*run
	index, count int
	rng          *rand.Rand
	jobs         chan job
	recorder     *report.Recorder
	// Of the workers, so many wait for a job.
	workers, idle atomic.Int64
	// loop is nil if the clients block. Otherwise most jobs are done by tasks.
	loop Loop
	tasks
	// The merchants of the latest creates, in a ring.
	creators []int32
	created  int
}

// Run sends the load, and returns when every call has ended. If ctx ends, it
// sends no more, but lets calls finish so that their outcomes are known.
func (g *Generator) Run(ctx context.Context, plan Plan) Errors {
	g.runs++
	r := &run{Generator: g, Plan: plan, start: g.time(plan.Start), followed: plan.Mix.followed()}
	r.failures.Errors = Errors{map[string]int64{}, map[string]string{}}
	count := 1
	for _, phase := range plan.Phases {
		count = max(count, int(math.Ceil(phase.Rate/float64(g.Part.Count)/dispatcherRate)))
	}
	if len(g.Loops) > 0 {
		count = len(g.Loops)
	}
	from, to := r.start.Add(-plan.Warmup), r.start
	for _, phase := range plan.Phases {
		to = to.Add(phase.Duration)
		r.timetables, from = append(r.timetables, newTimetable(phase.Rate, plan.Mix, g.Part, count, from, to)), to
	}
	for i := range count {
		d := &dispatcher{
			run: r, index: i, count: count, jobs: make(chan job), recorder: plan.Recorder.Fork(),
			rng: rand.New(rand.NewPCG(g.Data.Seed, uint64(i)<<48|g.runs<<32|uint64(g.Part.Index))),
		}
		if len(g.Loops) > 0 {
			d.loop = g.Loops[i]
		}
		r.finished.Go(func() { d.keep(ctx) })
	}
	r.finished.Wait()
	return r.failures.Errors
}

func (d *dispatcher) keep(ctx context.Context) {
	if d.loop != nil {
		d.loop.Enter()
	}
	defer d.drain()
	defer close(d.jobs)
	for _, table := range d.timetables {
		d.follow(ctx, table)
	}
}

// follow sends the dispatcher's operations of one phase, and the probes that go with them.
func (d *dispatcher) follow(ctx context.Context, table *timetable) {
	probeGap := oracle.Time(1e6 / min(max(table.rate/opsPerProbe, minProbes), maxProbes))
	const floorGap = oracle.Time(1e6 / floorRate)
	index, count := oracle.Time(d.index), oracle.Time(d.count)
	nextProbe, nextFloor := table.from+index*probeGap, table.from+index*floorGap
	creates := table.rate / float64(d.count) * d.Mix[report.Create] / d.Mix.total()
	d.creators, d.created = make([]int32, 1+int(creates*oracle.Recent.Seconds())), 0

	for other := d.index; table.next(d.index) < table.to && ctx.Err() == nil; {
		now := d.now()
		d.sendDue(table, d.index, now)
		for ; nextProbe <= min(now, table.to); nextProbe += count * probeGap {
			d.dispatch(d.drawProbe(nextProbe))
		}
		for ; d.RoundTrip != nil && nextFloor <= min(now, table.to); nextFloor += count * floorGap {
			d.dispatch(job{kind: report.Floor, due: nextFloor})
		}
		next := min(table.next(d.index), nextProbe, table.to)
		if d.RoundTrip != nil {
			next = min(next, nextFloor)
		}
		// A dispatcher whose CPU is slow or taken would otherwise limit the whole generator.
		if other = (other + 1) % d.count; next > d.now() {
			d.sendDue(table, other, now.Add(-helpAfter))
		}
		d.wait(min(next.Sub(d.now()), longestSleep), table.busy())
	}
}

// sendDue sends some of a dispatcher's operations that were due by a time.
func (d *dispatcher) sendDue(table *timetable, of int, by oracle.Time) {
	for range maxBurst {
		due, ok := table.take(of, by)
		if !ok {
			return
		}
		d.dispatch(d.draw(due))
	}
}

func (d *dispatcher) draw(due oracle.Time) job {
	j := job{kind: d.Mix.draw(d.rng.Float64()), due: due}
	switch j.kind {
	case report.StatusList:
		if !d.queriesStatus() {
			j.kind = report.List
		}
	case report.Create:
		j.merchant = d.drawMerchant(d.rng)
		d.creators[d.created%len(d.creators)] = int32(j.merchant)
		d.created++
	case report.Signup, report.ChangeEmail:
		j.races = d.rng.IntN(raceOdds) == 0
	case report.Close:
		if j.recent = d.created > 0 && d.rng.IntN(2) == 0; j.recent {
			j.merchant = int64(d.creators[d.rng.IntN(min(d.created, len(d.creators)))])
		}
	}
	return j
}

func (r *run) queriesStatus() bool {
	return r.Mix[report.StatusList] > 0 && (r.StatusReady == nil || r.StatusReady())
}

func (r *run) drawMerchant(rng *rand.Rand) int64 {
	if r.Giant > 0 && rng.Float64() < r.Giant {
		return r.Data.Merchants
	}
	return r.Data.Merchant(rng.Float64())
}

func (d *dispatcher) drawProbe(due oracle.Time) job {
	if d.queriesStatus() && d.rng.IntN(2) == 0 {
		return job{kind: report.StatusVisible, due: due}
	}
	return job{kind: report.Visible, due: due}
}

func (d *dispatcher) dispatch(j job) {
	if d.loop != nil && !j.blocks() {
		d.giveToTask(j)
		return
	}
	select {
	case d.jobs <- j:
		return
	default:
	}
	if int(d.workers.Load())*d.count < d.MaxInFlight {
		d.workers.Add(1)
		w := d.newWorker(background)
		d.finished.Go(func() { d.employ(w, j) })
	} else if j.kind < report.Operations {
		d.finish(j.kind, j.due, j.due, errNoWorker)
	}
}

func (d *dispatcher) newWorker(ctx context.Context) *worker {
	return &worker{dispatcher: d, ctx: ctx, rng: rand.New(rand.NewPCG(d.rng.Uint64(), 0))}
}

// employ lets a worker go once many are idle. The thousands that a stall leaves behind
// would make each later collection of the generator's own garbage look like another.
func (d *dispatcher) employ(w *worker, j job) {
	defer d.workers.Add(-1)
	for open := true; open; d.idle.Add(-1) {
		w.do(j)
		if open = d.idle.Add(1) <= maxIdle; open {
			j, open = <-d.jobs
		}
	}
}

func (d *dispatcher) record(kind report.Kind, from, to oracle.Time, failed bool) {
	d.recorder.Record(kind, from.Sub(d.start), to.Sub(d.start), failed)
}
