package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The disasters here restore most of the catalog, or of a shard, to before its replicas moved. No shard may lose what some disk
// that is left had applied, if the restored catalog lists that disk's node or can hear it. Otherwise history forks, and the
// machine that comes back from the lost branch must do no harm to the one that serves.

// forgettingOf returns the disaster that one seed in five ends with, or nil. It goes by the seed, so that a search can play one kind alone.
func forgettingOf(seed uint64) func(*world) {
	return map[uint64]func(*world){
		1: (*world).loseBranch, 6: (*world).forgetMove, 11: (*world).forgetReturn, 18: (*world).restoreMidMove, 21: (*world).returnLaterBackup,
	}[seed%25]
}

// loseBranch rolls every machine back to before another joined, while that one is down. Then it comes back.
func (w *world) loseBranch() {
	if w.isFull() {
		return
	}
	backups, later := w.copyDisks(w.machines), w.newMachine()
	later.boot()
	w.await("the newcomer to join", func() bool { return later.process != nil })
	w.sleep(w.upTo(4 * time.Second))
	later.crash(w.chance(20))
	later.astray = true
	w.putBack(backups)
	w.bootAll(backups)
	if w.chance(50) { // It comes just as the catalog goes on.
		w.sleep(between(w.schedule, 1500*time.Millisecond, 3*time.Second))
	} else {
		w.sleep(w.upTo(8 * time.Second))
	}
	later.boot()
	w.sleep(w.upTo(time.Second))
	if t := w.truths[oneOf(w.schedule, w.view.Shards()...).Id]; t != nil && t.leader() != nil { // A leader leaves no occasion for a vote.
		t.leader().machine.keepDown(0, false)
	}
	w.sleep(3 * time.Second)
}

// forgetReturn rolls the others back to when a machine had been given up. It has returned and been filled since, and is down when they start.
func (w *world) forgetReturn() {
	later := oneOf(w.schedule, w.machines...)
	if !w.giveUpWhole(later) {
		return
	}
	backups := w.copyDisks(w.othersThan(later))
	later.held--
	later.boot()
	w.sleep(w.upTo(6 * time.Second))
	w.putBack(backups)
	later.crash(w.chance(50))
	w.bootBesideSilent(backups)
	w.sleep(w.upTo(6 * time.Second))
	later.boot()
	w.sleep(3 * time.Second)
}

// forgetMove sets the machines of one shard back to before one of them was drained. The others may be down when those start.
func (w *world) forgetMove() {
	if len(w.machines) <= w.view.MostReplicas() {
		return
	}
	restored := w.holders(oneOf(w.schedule, w.view.Shard(api.CatalogShard), oneOf(w.schedule, w.view.Shards()...)).Id)
	backups := w.copyDisks(restored)
	w.drain(oneOf(w.schedule, restored...), settleTimeout)
	w.sleep(w.upTo(6 * time.Second))
	if w.chance(30) { // The one that has left may have deleted its replica for good.
		delete(backups, restored[0])
	}
	w.putBack(backups)
	if w.chance(70) {
		for _, m := range w.machines {
			m.crash(false)
		}
	}
	w.bootBesideSilent(backups)
	w.sleep(w.upTo(4 * time.Second))
	for _, m := range w.machines {
		m.boot()
	}
	w.sleep(3 * time.Second)
}

// restoreMidMove rolls every machine back to a backup of its own, all made while one was being drained.
func (w *world) restoreMidMove() {
	if len(w.machines) <= w.view.MostReplicas() {
		return
	}
	w.drain(oneOf(w.schedule, w.machines...), settleTimeout)
	backups := map[*machine]*disk{}
	for _, m := range w.othersThan(nil) {
		w.sleep(oneOf(w.schedule, 0, w.upTo(time.Second)))
		backups[m] = m.copyDisk()
	}
	w.putBack(backups)
	w.bootAll(backups)
	w.sleep(5 * time.Second)
}

// returnLaterBackup restores every machine, and once they have gone on restores one of them again, from a backup of the history that they left.
// That history may have had reboots of its own, and another machine may reboot beside it.
func (w *world) returnLaterBackup() {
	if slices.ContainsFunc(w.view.Nodes(), func(n *api.Node) bool { return w.view.Holders()[n.Id] && w.processOf(n.Id) == nil }) {
		w.rest() // Backups that still list a lost store rightly wait for it, and no operator acts here.
	}
	backups, m := w.copyDisks(w.machines), oneOf(w.schedule, w.machines...)
	for _, other := range w.othersThan(nil)[:w.rand.IntN(3)] {
		other.reboot()
		w.awaitRejoined()
	}
	w.sleep(w.upTo(2 * time.Second))
	later, version := m.copyDisk(), m.process.host.View().History()
	w.putBack(backups)
	w.bootAll(backups)
	w.sleep(8 * time.Second)
	w.awaitRejoined()
	m.crash(true)
	m.disk, m.astray, m.replaying = later, version.Diverged(w.view.History()), true
	if !m.astray && w.chance(50) { // A store that is set aside is a lost disk, and a reboot beside that needs an operator.
		w.othersThan(m)[0].reboot()
	}
	m.boot()
	w.sleep(5 * time.Second)
	m.replaying = false
}

func (w *world) awaitRejoined() {
	w.await("every replica to rejoin", func() bool {
		return !slices.ContainsFunc(w.processes(), func(p *process) bool { return p.host.Rejoining() > 0 })
	})
	w.sleep(time.Second)
}

func (m *machine) reboot() {
	m.crash(true)
	m.boot()
}

// giveUpWhole keeps a machine down, and gives it up. It reports whether the cluster has gone on without it.
func (w *world) giveUpWhole(m *machine) bool {
	m.crash(w.chance(50))
	m.held++
	w.note("%s is given up", m)
	w.givingUp = true
	held, lost := w.view, &wire.Lost{Nodes: []api.NodeID{m.disk.node}}
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
	w.await("the give-up", func() bool { return !w.givingUp })
	for _, s := range held.Shards() {
		for _, member := range s.Members {
			if member.Node == m.disk.node {
				w.writeOff(member.Replica)
			}
		}
	}
	w.sleep(w.upTo(4 * time.Second))
	return w.err == nil
}

func (w *world) copyDisks(machines []*machine) map[*machine]*disk {
	backups := map[*machine]*disk{}
	for _, m := range machines {
		backups[m] = m.copyDisk()
	}
	return backups
}

func (w *world) bootAll(backups map[*machine]*disk) {
	for _, m := range w.machines {
		if backups[m] != nil {
			m.boot()
		}
	}
}

// bootBesideSilent starts the restored machines. They all take the newest backup's view, and if that has the others all drained and empty,
// those start too. Nobody waits for such a machine, so its silence is the case that the promises leave out. One that speaks must be heard.
// Older backups that do await it first run by themselves, and must wait.
func (w *world) bootBesideSilent(backups map[*machine]*disk) {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return backups[m] != nil })
	restored := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return backups[m] == nil })
	awaitsOthers := func(m *machine) bool {
		view := new(topology.View).Apply(backups[m].view)
		return slices.ContainsFunc(others, func(other *machine) bool { return isAwaited(view, other.disk.node) })
	}
	newest := slices.MaxFunc(restored, func(a, b *machine) int {
		return cmp.Compare(backups[a].view.GetVersion(), backups[b].view.GetVersion())
	})
	if awaitsOthers(newest) {
		w.bootAll(backups)
		return
	}
	if older := slices.DeleteFunc(slices.Clone(restored), func(m *machine) bool { return !awaitsOthers(m) }); len(older) > 0 {
		w.note("%v start alone, and await %v", older, others)
		for _, m := range older {
			m.boot()
		}
		w.sleep(6 * time.Second)
	}
	for _, m := range slices.Concat(restored, others) {
		m.boot()
	}
}

// switchOff waits for the last frames of some machines to arrive. A restore takes longer than that, and one of them may have a removed replica deleted.
func (w *world) switchOff(machines map[*machine]*disk) {
	for _, m := range w.machines {
		if machines[m] != nil {
			m.crash(true)
			m.held++
			defer func() { m.held-- }()
		}
	}
	w.sleep(time.Second / 4)
}

// putBack switches some machines off, and gives them their backups. What the world knows goes back to what some disk still has.
func (w *world) putBack(backups map[*machine]*disk) {
	machines := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return backups[m] == nil })
	w.note("%v are restored from their backups", machines)
	w.stats.Restores++
	for _, m := range machines {
		m.crash(true)
		m.marker.Forget() // Its process may have been down already.
		m.disk, m.rebooted = backups[m], append(m.rebooted, backups[m].node)
	}
	before, left := w.view, w.survey(&wire.Lost{})
	w.forgetShards(func(id api.ShardID) bool {
		s := before.Shard(id)
		if s == nil { // One that has been dropped comes back with a backup that lists it, or whose log is about to.
			return slices.ContainsFunc(machines, func(m *machine) bool {
				listed := m.disk.view.GetShards()
				return slices.ContainsFunc(listed, func(s *api.Shard) bool { return s.Id == id }) || !slices.ContainsFunc(listed, func(s *api.Shard) bool { return s.Id > id })
			})
		}
		return id != w.spared && (w.mayLoseWrites(s, machines) || w.mayLoseWrites(left.view.Shard(id), machines) || s.Version > oldest(backups))
	})
	w.holdTo(left)
	if w.mayLoseWrites(before.Shard(api.CatalogShard), machines) || before.Shard(api.CatalogShard).Version > oldest(backups) {
		w.view, w.altered = left.view, 0
	}
}

// oldest returns the version of the oldest view among some backups. A shard whose plan is newer may have had other members then.
func oldest(backups map[*machine]*disk) uint64 {
	var versions []uint64
	for _, d := range backups {
		versions = append(versions, d.view.GetVersion())
	}
	return slices.Min(versions)
}

// strays reports whether what a process applies may be of a history that the others have left.
func (p *process) strays() bool {
	if m := p.machine; m.astray && p.host != nil && p.view.Node(p.node) != nil && p.host.View().History().Compare(p.view.History()) == topology.Same {
		m.astray = false // It has called in time.
	}
	return p.machine.astray || p.machine.replaying
}

// expel sets a store aside, which only one of a lost branch or one that the catalog has forgotten may need.
func (p *process) expel() {
	m := p.machine
	if !m.astray && p.view.Node(p.node) != nil {
		p.fail("%s sets an intact store aside", m)
	}
	p.later(0, func() {
		m.note("%s sets its store aside", m)
		m.crash(false)
		m.replaceDisk()
		m.astray = false
		m.boot()
	})
}

func (p *process) outnumbered() {
	if !p.splitting {
		p.fail("%s stops serving, for a fork in which it is on the larger side", p.machine)
	}
	p.later(0, p.machine.reboot)
}
