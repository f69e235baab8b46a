package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

type chaosOptions struct {
	chaos.Config
	check, audit bool
	uncertainty  time.Duration
}

func chaosCommand() *cobra.Command {
	o := chaosOptions{Config: chaos.Config{Failpoints: failpoint.Enabled}}
	cmd := &cobra.Command{
		Use:   "chaos [--check FILE...]",
		Short: "Hold a cluster to its promises under faults",
		Long: `Starts a local cluster, sends it a mix full of races, and kills, freezes, cuts off
and robs its nodes. It then heals the cluster, compares indexes with tables, and
checks every recorded call against the promises. The history and a timeline stay
in DIR, and after a failure the nodes' directories do too.

With --addr it only sends the mix and records, and the faults are yours to cause.
Several machines may record at once: give them one seed and each its own --part,
and once all have ended, run one more part with --duration 0 --audit.`,
		Example: `  ledgerline chaos --duration 3m --seed 7
  ledgerline chaos --faults kill-leader,kill-majority,kill-all --nodes 5 --shards 30
  ledgerline chaos --addr db1:7100,db2:7100 --seed 7 --duration 5m --audit --dir run7
  ledgerline chaos --check run7/*.jsonl.gz`,
		RunE: o.run,
	}
	flags := cmd.Flags()
	flags.DurationVar(&o.Duration, "duration", time.Minute, "how long the faults and the load go on")
	flags.Uint64Var(&o.Workload.Seed, "seed", 0, "draws the faults and the calls, and names the tables (default: a new one)")
	flags.StringVar(&o.Dir, "dir", "", "the directory for the results (default: chaos-SEED)")
	flags.IntVar(&o.Nodes, "nodes", 9, "how many nodes to start")
	flags.IntVar(&o.Workload.Shards, "shards", 300, "how many base shards to create")
	flags.Uint32Var(&o.Workload.Replicas, "replicas", 0, "how many replicas the tables and the catalog start with (default: 5 for one seed in three, given five nodes)")
	flags.IntVar(&o.Workload.Rate, "rate", 1000, "pieces of work a second, each of one call or a few")
	flags.IntVar(&o.Workload.Clients, "clients", 96, "how many calls may be open at once")
	flags.IntVar(&o.Workload.Throng, "throng", 0, "add so many clients that never pause; the nodes then keep their default thresholds, and fail only amid splits and builds")
	flags.StringSliceVar(&o.Faults, "faults", nil, "draw only from these: "+strings.Join(chaos.FaultNames(), ", "))
	flags.BoolVar(&o.Changes, "changes", true, "also read a change feed, and back up and restore, under the faults")
	flags.StringSliceVar(&o.NodeFlags, "node-flags", nil, "more flags for each node, such as --change-log-limit=8KiB")
	flags.StringSliceVar(&o.Workload.Addresses, "addr", nil, "record against the cluster at these gRPC addresses")
	flags.IntVar(&o.Workload.Part, "part", 0, "with --addr: this recorder's number, from 0")
	// --audit also holds the indexes to their tables. The gain was not measured. It is off since it needs a healed cluster that no other
	// part writes to. Turn it on for the only recorder, or the last. journal/testing/checker.md treats the checks, but not this flag.
	flags.BoolVar(&o.audit, "audit", false, "with --addr: at the end, wait until the cluster is healed, and audit it")
	flags.BoolVar(&o.check, "check", false, "check saved histories, taken together")
	// --clock-uncertainty keeps recorders' clocks from causing false alarms. The gain was not measured. It is off since one machine has
	// one clock, and any allowance hides some violations. Set it for histories from several machines. No journal entry treats it.
	flags.DurationVar(&o.uncertainty, "clock-uncertainty", 0, "with --check: how far any recorder's clock may have been off when it started")
	return cmd
}

func (o *chaosOptions) run(cmd *cobra.Command, files []string) error {
	o.Out = cmd.OutOrStdout()
	if o.check != (len(files) > 0) {
		return errors.New("--check needs files, and nothing else takes any")
	}
	if o.check {
		return chaos.Check(o.Out, files, o.uncertainty)
	}
	if min(o.Workload.Rate, o.Workload.Clients, o.Workload.Shards) < 1 {
		return errors.New("--rate, --clients and --shards must each be at least 1")
	}
	o.Workload.Seed = cmp.Or(o.Workload.Seed, 1+rand.Uint64N(1e9))
	o.Dir = cmp.Or(o.Dir, fmt.Sprint("chaos-", o.Workload.Seed))
	fmt.Fprintf(o.Out, "seed %d, results in %s\n", o.Workload.Seed, o.Dir)
	if len(o.Workload.Addresses) > 0 {
		if err := os.MkdirAll(o.Dir, 0o755); err != nil {
			return err
		}
		path := filepath.Join(o.Dir, fmt.Sprintf("part%d.jsonl.gz", o.Workload.Part))
		return chaos.Record(cmd.Context(), o.Workload, o.Duration, o.audit, path)
	}
	if err := chaos.Run(cmd.Context(), o.Config); err != nil {
		return err
	}
	fmt.Fprintln(o.Out, "every promise held")
	return local.Remove(filepath.Join(o.Dir, "cluster"))
}
