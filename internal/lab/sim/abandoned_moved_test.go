package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The third replica is rolled back to the abandoned history, the successors to before they came, and the two that were given up to when they had the writes.
// The seed draws who starts first.
func TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved(t *testing.T) {
	t.Parallel()
	afterALostGiveUp(t, func(w *lostGiveUp) {
		maps.Copy(w.backups, w.live)
		w.restoreInAnyOrder(w.backups)
		w.demand("the live history")
	})
}

// The same, but one successor has no backup, and is given up before the two that have the writes start.
func TestAnAbandonedGiveUpGivesWayBesideOneThatStands(t *testing.T) {
	t.Parallel()
	afterALostGiveUp(t, func(w *lostGiveUp) {
		successors := slices.DeleteFunc(w.othersThan(w.last), func(m *machine) bool { return w.backups[m] == nil })
		if len(successors) < 2 {
			return
		}
		delete(w.backups, successors[0])
		for _, m := range w.machines {
			if w.live[m] != nil || m == successors[0] {
				m.crash(true)
			}
		}
		w.restoreInAnyOrder(w.backups)
		w.giveUpReplicas(w.id, func(m *machine) bool { return m == successors[0] })
		w.sleep(2 * time.Second)
		w.restoreInAnyOrder(w.live)
		successors[0].boot()
		w.demand("the live history")
	})
}

// lostGiveUp is a world in whose abandoned history two replicas of a shard were given up. In the live one they took writes, and one or both were then moved away.
type lostGiveUp struct {
	*world
	load  *workload
	id    api.ShardID
	last  *machine
	moved []*machine
	// backups are of the members' machines: one of the abandoned history, and the others from before it. live are of the two, with the writes.
	backups, live map[*machine]*disk
	written       position
	// rivals says that the abandoned disk has restarts of its own, and was copied before the give-up reached it.
	// Nothing then marks it as torn, so it and the live disks may be stale to each other.
	rivals bool
}

func afterALostGiveUp(t *testing.T, goOn func(*lostGiveUp)) {
	for seed := *first; seed < *first+*restores/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var w *lostGiveUp
			for try := seed * 100; w == nil; try++ {
				w = loseGiveUp(t, try)
			}
			if w.err == nil {
				goOn(w)
			}
		})
	}
}

// loseGiveUp returns nil if the seed's placement does not let that be staged.
func loseGiveUp(t *testing.T, seed uint64) *lostGiveUp {
	w, load := worldWithTables(t, seed, 8)
	id := w.baseShardApartFromTheCatalog()
	if id == 0 {
		return nil
	}
	holders := w.holders(id)
	last, former := holders[0], holders[1:]
	monday, mondayAgain, view := w.copyDisks(w.machines), w.copyDisks(w.machines), last.disk.view
	had := len(w.copiesOn(last.image()))
	reboots := oneOf(w.schedule, 0, 0, 3)
	for range reboots { // The give-up then has a later version than any of the live history.
		for _, m := range w.machines {
			m.reboot()
		}
		w.rest()
	}
	w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
	w.truths[id].forked = true
	w.giveUpReplicas(id, func(m *machine) bool { return m != last })
	w.sleep(oneOf(w.schedule, 100*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond))
	tuesday := last.copyDisk()
	tuesday.view = view
	copies := w.copiesOn(last.image())
	if len(copies) != had || slices.ContainsFunc(copies, func(c storedCopy) bool { return c.BornVersion > view.Version }) {
		return nil // No node makes or deletes a replica by a view that it has yet to save.
	}
	vector := w.copyOn(last, id).GetVector()
	torn := slices.ContainsFunc(vector, func(i *wire.Incarnation) bool { return rejoin.GivesUp(vector, i.Replica) })
	w.putBack(monday)
	w.bootAll(monday)
	w.sleep(8 * time.Second)

	l := &lostGiveUp{world: w, load: load, id: id, last: last, moved: former[:oneOf(w.schedule, 1, 2, 2)], backups: map[*machine]*disk{}}
	l.rivals = reboots > 0 && !torn
	l.write()
	l.live = w.copyDisks(former)
	for _, m := range l.moved {
		w.drain(m, time.Hour)
	}
	w.await("the moves", func() bool {
		return !slices.ContainsFunc(l.moved, func(m *machine) bool { return !w.view.Drained(m.disk.node) })
	})
	w.sleep(3 * time.Second)
	members := slices.DeleteFunc(w.holders(id), func(m *machine) bool { return slices.Contains(former, m) })
	if w.err == nil && (!slices.Contains(members, last) || slices.ContainsFunc(members, func(m *machine) bool { return slices.Contains(w.holders(api.CatalogShard), m) })) {
		return nil
	}
	for _, m := range members {
		l.backups[m] = mondayAgain[m]
	}
	l.backups[last] = tuesday
	return l
}

func (w *lostGiveUp) write() {
	w.load.startClients()
	w.sleep(2 * time.Second)
	w.load.stopped = true
	w.await("the clients to finish", func() bool { return w.load.running == 0 })
	w.allCommit(settleTimeout, "after the writes") // The clients may have missed this shard.
	w.rest()
	w.written = w.copyOn(w.holders(w.id)[0], w.id).reach
}

func (w *lostGiveUp) restoreInAnyOrder(backups map[*machine]*disk) {
	w.putBack(backups)
	for _, s := range w.view.Shards() { // The abandoned disk differs in every shard that it has.
		w.truths[s.Id].forked, w.truths[s.Id].witnessed = true, 0
	}
	order := slices.DeleteFunc(w.othersThan(nil), func(m *machine) bool { return backups[m] == nil })
	for _, m := range order {
		m.held++
	}
	for _, m := range order {
		w.sleep(oneOf(w.schedule, 0, 100*time.Millisecond, 4*time.Second))
		m.held, m.replaying = m.held-1, true
		m.boot()
	}
}

func (w *lostGiveUp) demand(history string) {
	w.await("the shard to serve", func() bool { return w.termOf(w.id) != 0 })
	w.sleep(5 * time.Second)
	if w.rivals && w.endStandoffs() {
		w.sleep(5 * time.Second)
		w.allCommit(settleTimeout, "after the operator's give-up")
	}
	w.await("a move that has just begun", func() bool { return len(w.view.Shard(w.id).Joining) == 0 })
	for _, m := range w.holders(w.id) {
		if !w.truths[w.id].descends(w.copyOn(m, w.id).reach, w.written) {
			w.fail("%s lacks the writes of %s", m, history)
		}
	}
}

// endStandoffs plays the operator for every shard on the abandoned disk, and reports whether any needed one.
// That is so where no disk is known to be current, and none marks the abandoned history as torn.
func (w *lostGiveUp) endStandoffs() (acted bool) {
	reports := w.reports()
	for _, s := range w.view.Shards() {
		standsOff := func(r *wire.Report) bool { return r.Shard == s.Id && slices.Contains(r.OtherHistory, w.last.disk.node) }
		if w.noneIsCurrent(s.Id) && slices.ContainsFunc(reports, standsOff) {
			w.giveUpReplicas(s.Id, func(m *machine) bool { return m == w.last })
			acted = true
		}
	}
	return acted
}

// noneIsCurrent reports whether every replica of a shard has rebooted, and not rejoined since.
func (w *world) noneIsCurrent(shard api.ShardID) bool {
	return !slices.ContainsFunc(w.processes(), func(p *process) bool {
		meta, _, _ := p.stored(shard)
		return meta != nil && !meta.Damaged && (!meta.Rejoining || !slices.Contains(w.rebooted, p.node))
	})
}

// copyOn returns a machine's replica of a shard, as a loss of power would leave it.
func (w *world) copyOn(m *machine, id api.ShardID) storedCopy {
	for _, c := range w.copiesOn(m.image()) {
		if c.Shard == id && !c.Shelved {
			return c
		}
	}
	return storedCopy{}
}

// The two that were given up had only crashed. They start again as they were, beside backups of all others, so only one of the shard's machines has rebooted.
func TestAnAbandonedGiveUpGivesWayToAMajorityThatServes(t *testing.T) {
	t.Parallel()
	besideAMajorityThatServes(t, func(w *lostGiveUp, _ []*machine) {
		w.restoreInAnyOrder(w.backups)
		w.demand("the live history")
	})
}

// The same, but the two restart just as the torn copy does.
func TestAnAbandonedGiveUpGivesWayToAMajorityThatRestarts(t *testing.T) {
	t.Parallel()
	besideAMajorityThatServes(t, func(w *lostGiveUp, live []*machine) {
		if w.err != nil {
			return
		}
		for _, m := range live {
			m.crash(false)
		}
		w.restoreInAnyOrder(w.backups)
		for _, m := range live {
			m.boot()
		}
		w.sleep(10 * time.Second)
		if live[0].hasShelved(w.id) || live[1].hasShelved(w.id) {
			w.fail("a replica that has the live history's writes is shelved")
		}
		for m := range w.backups {
			if !m.hasShelved(w.id) {
				w.fail("the torn copy has not kept its records")
			}
		}
		w.demand("the live history")
	})
}

// besideAMajorityThatServes stages three worlds. The only backup is the third replica's, whose log has the give-up and whose view lacks it.
func besideAMajorityThatServes(t *testing.T, goOn func(w *lostGiveUp, live []*machine)) {
	for seed, staged := uint64(0), 0; staged < 3; seed++ {
		w, load := worldWithTables(t, seed, 8)
		id := w.baseShardApartFromTheCatalog()
		if id == 0 {
			continue
		}
		holders := w.holders(id)
		last, former := holders[0], holders[1:]
		for _, m := range former {
			m.crash(false)
		}
		monday, view := w.copyDisks(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(former, m) })), last.disk.view
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].forked = true
		w.giveUpReplicas(id, func(m *machine) bool { return m != last })
		w.sleep(300 * time.Millisecond)
		tuesday := last.copyDisk()
		tuesday.view = view
		if slices.ContainsFunc(w.copiesOn(last.image()), func(c storedCopy) bool { return c.BornVersion > view.Version }) {
			continue
		}
		staged++
		w.putBack(monday)
		w.bootAll(monday)
		for _, m := range former {
			m.boot()
		}
		w.sleep(8 * time.Second)
		l := &lostGiveUp{world: w, load: load, id: id, backups: map[*machine]*disk{last: tuesday}}
		l.write()
		goOn(l, former)
	}
}

// baseShardApartFromTheCatalog returns 0 if there is none.
func (w *world) baseShardApartFromTheCatalog() api.ShardID {
	catalog := w.holders(api.CatalogShard)
	for _, s := range w.view.Shards() {
		if s.Kind == api.Shard_BASE && !slices.ContainsFunc(w.holders(s.Id), func(m *machine) bool { return slices.Contains(catalog, m) }) {
			return s.Id
		}
	}
	return 0
}

// Two of the catalog's replicas crash and are given up, while a dark node keeps the third from going on. That is undone, and later the third alone gets its disk of then.
func TestAnAbandonedGiveUpMakesNoSecondCatalog(t *testing.T) {
	t.Parallel()
	for seed, staged := uint64(0), 0; staged < 3; seed++ {
		w, _ := worldWithTables(t, seed, 6)
		holders := w.holders(api.CatalogShard)
		if len(holders) != 3 {
			continue
		}
		staged++
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(holders, m) })
		last, crashed := holders[0], []*machine{holders[1], holders[2], others[0]}
		monday := w.copyDisks([]*machine{last, others[1], others[2]})
		for _, m := range crashed {
			m.crash(false)
		}
		lost := &wire.Lost{Nodes: []api.NodeID{holders[1].disk.node, holders[2].disk.node}}
		for _, p := range w.processes() {
			p.do(func() { p.host.GiveUp(lost) })
		}
		w.sleep(time.Second)
		tuesday := map[*machine]*disk{last: last.copyDisk()}
		w.putBack(monday)
		w.bootAll(monday)
		for _, m := range crashed {
			m.boot()
		}
		w.settle("after the first restore")
		era := w.view.History().CatalogEra()
		w.putBack(tuesday)
		w.bootAll(tuesday)
		w.settle("after the second")
		if w.view.History().CatalogEra() != era {
			w.fail("the abandoned disk has begun an era")
		}
	}
}
