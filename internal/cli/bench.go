package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/lab/bench"
	"github.com/ledgerline/ledgerline/internal/lab/bench/illness"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure Quillmart's main job, and check every answer",
		Long: `Runs a scenario of docs/workloads.md through the Go client, on a cluster that it
starts on this machine unless given --addr. Flags after -- go to the nodes.
A wrong answer fails the run.`,
		Example: `  ledgerline bench steady --rate 20000 --json steady.json
  ledgerline bench failover --capacity 100000

  ledgerline bench load --addr 127.0.0.1:7100 --seed 7
  ledgerline bench steady --addr 127.0.0.1:7100 --seed 7 --loaded --profiles /tmp/profiles`,
	}
	cmd.AddCommand(
		newScenario("steady", "Run the mix at --rate").command((*bench.Cluster).Steady),
		newScenario("sweep", "Run the mix at each of --rates").command((*bench.Cluster).Sweep),
		capacityCommand(), failoverCommand(), slowCommand(), hotCommand(), backfillCommand(), reshardScenario(),
		newScenario("backup", "Back up and restore, idle and under the mix, and time a change feed").command((*bench.Cluster).Backup),
		checkoutCommand(), neighbourCommand(), worstHourCommand(),
		churnCommand(), overloadCommand(), largeCommand(), indexesCommand(), loadCommand(), auditCommand(), mergeCommand(), bench.EchoCommand(),
	)
	return cmd
}

// scenario is a subcommand of bench while its defaults are being set.
type scenario struct {
	name, short string
	options     bench.Options
	cluster     bench.ClusterOptions
}

func newScenario(name, short string) *scenario {
	return &scenario{name, short, bench.Defaults(), bench.ClusterDefaults()}
}

func (s *scenario) command(run func(*bench.Cluster, context.Context) (*report.Result, error)) *cobra.Command {
	return s.bind(func(cmd *cobra.Command) error {
		return bench.Run(cmd.Context(), s.options, s.cluster, cmd.OutOrStdout(), cmd.ErrOrStderr(), run)
	})
}

func (s *scenario) bind(run func(*cobra.Command) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:   s.name + " [-- NODE FLAGS]",
		Short: s.short,
		RunE: func(cmd *cobra.Command, nodeFlags []string) error {
			s.cluster.NodeFlags = append(s.cluster.NodeFlags, nodeFlags...)
			return run(cmd)
		},
	}
	cmd.Flags().SortFlags = false
	s.options.Bind(cmd.Flags())
	s.cluster.Bind(cmd.Flags())
	cmd.Flags().Var((*byteSize)(&s.cluster.MemoryCap), "memory-cap", "a node's memory, its page cache included (default: no cap, but for large a fifth of its data)")
	// --cgroup makes reads really go to the disk. The gain was not measured. It is off since it needs a cgroup that you may write to. Turn
	// it on for any figure about data larger than memory. See journal/storage/larger-than-memory.md.
	cmd.Flags().StringVar(&s.cluster.Cgroup, "cgroup", "", "a memory cgroup's directory, in which to hold each node to the cap (default: evict its files from the page cache)")
	s.cluster.Credentials = credentialFlags(cmd.Flags())
	return cmd
}

func capacityCommand() *cobra.Command {
	s := newScenario("capacity", "Find the highest rate that holds the limits, starting from --rate")
	s.options.Duration = 15 * time.Second
	return s.command((*bench.Cluster).FindCapacity)
}

func failoverCommand() *cobra.Command {
	var f bench.Failure
	s := newScenario("failover", "Kill, freeze and stop the busiest node at 60% of the capacity, and bring it back")
	s.options.Duration = 40 * time.Second
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) { return c.Failover(ctx, f) })
	flags := cmd.Flags()
	flags.StringSliceVar(&f.Faults, "faults", []string{"kill", "freeze", "stop"}, "one run for each; stop is by SIGTERM")
	flags.StringSliceVar(&f.Lost, "lost", nil, "with --addr: the names of the nodes that you will take away yourself")
	flags.DurationVar(&f.At, "fault-at", 10*time.Second, "when the fault comes, from the start of the measured time")
	flags.DurationVar(&f.Away, "away", 15*time.Second, "when the node returns, from the fault; 0 leaves the return unmeasured")
	flags.IntVar(&f.TokenHolders, "token-holders", 5000, "users who write and then query with their token, once a second")
	return cmd
}

func worstHourCommand() *cobra.Command {
	var h bench.Hour
	s := newScenario("worst-hour", "Build by_status under load while nodes and a zone fail; with --addr, you cause the faults")
	s.options.Rate, s.options.Duration, s.cluster.Nodes = bench.HourRate, 10*time.Minute, bench.HourNodes
	s.options.GeneratorCPUs = bench.LeanGeneratorCPUs(bench.HourNodes)
	var holders int
	cmd := s.bind(func(cmd *cobra.Command) error {
		given := cmd.Flags().Changed
		if len(s.cluster.Addresses) == 0 {
			if given("build-at") || given("lost") || given("fault-at") {
				return errors.New("--build-at, --lost and --fault-at need --addr")
			}
			if !given("mix") {
				queryByStatus(&s.options)
			}
			return bench.RunLocalHour(cmd.Context(), s.options, s.cluster, holders, cmd.OutOrStdout(), cmd.ErrOrStderr())
		}
		if given("token-holders") {
			return errors.New("--token-holders does not go with --addr")
		}
		if !given("rate") {
			s.options.Rate = 200_000
		}
		return bench.Run(cmd.Context(), s.options, s.cluster, cmd.OutOrStdout(), cmd.ErrOrStderr(),
			func(c *bench.Cluster, ctx context.Context) (*report.Result, error) { return c.WorstHour(ctx, h) })
	})
	flags := cmd.Flags()
	flags.Lookup("rate").Usage += "; with --addr the default is 200000"
	flags.IntVar(&holders, "token-holders", 5000, "without --addr: users who write and then query with their token, once a second")
	flags.DurationVar(&h.BuildAt, "build-at", 20*time.Second, "with --addr: when the build begins, from the start of the measured time")
	flags.StringSliceVar(&h.Dying, "lost", nil, "with --addr: the names of the nodes that you will kill")
	flags.DurationVar(&h.DeathAt, "fault-at", time.Minute, "with --addr: when you will kill them, from the start of the measured time")
	return cmd
}

func slowCommand() *cobra.Command {
	var sickness bench.Sickness
	s := newScenario("slow", "Make one node after another ill for --duration, at 60% of the capacity")
	s.options.Duration = 15 * time.Second
	cmd := s.bind(func(cmd *cobra.Command) error {
		return bench.RunSlow(cmd.Context(), s.options, s.cluster, sickness, cmd.OutOrStdout(), cmd.ErrOrStderr())
	})
	flags := cmd.Flags()
	flags.StringSliceVar(&sickness.Illnesses, "illness", illness.All, "which, in order; with --addr any names, for those that you cause yourself")
	flags.DurationVar(&sickness.Calm, "calm", 10*time.Second, "the measured time before the first, which the rest is compared with")
	flags.DurationVar(&sickness.Recovery, "recovery", 15*time.Second, "the measured time after each")
	return cmd
}

// queryByStatus turns 2% of the usual mix from merchants' pages to that of status=open.
func queryByStatus(o *bench.Options) {
	o.Mix[report.List] -= 2
	o.Mix[report.StatusList] = 2
}

func hotCommand() *cobra.Command {
	s := newScenario("hot", "Run the mix with a giant merchant, and with by_status, with spreading off and then on")
	s.options.Duration = time.Minute             // The rows from before the spread take about half of that to be closed.
	s.options.Rate, s.options.Warmup = 30_000, 0 // the value turns hot as measuring starts
	s.options.Size.Orders = 150_000              // with more, the build would spread the value before it is hot
	queryByStatus(&s.options)
	var runs []string
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) { return c.Hot(ctx, runs) })
	cmd.Flags().StringSliceVar(&runs, "runs", []string{"giant", "off", "on"}, "which runs to make")
	limit := cmd.Flags().Float64("shard-limit", 0.15, "an index shard takes this share of --rate at most; with --addr, set the nodes' --index-rate-limit yourself")
	cmd.PreRun = func(*cobra.Command, []string) {
		s.cluster.NodeFlags = []string{fmt.Sprintf("--index-rate-limit=%.0f", *limit*s.options.Rate)}
	}
	return cmd
}

func checkoutCommand() *cobra.Command {
	s := newScenario("checkout", "Run transactions of three records at each of --rates, and then on a single item")
	s.options.Rates, s.options.Audit = []float64{20_000}, false
	s.options.Size.Orders = 1000 // The main job's tables lie idle.
	var stock bench.Stock
	var shards int
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) {
		return c.Checkout(ctx, stock, shards)
	})
	cmd.PreRun = func(*cobra.Command, []string) { s.cluster.Blocking = true } // Only the main job runs the event loops.
	stock.Bind(cmd.Flags())
	cmd.Flags().IntVar(&shards, "checkout-shards", 16, "shards of each of the three tables")
	return cmd
}

func backfillCommand() *cobra.Command {
	var builds bench.Builds
	s := newScenario("backfill", "Build an index, idle and under the mix")
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) {
		return c.Backfill(ctx, builds)
	})
	cmd.PreRunE = func(*cobra.Command, []string) error { return builds.Check() }
	cmd.Flags().StringSliceVar(&builds.Runs, "runs", bench.BuildRuns, "which runs to make")
	cmd.Flags().StringVar(&builds.Index, "index", "status", "which index of the orders to build: status, buyer or unique")
	cmd.Flags().DurationVar(&builds.CancelAfter, "cancel-after", time.Hour, "cancel the build under the mix if it takes longer, and report on that part")
	return cmd
}

func reshardScenario() *cobra.Command {
	var names []string
	s := newScenario("reshard", "Take a table and two indexes to twice their shards and back, at 60% of the capacity")
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) { return c.Reshard(ctx, names) })
	cmd.Flags().StringSliceVar(&names, "runs", bench.Reshardable, "the tables and indexes to reshard, in order")
	return cmd
}

func churnCommand() *cobra.Command {
	var closed int64
	s := newScenario("churn", "Run the mix for ten minutes at half of the capacity, then time a page behind closed orders")
	s.options.Duration = 10 * time.Minute
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) { return c.Churn(ctx, closed) })
	cmd.Flags().Int64Var(&closed, "closed", 100_000, "how many closed orders to put ahead of the page")
	return cmd
}

func overloadCommand() *cobra.Command {
	s := newScenario("overload", "Offer twice the capacity for --duration, then 60% of it")
	s.options.Duration = time.Minute
	return s.command((*bench.Cluster).Overload)
}

func neighbourCommand() *cobra.Command {
	var callers int
	s := newScenario("neighbour", "Run the mix beside a tenant that puts records of 390 KB")
	s.options.Rate, s.options.Duration, s.cluster.Nodes = 1000, 10*time.Second, 3
	cmd := s.command(func(c *bench.Cluster, ctx context.Context) (*report.Result, error) {
		return c.Neighbour(ctx, callers)
	})
	cmd.Flags().IntVar(&callers, "callers", 16, "how many large puts the other tenant has under way")
	return cmd
}

func largeCommand() *cobra.Command {
	s := newScenario("large", "Run the mix on five times more data than memory, then restart a node and rebuild one")
	// --audit finds indexes that differ from their tables. The gain was not measured. It is off here since it would scan 40 million
	// orders. Turn it on if you have the time. No journal entry treats it.
	s.options.Rate, s.options.Duration, s.options.Warmup, s.options.Audit = 5000, time.Minute, 10*time.Second, false
	s.options.Size.Orders, s.options.Size.Accounts = 40_000_000, 2_700_000
	s.cluster.Nodes, s.cluster.Layout = 3, quillmart.Layout{AccountShards: 1, OrderShards: 2, EmailShards: 1, MerchantShards: 2}
	cmd := s.command((*bench.Cluster).Large)
	cmd.PreRun = func(*cobra.Command, []string) {
		s.cluster.MemoryCap = cmp.Or(s.cluster.MemoryCap, bench.FifthOfData(s.options, max(s.cluster.Nodes, 1)))
	}
	return cmd
}

func indexesCommand() *cobra.Command {
	s := newScenario("indexes", "Measure the CPU of creates and of updates, with 1, 4 and 16 indexes")
	s.options.Rate = 10_000
	return s.command((*bench.Cluster).Indexes)
}

func loadCommand() *cobra.Command {
	s := newScenario("load", "Only make the tables and load them, for later runs with --loaded")
	// --audit would check the loaded indexes. The gain was not measured. It is off here since the runs that follow audit. Turn it on if
	// none will. No journal entry treats it.
	s.options.Audit = false
	return s.command(s.nothing)
}

func auditCommand() *cobra.Command {
	s := newScenario("audit", "Only compare the indexes with the tables that earlier runs have left")
	s.options.Loaded = true
	return s.command(s.nothing)
}

func (s *scenario) nothing(*bench.Cluster, context.Context) (*report.Result, error) {
	return &report.Result{Scenario: s.name}, nil
}

func mergeCommand() *cobra.Command {
	var json string
	var seconds bool
	var faults []int64
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Join the results that the parts of a run wrote",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			result, err := bench.Merge(files, faults, cmd.OutOrStdout(), json, seconds)
			if result == nil {
				return err
			}
			return errors.Join(err, bench.Verdict(result))
		},
	}
	cmd.Flags().StringVar(&json, "json", "", "write the joined results to this file")
	cmd.Flags().Int64SliceVar(&faults, "faults-at", nil,
		"when you caused faults, in seconds since 1970; the limits do not apply in those seconds and the next")
	// --seconds shows when a fault struck, and for how long. The gain was not measured. It is off since it is long. Turn it on when you
	// cause faults yourself. No journal entry treats it.
	cmd.Flags().BoolVar(&seconds, "seconds", false, "also print the p99s of each second")
	return cmd
}
