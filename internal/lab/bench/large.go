package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/placement"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

const (
	// About what a record takes on disk beyond its filler, with its entries, by docs/capacity.md.
	recordOverhead = 100
	// A node that is not whole again after this long ends the scenario.
	longestRepair = time.Hour
)

// FifthOfData returns a fifth of what each node will hold.
func FifthOfData(o Options, nodes int) int64 {
	return (o.Size.Orders + o.Size.Accounts) * int64(recordOverhead+o.Size.RecordBytes) * int64(min(placement.Replicas, nodes)) / int64(nodes) / 5
}

// Large runs the mix on nodes whose data is far larger than their memory. Under
// the same load it then kills and restarts one, and gives one an empty disk.
func (c *Cluster) Large(ctx context.Context) (*report.Result, error) {
	if c.local == nil || c.Nodes < placement.Replicas {
		return nil, errors.New("this scenario starts its own cluster, of three nodes or more")
	}
	c.awaitCompactions(ctx)
	steady, err := c.measureLong(ctx, c.even("large", "steady", c.Rate, c.Duration))
	if err != nil {
		return nil, err
	}
	metrics, peak := c.metrics(), c.peakMemory()
	data := metrics.Sum("ledgerline_engine_disk_bytes")

	runs := []*report.Result{steady}
	for victim, fault := range []string{"restart", "rebuild"} {
		run, err := c.repair(ctx, fault, victim, data/float64(c.Nodes))
		if err != nil {
			return nil, err
		}
		if fault == "rebuild" {
			copying := run.Series.Cut(run.EventAt, len(run.Series))
			run.AtMost("copying_lookup_p99_ratio", ratio(lookupP99(copying), lookupP99(steady.Series)), 1.5)
		}
		runs, peak = append(runs, run), max(peak, c.peakMemory())
	}

	result := gather(steady, runs)
	result.Note("data_of_a_node_mib", data/float64(c.Nodes)/(1<<20))
	result.Note("memory_cap_mib", float64(c.MemoryCap>>20))
	result.Note("bytes_per_record", data/placement.Replicas/metrics.Sum("ledgerline_table_rows"))
	result.AtMost("peak_node_memory_mib", float64(peak>>20), float64(c.nodeMemory()>>20))
	return result, nil
}

// repair kills a node under load, and times its way back to full health. It held so many bytes of data.
func (c *Cluster) repair(ctx context.Context, fault string, victim int, data float64) (*report.Result, error) {
	var listening, joined, whole time.Duration
	var joinedAt int
	t := c.even("large", fault, c.Rate, longestRepair)
	t.untilDone = true
	t.during = func(ctx context.Context, start time.Time) error {
		c.local.Kill(victim)
		if fault == "rebuild" {
			if err := os.RemoveAll(c.local.Nodes()[victim].Dir); err != nil {
				return err
			}
		}
		if err := c.awaitShards(ctx, true); err != nil {
			return err
		}
		began := time.Now()
		if err := c.local.Restart(victim); err != nil {
			return err
		}
		listening = time.Since(began)
		c.awaitJoin(ctx, victim)
		joined, joinedAt = time.Since(began), int(time.Since(start)/time.Second)
		err := c.awaitShards(ctx, false)
		whole = time.Since(began)
		return err
	}
	result, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	result.Note("listens_after_s", listening.Seconds())
	result.Note("whole_after_s", whole.Seconds())
	if result.EventAt = min(joinedAt, len(result.Series)); fault == "rebuild" {
		// A new store waits until the old one has been silent for long enough. A real disk takes longer to replace.
		result.Note("joins_after_s", joined.Seconds())
		result.AtLeast("mb_per_s", data/1e6/(whole-joined).Seconds(), 300)
	}
	result.Note("lookup_p99_ms", lookupP99(result.Series))
	result.Note("write_p99_ms", result.Series.Waits(report.Writes...).P99)
	c.calm(ctx)
	return result, nil
}

// awaitJoin waits until a node has its place in the cluster, which is when it begins to tell of its engine.
func (c *Cluster) awaitJoin(ctx context.Context, node int) {
	url := []string{c.local.URL(c.local.Nodes()[node])}
	for sleepUntil(ctx, time.Now().Add(pollInterval)) {
		if _, joined := usage.Scrape(c.web, url)[0]["ledgerline_engine_disk_bytes"]; joined {
			return
		}
	}
}

// awaitShards waits until the catalog knows that some shard lacks a replica, or that none does.
func (c *Cluster) awaitShards(ctx context.Context, weak bool) error {
	for sleepUntil(ctx, time.Now().Add(pollInterval)) {
		status, err := c.client.Status(ctx, &api.StatusRequest{})
		if err == nil && weak == slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return s.HealthyReplicas < placement.Replicas }) {
			return nil
		}
	}
	return fmt.Errorf("waiting for the shards: %w", ctx.Err())
}

func (c *Cluster) peakMemory() (peak int64) {
	for _, node := range c.local.Nodes() {
		peak = max(peak, usage.PeakRSS(node.PID))
	}
	return peak
}

// nodeMemory is what a node would take by default on a machine of the cap's size.
func (c *Cluster) nodeMemory() int64 { return memory.ShareOf(c.MemoryCap) }
