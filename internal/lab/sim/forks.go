package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The disasters here restore a majority of the catalog, or of a shard, to before its replicas moved. If any machine that
// they know of or can hear has the later history, nothing that it holds may be lost. Otherwise history forks, and the
// machine that comes back from the lost branch must do no harm to the one that serves.

// forgettingOf returns the disaster that one seed in five ends with, or nil. It goes by the seed, so that a search can play one kind alone.
func forgettingOf(seed uint64) func(*world) {
	if seed%5 != 1 {
		return nil
	}
	all := []func(*world){(*world).loseBranch, (*world).forgetMove, (*world).forgetLearner, (*world).loseBranch, (*world).forgetNewcomer, (*world).forgetMove}
	return all[seed/5%uint64(len(all))]
}

// beginFilling copies every disk, and then starts another machine. That one is new to the copies, or was given up. It returns nil if the schedule has failed.
func (w *world) beginFilling() (later *machine, backups map[*machine]*disk) {
	if len(w.machines) == maxMachines || len(w.machines) == api.DefaultReplicas && w.chance(60) || w.chance(40) {
		if later = oneOf(w.schedule, w.machines...); !w.giveUpWhole(later) {
			return nil, nil
		}
	}
	backups = w.copyDisks(w.othersThan(later))
	if later == nil {
		later = w.newMachine()
	} else {
		later.held--
	}
	clear(later.applied)
	later.boot()
	return later, backups
}

// fill is beginFilling, and mostly waits until that is done.
func (w *world) fill() (*machine, map[*machine]*disk) {
	later, backups := w.beginFilling()
	if later == nil {
		return nil, nil
	}
	if w.chance(30) { // It may have replicas that its saved copy of the catalog lacks.
		w.wait(settleTimeout, func() bool { return later.process != nil && len(later.process.replicas) > 0 })
		w.sleep(w.upTo(time.Second / 2))
	} else {
		w.rest()
	}
	if w.err != nil || later.process == nil {
		return nil, nil
	}
	return later, backups
}

// forgetLearner sets the others back while a machine is still a learner of the first shard that it has copied.
func (w *world) forgetLearner() {
	if later, backups := w.beginFilling(); later != nil && w.wait(settleTimeout, later.hasApplied) {
		w.restoreAcross(backups, later)
		w.settle("beside a learner that is ahead")
	}
}

// forgetNewcomer sets the others back while the machine that was filled runs on.
func (w *world) forgetNewcomer() {
	later, backups := w.fill()
	if later == nil {
		return
	}
	w.cut(later.String()+" is slow to find the others", between(w.schedule, 0, time.Second/2), func(from, to *machine) bool { return from == later || to == later })
	later.parted = oneOf(w.schedule, w.view.TableNamed(orders).Ranges...).Shard // So it can tell of the catalog, and not yet of this log.
	w.restoreAcross(backups, later)
	w.sleep(3*time.Second + w.upTo(time.Second))
	later.parted = 0
	w.settle("after a restore beside a newcomer")
}

// loseBranch sets the others back while the machine that was filled is down, and then brings it back.
func (w *world) loseBranch() {
	later, backups := w.fill()
	if later == nil {
		return
	}
	later.crash(w.chance(20))
	later.fromLostBranch = true
	w.restoreAcross(backups)
	w.stats.Forks++
	if w.chance(50) { // It comes just as the catalog goes on.
		w.wait(settleTimeout, func() bool { return w.truths[api.CatalogShard].term != 0 })
	} else {
		w.sleep(w.upTo(8 * time.Second))
	}
	later.boot()
	// A leader leaves no occasion for a vote.
	w.sleep(w.upTo(time.Second))
	w.restartLeader(oneOf(w.schedule, w.view.Shards()...).Id)
	w.sleep(3 * time.Second)
}

func (m *machine) hasApplied() bool {
	for _, commands := range m.applied {
		if commands > 0 {
			return true
		}
	}
	return false
}

// forgetMove sets the machines of one shard back to before one of them was drained. The others may be down when those start.
func (w *world) forgetMove() {
	s := oneOf(w.schedule, w.view.Shard(api.CatalogShard), oneOf(w.schedule, w.view.Shards()...))
	restored := w.holders(s.Id)
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(restored, m) })
	if holders := w.view.Holders(); len(w.machines) <= w.view.MostReplicas() || slices.ContainsFunc(others, func(m *machine) bool { return !holders[m.disk.node] }) {
		return
	}
	backups, drained := w.copyDisks(restored), oneOf(w.schedule, restored...)
	w.note("%s is drained", drained)
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: drained.String()}}, nil)
	if w.rest(); w.err != nil {
		return
	}
	if w.chance(70) {
		for _, m := range others {
			m.crash(false)
		}
	}
	w.restoreAcross(backups, others...)
	w.sleep(w.upTo(4 * time.Second))
	for _, m := range others {
		m.boot()
	}
	w.sleep(3 * time.Second)
}

// forgetWholeMove replaces every replica of a shard after the backups are made. All machines are then restored but one, which has
// the later catalog and no replica of that shard. The shard must come back with all that the latest of the backups had.
func (w *world) forgetWholeMove(afterMove func()) {
	for len(w.machines) < maxMachines-1 || len(w.machines) <= w.view.MostReplicas() {
		w.newMachine().boot()
		w.rest()
	}
	w.rest()
	table := w.view.TableNamed(orders)
	ranges := table.GetRanges()
	if len(table.GetIndexes()) > 0 && w.chance(30) {
		ranges = table.Indexes[0].Ranges
	}
	if w.err != nil || len(ranges) == 0 {
		return
	}
	id := oneOf(w.schedule, ranges...).Shard
	former, backups, commands := w.holders(id), w.copyDisks(w.machines), w.holders(id)[0].applied[id]
	asLearner := w.chance(40)
	for i, m := range w.view.Shard(id).Members {
		w.givingUp = true
		lost := &wire.Lost{Replicas: []api.ReplicaID{m.Replica}}
		w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
		if i == 0 && asLearner {
			w.copyLearner(id, former, backups)
		}
		w.rest()
	}
	if afterMove(); w.err != nil || w.view.Shard(id) == nil {
		return
	}
	witness := oneOf(w.schedule, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(w.holders(id), m) })...)
	delete(backups, witness)
	w.restoreAcross(backups, witness)
	if late := oneOf(w.schedule, former...); w.chance(30) { // One of the last copies is away when the others are listed again.
		w.sleep(between(w.schedule, 2*time.Second, 4*time.Second))
		late.crash(false)
		w.sleep(10 * time.Second)
		late.boot()
	}
	w.rest()
	for _, m := range w.holders(id) {
		if m.applied[id] < commands {
			w.fail("%s has %d commands of shard %d, whose backups had %d", m, m.applied[id], id, commands)
		}
	}
}

// copyLearner renews the backup of the next machine that is filled with a shard, before that hears of its promotion.
func (w *world) copyLearner(id api.ShardID, former []*machine, backups map[*machine]*disk) {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(former, m) })
	for _, m := range others {
		m.applied[id] = 0
	}
	filled := func(m *machine) bool { return m.applied[id] > 0 }
	if w.wait(2*time.Second, func() bool { return slices.ContainsFunc(others, filled) }) {
		m := others[slices.IndexFunc(others, filled)]
		m.parted = id
		w.sleep(time.Second / 2)
		backups[m], m.parted = m.copyDisk(), 0
	}
}

// giveUpWhole keeps a machine down, and gives it up. It reports whether the cluster has come to rest without it.
func (w *world) giveUpWhole(m *machine) bool {
	m.crash(w.chance(50))
	m.held++
	w.note("%s is given up", m)
	w.givingUp = true
	lost := &wire.Lost{Nodes: []api.NodeID{m.disk.node}}
	w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}}, func(*wire.CatalogReply, *api.Error) { w.givingUp = false })
	w.rest()
	return w.err == nil
}

func (w *world) copyDisks(machines []*machine) map[*machine]*disk {
	backups := map[*machine]*disk{}
	for _, m := range machines {
		backups[m] = m.copyDisk()
	}
	return backups
}

// restoreAcross restores some backups together, whatever the catalog has done since. No shard may lose what some witnesses have applied.
func (w *world) restoreAcross(backups map[*machine]*disk, witnesses ...*machine) {
	machines := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return backups[m] == nil })
	w.note("%v are restored from their backups, across changes of the catalog", machines)
	w.stats.Restores++
	for _, m := range machines {
		m.crash(true)
		m.disk = backups[m]
	}
	w.forgetTruths(func(s *api.Shard) bool { return w.mayLoseWrites(s, machines) || len(witnesses) < 2 })
	w.callWitnesses(witnesses)
	for _, m := range machines {
		m.boot()
	}
}

// callWitnesses demands that no shard loses what some machines have applied.
func (w *world) callWitnesses(witnesses []*machine) {
	for _, m := range witnesses {
		for _, s := range w.view.Shards() {
			if t := w.truths[s.Id]; t != nil && slices.ContainsFunc(s.Members, func(member *api.Member) bool {
				return member.Node == m.disk.node && !member.Leaving
			}) {
				t.witnessed = max(t.witnessed, m.applied[s.Id])
			}
		}
	}
}

// setAside is what a node does with a store that its cluster has no use for. Here it happens only to one from a lost branch.
func (m *machine) setAside() {
	if !m.fromLostBranch {
		return
	}
	m.note("the store of %s is set aside", m)
	m.stats.SetAside++
	m.crash(false)
	m.fromLostBranch = false
	m.replaceDisk()
	m.boot()
}

// onLostBranch reports whether a process runs a store from a lost branch, or from one that may yet be lost.
func (p *process) onLostBranch() bool {
	m := p.machine
	if !m.fromLostBranch || p.host == nil || p.host.View().History().Timeline() == p.firstTimeline {
		return m.fromLostBranch
	}
	// The others have taken up its history, or it has nothing that they lack.
	if m.fromLostBranch = false; p.host.View().History().Skipped(p.newestReplica) {
		p.fail("what %s has of a lost branch is deleted, instead of being set aside", m)
	}
	return false
}

// noteOrigin records what the store has of the catalog's history, before the node starts.
func (p *process) noteOrigin(view *topology.View) {
	p.firstTimeline = view.History().Timeline()
	if !p.machine.fromLostBranch {
		return
	}
	for _, l := range p.logs.Logs()[1:] { // The first is the node's own.
		meta := &wire.ReplicaMeta{}
		wire.MustDecode(meta, l.Meta())
		p.newestReplica = max(p.newestReplica, meta.BornVersion)
	}
}
