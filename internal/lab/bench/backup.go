package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Backup backs the shop up with nothing else to do, and restores its orders under another name. Then it runs the mix at half
// of the capacity: calmly, during a second backup, with a change feed on the orders, and with a reader of that.
func (c *Cluster) Backup(ctx context.Context) (*report.Result, error) {
	if c.Part.Count > 1 {
		return nil, errors.New("this scenario has one generator: with several, run steady and make the backup yourself")
	}
	dir, err := os.MkdirTemp("", "ledgerline-backup")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	idle, rows := &report.Result{}, float64(c.Size.Accounts+c.Size.Orders)
	c.awaitCompactions(ctx)
	began, cpu := time.Now(), c.serverCPU()
	if err := c.backUp(ctx, filepath.Join(dir, "idle")); err != nil {
		return nil, err
	}
	idle.AtLeast("backup_rows_per_s", rows/time.Since(began).Seconds(), 500_000)
	idle.Note("backup_server_cpu_us_per_row", 1e6*(c.serverCPU()-cpu)/rows)
	idle.Note("backup_bytes_per_row", float64(sizeOf(dir))/rows)
	c.logf("backed up in %.1f s", time.Since(began).Seconds())
	if err := c.restoreOrders(ctx, filepath.Join(dir, "idle"), idle); err != nil {
		return nil, err
	}
	c.awaitCompactions(ctx)
	result, err := c.backUpUnderLoad(ctx, filepath.Join(dir, "busy"), rows)
	if err == nil {
		result.Figures = append(idle.Figures, result.Figures...)
	}
	return result, err
}

// backUp runs the command, so that its work is not done in the generator's process. It would have a machine of its own, so it takes idle CPU only.
func (c *Cluster) backUp(ctx context.Context, dir string) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	catalog, err := c.client.Catalog(ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, n := range catalog.Nodes {
		addresses = append(addresses, n.Address)
	}
	if out, err := exec.CommandContext(ctx, "nice", "-n", "19", binary, "backup", "--to", dir, "--addr", strings.Join(addresses, ",")).CombinedOutput(); err != nil {
		return fmt.Errorf("backup: %w: %s", err, out)
	}
	return nil
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

func (c *Cluster) restoreOrders(ctx context.Context, dir string, figures *report.Result) error {
	const name = "restored_orders"
	place, err := store.Open(dir)
	if err != nil {
		return err
	}
	began, cpu, rows := time.Now(), c.serverCPU(), float64(c.Size.Orders)
	loaded := began
	progress := func(step string, _, _ int64) {
		if strings.HasPrefix(step, "Loading") {
			loaded = time.Now()
		}
	}
	if _, err := backup.Restore(ctx, c.client, place, backup.RestoreOptions{Tables: []string{quillmart.Orders}, As: name, Progress: progress}); err != nil {
		return err
	}
	figures.AtLeast("restore_rows_per_s", rows/time.Since(began).Seconds(), 300_000)
	figures.Note("restore_rows_per_s_before_indexes", rows/loaded.Sub(began).Seconds())
	figures.Note("restore_server_cpu_us_per_row", 1e6*(c.serverCPU()-cpu)/rows)
	c.logf("restored in %.1f s, of which %.1f s were for loading", time.Since(began).Seconds(), loaded.Sub(began).Seconds())
	return c.client.Table(name).Drop(ctx)
}

func (c *Cluster) backUpUnderLoad(ctx context.Context, dir string, rows float64) (*report.Result, error) {
	rate, err := c.share(ctx, 0.5)
	if err != nil {
		return nil, err
	}
	var took time.Duration
	orders, delays := c.client.Table(quillmart.Orders), hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	calm, copying, kept, watched := c.even("backup", "calm", rate, c.Duration), c.even("backup", "backup", rate, longestReshard),
		c.even("backup", "feed", rate, c.Duration), c.even("backup", "watched", rate, c.Duration)
	copying.untilDone, copying.during = true, func(ctx context.Context, start time.Time) error {
		defer func() { took = time.Since(start) }()
		return c.backUp(ctx, dir)
	}
	watched.during = func(ctx context.Context, _ time.Time) error { return watch(ctx, orders, delays) }
	var runs []*report.Result
	for _, t := range []trial{calm, copying, kept, watched} {
		if t.name == kept.name {
			if err := orders.KeepChanges(ctx, client.Retention{Age: time.Hour}); err != nil {
				return nil, err
			}
		}
		run, err := c.measure(ctx, t)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	result := gather(runs[1], runs)
	result.Note("under_load_rows_per_s", rows/took.Seconds())
	result.AtMost("lookup_p99_ratio", ratio(lookupP99(runs[1].Series), lookupP99(runs[0].Series)), 1.5)
	result.Note("watched_lookup_p99_ratio", ratio(lookupP99(runs[3].Series), lookupP99(runs[0].Series)))
	result.Note("change_delay_p50_ms", float64(delays.ValueAtQuantile(50))/1000)
	result.AtMost("change_delay_p99_ms", float64(delays.ValueAtQuantile(99))/1000, 100)
	return result, orders.KeepChanges(ctx, client.Retention{})
}

// watch times each change from when its leader took the write, and so needs clocks that agree.
func watch(ctx context.Context, table client.Table, delays *hdrhistogram.Histogram) error {
	for page, err := range table.Watch(ctx, client.Watch{Start: client.FromNow}) {
		if err != nil && ctx.Err() == nil {
			return err
		}
		now := time.Now()
		for _, change := range page.Changes {
			_ = delays.RecordValue(min(max(now.Sub(change.Time).Microseconds(), 1), delays.HighestTrackableValue()))
		}
	}
	return nil
}
