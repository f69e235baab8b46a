package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (w *world) setHold(c *api.SetChanges, keep time.Duration) *wire.CatalogRequest {
	if c.Backup = 7; keep > 0 {
		c.Retention = &api.ChangeRetention{KeepS: uint32(keep.Seconds())}
	}
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: c}})
}

func (w *world) setExpiryOf(table, field string) *wire.CatalogRequest {
	return w.request(&api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: table, Field: field}}})
}

func TestADroppedTableLosesItsNameAndLastsAsLongAsItsHold(t *testing.T) {
	for name, end := range map[string]func(*world, api.TableID){
		"released": func(w *world, id api.TableID) { w.do(w.setHold(&api.SetChanges{TableId: id}, 0)) },
		"lapsed":   func(w *world, _ api.TableID) { w.run(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithIndex(t, true)
			old := w.orders()
			w.do(w.setHold(&api.SetChanges{Table: "orders"}, time.Minute))
			w.do(w.dropTable("orders"))
			w.failOver()
			w.run(10 * time.Second)
			if _, err := w.view().TableForBackup(old.Id); err != nil || len(w.view().Shards()) != 1+len(old.Ranges) {
				t.Fatalf("want only the base shards, got %d: %v", len(w.view().Shards()), err)
			}
			if shown := topology.HideDropped(w.view().Whole()); w.orders() != nil || len(w.view().Tables())+len(shown.Tables) > 0 {
				t.Errorf("the table is still listed: %v", shown.Tables)
			}
			if status := w.status(); len(status.Problems) > 0 || !strings.Contains(fmt.Sprint(status.Notes), "dropped table orders") {
				t.Errorf("the status has %q and %q", status.Problems, status.Notes)
			}
			w.do(w.createTable("orders", 2))
			end(w, old.Id)
			w.until("the old shards go", func() bool { return len(w.view().Shards()) == 3 && w.view().Table(old.Id) == nil })
		})
	}
}

func TestADroppedTablesFiveReplicasGiveWayToADrain(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: "orders", Replicas: 5}}}))
	old := w.orders()
	w.until("five replicas", func() bool { return len(w.view().Shard(old.Ranges[0].Shard).Members) == 5 })
	if reply := w.ask(w.drain("n5")); reply.Error.GetCode() != api.Error_INVALID {
		t.Fatalf("while the table is in use, a drain gets %v", reply)
	}
	w.do(w.setHold(&api.SetChanges{Table: "orders"}, 24*time.Hour))
	w.do(w.dropTable("orders"))
	w.do(w.drain("n5"))
	w.until("the node is empty", func() bool { return w.view().Drained(nodeNamed(w.view(), "n5").Id) })
	if _, err := w.view().TableForBackup(old.Id); err != nil {
		t.Error(err)
	}
}

func TestTheEndOfAHoldWaitsForNoShard(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.setHold(&api.SetChanges{Table: "orders"}, time.Hour))
	w.holdBase()
	if w.do(w.setHold(&api.SetChanges{Table: "orders"}, 0)); len(w.orders().Backups) > 0 {
		t.Error("the hold has stayed")
	}
}

func TestATableListsItsDefinitionsWithinABound(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.setHold(&api.SetChanges{Table: "orders"}, time.Hour))
	for i := range 200 {
		w.do(w.setExpiryOf("orders", fmt.Sprintf("f%060d", i)))
	}
	if all := (&api.Table{Definitions: w.orders().Definitions}); len(all.Definitions) < 100 || len(all.Definitions) > 190 {
		t.Errorf("%d definitions take %d bytes", len(all.Definitions), all.SizeVT())
	}
	if w.do(w.setHold(&api.SetChanges{Table: "orders"}, 0)); len(w.orders().Definitions) != 1 {
		t.Errorf("%d definitions are kept for nobody", len(w.orders().Definitions))
	}
}

func TestATableThatIsBeingRestoredTakesNoChangeThatItsRestoreWouldUndo(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.dropTable("orders"))
	create := w.createTable("orders", 2)
	create.GetAlter().GetCreateTable().Origin = &api.Origin{From: "a backup"}
	w.do(create)
	w.pending(w.setExpiryOf("orders", ""), "is being restored")
	w.pending(w.setExpiryOf("orders", "until"), "is being restored")
	w.pending(w.reshard("", 4), "is being restored")
}
