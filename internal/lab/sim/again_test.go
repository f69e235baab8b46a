package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (w *world) makeOneShard() api.ShardID {
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 1}}}, nil)
	w.await("the table", func() bool { return w.altering == 0 && w.view.TableNamed(orders) != nil })
	w.sleep(2 * time.Second)
	return w.view.TableNamed(orders).Ranges[0].Shard
}

func (w *world) dropOrders() {
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: orders}}, nil)
	w.await("the drop", func() bool { return w.altering == 0 && w.view.TableNamed(orders) == nil })
}

func (w *world) putOnce(drawn time.Time, nonce uint64, retry bool) (reply *wire.Reply, err error) {
	c, done := w.newClient("client"), false
	c.timeout = 2 * time.Second
	req := &api.WriteRequest{Table: orders, Retry: retry, RequestId: schema.NewRequestID(drawn, nonce).Bytes(), Fields: fields{"id": int64(nonce)}.Encode()}
	c.call(w.view.TableNamed(orders).Ranges[0].Shard, &wire.Request{Op: &wire.Request_Write{Write: req}}, func(_ history.Call, r *wire.Reply, e error) { reply, err, done = r, e, true })
	w.await("an answer", func() bool { return done })
	return reply, err
}

// One machine is four minutes fast, and runs a node and an application. Their table is dropped and made again.
func TestOneFastMachineCostsTheNextTableOfItsNameNothing(t *testing.T) {
	t.Parallel()
	const fast = 4 * time.Minute
	w := plainWorld(t, 1)
	w.makeOneShard()
	w.machines[0].jumpClockBy(fast)
	w.sleep(4 * time.Second)
	for n := range uint64(10) {
		_, _ = w.putOnce(w.trueTime().Add(fast), 2*n, false)
		_, _ = w.putOnce(w.trueTime(), 2*n+1, false)
		w.sleep(30 * time.Second)
	}
	w.dropOrders()
	w.makeOneShard()
	began := w.now
	for n := uint64(100); w.err == nil; n++ {
		if _, err := w.putOnce(w.trueTime(), n, false); err == nil {
			break
		}
		w.sleep(5 * time.Second)
	}
	if w.now-began > time.Second {
		t.Errorf("the ids of a right clock were refused for %v", w.now-began)
	}
}

// refusesRightIDs says for how long the table refuses the ids that a caller with a right clock draws, within some time.
func (w *world) refusesRightIDs(within time.Duration) error {
	var refused time.Duration
	for n, end := uint64(1<<20), w.now+within; w.now < end && w.err == nil; n++ {
		if _, err := w.putOnce(w.trueTime(), n, false); err != nil {
			refused += 5 * time.Second
		}
		w.sleep(5 * time.Second)
	}
	if refused > 0 {
		return fmt.Errorf("the ids of a right clock were refused for %v", refused)
	}
	return nil
}

// madeAgainAfterAFastMachine has one machine run a node and an application by a fast clock. That is put right, and their table is made again.
// It returns the times in the application's ids, whose random parts count from 0.
func madeAgainAfterAFastMachine(t *testing.T, writes int) (w *world, drawn []time.Time) {
	const fast = time.Minute
	w = plainWorld(t, 1)
	w.makeOneShard()
	w.machines[0].jumpClockBy(fast)
	w.sleep(4 * time.Second)
	for n := range writes {
		drawn = append(drawn, w.trueTime().Add(fast))
		if _, err := w.putOnce(drawn[n], uint64(n), false); err != nil {
			t.Fatal(err)
		}
		if n == 0 {
			w.sleep(fast / 2)
		}
	}
	_, _ = w.putOnce(w.trueTime(), uint64(writes), false)
	w.machines[0].jumpClockBy(-fast)
	w.dropOrders()
	w.makeOneShard()
	return w, drawn
}

func (w *world) refusesAgain(drawn []time.Time, nonces ...int) {
	for _, n := range nonces {
		if _, err := w.putOnce(drawn[n], uint64(n), n%2 == 0); !strings.Contains(fmt.Sprint(err), "created again") {
			w.fail("in the next table a late try of write %d got %v", n, err)
		}
	}
}

func TestLaterTablesRefuseJustTheIDsThatCameEarly(t *testing.T) {
	w, drawn := madeAgainAfterAFastMachine(t, 10)
	w.dropOrders() // The ids outlast more than one table.
	w.makeOneShard()
	if err := w.refusesRightIDs(time.Minute); err != nil {
		t.Error(err)
	}
	w.refusesAgain(drawn, 0, 1, 2, 9)
}

func TestAFastMachineThatWroteMuchCostsTheNextTableOfItsNameNothing(t *testing.T) {
	const writes = idtime.MaxEarly + 10
	w, drawn := madeAgainAfterAFastMachine(t, writes)
	xfail.Known(t, "more early ids than a name hands on", w.refusesRightIDs(time.Minute))
	w.refusesAgain(drawn, 0, 1, 8, 9, 10, 11, writes-1)
}

// loseEveryReplica has every replica of the table's shard die and be given up. The catalog keeps its majority.
func loseEveryReplica(t *testing.T, seed uint64) *world {
	w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(6) })
	w.rest()
	id := w.makeOneShard()
	w.rest()
	holders := w.holders(id)
	shared := slices.DeleteFunc(w.holders(api.CatalogShard), func(m *machine) bool { return !slices.Contains(holders, m) })
	if len(shared) > 1 {
		t.Log("not staged", seed)
		return nil
	}
	for _, m := range holders {
		m.crash(true)
	}
	w.sleep(10 * time.Second)
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: orders}}, nil)
	w.sleep(2 * time.Second)
	lost := &wire.Lost{}
	for _, m := range holders {
		lost.Nodes = append(lost.Nodes, m.disk.node)
	}
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(_ *wire.CatalogReply, err *api.Error) { t.Log("give-up:", err) })
	if !w.await("the drop", func() bool { return w.altering == 0 && w.view.TableNamed(orders) == nil }) {
		return nil
	}
	return w
}

// Only the lost disks knew which request ids the shard had taken, so no later table could refuse their retries.
func TestATableThatLostAWholeShardRetiresItsName(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := loseEveryReplica(t, seed)
		if w == nil {
			continue
		}
		create := func(name string) (refusal *api.Error) {
			table := &api.CreateTable{Name: name, Key: []string{"id"}, Shards: 1}
			change := &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}
			request, answered := &wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: change}}, false
			w.operator.askCatalog(request, func(_ *wire.CatalogReply, err *api.Error) { refusal, answered = err, true })
			if !w.await("the answer", func() bool { return answered }) {
				t.Fatal("the catalog does not answer")
			}
			return refusal
		}
		if err := create(orders); err.GetCode() != api.Error_INVALID || !strings.Contains(err.Message, "retired") {
			t.Error("to make the table again gives", err)
		}
		if err := create("orders2"); err != nil {
			t.Error("another name gives", err)
		}
		return
	}
	t.Error("no seed kept the table apart from the catalog")
}

// The table's machines are restored to before its first write. The catalog's are not. The table is then dropped and made again.
func TestAVersionOfAnEmptiedTableDoesNotPassInTheNext(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(6) })
		w.rest()
		id := w.makeOneShard()
		w.rest()
		backups := w.copyDisks(w.holders(id))
		lost, _ := w.putOnce(w.trueTime(), 1, false)
		w.putBack(backups)
		w.bootAll(backups)
		w.serves("after the restore")
		w.dropOrders()
		w.makeOneShard()
		next, err := w.putOnce(w.trueTime(), 1, false)
		if err != nil || next.GetWrite().GetVersion() == lost.GetWrite().GetVersion() {
			t.Errorf("seed %d: versions %d and %d, %v", seed, lost.GetWrite().GetVersion(), next.GetWrite().GetVersion(), err)
		}
	}
}
