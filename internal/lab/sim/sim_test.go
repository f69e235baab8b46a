package sim

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

var (
	first     = flag.Uint64("first", 1, "the first seed")
	schedules = flag.Uint64("schedules", 20, "how many seeds to play")
	stride    = flag.Uint64("stride", 1, "play only every so many seeds, as the kind of some schedules goes by their seed")
	kind      = flag.String("kind", "", "play only the seeds that are of all these kinds, such as 'deposing drifting' or the remainder '19%200'")
	failures  = flag.Int("failures", 3, "stop after so many seeds have failed")
	only      = flag.String("only", "", "count only the failures that match this regular expression")
	// -shift finds the directed tests that pass only by the luck of their seeds, and so may fail after any change. It is
	// off so that each run plays the same seeds. Turn it on after writing such a test. See journal/testing/simulation.md.
	shift = flag.Uint64("shift", 0, "add this to the seeds of the directed tests")
	// -print-trace shows how a seed fails. The gain was not measured. It is off since it is long, and plays one seed only. Turn it on for
	// a seed that has failed, and add -shard once you know where to look. No journal entry treats these flags; journal/testing/simulation.md
	// treats the simulation.
	trace   = flag.Bool("print-trace", false, "play only the first seed, and tell what happens")
	traceOf = flag.Uint("shard", 0, "with -print-trace, also tell this shard's messages")
)

// A schedule keeps a few megabytes alive, and allocates hundreds. A ballast, which is never touched, makes the
// collector run seldom, and saves over a quarter of the time. Huge pages save another tenth.
func TestMain(m *testing.M) {
	ballast := make([]byte, min(runtime.GOMAXPROCS(0), 16)*128<<20)
	memory.UseHugePages(8 << 30)
	m.Run()
	runtime.KeepAlive(ballast)
}

func TestSchedules(t *testing.T) {
	if *trace {
		if err := Run(*first, Trace{To: os.Stdout, Shard: api.ShardID(*traceOf)}).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		sought         = regexp.MustCompile(*only)
		taken          atomic.Uint64
		players        sync.WaitGroup
		mu             sync.Mutex
		total          Stats
		played, failed int
	)
	report := func(seed uint64, result Result) (enough bool) {
		mu.Lock()
		defer mu.Unlock()
		total.Add(result.Stats)
		if played++; result.Err != nil && sought.MatchString(result.Err.Error()) {
			failed++
			t.Errorf("seed %d (replay it with -first %[1]d -print-trace): %v", seed, result.Err)
		}
		return failed >= *failures
	}
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for n := taken.Add(1); n <= *schedules; n = taken.Add(1) {
				if seed := *first + (n-1)**stride; isOf(seed, *kind) && report(seed, Run(seed, Trace{})) {
					return
				}
			}
		})
	}
	players.Wait()
	t.Logf("%d schedules, %d failed: %+v", played, failed, total)
	// One schedule may be all outage, but refusing everything must not pass.
	if failed == 0 && played >= 50 && total.Answered < total.Calls/2 {
		t.Errorf("only %d of %d calls were answered", total.Answered, total.Calls)
	}
	if r := total.Random; failed == 0 && played >= 200 && min(r.Ready, r.Unindexable, r.Duplicates, r.Refused, r.Rows) == 0 {
		t.Errorf("something never happened to a random table: %+v", r)
	}
	if r := total.Rich; failed == 0 && played >= 200 && *stride == 1 && *kind == "" && min(r.Actions, r.Repeated, r.Failed, r.LocalRows, r.Expiries) == 0 {
		t.Errorf("something never happened to a rich table: %+v", r)
	}
	if f := total.Feeds; failed == 0 && played >= 200 && *stride == 1 && *kind == "" && min(f.Changes, f.Cuts, f.Divided, f.Expired) == 0 {
		t.Errorf("something never happened to a change feed: %+v", f)
	}
	if x := total.Transactions; failed == 0 && played >= 200 && *stride == 1 && *kind == "" &&
		min(x.Committed, x.Refused, x.Snapshots, x.Swaps, x.Deals) == 0 {
		t.Errorf("something never happened to a transaction: %+v", x)
	}
	if failed == 0 && played >= 200 && *stride == 1 && *kind == "" && total.CatalogsGrown == 0 {
		t.Error("no catalog came to five replicas by itself")
	}
	if failed == 0 && played >= 200 && *stride == 1 && *kind == "" && min(total.IndexScans, total.RefusedCursors) == 0 {
		t.Errorf("%d scans of an index's shards were exact, and %d cursors were refused", total.IndexScans, total.RefusedCursors)
	}
	if failed == 0 && played >= 50 && total.Forwarded == 0 {
		t.Error("no client had a try forwarded")
	}
	if failed == 0 && played >= 10 && total.ReadsChecked == 0 {
		t.Error("no read between shards was checked for staleness")
	}
	if failed == 0 && played >= 10 && total.CallerChecked == 0 {
		t.Error("no read was checked by its caller")
	}
	if failed == 0 && played >= 10 && total.Attested == 0 {
		t.Error("no query was answered under a proviso")
	}
}

func isOf(seed uint64, kinds string) bool {
	w := newWorld(seed, Trace{})
	w.drawResharding(seed)
	is := map[string]bool{
		"resharding": w.resharding != nil, "transacting": w.transacting, "feeding": w.feeding,
		"deposing": w.deposing, "drifting": w.drifting, "suspending": w.suspending, "dropping": w.dropping,
		"shadowing": w.shadowing, "twins": w.twinBuilds, "expiring": w.retention > 0, "grown": w.grown, "checking": w.checks.SpanBytes > 0,
		"demoting": 0 < w.absentAfter && w.absentAfter < time.Second, "upgrading": w.upgrading, "sharing": w.hotReads > 0,
		"scanning": thresholdsOf(seed).scanning, "counting": w.keepsTotals, "large": w.large, "growing": w.catalogByDefault && (w.large || w.nodesForFive > 0),
	}
	for kind := range strings.FieldsSeq(kinds) {
		var remainder, modulus uint64
		if _, err := fmt.Sscanf(kind, "%d%%%d", &remainder, &modulus); err == nil {
			is[kind] = seed%modulus == remainder
		}
		if matches, known := is[kind]; !known {
			panic("no kind of schedule is called " + kind)
		} else if !matches {
			return false
		}
	}
	return true
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*schedules/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if a, b := Run(seed, Trace{}), Run(seed, Trace{}); a.Digest != b.Digest {
				t.Errorf("seed %d went two ways: %+v and %+v", seed, a.Stats, b.Stats)
			}
		})
	}
}
