package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// The history is checked as well, with clients at every node all the while.
func TestADropWaitsForAShardThatIsCutOff(t *testing.T) {
	sideBySide(t)
	cfg := chaos.Config{Workload: workload.Config{Seed: 1, Shards: 4}, Nodes: 5, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output()}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		trial, err := lab.NewTrial(t.Context())
		if err != nil {
			return err
		}
		defer trial.Visit()()
		for _, kind := range []api.Shard_Kind{api.Shard_INDEX, api.Shard_BASE} {
			t.Run(kind.String(), func(t *testing.T) { dropCutOff(&stage{T: t, lab: lab}, trial, kind) })
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// dropCutOff drops what a shard of some kind belongs to, while most of that shard's nodes are out of the catalog's reach.
func dropCutOff(s *stage, trial *workload.Trial, kind api.Shard_Kind) {
	s.await(func() error {
		_, err := s.lab.Leader(s.Context(), api.CatalogShard)
		return err
	})
	shard, side := s.lab.MajorityApart(trial.Table, kind)
	if side == nil {
		s.Fatal("no shard can be cut off from the catalog")
	}
	outside := slices.IndexFunc(s.lab.All(), func(i int) bool { return !slices.Contains(side, i) })
	operator, err := client.Dial(s.Context(), client.Config{Addresses: s.lab.Cluster.Addresses()[outside : outside+1]})
	if err != nil {
		s.Fatal(err)
	}
	defer operator.Close()

	lift := s.lab.Network.Apply(func(from, to int) (bool, time.Duration) {
		return slices.Contains(side, from) != slices.Contains(side, to), 0
	})
	renewed := make(chan error, 1)
	go func() { renewed <- trial.Renew(context.WithoutCancel(s.Context()), kind == api.Shard_BASE) }()
	defer func() {
		lift()
		if err := <-renewed; err != nil {
			s.Error(err)
		}
	}()

	namesShard := func(text string) bool {
		_, awaited, _ := strings.Cut(text, "is being dropped")
		awaited, _, _ = strings.Cut(awaited, "to confirm")
		return slices.Contains(strings.FieldsFunc(awaited, func(r rune) bool { return r < '0' || r > '9' }), fmt.Sprint(shard))
	}
	s.await(func() error {
		status, err := operator.Status(s.Context(), &api.StatusRequest{})
		if err == nil && !slices.ContainsFunc(status.Problems, namesShard) {
			return fmt.Errorf("status does not show the drop: %q", status.Problems)
		}
		return err
	})
	// A second drop joins the first. While the cut lasts, it can neither succeed nor find nothing to drop.
	drop := operator.Table(trial.Table).Drop
	if kind == api.Shard_INDEX {
		drop = operator.Table(trial.Table).Index(workload.TrialIndex).Drop
	}
	s.await(func() error {
		ctx, cancel := context.WithTimeout(s.Context(), 2*time.Second)
		defer cancel()
		err := drop(ctx)
		if !errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrUnavailable) {
			s.Fatalf("the drop ended while shard %d was cut off: %v", shard, err)
		}
		if !namesShard(err.Error()) {
			return fmt.Errorf("the answer does not name shard %d: %w", shard, err)
		}
		s.Log(err)
		return nil
	})
}
