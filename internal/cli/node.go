package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/node"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
	"github.com/ledgerline/ledgerline/internal/sys/futex"
	"github.com/ledgerline/ledgerline/internal/sys/logqueue"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

func nodeCommand() *cobra.Command {
	var (
		cfg                     = node.Config{MemoryBytes: memory.DefaultMemory()}
		file                    string
		cores                   int
		cpus                    []int
		logLevel                slog.Level
		logJSON                 bool
		restoreFrom, restoreKey string
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Runs one node until SIGTERM or Ctrl-C, and then hands its leaderships over.

Give every node the same --peers: the founders. A node with an empty directory joins
the cluster through them, and copies its share from the others. If there is no cluster
it waits, until "ledgerline init" is run for one founder.

A --config file is YAML with the flags' names as keys. Flags take precedence.`,
		Example: `  ledgerline init /var/lib/ledgerline      # only the first time
  ledgerline node --dir /var/lib/ledgerline
  ledgerline node --config /etc/ledgerline/node.yaml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := readFlags(cmd.Flags(), file); err != nil {
				return err
			}
			cfg.Log = newLogger(logLevel, logJSON)
			context.AfterFunc(cmd.Context(), func() { time.AfterFunc(maxStop, func() { abandonStop(cfg.Log) }) })
			if !thisRestart().wait(cmd.Context()) {
				return nil
			}
			if cfg.AcceptLoss != "" && !datadir.IsLossName(cfg.AcceptLoss) {
				return fmt.Errorf("--accept-data-loss %q: give the name of the loss, which the node logs when it stops for one", cfg.AcceptLoss)
			}
			if restoreFrom != "" || restoreKey != "" {
				place, err := openStore("restore-from", restoreFrom, "restore-key-file", restoreKey, restoreKey != "")
				if err != nil {
					return err
				}
				cfg.BackupLoader = backup.NewReader(place, cfg.MemoryBytes).Load
			}
			began := time.Now()
			cfg.Fatal = func(err error) {
				if errors.Is(err, context.Canceled) {
					cfg.Log.Info("the node stops as it was told to", "reason", err)
					os.Exit(0)
				}
				restartToRepair(cmd.Context(), cfg.Log, err, began)
				cfg.Log.Error("the node stops, since it cannot trust its disk or its state", "directory", cfg.Dir, "error", err)
				os.Exit(1)
			}
			if len(cpus) > 0 {
				if err := affinity.Keep(cpus); err != nil {
					return fmt.Errorf("--cpus %v: %w", cpus, err)
				}
				cores = min(cores, len(cpus))
			}
			cfg.Cores, cfg.Lanes = cores, cmp.Or(cfg.Lanes, defaultLanes(cores))
			cfg.ThreadsWait = func(waiting bool) { setProcessors(cores, cfg.Lanes, waiting) }
			tuneRuntime(cmd.Context(), cores, cfg)
			err := node.Run(cmd.Context(), cfg)
			restartToRepair(cmd.Context(), cfg.Log, err, began)
			return err
		},
	}
	hostname, _ := os.Hostname()
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&file, "config", "", "a YAML file of these flags")
	f.StringVar(&cfg.Name, "name", hostname, "this node's name, unique in the cluster")
	f.StringVar(&cfg.Dir, "dir", "", "the directory for its data")
	f.StringVar(&cfg.RunDir, "run-dir", marker.DefaultDir(), "a directory in memory, by which a restarted process knows that its disk is current")
	// --index-node: with 15 larger index nodes, 300 one-core machines served 100,000 operations a second, where over 1% of pages had failed.
	// It is off since on 27 equal machines pages got slower. Turn it on for a few large machines among many small ones. See
	// journal/indexes/index-nodes.md.
	f.BoolVar(&cfg.IndexNode, "index-node", false, "hold only index shards; once each zone has such a node, the others hold none")
	// --zone: with three zones the loss of one stops no shard: on 300 machines a zone that was cut off for 20 s failed 22 requests. It is
	// off since only you know what fails together. Set it on every node if they span three racks or sites. See journal/cluster/placement.md and
	// journal/cluster/scale.md.
	f.StringVar(&cfg.Zone, "zone", "", "what fails together with it; a shard's replicas go to different zones")
	f.StringSliceVar(&cfg.Peers, "peers", nil, "the founders' gRPC addresses (default: this node alone)")
	// --accept-data-loss lets a damaged node start that has a shard's only replica. The gain was not measured. It is off since
	// acknowledged writes are then gone. Give it if there is no backup, and after "ledgerline extract". See
	// journal/bugs/bug-damaged-last-copies.md and journal/bugs/bug-word-outlasts-its-start.md.
	f.StringVar(&cfg.AcceptLoss, "accept-data-loss", "", "the `name` of a loss that has stopped the node: let shards with no other replica go on without it")
	f.StringVar(&cfg.Listen, "listen", "127.0.0.1:7100", "the address for gRPC and framed connections, from clients and other nodes")
	f.StringVar(&cfg.HTTP, "http", "127.0.0.1:7101", "the address for HTTP")
	f.StringVar(&cfg.Advertise, "advertise", "", "where others reach --listen, if that differs")
	f.StringVar(&cfg.AdvertiseHTTP, "advertise-http", "", "where others reach --http, if that differs")
	// --certs encrypts, and makes every caller prove its rights. That gain was not measured; the cost was 3.2% of the nodes' CPU in one
	// profile. It is off since certificates must be made first. Turn it on for any node that listens beyond loopback. See
	// journal/speed/transport.md and journal/cluster/access.md.
	f.StringVar(&cfg.CertsDir, "certs", "", "a directory with ca.crt, node.crt and node.key: use TLS, and require credentials")
	// --insecure saves making certificates. No gain in speed was measured: runs with and without TLS could not be told apart
	// (journal/speed/transport.md). It is off since whoever reaches the node then has every right. Turn it on only on a network that nobody else
	// can reach. No journal entry treats the flag itself.
	f.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback without --certs")
	// --peer-proxy lets a test cut and delay single links, as chaos does. The gain was not measured. It is off since every message then
	// crosses another process. Turn it on for fault tests. journal/testing/sick-node-benchmark.md says why benchmarks do without it.
	f.StringVar(&cfg.PeerProxy, "peer-proxy", "", "an HTTP CONNECT proxy for all connections to other nodes")
	f.IntVar(&cores, "cores", runtime.GOMAXPROCS(0), "how many cores to use")
	// --cpus: with nine nodes on one machine, CPUs of their own took a login's p99 from 6.2-7.9 ms to 3.2-3.7, at 12,000 operations a
	// second. It is off since a node alone on its machine gains nothing, and a busy one cannot borrow. Turn it on if nodes share a
	// machine. See journal/speed/wake-ups.md.
	f.IntSliceVar(&cpus, "cpus", nil, "on Linux, run only on these CPUs, such as 0,1,2; give nodes that share a machine different ones")
	f.IntVar(&cfg.Lanes, "lanes", 0, "how many threads run the replicas (default: four for every five cores, up to 16)")
	f.Var((*byteSize)(&cfg.MemoryBytes), "memory", "how much memory to plan for, caches included")
	f.Var((*byteSize)(&cfg.DiskReserveBytes), "disk-reserve", "the free disk space below which writes are refused (default: half of --memory, up to 1GiB or a quarter of the disk)")
	f.Var((*byteSize)(&cfg.LogRetainBytes), "log-retain", "how much Raft log to keep for replicas that fall behind (default: 1GiB, or less with little memory or disk)")
	f.Var((*byteSize)(&cfg.ChangeLogBytes), "change-log-limit", "the most change log that a base shard keeps; an index that is further behind is rebuilt (default 256MB)")
	f.DurationVar(&cfg.RequestRetention, "request-retention", 0, "how long the result of a write is kept for its retries (default 10m); give every node the same")
	f.DurationVar(&cfg.AwayAfter, "away-after", 0, "how long a node may be silent before its replicas are rebuilt elsewhere (default 5m); give every node the same")
	// --restore-from lets a restore grow with the cluster, and takes 2 µs a row off the command. It is off since the node then
	// needs the place's credentials. Turn it on for clusters of over a dozen machines. See journal/storage/sorted-tables.md.
	f.StringVar(&restoreFrom, "restore-from", "", "a backup's place, which the node reads itself when that backup is restored")
	f.StringVar(&restoreKey, "restore-key-file", "", "the key of that backup, if it is encrypted")
	// --no-auto-reshard spares clients the work of splits that nobody has planned. The gain was not measured. It is off since a shard that
	// only grows fills its lane or its disk. Turn it on while you reshard by hand, or old Go clients run. See
	// journal/cluster/resharding-tables.md.
	f.BoolVar(&cfg.NoAutoReshard, "no-auto-reshard", false, "never change a number of shards unasked")
	f.Var((*byteSize)(&cfg.Sizing.Bytes), "split-size", "the size of shards at which more are added; four times that where a user has given their number (default 8GiB)")
	f.IntVar(&cfg.Sizing.Load, "split-load", 0, "the same in requests and commands a second (default 5000)")
	f.DurationVar(&cfg.Sizing.SplitAfter, "split-after", 0, "how long shards must be too large or too busy before more are added (default 2m)")
	f.DurationVar(&cfg.Sizing.MergeAfter, "merge-after", 0, "how long shards must be small and quiet before they are merged, or a value cool before its spread ends (default 25h)")
	f.DurationVar(&cfg.Silence, "silence", 0, "how long a node may be silent before its leaders are replaced (default 350ms)")
	f.DurationVar(&cfg.ShedAfter, "shed-after", 0, "how long work may queue before writes are refused; raise it on machines that are throttled (default 8ms)")
	f.DurationVar(&cfg.LogSlow, "log-slow", 0, "log the calls that take this long, in three lines a second at most (default 100ms)")
	// --commit-interval makes fewer and larger commits, which take less CPU and fewer packets. It is off since writes then wait for it, and a
	// loaded node keeps an interval by itself. Turn it on where CPU is dearer than a write's wait. See journal/speed/commit-timing.md.
	f.DurationVar(&cfg.CommitInterval, "commit-interval", 0, "have a busy node commit only so often; longer costs less CPU, and makes writes wait more (default: as soon as the last commit has ended, or every 2ms if the node is loaded or its commits are slow)")
	f.DurationVar(&cfg.CheckInterval, "check-interval", 0, "how often each shard's replicas compare checksums of their state (default 24h)")
	f.IntVar(&cfg.HotRate, "hot-rate", 0, "changes a second at which an index shard spreads the value that causes them, even if it keeps up (default 32000)")
	f.IntVar(&cfg.HotReads, "hot-reads", 0, "queries a second at which other shards help to answer those of an index value (default 20000)")
	f.Var((*byteSize)(&cfg.SnapshotTableBytes), "snapshot-table-size", "for experiments: the size of the tables in which a snapshot is stored (default 32MiB)")
	// --index-rate-limit makes a value hot at a rate that one machine can offer. It gains no speed, and no gain was measured. It is off
	// since it only slows indexes. Turn it on for experiments such as "bench hot". See journal/indexes/hot-values.md.
	f.IntVar(&cfg.IndexRateLimit, "index-rate-limit", 0, "for experiments: the most changes a second that an index shard applies")
	// --give-up-watch saves a test up to 12 s at each give-up or replaced disk. It is hidden and off since a node that
	// returns after a shorter watch may serve its old shards. Turn it on only in tests. See journal/recovery/long-absence.md.
	f.DurationVar(&cfg.GiveUpWatch, "give-up-watch", 0, "for tests: how long a node must be silent to be given up")
	_ = f.MarkHidden("give-up-watch") // The flag exists.
	// --long-absence lets a test's brief stop stay brief on a machine that is loaded. It gains no speed. It is hidden
	// and off for the same reason. Turn it on only in tests. See journal/recovery/long-absence.md.
	f.DurationVar(&cfg.LongAbsence, "long-absence", 0, "for tests: how long a node may be away without having to ask")
	_ = f.MarkHidden("long-absence")
	// --demote-after does that for a voter's demotion. It is hidden and off since a reboot waits so long for a dead voter. Turn it on
	// only in tests. See journal/testing/untraced-starved-machines.md.
	f.DurationVar(&cfg.AbsentAfter, "demote-after", 0, "for tests: how long a voter may be down before it is demoted")
	_ = f.MarkHidden("demote-after")
	f.TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	// --log-json: programs can parse such a log. The gain was not measured. It is off since people read text more easily. Turn it on if a
	// collector takes the log. No journal entry treats it.
	f.BoolVar(&logJSON, "log-json", false, "log JSON instead of text")
	// Earlier deployment files and command lines have these.
	f.Bool("join-only", true, "")
	f.String("state-dir", "", "")
	for _, name := range []string{"join-only", "state-dir"} {
		_ = f.MarkDeprecated(name, `it does nothing, since only "ledgerline init" begins a cluster`)
	}
	return cmd
}

// defaultLanes leaves a fifth of the cores to the log's syncer, the engine and the collector. With fewer lanes an
// operation costs less, but the node is full while cores are idle. journal/speed/loops.md has the measurements.
func defaultLanes(cores int) int {
	const most = 16 // All lanes share one log and one engine.
	return min((4*cores+2)/5, most)
}

// setProcessors gives the runtime more processors while many reads cannot be tried on a lane, and keep threads
// waiting for the disk. With only a few to spare such a read would wait longer for a processor than for the disk. At other times
// they would only bring more of the collector's workers. journal/storage/cold-reads.md has the measurements.
func setProcessors(cores, lanes int, threadsWait bool) {
	processors := futex.Threads(cores, lanes)
	if threadsWait {
		processors += cores
	}
	runtime.GOMAXPROCS(processors)
}

// tuneRuntime fits the Go runtime to a node that has the process to itself.
func tuneRuntime(ctx context.Context, cores int, cfg node.Config) {
	setProcessors(cores, cfg.Lanes, false)
	touchPages := memory.UseHugePages(cfg.MemoryBytes)
	memory.PaceCollector(cfg.MemoryBytes)
	// These end with the process.
	go touchPages(ctx)
	go memory.CollectEarly(ctx)
	go memory.ReleaseWhenIdle(ctx, cfg.MemoryBytes)
}

func newLogger(level slog.Level, asJSON bool) (log *slog.Logger) {
	out := logqueue.New(os.Stderr, func(lines int64) { log.Warn("nobody read the log for a while, so lines are missing", "lines", lines) })
	options := &slog.HandlerOptions{Level: level}
	if asJSON {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// maxStop is just within the time that the shipped unit allows.
const maxStop = 55 * time.Second

// abandonStop ends a process whose stop hangs, as a crash would, and says where it hung.
func abandonStop(log *slog.Logger) {
	log.Error("the node has not stopped in time, and ends as it is", "after", maxStop, "goroutines", node.Goroutines())
	os.Exit(1)
}

// readFlags sets, from a YAML file, the flags that the command line has not.
func readFlags(flags *pflag.FlagSet, path string) error {
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]any
	if err := yaml.Unmarshal(text, &settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for name, value := range settings {
		if flags.Changed(name) {
			continue
		}
		values, ok := value.([]any)
		if !ok {
			values = []any{value}
		}
		for _, v := range values {
			if err := flags.Set(name, fmt.Sprint(v)); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return nil
}

// byteSize is a flag such as 512MiB or 2GB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string {
	if *b == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*b))
}

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	*b = byteSize(n)
	return err
}
