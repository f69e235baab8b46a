package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Two replicas of each shard are restored to before a restart that the third has. That one has been given up, which only a slow witness knows.
// Were the two to empty themselves for it, an index would begin anew, and the catalog would go on from the views, which lack the outcomes of changes.
func TestTheCatalogAndTheIndexesKeepTheirStateBesideADiskThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 17, 20} { // In few seeds would the two give way to a replica that has been removed.
		// The third's disk may be known to be current. The witness may know only that its replicas have been removed.
		rebooted, replaced := seed%2 == 0, seed >= 2
		w, _ := worldWithTables(t, seed, 3)
		earlier, third := slices.Clone(w.machines[:2]), w.machines[2]
		witness, _ := w.joinMachines(1)
		w.drainAll(witness, time.Hour)
		if replaced {
			spare, _ := w.joinMachines(1)
			w.drainAll(spare, 8*time.Second)
			earlier = append(earlier, spare...)
		}
		alter := func(req *api.AlterRequest) {
			answered := false
			w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: req}}, func(*wire.CatalogReply, *api.Error) { answered = true })
			w.await("the change", func() bool { return answered })
			w.sleep(3 * time.Second)
		}
		create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: "spare", Key: []string{"id"}, Shards: 1}}
		drop := &api.AlterRequest{RequestId: 3, Change: &api.AlterRequest_DropTable{DropTable: "spare"}}
		alter(&api.AlterRequest{RequestId: 1, Change: create})
		alter(drop)
		alter(&api.AlterRequest{RequestId: 5, Change: create})

		backups := w.backUpBeforeARestart(earlier, third, rebooted)
		w.giveUpMachine(third)
		w.await("the give-up", func() bool {
			return slices.ContainsFunc(w.view.Shard(api.CatalogShard).Members, (*api.Member).GetGivenUp)
		})
		if replaced {
			w.await("the replacements", func() bool {
				return !slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
					return slices.ContainsFunc(s.Members, (*api.Member).GetGivenUp)
				})
			})
		}
		backups[witness[0]] = witness[0].copyDisk()
		backups[witness[0]].view = w.view.Whole()
		w.putBack(backups)
		w.bootAll(backups)
		third.boot()
		witness[0].freeze(time.Second)
		w.serves("after the restore")

		for _, m := range earlier {
			// Once the catalog has heard from the third, the other shards may go on from replicas that it has dropped.
			if emptied := m.process.host.Stats().Rebuilds; emptied > 0 && !replaced {
				w.fail("%s has emptied %d replicas", m, emptied)
			}
		}
		if alter(drop); w.view.TableNamed("spare") == nil {
			w.fail("a retry of the first table's drop has dropped the second")
		}
	}
}

// backUpBeforeARestart returns backups of some machines from before a power cut, which another machine outlives. That one is stopped, and its disk is among them if it is to be rebooted.
func (w *world) backUpBeforeARestart(earlier []*machine, later *machine, rebooted bool) map[*machine]*disk {
	backups := w.copyDisks(earlier)
	for _, m := range w.machines {
		m.reboot()
	}
	w.rest()
	if later.crash(rebooted); rebooted {
		backups[later] = later.disk
	}
	return backups
}

// A dark node may know that the later disk was given up. The replicas that wait for each other meanwhile are not the ones to give up.
func TestStatusNamesOnlyTheDarkNodeThatAStaleCatalogWaitsFor(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 4)
	holders := w.holders(api.CatalogShard)
	dark := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
	backups := w.backUpBeforeARestart(holders[:2], holders[2], true)
	dark.crash(true)
	w.putBack(backups)
	w.bootAll(backups)
	w.sleep(10 * time.Second)
	for _, s := range w.status().Shards {
		if s.Shard.Id == api.CatalogShard && !slices.Equal(s.WaitingFor, []api.NodeID{dark.disk.node}) {
			w.fail("the catalog is said to wait for nodes %v", s.WaitingFor)
		}
	}
	w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{dark.disk.node}})
	w.giveUp(dark)
	w.serves("after the give-up")
}

// The third was given up and replaced, and its node has returned since. Its backup from before that is the latest of all, and is awaited.
func TestTheLatestBackupCountsThoughItsNodeWasGivenUpForAWhile(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 3)
	third := w.machines[2]
	spare, _ := w.joinMachines(1)
	w.drainAll(spare, 8*time.Second)
	backups := w.copyDisks(w.othersThan(third))
	for _, m := range w.machines {
		m.reboot()
	}
	load.startClients()
	w.rest()
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	backups[third] = third.copyDisk()
	third.crash(true)
	w.giveUp(third)
	w.await("the replacements", func() bool { return len(w.view.Shard(api.CatalogShard).WrittenOff) > 0 })
	w.sleep(2 * time.Second)
	third.boot()
	w.rest()
	backups[spare[0]].view = w.view.Whole()
	w.putBack(backups)
	w.bootAll(backups)
	w.serves("after the restore")
}

// The dead machine is demoted, and the current disk's node has stayed up, so nobody can know of its give-up.
func TestAStaleReplicaOfTheCatalogIsRebuiltBesideADeadMachine(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	restored, dead := w.machines[1], w.machines[2]
	backups := w.copyDisks(w.machines[1:2])
	for _, m := range w.machines {
		m.reboot()
	}
	w.rest()
	dead.crash(true)
	w.sleep(shard.DefaultAbsentAfter + 3*time.Second)
	w.putBack(backups)
	w.bootAll(backups)
	if !w.wait(10*time.Second, func() bool { return restored.process.host.Stats().Rebuilds > 0 }) {
		w.fail("it waits for the dead machine")
	}
	w.serves("without the dead machine")
}

// The two had only crashed, and take a view that has dropped their replicas of the catalog. Were those to elect a leader, it would begin an era on that view.
func TestAMajorityOfTheCatalogThatWasGivenUpAndDroppedBeginsNoEra(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, _ := worldWithTables(t, seed, 3)
		last, pair := w.machines[0], slices.Clone(w.machines[1:])
		spares, _ := w.joinMachines(2)
		w.sleep(10 * time.Second)
		if holders := w.holders(api.CatalogShard); slices.Contains(holders, spares[0]) || slices.Contains(holders, spares[1]) {
			continue
		}
		for _, m := range pair {
			m.crash(false)
		}
		w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{pair[0].disk.node, pair[1].disk.node}})
		w.giveUp(pair...)
		w.await("the replacements", func() bool { return len(last.process.host.View().Shard(api.CatalogShard).WrittenOff) == 2 })
		w.sleep(time.Second)
		era := last.process.host.View().History().CatalogEra()
		for id, truth := range w.truths { // The tables' shards may have two leaders for a moment.
			truth.forked = truth.forked || id != api.CatalogShard
		}
		for _, m := range append(spares, last) {
			m.freeze(2 * time.Second)
		}
		for _, m := range pair {
			m.disk.view, m.replaying = last.process.host.View().Whole(), true
			m.boot()
		}
		w.sleep(10 * time.Second)
		for _, p := range w.processes() {
			if p.host.View().History().CatalogEra() != era {
				w.fail("%s has another era", p.machine)
			}
		}
		w.serves("after their return")
	}
}
