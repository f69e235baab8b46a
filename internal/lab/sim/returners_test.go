package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// changeCatalog returns once the catalog has answered.
func (w *world) changeCatalog(req *api.AlterRequest) {
	answered, op := false, &wire.CatalogRequest_Alter{Alter: req}
	w.operator.askCatalog(&wire.CatalogRequest{Op: op}, func(*wire.CatalogReply, *api.Error) { answered = true })
	w.await("the change", func() bool { return answered })
	w.sleep(3 * time.Second)
}

func creationOfSpare(id uint64) *api.AlterRequest {
	table := &api.CreateTable{Name: "spare", Key: []string{"id"}, Shards: 1}
	return &api.AlterRequest{RequestId: id, Change: &api.AlterRequest_CreateTable{CreateTable: table}}
}

// stopForAGiveUp keeps some machines down for as long as a give-up watches them, and accepts their loss.
func (w *world) stopForAGiveUp(machines []*machine, powerOff bool) *wire.Lost {
	lost := &wire.Lost{}
	for _, m := range machines {
		m.crash(powerOff)
		lost.Nodes = append(lost.Nodes, m.disk.node)
	}
	w.sleep(api.LongAbsence + 2*time.Second)
	w.acceptLoss(lost)
	for _, truth := range w.truths { // They may have committed entries that the survivors lack.
		truth.forked = true
	}
	return lost
}

// Were all three replicas to withdraw, the catalog would go on from the views, which lack the outcomes of changes.
func TestTheCatalogKeepsItsOutcomesThoughAGivenUpPairReturnsAsTheThirdGoesOn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w, _ := worldWithTables(t, seed, 3)
		drop := &api.AlterRequest{RequestId: 3, Change: &api.AlterRequest_DropTable{DropTable: "spare"}}
		for _, req := range []*api.AlterRequest{creationOfSpare(1), drop, creationOfSpare(5)} {
			w.changeCatalog(req)
		}
		last := w.machines[seed%3]
		lost := w.stopForAGiveUp(w.othersThan(last), seed%8 == 0)
		const lead = 50 * time.Millisecond
		w.after(lead, func() { last.process.do(func() { last.process.host.GiveUp(lost) }) })
		within := oneOf(w.schedule, 2*lead, 10*lead, 50*lead)
		for _, m := range w.othersThan(last) {
			w.after(lead+w.upTo(within), m.boot)
		}
		w.sleep(5 * time.Second)
		w.serves("after their return")
		if w.changeCatalog(drop); w.view.TableNamed("spare") == nil {
			w.fail("a retry of the first table's drop has dropped the second")
		}
	}
}

// The old backup looks the same as a disk that merely lagged when the others were given up, which must outrank them.
func TestTheLiveClusterOutranksAnOldBackupThatGaveItUp(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	backup, live := w.copyDisks(w.machines[:1]), w.machines[1:]
	w.changeCatalog(creationOfSpare(1))
	w.putBack(backup)
	w.stopForAGiveUp(live, false)
	w.bootAll(backup)
	w.sleep(time.Second)
	w.giveUp(live...)
	for _, m := range live {
		m.boot()
	}
	w.sleep(15 * time.Second)
	var undone error
	if live[0].process.host.View().TableNamed("spare") == nil {
		undone = errors.New("the later table is no longer listed")
	}
	xfail.Known(t, "an old backup that gives up the rest outranks them", undone)
}

// This is the test above, but the operator was right: the backup's side has since made a change that must last.
func TestAnOldBackupThatGaveUpTheRestKeepsItsOwnChanges(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	backup, others := w.copyDisks(w.machines[:1]), w.machines[1:]
	w.changeCatalog(creationOfSpare(1))
	w.putBack(backup)
	w.stopForAGiveUp(others, false)
	w.bootAll(backup)
	w.sleep(time.Second)
	w.giveUp(others...)
	creation := creationOfSpare(3)
	creation.GetCreateTable().Name = "since"
	w.newMachine().boot() // A new table needs two nodes.
	w.sleep(5 * time.Second)
	w.changeCatalog(creation)
	for _, m := range others {
		m.boot()
	}
	w.sleep(15 * time.Second)
	if w.serves("once the others are back"); others[0].process.host.View().TableNamed("since") == nil {
		w.fail("the table that was made after the give-up is gone")
	}
}

// The snapshots look like a power cut beside a machine that was drained and scrapped, for which nobody may wait.
// Nor would that wait save the write of a new node, of which they know nothing.
func TestSnapshotsWaitForANodeThatCameIntoUseSince(t *testing.T) {
	t.Parallel()
	xfail.Known(t, "snapshots do not wait for a node that was undrained since", lossBesideASilentNode(t, false))
	xfail.Known(t, "snapshots do not wait for a node that has joined since", lossBesideASilentNode(t, true))
}

func lossBesideASilentNode(t *testing.T, isNew bool) (lost error) {
	w, id := worldWithOneShard(t, 4)
	silent := w.machines[3]
	others := w.othersThan(silent)
	w.changeCatalog(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: silent.String()}})
	w.await("the drain", func() bool { return w.isDrained(silent.disk.node) })
	w.rest()
	snapshots := w.copyDisks(others)
	if isNew {
		switchOff(silent)
		silent = w.newMachine()
		silent.boot()
		w.await("the newcomer to join", func() bool { return silent.process != nil })
	} else {
		w.changeCatalog(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: silent.String()}})
	}
	w.changeCatalog(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: others[0].String()}})
	w.await("its replicas", func() bool { return !w.holds(others[0]) })
	if _, err := w.putOnce(w.trueTime(), 1, false); err != nil || !slices.Contains(w.holders(id), silent) {
		t.Fatalf("the silent node has taken no write: %v", err)
	}
	w.sleep(2 * time.Second)

	switchOff(silent)
	w.switchOff(snapshots)
	w.putBack(snapshots)
	w.bootAll(snapshots)
	if w.sleep(10 * time.Second); w.err != nil && strings.Contains(w.err.Error(), "has lost commands that a disk still has") {
		lost, w.err = w.err, nil
	}
	return lost
}
