package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica that was made after the backups cannot be made again until its forerunner has gone, so no restart names it.
func TestALaterBackupOfAReplicaThatNoRestartNamesIsStale(t *testing.T) {
	t.Parallel()
	for seed, unnamed := uint64(0), 0; unnamed < 4; seed++ {
		if seed == 24 {
			t.Fatal("restarts name every replica at nearly every seed")
		}
		w, load := worldWithTables(t, seed, 3)
		id, _, _ := w.baseShardWith()
		restored, moved := w.machines, w.machines[2]
		monday := w.copyDisks(restored)
		spare := w.newMachine()
		spare.boot()
		w.await("the newcomer to join", func() bool { return spare.process != nil })
		w.drainAll([]*machine{moved}, time.Hour)
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: moved.String()}}, nil)
		w.await("the end of the drain", func() bool { return w.view.Node(moved.disk.node).State == api.Node_ACTIVE })
		w.drainAll([]*machine{spare}, time.Hour)
		for range 6 {
			w.restartLeader(id)
			w.sleep(2 * time.Second)
		}
		tuesday, later := moved.copyDisk(), w.view.Shards()
		w.putBack(monday)
		w.bootAll(monday)
		w.sleep(8 * time.Second)
		w.rest()
		if slices.ContainsFunc(later, func(s *api.Shard) bool { return !named(w.groupOf(s.Id), replicaOn(moved, s)) }) { // Some are made again in time.
			unnamed++
		}
		load.startClients()
		w.sleep(3 * time.Second)
		moved.crash(true)
		moved.disk, moved.replaying = tuesday, true
		moved.boot()
		w.sleep(2 * time.Second)
		w.restartLeader(id)
		w.sleep(2 * time.Second)
		load.stopped = true
		if w.settle("beside the later backup") && !moved.hasShelved(id) {
			w.fail("the later backup has not been shelved")
		}
	}
}

// replicaOn returns the member that a plan lists on a machine, or 0.
func replicaOn(m *machine, plan *api.Shard) api.ReplicaID {
	for _, member := range plan.GetMembers() {
		if member.Node == m.disk.node {
			return member.Replica
		}
	}
	return 0
}

// named reports whether a group's last restart names an incarnation of a replica.
func named(g *wire.Group, id api.ReplicaID) bool {
	return len(g.Restarts) > 0 && slices.ContainsFunc(g.Restarts[len(g.Restarts)-1].Vector, func(i *wire.Incarnation) bool { return i.Replica == id })
}

// Every replica moves twice. Each machine is then rolled back so that it has one that the catalog has dropped: one of the first group, and one of the second.
func TestAnOldGroupDoesNotGoOnBesideALaterOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, load := worldWithTables(t, seed, 4)
		load.running++
		load.loop(w.newClient("c"))
		var backups []map[*machine]*disk
		for range 3 {
			backups = append(backups, w.copyDisks(w.machines))
			for _, m := range w.machines {
				w.drain(m, 4*time.Second)
				w.sleep(4*time.Second + time.Second/2)
			}
		}
		back := map[*machine]*disk{}
		first, second := w.machines[seed%4], w.machines[(seed+1+seed/4)%4]
		back[first], back[second] = backups[0][first], backups[1][second]
		for _, m := range w.othersThan(nil) {
			if back[m] == nil && len(back) < 3 {
				back[m] = backups[0][m]
			}
		}
		w.putBack(back)
		w.bootAll(back)
		w.sleep(10 * time.Second)
		load.stopped = true
		w.settle("after the restore")
	}
}

// The latest backup was made while its replica was a learner, and the catalog has dropped that replica since.
func TestADroppedLearnersBackupIsFetchedFrom(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w, load := worldWithTables(t, seed, 3)
		id, _, followers := w.baseShardWith()
		backups := w.copyDisks(w.machines)
		load.startClients()
		w.sleep(2 * time.Second)
		learner := w.newMachine()
		w.onChange = func(shard api.ShardID, _ *machine, change *wire.GroupChange) {
			if shard == id && kindOf(change) == membership.Promote && backups[learner] == nil {
				backups[learner] = learner.copyDisk()
			}
		}
		learner.boot()
		w.await("the newcomer to join", func() bool { return learner.process != nil })
		w.drain(followers[0], 5*time.Second)
		w.sleep(6 * time.Second)
		witness := w.newMachine()
		witness.boot()
		w.drain(learner, 6*time.Second)
		w.sleep(7 * time.Second)
		load.stopped = true
		if backups[learner] == nil {
			continue // Placement moved other shards.
		}
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(10 * time.Second)
		w.settle("at last")
	}
}

// A machine takes replicas after the backups, and is drained while its process is down. It is given up after the restore.
// Its disk is current, and its view is of the restored history, which another machine has kept.
func TestAnIntactReplicaOfAnAbandonedHistoryIsNotHeeded(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 23, 35} { // Few seeds lack every other guard.
		w, load := worldWithTables(t, seed, 3)
		id, _, _ := w.baseShardWith()
		moved := w.machines[2]
		monday := w.copyDisks(w.machines)
		join := func() *machine {
			m := w.newMachine()
			m.boot()
			w.await("the newcomer to join", func() bool { return m.process != nil })
			return m
		}
		late := join()
		w.drain(moved, time.Hour)
		w.await("the move", func() bool { return !w.view.Holders()[moved.disk.node] })
		if seed%2 == 1 {
			w.machines[0].reboot()
			w.machines[1].reboot()
			w.awaitRejoined()
		}
		for range 6 {
			w.restartLeader(id)
			w.sleep(2 * time.Second)
		}
		late.crash(false)
		join()
		w.drain(late, time.Hour)
		w.await("the drain", func() bool { return !w.view.Holders()[late.disk.node] })
		w.sleep(time.Second)
		// The newcomer is rolled back to before it had replicas, and keeps its view.
		keeper := w.machines[4]
		keeper.crash(true)
		empty := keeper.newDisk()
		empty.store, empty.node, empty.view = keeper.disk.store, keeper.disk.node, keeper.disk.view
		monday[keeper] = empty
		w.putBack(monday)
		for _, truth := range w.truths {
			truth.witnessed = 0
		}
		w.bootAll(monday)
		w.sleep(10 * time.Second)
		w.mustWaitFor(id, late)
		w.giveUp(late)
		w.serves("after the give-up")
		load.startClients()
		w.sleep(3 * time.Second)
		late.replaying = true
		late.boot()
		w.sleep(w.upTo(time.Second))
		if w.restartLeader(id); seed%4 == 3 { // It is then the only one whose disk is known to be current.
			w.machines[0].reboot()
			w.machines[1].reboot()
		}
		w.sleep(4 * time.Second)
		load.stopped = true
		w.settle("beside the intact machine")
		if w.err == nil && (w.machines[0].hasShelved(id) || w.machines[1].hasShelved(id)) {
			w.fail("a live replica has given way to an abandoned one")
		}
	}
}

// mustWaitFor demands that a shard, or the catalog that it needs, has no leader and names a machine.
func (w *world) mustWaitFor(id api.ShardID, m *machine) {
	reports := w.reports()
	leads := slices.ContainsFunc(reports, func(r *wire.Report) bool { return r.Shard == id && r.Term != 0 })
	names := slices.ContainsFunc(reports, func(r *wire.Report) bool { return r.Shard == id && slices.Contains(r.WaitingFor, m.disk.node) })
	if leads || !names {
		w.fail("shard %d has a leader: %v; it waits for %s: %v", id, leads, m, names)
	}
}

// joinMachines adds machines to the cluster, and copies their disks before they have a replica.
func (w *world) joinMachines(n int) (joined []*machine, blank map[*machine]*disk) {
	blank = map[*machine]*disk{}
	for range n {
		m := w.newMachine()
		m.boot()
		w.await("the newcomer to join", func() bool { return m.process != nil })
		joined, blank[m] = append(joined, m), m.copyDisk()
	}
	return joined, blank
}

func (w *world) drainAll(machines []*machine, d time.Duration) {
	for _, m := range machines {
		w.drain(m, d)
		w.await("the drain", func() bool { return !w.view.Holders()[m.disk.node] })
	}
	w.sleep(3 * time.Second)
}

// Four backups are from before a machine was drained, and one is from after it. Schedules seldom draw that.
func TestBackupsThatAwaitASilentMachineWaitWithoutTheOneThatDoesNot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, load := worldWithTables(t, seed, 6)
		backups, newest := w.copyDisks(w.machines[:4]), w.machines[4]
		w.drainAll(w.machines[5:], time.Hour)
		backups[newest] = newest.copyDisk()
		w.putBack(backups)
		w.machines[5].crash(true)
		w.after(5*time.Second, func() {
			if w.machines[0].process == nil || newest.process != nil || w.machines[5].process != nil {
				w.fail("the older backups do not run alone")
			} else if slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Term != 0 }) {
				w.fail("a shard has gone on from the older backups")
			}
		})
		w.bootBesideSilent(backups)
		w.recovers(load)
	}
}

// Every replica moves to three newcomers and back. All six are restored, the newcomers to when they had the replicas, and those start late.
// A seventh machine has kept the view by which they are drained.
func TestAGroupOnDrainedMachinesIsWaitedFor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		founders, monday := w.machines, w.copyDisks(w.machines)
		later, _ := w.joinMachines(4)
		w.drain(later[3], time.Hour)
		later = later[:3]
		w.drainAll(founders, 20*time.Second)
		load.startClients()
		w.sleep(time.Second)
		load.stopped = true
		w.await("the clients to finish", func() bool { return load.running == 0 })
		backups := w.copyDisks(later)
		w.sleep(20 * time.Second)
		w.drainAll(later, time.Hour)
		maps.Copy(backups, monday)
		w.putBack(backups)
		w.bootAll(monday)
		w.sleep(1800*time.Millisecond + w.upTo(4*time.Second))
		for _, m := range later {
			w.mustWaitFor(api.CatalogShard, m)
			m.boot()
			w.sleep(w.upTo(time.Second) + time.Second/2)
		}
		w.settle("after the restore")
	}
}

// A machine has held the replicas since the backups, and has lost its log. For all that it knows, it had the latest copy.
func TestAFormerHolderThatHasLostItsLogDoesNotSayThatItHadNothing(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	monday := w.copyDisks(w.machines)
	later, _ := w.joinMachines(1)
	w.drainAll(w.machines[:1], 10*time.Second)
	w.sleep(10 * time.Second)
	w.drainAll(later, time.Hour)
	monday[later[0]] = later[0].copyDisk()
	mustDo(monday[later[0]].files.RemoveAll("log"))
	w.putBack(monday)
	w.bootAll(monday)
	w.sleep(10 * time.Second)
	w.mustWaitFor(api.CatalogShard, later[0])
	later[0].crash(false)
	w.giveUp(later[0])
	w.serves("after the give-up")
}

// The same where it is rolled back to when it held them, and has lost their states.
func TestAFormerHolderThatHasLostItsStateDoesNotSayThatItHadNothing(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	monday := w.copyDisks(w.machines)
	later, _ := w.joinMachines(2)
	w.drain(later[1], time.Hour) // It keeps the latest view.
	w.drainAll(w.machines[:1], 10*time.Second)
	monday[later[0]] = later[0].copyDisk()
	for _, space := range monday[later[0]].engine.Spaces() {
		monday[later[0]].engine.Drop(space)
	}
	w.sleep(10 * time.Second)
	w.drainAll(later[:1], time.Hour)
	w.putBack(monday)
	w.bootAll(monday)
	w.sleep(10 * time.Second)
	w.mustWaitFor(api.CatalogShard, later[0])
	later[0].crash(false)
	w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{later[0].disk.node}})
	w.giveUp(later[0])
	w.serves("after the give-up")
}

// Everything moves to three newcomers, which are then rolled back to before they had it. The other nodes still have the latest view.
func TestShardsWhoseReplicasAreAllEmpty(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, _ := worldWithTables(t, seed, 3)
		founders := w.machines
		_, backups := w.joinMachines(3)
		w.drainAll(founders, time.Hour)
		before := w.view
		founders[0].crash(false)
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(10 * time.Second)
		w.mustWaitFor(api.CatalogShard, founders[0])
		founders[0].boot()

		leads := func(s *api.Shard) bool {
			return slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == s.Id && r.Term != 0 && r.HealthyReplicas == 3 })
		}
		w.await("the catalog and the indexes to begin anew", func() bool {
			return !slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool { return s.Kind != api.Shard_BASE && !leads(s) })
		})
		if w.view.History().CatalogEra() == before.History().CatalogEra() || len(w.view.Tables()) != len(before.Tables()) {
			w.fail("the catalog has begun no era, or has lost a table")
		}
		// A later disk may yet turn up, so a table waits until it is dropped.
		if w.sleep(10 * time.Second); slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool { return s.Kind == api.Shard_BASE && leads(s) }) {
			w.fail("a table has begun anew")
		}
		w.dropOrders()
	}
}

// The same where the catalog begins no era, since only one of its machines is restored. The returning machine's
// view still lists its replica, and the catalog is slow to say otherwise.
func TestAnAbandonedReplicaIsNotHeededWhereOnlyItsShardWasRestored(t *testing.T) {
	t.Parallel()
	for seed, staged := uint64(0), 0; staged < 3; seed++ {
		w, load := worldWithTables(t, seed, 8)
		inCatalog := func(m *machine) bool { return slices.Contains(w.holders(api.CatalogShard), m) }
		var id api.ShardID
		for _, s := range w.view.Shards() {
			if s.Kind == api.Shard_BASE && !slices.ContainsFunc(w.holders(s.Id), inCatalog) {
				id = s.Id
			}
		}
		if id == 0 {
			continue
		}
		moveOff := func(m *machine) *machine {
			before := w.holders(id)
			w.drain(m, time.Hour)
			w.await("the move", func() bool { return !w.view.Holders()[m.disk.node] })
			return w.holders(id)[max(slices.IndexFunc(w.holders(id), func(m *machine) bool { return !slices.Contains(before, m) }), 0)]
		}
		first, monday := w.holders(id), w.copyDisks(w.machines)
		late := moveOff(first[2])
		if inCatalog(late) {
			continue // Its own replica of the catalog would bring it the view.
		}
		for range 6 {
			w.restartLeader(id)
			w.sleep(2 * time.Second)
		}
		late.crash(false)
		keeper := moveOff(late)
		w.sleep(time.Second)
		maps.DeleteFunc(monday, func(m *machine, _ *disk) bool { return m == late || inCatalog(m) && m != keeper })
		intact := slices.ContainsFunc(w.processes(), func(p *process) bool { // Also one that the catalog has just dropped.
			meta, _, _ := p.stored(id)
			return meta != nil && monday[p.machine] == nil
		})
		if inCatalog(first[0]) || inCatalog(first[1]) || slices.Contains(first, late) || intact {
			continue // Placement has gone another way.
		}
		staged++
		catalog := w.holders(api.CatalogShard)
		w.putBack(monday)
		for _, truth := range w.truths {
			truth.witnessed = 0
		}
		w.bootAll(monday)
		w.sleep(10 * time.Second)
		w.mustWaitFor(id, late)
		w.giveUp(late)
		w.serves("after the give-up")
		load.startClients()
		w.sleep(3 * time.Second)
		for _, m := range catalog {
			m.freeze(3 * time.Second)
		}
		late.replaying, late.stranded = true, api.CatalogShard // Or any peer would bring it the view.
		late.boot()
		returned := late.process
		before, _, _ := returned.stored(id)
		for range 8 {
			w.sleep(w.upTo(300 * time.Millisecond))
			w.restartLeader(id)
		}
		w.sleep(4 * time.Second)
		if replicaOn(late, returned.host.View().Shard(id)) == 0 {
			w.fail("%s has heard that its replica was dropped", late)
		}
		if after, _, _ := returned.stored(id); !slices.EqualFunc(before.GetVector(), after.GetVector(), (*wire.Incarnation).EqualVT) {
			w.fail("the abandoned replica has taken the vector of the live history")
		}
		load.stopped, late.stranded = true, 0
		if w.settle("beside the intact machine") && slices.Contains(slices.Collect(maps.Values(w.truths[id].leaders)), returned) {
			w.fail("the abandoned replica was elected")
		}
	}
}

// lastTerm returns the term of the last entry that a machine has logged for a shard.
func (m *machine) lastTerm(id api.ShardID) api.Term {
	for _, l := range m.process.logs.Logs()[1:] {
		meta := &wire.ReplicaMeta{}
		if wire.MustDecode(meta, l.Meta()); meta.Shard == id {
			term, err := l.Term(l.LastIndex())
			mustDo(err)
			return api.Term(term)
		}
	}
	return 0
}

// Nothing is restored. A restart is logged in one term and committed two terms later, as in figure 8 of the Raft paper.
// The leader of the term between lacks it, and has a later entry. It must still take the others' vector.
func TestADeposedLeaderHasNotPassedARestartThatCommittedLate(t *testing.T) {
	t.Parallel()
	for seed, staged := uint64(0), 0; staged < 4; seed++ {
		if seed == 20 {
			t.Fatal("too few seeds stage the case")
		}
		reboots := staged >= 2
		w, _ := worldWithTables(t, seed, 3)
		id, _, _ := w.baseShardWith()
		terms := len(w.truths[id].leaders)
		for _, m := range w.machines {
			m.reboot()
		}
		if !w.await("a leader", func() bool { return len(w.truths[id].leaders) > terms }) {
			return
		}
		first := w.truths[id].leader().machine
		term, others := first.lastTerm(id), w.othersThan(first)
		second, third := others[0], others[1]
		// Two that have been long absent rightly wait for the first, and begin no term between. So may one that is killed before it has recovered from the reboot.
		bothAbsent := second.process.host.WasAbsent() && third.process.host.WasAbsent()
		recovering := second.lastTerm(id) < term || third.lastTerm(id) < term
		second.crash(false)
		third.crash(false)
		w.sleep(50 * time.Millisecond)
		first.crash(false)
		second.boot()
		third.boot()
		leads := func(m *machine) bool { return m.process != nil && m.lastTerm(id) > term }
		wentOn := w.wait(5*time.Second, func() bool { return leads(second) || leads(third) })
		if wentOn && bothAbsent {
			w.fail("two that were long absent have gone on without the first")
		}
		if !wentOn && (bothAbsent || recovering) {
			if !bothAbsent && !w.waitsFor(id, first) {
				w.fail("the two neither go on, nor say that they wait for the first")
			}
			first.boot()
			w.settle("once the first is back")
			continue
		}
		staged++
		if w.await("another leader", func() bool { return leads(second) || leads(third) }); !leads(second) {
			second, third = third, second
		}
		third.crash(false)
		w.sleep(50 * time.Millisecond)
		second.crash(reboots)
		first.boot()
		third.boot()
		if w.sleep(shard.DefaultAbsentAfter + 3*time.Second); !reboots {
			third.reboot() // The vectors then differ.
			w.sleep(3 * time.Second)
		}
		second.boot()
		if w.settle("with all three") && second.hasShelved(id) {
			w.fail("an intact replica was shelved")
		}
	}
}
