package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The newcomer has every write, and the catalog has heard that it votes. It has yet to hear that itself when the others are lost.
// Only some seeds stage that, and which they are shifts with any change.
func TestALastCopyThatHasMissedItsPromotionServes(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 16; seed++ {
		if err := loseAllButTheNewcomer(t, seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func loseAllButTheNewcomer(t *testing.T, seed uint64) error {
	w, _ := worldWithTables(t, seed, 3)
	id, _, followers := w.baseShardWith()
	var last *machine
	w.atStepOfMove(id, followers[0], 1, func(to *machine) { last = to })
	w.onChange = func(shard api.ShardID, _ *machine, _ *wire.GroupChange) {
		if shard == id {
			last.parted = id
		}
	}
	w.await("the promotion", func() bool { return last.parted != 0 && len(w.view.Shard(id).Joining) == 0 })
	w.onChange = nil
	w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
	w.truths[id].forked = true
	w.giveUpReplicas(id, func(m *machine) bool { return m != last })
	w.sleep(2 * time.Second)
	last.parted = 0
	if w.sleep(20 * time.Second); !slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == id && r.Term != 0 }) {
		return errors.New("the shard has no leader")
	}
	w.settle("from the last copy")
	return nil
}

// In the abandoned history the other two replicas were given up. The later backup has heard that from a crash vector, and its saved view does not show it.
func TestAnAbandonedDiskGivesWayToReplicasThatItTakesForGivenUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		id, last, _ := w.baseShardWith()
		monday, view := w.copyDisks(w.machines), last.disk.view
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].forked = true
		w.giveUpReplicas(id, func(m *machine) bool { return m != last })
		w.sleep(time.Duration(300+seed*500) * time.Millisecond)
		tuesday := last.copyDisk()
		tuesday.view = view
		w.putBack(monday)
		w.bootAll(monday)
		w.sleep(8 * time.Second)
		load.startClients()
		w.sleep(2 * time.Second)
		last.crash(true)
		last.disk, last.replaying = tuesday, true
		last.boot()
		w.sleep(5 * time.Second)
		load.stopped = true
		w.settle("beside the later backup")
	}
}

// The same for the catalog. The later backup was made between the give-up and the catalog era.
func TestAnAbandonedDiskGivesWayToACatalogThatItTakesForGivenUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, _ := worldWithTables(t, seed, 3)
		last, monday := w.machines[2], w.copyDisks(w.machines)
		lost := &wire.Lost{}
		for _, m := range w.machines[:2] {
			m.crash(true)
			lost.Nodes = append(lost.Nodes, m.disk.node)
		}
		last.process.do(func() { last.process.host.GiveUp(lost) })
		w.sleep(20 * time.Millisecond)
		tuesday := last.copyDisk()
		w.putBack(monday)
		w.bootAll(monday)
		w.sleep(8 * time.Second)
		last.crash(true)
		last.disk, last.replaying = tuesday, true
		last.boot()
		w.sleep(5 * time.Second)
		if w.settle("beside the later backup") && shard.GiveUpCount(last.process.host.View().Version) != 0 {
			w.fail("the catalog has gone on by the give-up of an abandoned history")
		}
	}
}

// The lost branch has had three eras, and only one replica's log shows that: its backup was made before its node had saved the view.
func TestACatalogOutrunsTheVersionsThatAShardHasFromALostBranch(t *testing.T) {
	t.Parallel()
	var w *world
	var keeper *machine
	for seed := uint64(1); keeper == nil; seed++ { // Some seeds put the shard on the catalog's machines.
		w, _ = worldWithTables(t, seed, 5)
		for _, m := range w.holders(w.view.TableNamed(orders).Ranges[0].Shard) {
			if !slices.Contains(w.holders(api.CatalogShard), m) {
				keeper = m
			}
		}
	}
	backups := w.copyDisks(w.machines)
	for range 3 {
		for _, m := range w.machines {
			m.reboot()
		}
		w.rest()
	}
	view := backups[keeper].view
	backups[keeper] = keeper.copyDisk()
	backups[keeper].view = view
	w.putBack(backups)
	w.bootAll(backups)
	w.rest()
	w.addIndex()
	w.settle("with a new index")
}

// A voter that has since been dropped has the latest backup. Two of the three members are given up, and it is not.
func TestAGiveUpSparesADroppedVoterThatStillHasItsCopy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, load := worldWithTables(t, seed, 4)
		id, last, followers := w.baseShardWith()
		backups, dropped := w.copyDisks([]*machine{last}), followers[0]
		load.startClients()
		w.sleep(2 * time.Second)
		load.stopped = true
		backups[dropped] = dropped.copyDisk()
		w.drain(dropped, time.Hour)
		w.await("the move", func() bool { return !w.view.Holders()[dropped.disk.node] })
		w.rest()
		lost := &wire.Lost{}
		for _, m := range w.view.Shard(id).Members {
			if m.Node != last.disk.node {
				lost.Replicas = append(lost.Replicas, m.Replica)
			}
		}
		last.parted, dropped.parted = id, id
		w.putBack(backups)
		w.acceptLoss(lost)
		w.truths[id].forked = true
		w.bootAll(backups)
		w.declareLost(lost)
		w.await("the give-up", func() bool { return !w.givingUp })
		w.sleep(2 * time.Second)
		last.parted, dropped.parted = 0, 0
		w.serves("after the give-up")
	}
}

// The third replica has a restart that the two backups lack, and has been given up. The shard can go on only from the backups.
func TestAReplicaThatWasGivenUpCondemnsNobody(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, _ := worldWithTables(t, seed, 3)
		id, third, followers := w.baseShardWith()
		backups := w.copyDisks(followers)
		for _, m := range w.machines {
			m.reboot()
		}
		w.rest()
		view := third.disk.view
		w.giveUpReplicas(id, func(m *machine) bool { return m == third })
		w.await("the third to hear of it", func() bool { return third.disk.view.Version > view.Version })
		w.putBack(backups)
		for _, m := range followers { // They have the era, and not the give-up.
			m.disk.view = view
		}
		w.bootAll(backups)
		w.sleep(5 * time.Second)
		w.settle("after the restore")
	}
}

// The same where it has yet to hear of that, and the three meet before they reach the catalog.
func TestAReplicaThatHasYetToHearOfItsGiveUpCondemnsNobody(t *testing.T) {
	t.Parallel()
	for seed, staged := uint64(0), 0; staged < 2; seed++ {
		w, load := worldWithTables(t, seed, 8)
		catalog := w.holders(api.CatalogShard)
		at := slices.IndexFunc(w.view.Shards(), func(s *api.Shard) bool {
			return s.Kind == api.Shard_BASE && !slices.ContainsFunc(w.holders(s.Id), func(m *machine) bool { return slices.Contains(catalog, m) })
		})
		if at < 0 {
			continue
		}
		staged++
		id := w.view.Shards()[at].Id
		holders := w.holders(id)
		load.startClients()
		w.sleep(time.Second)
		load.stopped = true
		backups := w.copyDisks(holders[:2])
		for _, m := range holders {
			m.reboot()
		}
		w.rest()
		backups[holders[2]] = holders[2].copyDisk()
		for _, m := range holders {
			m.crash(true)
		}
		w.giveUpReplicas(id, func(m *machine) bool { return m == holders[2] })
		w.sleep(time.Second)
		w.putBack(backups)
		for _, m := range w.othersThan(nil) {
			if backups[m] == nil {
				m.freeze(time.Second)
			}
		}
		w.bootAll(backups)
		if w.sleep(5 * time.Second); holders[0].hasShelved(id) || holders[1].hasShelved(id) {
			w.fail("a copy that the shard needs is shelved")
		}
		w.await("the shard to serve", func() bool { return w.termOf(id) != 0 })
	}
}

// A node's disk goes back, under a marker that shows it, to when it had an earlier replica of the shard. The other two reboot, and rightly wait.
func TestAGiveUpReachesAReplicaThatADamagedForerunnerKeepsFromBeingMade(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 4)
	id, _, followers := w.baseShardWith()
	m, old := followers[0], followers[0].copyDisk()
	w.drain(m, 4*time.Second)
	w.sleep(5 * time.Second)
	w.drain(followers[1], time.Hour)
	w.await("the move back", func() bool { return !w.view.Holders()[followers[1].disk.node] })
	w.rest()
	if !slices.Contains(w.holders(id), m) {
		t.Fatal("the shard has not moved back")
	}
	m.crash(false)
	for _, other := range w.othersThan(m) {
		other.reboot()
	}
	m.disk, old.used = old, map[api.ReplicaID]bool{}
	m.boot()
	w.settle("after the give-up")
}

// The newcomer has been filled, and is cut off from its shard before it is promoted. Then all the voters are lost.
// One that has yet to be filled must not stand in for them, since their disks may turn up.
func TestAShardGoesOnFromANewcomerThatWasNeverPromotedOnlyIfThatIsFilled(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 9; seed++ {
		filled, rebooted := seed%3 != 0, seed%3 == 2
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		d := &smallDisk{world: w, shard: w.makeOneShard()}
		w.rest()
		d.leader = w.truths[d.shard].leader().machine
		d.write(api.WriteRequest_PUT, 0, 3)
		var last *machine
		w.atStepOfMove(d.shard, w.othersThan(d.leader)[0], 1, func(to *machine) { last = to })
		isLearner := func() bool {
			learns := func(m *api.Member) bool { return m.Node == last.disk.node }
			_, group, _ := last.process.stored(d.shard)
			return slices.ContainsFunc(group.GetLearners(), learns)
		}
		if filled {
			w.await("the copy", isLearner)
		}
		last.parted = d.shard
		w.sleep(6 * time.Second)
		if len(w.view.Shard(d.shard).Joining) == 0 || isLearner() != filled {
			t.Fatalf("seed %d: the newcomer is at another step", seed)
		}
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == d.shard })
		w.truths[d.shard].forked = true
		if rebooted {
			last.reboot()
			w.sleep(2 * time.Second)
		}
		w.giveUpReplicas(d.shard, func(m *machine) bool { return m != last })
		w.sleep(2 * time.Second)
		if givenUp := slices.ContainsFunc(w.view.Shard(d.shard).Members, (*api.Member).GetGivenUp); !filled && givenUp {
			t.Errorf("seed %d: the voters are given up for an empty replica", seed)
		}
		if filled && !w.leadsAndAnswers(d.shard, last) {
			t.Errorf("seed %d: the last copy does not serve", seed)
		}
		last.parted = 0
		w.settle("afterwards")
		if err := d.get(2); err != nil {
			t.Errorf("seed %d: a read gets %v", seed, err)
		}
	}
}
