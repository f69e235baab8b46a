package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A table with many pairs of shards waits for its leases to run out. The first leader stalls, so another is elected
// in its place, and it is ready to take the shard back just before that wait has ended.
func TestNoHandOverAfterAPowerCutBeginsTheWaitForLeasesAgain(t *testing.T) {
	t.Parallel()
	w := &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim = aimAt(3) })}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition = &api.IndexDefinition{Partition: []string{"email"}, Shards: 65}
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 64}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	truth := w.truths[w.shardOf(1)]
	last := truth.leader()
	for _, m := range w.machines {
		m.reboot()
	}
	w.await("a leader", func() bool { return truth.leader() != nil && truth.leader() != last })
	truth.leader().machine.process.freeze(600 * time.Millisecond)
	w.sleep(600 * time.Millisecond)
	began := w.now
	w.await("a sign-up", func() bool { return w.signsUp(1, "a") })
	if took := w.now - began; took > wire.SourceLeaseWait+500*time.Millisecond {
		t.Errorf("the shard served %v after its second election", took)
	}
}
