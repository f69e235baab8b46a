// Package bench holds the scenarios of docs/workloads.md. A Runner has those
// that suit any store, and a Cluster adds those that look inside Ledgerline.
//
// Beneath it, traffic sends the load, oracle judges the answers, usage meters
// the servers, and report keeps the figures.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Progress is logged this often.
const logInterval = 10 * time.Second

var errTooLate = errors.New("this part is ready too late for --start-at")

// Runner runs a scenario on one store.
type Runner struct {
	Options
	// Log hears of progress.
	Log   io.Writer
	Meter usage.Meter
	// profileServers, unless nil, profiles the servers into files that begin with a prefix.
	profileServers func(ctx context.Context, prefix string, length time.Duration) error
	// scrape, unless nil, reads the servers' own metrics.
	scrape func() usage.Metrics

	// roundTrip is nil if the floor is not timed.
	roundTrip func() error
	// machines has a reader for each machine of --floor.
	machines []func() usage.Machine
	// ownCPUs is empty if the generator may use any.
	ownCPUs             []int
	garbagePerOperation float64

	generator *traffic.Generator
	// restored says that the store has just been given all the data, in some way of its own.
	restored bool
	// sharesAudit says that the parts of the run divide the audit among them.
	sharesAudit bool
	// byStatus says that the audit is to cover that index.
	byStatus bool
}

// NewRunner checks the options. Set Meter, and call Prepare.
func NewRunner(options Options, log io.Writer) (*Runner, error) {
	if err := options.settle(); err != nil {
		return nil, err
	}
	prepareHeap()
	return &Runner{Options: options, Log: log, garbagePerOperation: usualGarbage}, nil
}

func (r *Runner) logf(format string, args ...any) { fmt.Fprintf(r.Log, format+"\n", args...) }

// Prepare loads a store whose tables exist, or learns what earlier runs have left in it.
// The measured traffic goes through the clients, if there are any, and the load teaches them nothing.
func (r *Runner) Prepare(ctx context.Context, store traffic.Store, clients ...traffic.Store) error {
	r.generator = traffic.New(store, quillmart.NewData(r.Size, r.Seed), r.Part, r.MaxInFlight)
	if r.generator.TrackedOrders = r.TrackedOrders; len(clients) > 0 {
		r.generator.Clients = clients
	}
	r.byStatus = r.Mix[report.StatusList] > 0
	if r.byStatus {
		r.generator.Oracle.WatchAll()
	}
	if err := r.load(ctx); err != nil {
		return err
	}
	return r.keepToOwnCPUs()
}

func (r *Runner) load(ctx context.Context) error {
	if found, err := r.recallState(); found || err != nil {
		return err
	}
	began := time.Now()
	if r.Loaded && !r.Unchanged {
		defer func() { r.logf("seed %d: read the open orders in %.1f s", r.Seed, time.Since(began).Seconds()) }()
		return r.generator.Resume(ctx)
	}
	if r.restored || r.Unchanged {
		r.generator.NoteLoaded()
		return nil
	}
	logged := began
	return r.generator.Load(ctx, func(done, total int64) {
		if took := time.Since(began).Seconds(); done == total || time.Since(logged) > logInterval {
			logged = time.Now()
			r.logf("seed %d: loaded %d of %d records in %.1f s, %.0f a second", r.Seed, done, total, took, float64(done)/took)
		}
	})
}

// Finish audits the store, and prints and saves the result.
func (r *Runner) Finish(ctx context.Context, result *report.Result, out io.Writer) error {
	unsaved := r.saveState()
	var err error
	if r.Audit {
		began := time.Now()
		err = r.audit(ctx, result)
		r.logf("audited in %.1f s", time.Since(began).Seconds())
	}
	result.AddWrong(r.generator.Oracle.TakeWrong())
	result.Seed = r.Seed
	if result.Settings == nil {
		result.Settings = r.Options
	}
	if err != nil {
		err = fmt.Errorf("the audit did not finish: %w", err)
	}
	return cmp.Or(publish(result, out, r.JSON, r.Part.Count > 1), err, unsaved)
}

// dividesAudit reports whether there are too many orders for each part to scan them all. That goes by the whole table, since
// the more parts there are, the fewer orders each has, and the more often all would be read. `bench merge` joins the tallies only of single runs.
func (r *Runner) dividesAudit(result *report.Result) bool {
	return r.Size.Orders > r.TrackedOrders && r.Part.Count > 1 && len(result.Series) > 0 && len(result.Runs) == 0
}

func (r *Runner) audit(ctx context.Context, result *report.Result) error {
	if !r.sharesAudit && !r.dividesAudit(result) {
		err := r.generator.Audit(ctx, r.byStatus)
		result.Audited = err == nil
		return err
	}
	// The parts end their load together. Their last writes then have a timeout to end in, and the indexes follow.
	const catchUp = 5 * time.Second
	sleepUntil(ctx, time.Now().Add(r.Timeout+catchUp))
	var logging sync.Mutex
	r.generator.StageEnded = func(stage string, took time.Duration) {
		logging.Lock()
		defer logging.Unlock()
		r.logf("the audit has read this part's %s after %.1f s", stage, took.Seconds())
	}
	tally, err := r.generator.Tally(ctx, time.Unix(result.Start, 0), r.Duration, r.sharesAudit || r.byStatus)
	if err == nil {
		result.Tally = tally
		r.logf("this part has done its share of the audit; `bench merge` of all parts gives the verdict")
	}
	return err
}

func publish(result *report.Result, out io.Writer, path string, histograms bool) error {
	result.Print(out)
	if !histograms {
		result.DropHistograms()
	}
	if path == "" {
		return nil
	}
	return result.Write(path)
}

// trial is one measured run.
type trial struct {
	scenario, name string
	mix            traffic.Mix
	phases         []traffic.Phase
	giant          float64
	bystanders     traffic.Bystanders
	// dying, unless nil, is that of traffic.Plan, for a node that dies at deathAt from the start.
	dying   func(order int64) bool
	deathAt time.Duration
	// statusReady is that of traffic.Plan.
	statusReady func() bool
	// during, unless nil, runs from the start of the measured time. Its context ends with the load.
	during func(ctx context.Context, start time.Time) error
	// untilDone ends the load as soon as during returns.
	untilDone bool
}

// even is a trial at one rate.
func (r *Runner) even(scenario, name string, rate float64, length time.Duration) trial {
	return trial{scenario: scenario, name: name, mix: r.Mix, phases: []traffic.Phase{{Rate: rate, Duration: length}}}
}

// nextStart keeps all parts in step without their talking to each other.
func (r *Runner) nextStart(length time.Duration) (time.Time, error) {
	now := time.Now()
	if r.StartAt == 0 {
		return now.Add(r.Warmup), nil
	}
	start := now.Add(time.Unix(r.StartAt, 0).Sub(now)) // on the monotonic clock
	if late := now.Sub(start.Add(-r.Warmup)); late > 0 {
		return start, fmt.Errorf("%w, by %v", errTooLate, late.Round(time.Millisecond))
	}
	r.StartAt += int64((length + 4*r.Timeout + r.Warmup).Seconds())
	return start, nil
}

func (r *Runner) measure(ctx context.Context, t trial) (*report.Result, error) {
	var length time.Duration
	var rate float64
	for _, phase := range t.phases {
		length, rate = length+phase.Duration, max(rate, phase.Rate)
	}
	makeRoomForGarbage(r.garbagePerOperation*rate/float64(r.Part.Count), r.Warmup+length)
	start, err := r.nextStart(length)
	if err != nil {
		return nil, err
	}
	if err := r.forgetState(); err != nil {
		return nil, err
	}
	seconds := int(length / time.Second)
	recorder := report.NewRecorder(seconds)
	result := &report.Result{Scenario: t.scenario, Name: t.name, Start: start.Round(time.Second).Unix()}

	group, failed := errgroup.WithContext(ctx)
	loading, stop := context.WithCancel(failed)
	defer stop()
	var used []report.Usage
	group.Go(func() error {
		used = r.watch(loading, start, recorder, seconds)
		stop()
		return nil
	})
	var machines []report.Machines
	group.Go(func() error {
		machines = r.watchMachines(loading, start, seconds)
		return nil
	})
	group.Go(func() error { return r.profile(loading, start, length, t) })
	group.Go(func() error {
		if t.during == nil || !sleepUntil(loading, start) {
			return nil
		}
		err := t.during(loading, start)
		if t.untilDone && err == nil {
			sleepUntil(loading, time.Now().Add(time.Second)) // only whole seconds count
			stop()
		}
		return err
	})
	errs := r.generator.Run(loading, traffic.Plan{
		Mix: t.mix, Giant: t.giant, Phases: t.phases, Start: start, Warmup: r.Warmup, Recorder: recorder,
		Bystanders: t.bystanders, RoundTrip: r.roundTrip, Dying: t.dying, Death: start.Add(t.deathAt),
		StatusReady: t.statusReady,
	})
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}

	for i := range used {
		result.Series = append(result.Series, recorder.Pack(i))
		result.Series[i].Usage, result.Series[i].Machines = used[i], machines[i]
	}
	result.ErrorsByCode, result.ErrorExamples = errs.Counts, errs.Examples
	result.AddWrong(r.generator.Oracle.TakeWrong())
	result.Summarize()
	if r.Seconds {
		result.PrintTimeline(r.Log)
	}
	r.logMinutes(result)
	r.logf("%s", result.Line())
	return result, nil
}

// logMinutes shows whether the speed of a long run lasts.
func (r *Runner) logMinutes(whole *report.Result) {
	for at := 0; len(whole.Series) >= 120 && at+60 <= len(whole.Series); at += 60 {
		minute := &report.Result{Scenario: fmt.Sprint("minute ", at/60+1), Series: whole.Series.Cut(at, at+60)}
		minute.Summarize()
		line, _, _ := strings.Cut(minute.Line(), ", 0 wrong") // Only the whole run knows its wrong answers.
		r.logf("%s", line)
	}
}

// watch meters each second, and packs the older ones. It returns a moment after
// the last, so that a schedule that is late can finish.
func (r *Runner) watch(ctx context.Context, start time.Time, recorder *report.Recorder, seconds int) (used []report.Usage) {
	sleepUntil(ctx, start)
	servers, own := r.Meter.Read(), usage.OwnCPU()
	for i := range seconds {
		if !sleepUntil(ctx, start.Add(time.Duration(i+1)*time.Second)) {
			return used
		}
		before := own
		own = usage.OwnCPU()
		u := report.Usage{GeneratorCPU: own - before}
		if r.Meter.Cheap() || i == seconds-1 {
			now := r.Meter.Read()
			u.ServerCPU, u.ServerRSS, u.ServerDisk = now.CPU-servers.CPU, now.RSS, now.Disk
			servers = now
		}
		used = append(used, u)
		if old := i - 2 - int(r.Timeout.Seconds()); old >= 0 {
			second := recorder.Pack(old)
			if old%60 == 59 {
				r.logf("second %d: %d answers, p99 of list %.2f ms", old, second.Answered, second.Waits[report.List.String()].P99)
			}
		}
	}
	sleepUntil(ctx, time.Now().Add(100*time.Millisecond))
	return used
}

// profile covers the last ten seconds of a run, or what there is.
func (r *Runner) profile(ctx context.Context, start time.Time, length time.Duration, t trial) error {
	span := min(length, 10*time.Second)
	if !t.untilDone {
		start = start.Add(length - span)
	}
	if r.Profiles == "" || !sleepUntil(ctx, start) {
		return nil
	}
	prefix := filepath.Join(r.Profiles, cmp.Or(t.name, t.scenario)+"-")
	if err := os.MkdirAll(r.Profiles, 0o755); err != nil {
		return err
	}
	file, err := os.Create(prefix + "generator.pprof")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	if r.profileServers != nil {
		if err := r.profileServers(context.WithoutCancel(ctx), prefix, span); err != nil {
			r.logf("a profile is missing: %v", err)
		}
	}
	sleepUntil(ctx, start.Add(span))
	return nil
}

// sleepUntil reports whether the time came before the context ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}

// gather makes one result of several runs. It repeats the one that counts, but has every wrong answer.
func gather(counts *report.Result, runs []*report.Result) *report.Result {
	all := *counts
	all.Runs, all.Figures = runs, nil
	all.WrongAnswers, all.WrongByKind, all.WrongExamples = 0, nil, nil
	for _, run := range runs {
		all.AddWrong(run.WrongByKind, run.WrongExamples)
		for _, figure := range run.Figures {
			figure.Name = run.Name + "_" + figure.Name
			all.Figures = append(all.Figures, figure)
		}
	}
	return &all
}
