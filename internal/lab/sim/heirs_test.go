package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// splitOrders doubles the table, and waits until its former shards have left the catalog.
func (w *world) splitOrders() {
	count := 2 * len(w.view.TableNamed(orders).Ranges)
	reshard := &api.Reshard{Table: orders, Shards: uint32(count)}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: reshard}}, nil)
	w.await("the split to end", func() bool {
		table := w.view.TableNamed(orders)
		return len(table.Ranges) == count && table.WantedShards == 0
	})
}

func TestAParentThatWasAwayDuringItsSplitIsDeleted(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 4)
	id := w.view.TableNamed(orders).Ranges[0].Shard
	holders := w.holders(id)
	holders[0].crash(false)
	w.sleep(5 * time.Second) // No child is placed there, or the parents would stay until it had returned.
	w.splitOrders()
	holders[0].boot()
	w.rest()
	for _, m := range holders {
		if meta, _, _ := m.process.stored(id); meta != nil || m.hasShelved(id) {
			w.fail("%s keeps a parent whose children have all its writes", m)
		}
	}
}

// The parent goes on from two old disks, and is split. Then the third returns, with writes that only it has.
func TestAParentIsShelvedIfItsHeirsLackSomeOfItsWrites(t *testing.T) {
	t.Parallel()
	w, id, intact := givenUpBesideOldDisks(t)
	w.splitOrders()
	intact.replaying = true
	intact.boot()
	if w.sleep(15 * time.Second); !intact.hasShelved(id) {
		w.fail("%s has not shelved writes that no other replica had", intact)
	}
}
