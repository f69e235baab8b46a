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
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.checks.Interval = time.Second })
	table := &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 120}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, nil)
	w.settle("at the start")
	w.sleep(20 * time.Second)
	if slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Consistency.GetCheckedAt() == 0 }) {
		w.fail("a shard was never checked")
	}
}

// The stray key is a shard's last, so only a check that goes on through every span finds it. A leader that has it is rebuilt like any other.
func TestACheckReachesTheLastSpan(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		w := plainWorld(t, 1, func(s *settings) { s.checks.SpanBytes = 256 })
		load := newWorkload(w)
		load.createTables()
		w.rest()
		load.startClients()
		w.sleep(time.Second)
		// An idle replica saves no state, and so could not be altered.
		id := slices.MaxFunc(w.view.TableNamed(orders).Ranges, func(a, b *api.Range) int {
			return len(w.truths[a.Shard].written) - len(w.truths[b.Shard].written)
		}).Shard
		holders := w.holders(id)
		m := holders[slices.IndexFunc(holders, func(m *machine) bool { return (m == w.truths[id].leader().machine) == leads })]
		altered := m.process.replicas[id]
		w.truths[id].altered, altered.stray = true, true
		w.await("the replica to be altered", func() bool { return !altered.stray })
		w.recovers(load)
		if w.sumUp(); w.stats.Differences == 0 {
			w.fail("a check missed the altered replica of shard %d", id)
		}
	}
}
