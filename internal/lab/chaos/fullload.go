package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/reach"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// The drawn faults leave a cluster down for most of a run, so no load would switch its shortcuts on. A run at full load has
// few faults instead, and aims them: in each round a table is split or merged, an index is built anew, and a node fails amid both.

const (
	// mostRounds bounds a run that goes on because some shortcut has not been met.
	mostRounds = 12
	// failoverTime is for how long after a node's failure a use counts as beside a failover.
	failoverTime = 2 * time.Second
)

// fullLoad is such a run.
type fullLoad struct {
	*Lab
	// failedAt is the time of the last failure, in nanoseconds since 1970.
	failedAt atomic.Int64
	mu       sync.Mutex
	tally    reach.Tally
}

// runAtFullLoad lasts for the configured time, and on a slow machine for as many more rounds as the shortcuts need.
func runAtFullLoad(ctx context.Context, cfg Config) error {
	return play(ctx, cfg, mixDemands, func(lab *Lab) error {
		f := &fullLoad{Lab: lab}
		load, stop := context.WithCancel(ctx)
		defer stop()
		var beside sync.WaitGroup
		var loadErr, err error
		beside.Go(func() { loadErr = lab.Run(load) })
		beside.Go(func() { f.keepTally(load) })
		end := time.Now().Add(cfg.Duration)
		for n := 0; err == nil && (time.Now().Before(end) || n < mostRounds && len(f.missing()) > 0); n++ {
			err = f.round(ctx, n)
		}
		stop()
		beside.Wait()
		lab.Resolve()
		if cfg.Failpoints {
			fmt.Fprintln(cfg.Out, &f.tally)
		}
		if missing := f.missing(); len(missing) > 0 {
			err = errors.Join(err, fmt.Errorf("never used: %q", missing))
		}
		return errors.Join(err, loadErr)
	})
}

// missing is empty in a build that does not count.
func (f *fullLoad) missing() []string {
	if !f.cfg.Failpoints {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Missing(reach.OfProcesses)
}

func (f *fullLoad) round(ctx context.Context, n int) error {
	workload.Sleep(ctx, time.Second) // The load switches the shortcuts on again.
	if err := workload.Await(ctx, f.whole); err != nil {
		return fmt.Errorf("with no fault in force: %w", err)
	}
	if err := f.keepResharding(ctx); err != nil {
		return err
	}
	victim := (int(f.Seed) + n) % f.Size()
	spaced := (victim + 1) % f.Size() // Syncs are spaced by themselves only on a disk that takes under a millisecond for one.
	f.Arm("prompt-sync skip", spaced)
	f.failedAt.Store(time.Now().UnixNano())
	switch n % 3 {
	case 0:
		f.Say("killed %s", name(victim))
		f.Kill(victim)
	case 1:
		f.Say("froze %s", name(victim))
		f.Cluster.Freeze(victim)
	default:
		f.Say("rebooted %s", name(victim))
		f.Cluster.PowerOff(victim)
	}
	workload.Sleep(ctx, failoverTime/2)
	f.Disarm(spaced)
	workload.Sleep(ctx, failoverTime/2)
	f.Revive(victim)
	f.Say("  %s is back", name(victim))
	return nil
}

// keepResharding splits or merges the orders, and reshards their busiest index, unless that is still under way.
func (f *fullLoad) keepResharding(ctx context.Context) error {
	var table *api.Table
	if err := workload.Await(ctx, func(ctx context.Context) error {
		catalog, err := f.Admin().Catalog(ctx)
		table = new(topology.View).Apply(catalog).TableNamed(f.Orders)
		return err
	}); err != nil {
		return err
	}
	var changes []*api.Reshard
	if table.WantedShards == 0 && len(table.Steps) == 0 {
		changes = append(changes, &api.Reshard{Table: f.Orders, Shards: otherThan(len(table.Ranges))})
	}
	if index := topology.IndexNamed(table, workload.OpenByMerchant); index.WantedShards == 0 {
		changes = append(changes, &api.Reshard{Table: f.Orders, Index: index.Name, Shards: otherThan(len(index.Ranges))})
	}
	for _, change := range changes {
		f.Say("%s is to have %d shards", cmp.Or(change.Index, change.Table), change.Shards)
		if err := f.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: change}}); err != nil {
			return err
		}
	}
	return nil
}

// otherThan goes up by one from an even number of shards, and down again from an odd one.
func otherThan(shards int) uint32 { return uint32(shards ^ 1) }

// keepTally reads the nodes' counts, and what the catalog says that the cluster is doing.
func (f *fullLoad) keepTally(ctx context.Context) {
	last := make([]shortcut.Counts, f.Size())
	for workload.Sleep(ctx, 200*time.Millisecond) {
		reading, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		failover := time.Since(time.Unix(0, f.failedAt.Load())) < failoverTime
		counts := slices.Clone(last)
		var tables []*api.Table
		var readers sync.WaitGroup
		readers.Go(func() {
			catalog, _ := f.Admin().Catalog(reading) // The client's copy will do.
			tables = catalog.GetTables()
		})
		for i, n := range f.Cluster.Nodes() {
			readers.Go(func() {
				if text, err := metricsOf(reading, n.HTTP); err == nil {
					counts[i] = reach.FromMetrics(text)
				}
			})
		}
		readers.Wait()
		cancel()
		f.mu.Lock()
		for i := range counts {
			f.tally.Add(last[i], counts[i], reach.BesideTables(tables, failover))
		}
		f.mu.Unlock()
		last = counts
	}
}

func metricsOf(ctx context.Context, address string) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return "", err
	}
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return "", errors.New(reply.Status)
	}
	return string(text), err
}
