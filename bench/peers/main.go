// Peers runs Ledgerline's benchmark on other databases: the same data, schedule
// and checks. It is a module of its own, to keep their drivers out of Ledgerline.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/bench/peers/cassandra"
	"github.com/ledgerline/ledgerline/bench/peers/chart"
	"github.com/ledgerline/ledgerline/bench/peers/mongodb"
	"github.com/ledgerline/ledgerline/bench/peers/postgres"
	"github.com/ledgerline/ledgerline/bench/peers/process"
	"github.com/ledgerline/ledgerline/internal/lab/bench"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "peers", SilenceUsage: true}
	root.AddCommand(
		postgresCommand("postgres", "a primary and two synchronous standbys", postgres.Unsharded),
		postgresCommand("citus", "three primaries that each have two synchronous standbys", postgres.Citus),
		checkoutCommand(), cassandraCommand(), mongoCommand())
	root.AddCommand(bench.EchoCommand(), &cobra.Command{
		Use:   "rows SYSTEM SWEEP.json",
		Short: "Print the results of a sweep as lines of CSV",
		Args:  cobra.ExactArgs(2),
		RunE:  func(_ *cobra.Command, args []string) error { return chart.PrintRows(os.Stdout, args[0], args[1]) },
	}, &cobra.Command{
		Use:   "plot ROWS.csv PLOT.svg",
		Short: "Plot p99 against load, and print the table",
		Args:  cobra.ExactArgs(2),
		RunE:  func(_ *cobra.Command, args []string) error { return chart.Draw(os.Stdout, args[0], args[1]) },
	}, &cobra.Command{
		Use:   "headline ROWS.csv",
		Short: "Print the README's table",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return chart.PrintHeadline(os.Stdout, args[0]) },
	}, &cobra.Command{
		Use:   "plot-scale DIR",
		Short: "Plot the results from real machines",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return chart.DrawScale(args[0]) },
	})
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func postgresCommand(name, what string, layout postgres.Layout) *cobra.Command {
	cfg := postgres.Config{Layout: layout}
	cmd := sweepCommand(name, what, 0,
		func(ctx context.Context, g *process.Group, options bench.Options) (traffic.Store, error) {
			// A connection carries one request at a time and caches no rows, so it is a client in itself.
			// The tuned pools stay, and grow only if some client would have no connection.
			cfg.Readers, cfg.Writers = max(cfg.Readers, options.Clients), max(cfg.Writers, options.Clients)
			return postgres.Start(ctx, g, cfg, options.Timeout)
		})
	return withPostgresFlags(cmd, &cfg)
}

func checkoutCommand() *cobra.Command {
	cfg := postgres.Config{Layout: postgres.Unsharded}
	var stock bench.Stock
	options := bench.Defaults()
	options.Rates = []float64{20_000}
	cmd := &cobra.Command{
		Use:   "postgres-checkout",
		Short: "Install and start postgres, and run the transactions of `ledgerline bench checkout`",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return checkOut(cmd.Context(), options, cfg, stock) },
	}
	options.Bind(cmd.Flags())
	stock.Bind(cmd.Flags())
	return withPostgresFlags(cmd, &cfg)
}

func checkOut(ctx context.Context, options bench.Options, cfg postgres.Config, stock bench.Stock) error {
	runner, err := bench.NewRunner(options, os.Stderr)
	if err != nil {
		return err
	}
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	defer group.Stop()
	if group.CPUs, err = runner.DivideCPUs(); err != nil {
		return err
	}
	store, err := postgres.Start(ctx, group, cfg, options.Timeout)
	if err != nil {
		return err
	}
	runner.Meter = &usage.Processes{PIDs: group.PIDs, Children: true, Dir: group.Dir}
	result, err := runner.Checkouts(ctx, store, stock, store.Settle)
	if err == nil {
		result.Print(os.Stdout)
	}
	return err
}

func withPostgresFlags(cmd *cobra.Command, cfg *postgres.Config) *cobra.Command {
	cmd.Flags().IntVar(&cfg.Readers, "readers", 32, "connections for lookups, or --clients if that is more")
	cmd.Flags().IntVar(&cfg.Writers, "writers", 320, "connections for writes, or --clients if that is more")
	cmd.Flags().IntVar(&cfg.CommitDelay, "commit-delay", 500, "microseconds that a commit waits for others to share its sync")
	cmd.Flags().IntVar(&cfg.Segments, "wal-segments", 192, "WAL segments to make ahead, of 16 MiB each")
	// --memory-cap-mib compares data that is larger than memory. It is off since the usual data fits. Turn it on beside `ledgerline bench
	// large`. No journal entry treats it alone.
	cmd.Flags().IntVar(&cfg.CapMiB, "memory-cap-mib", 0,
		"the memory for each copy of the data, page cache included; it also turns checkpoints on (default: no cap)")
	return cmd
}

func cassandraCommand() *cobra.Command {
	var cfg cassandra.Config
	cmd := sweepCommand("cassandra", "a materialized view and lightweight transactions", 15*time.Second,
		func(ctx context.Context, g *process.Group, options bench.Options) (traffic.Store, error) {
			return cassandra.Start(ctx, g, cfg, options.Timeout)
		})
	cmd.Flags().IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to start")
	cmd.Flags().StringVar(&cfg.Heap, "heap", "8G", "each node's heap")
	return cmd
}

func mongoCommand() *cobra.Command {
	var cfg mongodb.Config
	cmd := sweepCommand("mongodb", "shards of three replicas, and majority writes and reads", 0,
		func(ctx context.Context, g *process.Group, options bench.Options) (traffic.Store, error) {
			// As with PostgreSQL, a connection carries one request at a time, and is a client in itself.
			cfg.Connections = max(cfg.Connections, options.Clients)
			return mongodb.Start(ctx, g, cfg, options.Timeout)
		})
	cmd.Flags().IntVar(&cfg.Shards, "shards", 3, "how many replica sets hold the data")
	cmd.Flags().IntVar(&cfg.Routers, "routers", 3, "how many mongos processes to start")
	cmd.Flags().IntVar(&cfg.CacheGB, "cache", 4, "each replica's cache, in GB")
	cmd.Flags().IntVar(&cfg.Connections, "connections", 100, "the most connections to each router for lookups, and as many for writes")
	return cmd
}

type starter func(ctx context.Context, g *process.Group, options bench.Options) (traffic.Store, error)

func sweepCommand(name, what string, practice time.Duration, start starter) *cobra.Command {
	options := bench.Defaults()
	cmd := &cobra.Command{
		Use:   name,
		Short: fmt.Sprintf("Start %s with %s, load it, and run the mix at --rate or each of --rates", name, what),
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Rate > 0 {
				options.Rates = []float64{options.Rate}
			}
			return sweep(cmd.Context(), options, practice, start)
		},
	}
	options.Rates = []float64{2000}
	options.Bind(cmd.Flags())
	cmd.Flags().DurationVar(&practice, "practice", practice, "unmeasured load at the middle rate before the first run, for a JIT compiler")
	return cmd
}

// A bulkLoader takes the first data faster than one write at a time.
type bulkLoader interface {
	BulkLoad(context.Context, *quillmart.Data) error
}

// sweep reports wrong answers but does not fail on them: peers promise less.
func sweep(ctx context.Context, options bench.Options, practice time.Duration, start starter) error {
	runner, err := bench.NewRunner(options, os.Stderr)
	if err != nil {
		return err
	}
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	defer group.Stop()
	if group.CPUs, err = runner.DivideCPUs(); err != nil {
		return err
	}
	began := time.Now()
	logStep := func(step string) { fmt.Fprintf(os.Stderr, "after %.0f s, %s\n", time.Since(began).Seconds(), step) }
	store, err := start(ctx, group, options)
	if err != nil {
		return err
	}
	logStep("the servers run")
	self, err := os.Executable()
	if err != nil {
		return err
	}
	stopFloor, err := runner.DialFloor(self, "echo")
	if err != nil {
		return err
	}
	defer stopFloor()
	runner.Meter = &usage.Processes{PIDs: group.PIDs, Children: true, Dir: group.Dir}
	if s, ok := store.(bulkLoader); ok {
		if err := s.BulkLoad(ctx, quillmart.NewData(runner.Size, runner.Seed)); err != nil {
			return err
		}
		runner.Loaded, runner.Unchanged = true, true
	}
	if err := runner.Prepare(ctx, store); err != nil {
		return err
	}
	logStep("the data is loaded")
	if s, ok := store.(interface{ Settle(context.Context) error }); ok {
		err = s.Settle(ctx)
	}
	if err == nil && practice > 0 {
		trial := *runner
		trial.Rate, trial.Duration, trial.Warmup = options.Rates[len(options.Rates)/2], practice, 0
		_, err = trial.Steady(ctx)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	logStep("the runs begin")
	result, err := runner.Sweep(ctx)
	if err != nil {
		return err
	}
	return runner.Finish(ctx, result, os.Stdout)
}
