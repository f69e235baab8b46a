package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first shards are due again long before a lane has been through all of them.
func TestRoutineChecksReachEveryShardThoughTheyCannotKeepUp(t *testing.T) {
	w := plainWorld(t, 1, func(s *settings) { s.checks.Interval = time.Second })
	table := &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 120}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, nil)
	w.settle("at the start")
	w.sleep(20 * time.Second)
	if slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Consistency.GetCheckedAt() == 0 }) {
		w.fail("a shard was never checked")
	}
}
