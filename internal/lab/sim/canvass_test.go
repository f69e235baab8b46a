package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// awayWorld has a fourth machine that is down, and whose replicas have all been rebuilt on the others.
func awayWorld(t *testing.T, seed uint64) (*world, *workload, *machine) {
	w := plainWorld(t, seed, func(s *settings) { s.awayAfter = 10 * time.Second })
	load := newWorkload(w)
	load.createTables()
	w.await("the tables", func() bool { return w.altering == 0 })
	away := w.newMachine()
	away.boot()
	w.rest()
	away.crash(false)
	away.held++
	w.awaitAway()
	w.await("its replicas to be rebuilt", func() bool { return !w.view.Holders()[away.disk.node] })
	w.rest()
	return w, load, away
}

// mustAwait demands that the catalog has no leader, and that `status` tells the operator what to do about a machine.
func (w *world) mustAwait(m *machine) {
	heard := map[api.NodeID]catalog.Heard{}
	for _, p := range w.processes() {
		reports, replicas := p.host.Reports()
		heard[p.node] = catalog.Heard{Reports: reports, Replicas: replicas}
	}
	status := catalog.Status(w.processes()[0].host.View(), false, heard)
	if told := strings.Join(status.Problems, "\n"); status.Shards[0].Leader != 0 || !strings.Contains(told, "give-up "+m.String()+" --accept-data-loss") {
		w.fail("the catalog does not wait for %s, and status says: %s", m, told)
	}
}

// The backups list a machine as away. It has since come back, been filled and taken writes, and is down when the others are restored.
func TestARestoreWaitsForANodeThatItsBackupsListWithoutReplicas(t *testing.T) {
	for seed := range uint64(3) {
		w, load, away := awayWorld(t, seed)
		backups := w.copyDisks(w.othersThan(away))
		away.held--
		away.boot()
		w.rest()
		load.startClients()
		w.sleep(time.Second)
		load.stopped = true
		w.await("the clients to finish", func() bool { return load.running == 0 })
		w.rest()
		if !away.hasApplied() {
			w.fail("%s has no writes", away)
		}
		away.crash(false)
		w.restoreAcross(backups, away)
		w.sleep(15 * time.Second)
		w.mustAwait(away)
		away.boot()
		w.rest()
	}
}

// The same disks, but the machine is dead and the power was merely cut. An operator's word ends the wait, for later cuts too.
func TestAPowerCutWaitsForADeadNodeUnlessItIsGivenUpOrDrained(t *testing.T) {
	for seed := range uint64(2) {
		w, _, dead := awayWorld(t, seed)
		cutPower := func() {
			for _, m := range w.othersThan(dead) {
				m.crash(true)
			}
			for _, m := range w.othersThan(dead) {
				m.boot()
			}
			w.sleep(5 * time.Second)
		}
		if seed%2 == 0 {
			w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: dead.String()}}, nil)
		} else {
			cutPower()
			w.mustAwait(dead)
			lost := &wire.Lost{Nodes: []api.NodeID{dead.disk.node}}
			for _, p := range w.processes() {
				p.do(func() { p.host.GiveUp(lost) })
			}
			w.givingUp = true
			w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
		}
		w.rest()
		cutPower()
		w.settle("after a power cut, unaided")
	}
}
