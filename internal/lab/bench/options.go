package bench

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

// Options are the settings that do not depend on the store. Bind explains each.
type Options struct {
	Size        quillmart.Size `json:"size"`
	Seed        uint64         `json:"-"`
	Mix         traffic.Mix    `json:"mix"`
	Clients     int            `json:"clients"`
	Rate        float64        `json:"rate,omitempty"`
	Rates       []float64      `json:"rates,omitempty"`
	Capacity    float64        `json:"capacity,omitempty"`
	Duration    time.Duration  `json:"duration_ns"`
	Warmup      time.Duration  `json:"warmup_ns"`
	Hold        time.Duration  `json:"hold_ns,omitempty"`
	Timeout     time.Duration  `json:"timeout_ns"`
	MaxInFlight int            `json:"max_in_flight"`
	Loaded      bool           `json:"loaded"`
	Unchanged   bool           `json:"-"`
	Audit       bool           `json:"-"`
	Part        quillmart.Part `json:"-"`
	StartAt     int64          `json:"-"`
	Floor       []string       `json:"-"`
	Seconds     bool           `json:"-"`
	JSON        string         `json:"-"`
	Profiles    string         `json:"-"`

	GeneratorCPUs int    `json:"generator_cpus,omitempty"`
	TrackedOrders int64  `json:"-"`
	State         string `json:"-"`
}

// Defaults returns the settings of docs/workloads.md.
func Defaults() Options {
	return Options{
		Size: quillmart.OneMachine, Mix: traffic.Quillmart, Part: quillmart.Whole, Clients: 64,
		Duration: 30 * time.Second, Warmup: 3 * time.Second, Timeout: 5 * time.Second, MaxInFlight: 30_000, Audit: true,
		GeneratorCPUs: defaultGeneratorCPUs(len(affinity.Usable())), TrackedOrders: 20_000_000,
	}
}

// Bind makes flags of the options. Their present values are the defaults.
func (o *Options) Bind(f *pflag.FlagSet) {
	f.Float64Var(&o.Rate, "rate", o.Rate, "operations per second, of all parts together")
	f.Float64SliceVar(&o.Rates, "rates", o.Rates, "for sweep: the rates to run")
	f.Float64Var(&o.Capacity, "capacity", o.Capacity, "for scenarios that run at a share of the capacity, unless --rate is given (default: find it first)")
	f.DurationVar(&o.Duration, "duration", o.Duration, "the length of each measured run, in whole seconds")
	f.DurationVar(&o.Warmup, "warmup", o.Warmup, "unmeasured load before each run")
	// --hold finds rates that only short runs keep: at one commit 70,000 a second held for seconds, and not for ten minutes. It is off
	// since each try takes that long. Turn it on for a capacity that you report. See journal/storage/churn.md and journal/speed/baseline.md.
	f.DurationVar(&o.Hold, "hold", o.Hold, "for capacity: the rate must also hold this long")
	f.Var(&o.Mix, "mix", "the weight of each operation; status_list needs the index by_status")
	f.IntVar(&o.Clients, "clients", o.Clients, "this generator's clients, each with its own connections and caches")
	f.IntVar(&o.GeneratorCPUs, "generator-cpus", o.GeneratorCPUs, "if the servers are started here: so many CPUs are for the generator and the floor's echo alone; with 0 they use any")
	f.Uint64Var(&o.Seed, "seed", o.Seed, "the seed of the data and the traffic (default: a new one)")

	f.Int64Var(&o.Size.Accounts, "accounts", o.Size.Accounts, "accounts to load")
	f.Int64Var(&o.Size.Orders, "orders", o.Size.Orders, "orders to load, half of them open")
	f.Int64Var(&o.Size.Merchants, "merchants", o.Size.Merchants, "how many merchants there are")
	f.Float64Var(&o.Size.MerchantSkew, "merchant-skew", o.Size.MerchantSkew, "the Zipf exponent of merchants; 0 is uniform")
	f.Float64Var(&o.Size.AccountSkew, "account-skew", o.Size.AccountSkew, "the Zipf exponent of active accounts")
	// --uuids shows what random keys cost: 153 µs an operation against 132, with data larger than memory. It is off since the main job has
	// ids that rise. Turn it on to size a cluster whose keys are random. See journal/storage/resident-tables.md.
	f.BoolVar(&o.Size.UUIDs, "uuids", false, "give Ledgerline's orders random UUIDs for keys (default: numbers that rise)")
	f.IntVar(&o.Size.RecordBytes, "record-bytes", o.Size.RecordBytes, "the bytes of filler in each account and order")
	// --loaded saves loading the data again. The gain was not measured. It is off since a new cluster has none. Turn it on after "bench
	// load", or an earlier run with the same seed. See journal/testing/benchmark-generator.md.
	f.BoolVar(&o.Loaded, "loaded", o.Loaded, "go on with the data of earlier runs; give their --seed and sizes")
	// --unchanged spares each part reading every open order, which is 5 GB among 100 million records. It is off since after any
	// run the generator would take right answers for wrong ones. Turn it on straight after "bench load". See journal/cluster/scale.md.
	f.BoolVar(&o.Unchanged, "unchanged", o.Unchanged, "with --loaded: no run has followed the load, so read nothing first")
	// --state spares later runs the same reading. It is off since a run without it in between makes the file wrong, and right answers
	// are then taken for wrong ones. Turn it on for every run on large data. See journal/storage/sorted-tables.md.
	f.StringVar(&o.State, "state", o.State, "save what this part knows to a file at the end, and with --loaded go on from that")
	f.Int64Var(&o.TrackedOrders, "tracked-orders", o.TrackedOrders, "keep only about so many loaded orders in memory, at 40 bytes each; the others stay open")
	f.BoolVar(&o.Audit, "audit", o.Audit, "compare the indexes with the tables at the end")

	f.Var(&o.Part, "part", "this generator's share of the data and the rate; all parts need the same --seed and --start-at")
	f.Int64Var(&o.StartAt, "start-at", o.StartAt, "when measuring begins, in seconds since 1970")
	f.DurationVar(&o.Timeout, "timeout", o.Timeout, "how long a call may take")
	f.IntVar(&o.MaxInFlight, "max-in-flight", o.MaxInFlight, "operations beyond so many at once count as errors")
	f.StringSliceVar(&o.Floor, "floor", o.Floor, "where the command echo listens on the servers' machines (default: start one if the servers are started here)")
	// --seconds shows when a fault struck, and for how long. The gain was not measured. It is off since it is long. Turn it on when you
	// cause faults yourself. No journal entry treats it.
	f.BoolVar(&o.Seconds, "seconds", o.Seconds, "also print the p99s of each second")
	f.StringVar(&o.JSON, "json", o.JSON, "write the results to this file")
	// --profiles shows where the CPU goes. The gain was not measured. It is off since profiling costs CPU in the measured time. Turn it on
	// to explain a figure, and not to take one. See journal/speed/cpu-per-operation.md.
	f.StringVar(&o.Profiles, "profiles", o.Profiles, "write CPU profiles of each run into this directory")
}

// settle checks the options and draws a seed.
func (o *Options) settle() error {
	switch {
	case o.Seed == 0 && (o.Loaded || o.Part.Count > 1):
		return errors.New("--loaded and --part need --seed")
	case o.Duration < time.Second || o.Duration%time.Second != 0 || o.Hold%time.Second != 0:
		return errors.New("--duration and --hold must be whole seconds")
	case o.Rate < 0 || o.Capacity < 0 || slices.ContainsFunc(o.Rates, func(rate float64) bool { return rate <= 0 }):
		return errors.New("rates must be above zero")
	case o.Unchanged && !o.Loaded:
		return errors.New("--unchanged needs --loaded")
	case o.TrackedOrders < 1:
		return errors.New("--tracked-orders must be 1 or more")
	case o.Clients < 1:
		return errors.New("--clients must be 1 or more")
	case o.Size.Accounts < o.Part.Count:
		return errors.New("each part needs an account")
	case o.Seed == 0:
		o.Seed = 1 + rand.Uint64N(1e9)
	}
	return o.Size.Check()
}
