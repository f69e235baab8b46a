package test

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
)

// A table is split and merged under the mix, and at each stage the nodes that get there die.
func TestReshardingSurvivesACrashAtEachStage(t *testing.T) {
	sideBySide(t)
	cfg := smallChaos(t, 3)
	cfg.Workload.Shards, cfg.Nodes = 2, 3
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) (err error) {
		load, stop := context.WithCancel(t.Context())
		loaded := make(chan error, 1)
		go func() { loaded <- lab.Run(load) }()
		defer func() {
			stop()
			err = errors.Join(err, <-loaded)
			lab.Resolve()
		}()
		for i, stage := range chaos.ReshardFailpoints {
			if err := crashAt(t.Context(), lab, stage, [...]string{lab.Orders, lab.Accounts}[i%2], [...]uint32{4, 1}[i/2]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func crashAt(ctx context.Context, lab *chaos.Lab, stage, table string, shards uint32) error {
	lab.Say("%s is to have %d shards, and nodes die at %s", table, shards, stage)
	lab.Arm(stage+" exit", lab.All()...)
	asked := make(chan error, 1)
	go func() { asked <- lab.Reshard(ctx, table, shards) }()
	died := workload.Await(ctx, func(context.Context) error {
		for _, i := range lab.All() {
			if !lab.Cluster.Running(i) {
				return nil
			}
		}
		return errors.New("no node has reached " + stage)
	})
	lab.Heal()
	return errors.Join(died, <-asked, workload.Await(ctx, lab.Resharded))
}
