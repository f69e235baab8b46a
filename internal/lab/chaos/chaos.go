// Package chaos is a fault run from start to verdict. It starts a cluster of
// real processes, sends it the recorded workload, does to it the faults that a
// seed draws, heals it, audits it, and hands the history to the checker.
//
// A seed fixes which faults come in which order. It cannot fix how processes
// interleave, so a failure is studied from what the run leaves in its directory:
//
//	history.jsonl.gz   every call and its answer
//	timeline.txt       the faults, and second by second what succeeded
//	backup/            the backup that was made meanwhile
//	cluster/logs/      the nodes' output
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/checker"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// afterglow is how long the load goes on after the last fault is healed.
const afterglow = 2 * time.Second

// Config describes a run on a local cluster.
type Config struct {
	// Workload's addresses are filled in.
	Workload workload.Config
	Duration time.Duration
	// Dir must not hold an earlier run.
	Dir   string
	Nodes int
	// Founders, unless 0, is how many of them bootstrap the cluster. Run makes it 1 for even seeds.
	Founders int
	// Binary runs the nodes; by default, this process's own.
	Binary string
	// NodeFlags are added to each node's.
	NodeFlags []string
	// Failpoints says that Binary was built with them.
	// That adds the faults that need them. It is off since an ordinary build has none: see internal/sys/failpoint/off.go.
	Failpoints bool
	// Faults names those to draw from; by default, all.
	Faults []string
	// ProxyClients lets the Go clients' links be cut. Run sets it if a fault needs it.
	// The gain was not measured. It is off since every call then crosses a proxy. Turn it on for a scene that cuts clients off. No journal
	// entry treats it.
	ProxyClients bool
	// Changes has the change feed read, and the cluster backed up and restored, under the faults.
	Changes bool
	// Out is told what happens.
	Out io.Writer
}

// Run returns nil if every promise held. With a throng in the workload, it is a run at full load (fullload.go).
func Run(ctx context.Context, cfg Config) error {
	if cfg.Workload.Throng > 0 {
		return runAtFullLoad(ctx, cfg)
	}
	faults, err := choose(cfg.Faults, cfg.Failpoints)
	if err != nil {
		return err
	}
	cfg.ProxyClients = slices.ContainsFunc(faults, cutsClients)
	if cfg.Founders == 0 && cfg.Workload.Seed%2 == 0 {
		cfg.Founders = 1
	}
	cfg.drawReplicas()
	done, giveUps := 0, 0
	err = play(ctx, cfg, mixDemands, func(lab *Lab) error {
		load, stop := context.WithCancel(ctx)
		defer stop()
		loaded := make(chan error, 1)
		go func() { loaded <- lab.Run(load) }()
		n := newNemesis(lab, faults)
		if slices.ContainsFunc(faults, dropsNames) {
			var err error
			n.trial, err = lab.NewTrial(ctx)
			lab.complain(err)
		}
		done = n.run(ctx, cfg.Duration)
		giveUps = n.giveUps
		workload.Sleep(ctx, afterglow)
		stop()
		err := <-loaded
		lab.Resolve()
		return err
	})
	fmt.Fprintf(cfg.Out, "seed %d: %d faults in %v; played the operator %d times\n", cfg.Workload.Seed, done, cfg.Duration, giveUps)
	return err
}

// Script is Run with a scenario of the caller's in place of the mix and the drawn
// faults. The scenario must itself say which of its calls have to succeed.
func Script(ctx context.Context, cfg Config, scenario func(*Lab) error) error {
	return play(ctx, cfg, checker.Options{Audited: true, RealBounds: true, ExactWalks: !cfg.Workload.Upgrading}, scenario)
}

func play(ctx context.Context, cfg Config, demands checker.Options, scenario func(*Lab) error) error {
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return err
	}
	path := filepath.Join(cfg.Dir, "history.jsonl.gz")
	var trouble error // What the history does not show must not keep it from being checked.
	err := record(path, func(recorder *history.Recorder) error {
		lab, err := openLab(ctx, cfg, recorder)
		if err != nil {
			return err
		}
		trouble = errors.Join(lab.play(ctx, cfg, scenario), lab.close())
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(trouble, judge(cfg.Out, []string{path}, 0, demands))
}

func (lab *Lab) play(ctx context.Context, cfg Config, scenario func(*Lab) error) error {
	if !cfg.Changes {
		trouble := scenario(lab)
		lab.Heal()
		return errors.Join(trouble, lab.Audit(ctx))
	}
	followers, err := lab.Follow(ctx, filepath.Join(cfg.Dir, "backup"))
	if err != nil {
		return err
	}
	trouble := scenario(lab)
	lab.Heal()
	followers.Stop()
	return errors.Join(trouble, lab.Audit(ctx), followers.Finish(ctx))
}

// Record sends the workload to a cluster whose faults are someone else's doing,
// and saves the history at path. With audit it then waits for the cluster to be
// healed, and audits it; that must come after every other recorder has ended.
func Record(ctx context.Context, cfg workload.Config, duration time.Duration, audit bool, path string) error {
	return record(path, func(recorder *history.Recorder) error {
		w, err := workload.Start(ctx, cfg, recorder, history.Clock())
		if err != nil {
			return err
		}
		defer w.Close()
		load, stop := context.WithTimeout(ctx, duration)
		defer stop()
		err = w.Run(load)
		w.Resolve()
		if audit {
			err = errors.Join(err, w.LeaveOthersTables(ctx), w.Audit(ctx))
		}
		return err
	})
}
