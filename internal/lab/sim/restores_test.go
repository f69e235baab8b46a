package sim

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var restores = flag.Uint64("restores", 16, "how many seeds of random restores to play, from -first on")

// A schedule ends with one restore at most, of a shape that somebody has thought of. Here the machines are backed up again and again while
// replicas move, and any of them are rolled back to any of those backups, several times over. Every shard must keep what some disk
// still has (copies.go), and must serve again without an operator, unless that has an excuse (operator.go).
func TestRandomRestoresKeepWhatSomeDiskHas(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*restores; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := playRestores(seed); r.err != nil {
				t.Errorf("%s\nseed %d: %v", r.story, seed, r.err)
			}
		})
	}
}

func playRestores(seed uint64) (r *restorer) {
	r = newRestorer(seed)
	defer func() {
		if cause := recover(); cause != nil {
			r.fail("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	for left := between(r.schedule, 1, 3); left > 0 && !r.over(); left-- {
		r.liveAndBackUp()
		r.restoreSome(left > 1)
	}
	if !r.over() && r.chance(50) {
		r.returnAbandonedBackups()
	}
	return r
}

type action struct {
	name string
	do   func()
}

type restorer struct {
	*workload
	// A seed has only some kinds of change, and so goes deeper into each.
	changes, faults []action
	// backups are of the history that the cluster is on, oldest first. The abandoned ones may not be.
	backups, abandoned []map[*machine]*disk
	// emptied says that some shard waits for good, by a known issue: no disk has a voter of it, and it has records or a learner.
	emptied bool
	// damaged, unless nil, was damaged in the last restore, and the dark stay off until the others have recovered from that.
	damaged *machine
	dark    []*machine
	// accepted is what the operator has last given up.
	accepted *wire.Lost
	healedAt time.Duration
	// foundedAnew says that the last restore left no voter of some shard.
	foundedAnew bool
	// gapped holds the stores that have ever been damaged.
	gapped map[uint64]bool
	// story is the short form of the trace.
	story string
}

func newRestorer(seed uint64) *restorer {
	w := newPlainWorld(seed, func(s *settings) {
		s.aim = aimAt([]int{3, 4, 4, 5, 5, 6, 7}[seed%7])
		draw := newSchedule(^seed, Trace{})
		s.absentAfter = oneOf(draw, 0, 300*time.Millisecond, time.Second)
		s.awayAfter = oneOf(draw, 20*time.Second, 3*time.Second)
		s.retainBytes = oneOf[int64](draw, 24<<10, 1<<20)
		s.networkDelay = oneOf[time.Duration](draw, 1, 5, 30) * time.Millisecond
		s.diskDelay = oneOf[time.Duration](draw, 1, 10, 50) * time.Millisecond
		s.snapshotChunkBytes = 4 << 10
	})
	r := &restorer{workload: newWorkload(w), gapped: map[uint64]bool{}, story: fmt.Sprint(len(w.machines), " machines")}
	all := []action{
		{"reboot", func() { w.victim().reboot() }}, {"power cut", r.cutPower}, {"crash", w.crashOne}, {"isolate", w.isolateOne}, {"part", r.partOne},
		{"drain", w.drainOne}, {"drain", w.drainOne}, {"rotate", r.rotate}, {"join", w.addMachine}, {"replicas", w.changeReplicas},
		{"index", w.addIndex}, {"table", r.createOrDropTable}, {"give up", r.giveUpOne}, {"replace", r.replaceOne}, {"fill", r.fillOne},
	}
	if w.chance(50) {
		r.changes = []action{{"rotate", r.rotate}, {"drain", w.drainOne}}
	}
	for range between(w.schedule, 1, 4) {
		r.changes = append(r.changes, oneOf(w.schedule, all...))
	}
	r.faults = []action{
		{"freeze", w.freezeOne}, {"isolate", w.isolateOne}, {"split", w.split}, {"stall", w.stallLinks}, {"echo", w.addEchoes}, {"noise", w.addNoise},
		{"slow disk", w.slowOneDisk}, {"ragged", w.healRaggedly}, {"crash", w.crashOne}, {"crash many", w.crashMany},
	}
	w.rescue = r.followStatus
	r.createTables()
	w.await("the tables", func() bool { return w.altering == 0 })
	w.rest()
	return r
}

func (r *restorer) say(format string, args ...any) {
	if r.err == nil {
		r.note("== "+format, args...)
		r.story += fmt.Sprintf(" | %.2f ", r.now.Seconds()) + fmt.Sprintf(format, args...)
	}
}

func (r *restorer) play(actions []action, most int) {
	for range r.rand.IntN(most + 1) {
		a := oneOf(r.schedule, actions...)
		r.say("%s", a.name)
		a.do()
		r.sleep(oneOf(r.schedule, r.upTo(4*time.Second), between(r.schedule, 0, 3*time.Second)))
	}
}

func (r *restorer) startClient() {
	r.healed, r.stopped = false, false
	r.running++
	r.loop(r.newClient("c"))
}

func (r *restorer) cutPower() {
	for _, m := range r.machines {
		m.reboot()
	}
}

// partOne lets one replica fall behind, while its node keeps up with the catalog.
func (r *restorer) partOne() {
	id := oneOf(r.schedule, r.view.Shards()...).Id
	m := oneOf(r.schedule, r.holders(id)...)
	if m != nil {
		m.parted = id
		r.during(between(r.schedule, time.Second, longest), func() { m.parted = 0 })
	}
}

// rotate takes the shards through several groups.
func (r *restorer) rotate() {
	for _, m := range r.othersThan(nil)[:between(r.schedule, 1, 3)] {
		d := between(r.schedule, 2*time.Second, 4*time.Second)
		r.drain(m, d)
		r.sleep(d + time.Second/2)
	}
}

func (r *restorer) createOrDropTable() {
	change := &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: "spare"}}
	if r.view.TableNamed("spare") == nil {
		change.Change = &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: "spare", Key: []string{"id"}, Shards: 2}}
	}
	r.operator.alter(change, nil)
}

func (r *restorer) fillOne() {
	m := r.victim()
	r.raise("the disk of "+m.String()+" is full", between(r.schedule, 3*time.Second, 9*time.Second), &m.shortOfSpace)
}

// calmDown ends the faults, so that one disk may be lost.
func (r *restorer) calmDown() bool {
	r.heal()
	r.healedAt = r.now
	r.rest()
	r.healed = false
	return !r.over()
}

func (r *restorer) giveUpOne() {
	if m := r.victim(); r.calmDown() && r.giveUpWhole(m) {
		m.held--
		m.boot()
	}
}

func (r *restorer) replaceOne() {
	if m := r.victim(); r.calmDown() {
		m.crash(true)
		m.replaceDisk()
		m.boot()
		r.await("the new disk to join", func() bool { return m.process != nil })
		r.rest()
	}
}

// liveAndBackUp makes backups while the cluster changes: a few, or in some seeds one at nearly every step of some group.
func (r *restorer) liveAndBackUp() {
	r.startClient()
	if r.chance(50) {
		aimedAt := oneOf(r.schedule, r.view.Shards()...).Id
		r.onChange = func(id api.ShardID, _ *machine, _ *wire.GroupChange) {
			if id == aimedAt && r.chance(70) {
				r.after(r.upTo(4*(r.networkDelay+r.diskDelay)), func() {
					if r.onChange != nil {
						r.backUp(0)
					}
				})
			}
		}
	}
	for range between(r.schedule, 1, 3) {
		r.backUp(oneOf(r.schedule, 0, 0, 300*time.Millisecond))
		r.sleep(r.upTo(time.Second))
		r.play(r.changes, 3)
	}
	r.onChange = nil
}

// backUp copies the disks at one instant, or with gaps between them.
func (r *restorer) backUp(gap time.Duration) {
	round := map[*machine]*disk{}
	r.note("backup %d", len(r.backups))
	r.backups = append(r.backups, round)
	for _, m := range r.othersThan(nil) {
		if gap > 0 {
			r.sleep(r.upTo(gap))
		}
		if m.disk.hasLog {
			round[m] = m.image()
		}
	}
}

// copyOf leaves a backup as it is, to be used again.
func (r *restorer) copyOf(backup *disk) *disk {
	return (&machine{world: r.world, disk: backup}).image()
}

// restoreSome sets some machines back. Often another's disk is damaged or emptied too, or its machine stays dark.
func (r *restorer) restoreSome(again bool) {
	var chosen map[*machine]*disk
	// The catalog may still wait for the operator, if the last restore has yet to be recovered from.
	if r.wait(settleTimeout, func() bool {
		return r.altering == 0 && !slices.ContainsFunc(r.machines, func(m *machine) bool { return m.joining })
	}) {
		chosen = r.chooseBackups()
	}
	if len(chosen) == 0 {
		r.recovers()
		r.mend()
		return
	}
	r.switchOff(chosen)
	if len(r.rebooted) > 0 { // Those may have yet to get back what an earlier restore took.
		r.forgetTruths(func(*api.Shard) bool { return true })
	}
	r.putBack(chosen)
	switch r.suspect = oneOf(r.schedule, r.machines...); r.rand.IntN(8) {
	case 0:
		r.damage(r.suspect)
	case 1:
		r.darken(r.suspect)
	case 2:
		r.empty(r.suspect)
	}
	left := r.survey(&wire.Lost{})
	r.foundedAnew = slices.ContainsFunc(left.view.Shards(), func(s *api.Shard) bool { return !left.held[s.Id] })
	r.startAmidFaults()
	// An echo must not outlast the next restore, since no real connection does.
	if again && !r.foundedAnew && r.echoes == 0 && r.damaged == nil && r.dark == nil && r.suspect.disk.node != 0 && r.chance(30) {
		return // The next backups are of a cluster that has yet to recover.
	}
	r.sleep(3 * time.Second)
	r.recovers()
	r.mend()
}

// chooseBackups takes a backup for some machines, or for all: of one round, or each of its own.
func (r *restorer) chooseBackups() map[*machine]*disk {
	chosen, round, uneven, which := map[*machine]*disk{}, r.rand.IntN(len(r.backups)), r.chance(70), ""
	oldest := len(r.backups) - 1
	for _, m := range r.othersThan(nil)[:min(between(r.schedule, 2, len(r.machines)+2), len(r.machines))] {
		if uneven {
			round = oneOf(r.schedule, 0, r.rand.IntN(len(r.backups)), r.rand.IntN(len(r.backups)))
		}
		backup := r.backups[round][m]
		for later := round; backup == nil && later < len(r.backups); later++ { // It has joined since.
			backup = r.backups[later][m]
		}
		if backup != nil && backup.store == m.disk.store && r.isOfThisHistory(backup) {
			chosen[m], oldest = r.copyOf(backup), min(oldest, round)
			which += fmt.Sprintf(" %s=%d", m, round)
		}
	}
	r.say("restore%s of %d", which, len(r.backups))
	r.abandoned, r.backups = append(r.abandoned, r.backups[oldest+1:]...), r.backups[:oldest+1]
	return chosen
}

// isOfThisHistory may be false even of an early backup, if its replica was emptied before a restore took the other copies.
func (r *restorer) isOfThisHistory(backup *disk) bool {
	return !slices.ContainsFunc(r.copiesOn(r.copyOf(backup)), func(c storedCopy) bool {
		return !c.Shelved && r.truths[c.Shard] != nil && !r.truths[c.Shard].has(c.reach)
	})
}

// knowsBetter reports whether a machine's view is newer than one that does not know it, or has it drained. Nobody who goes by that one waits for it.
func (m *machine) knowsBetter(than *topology.View) bool {
	return m.disk.view.GetVersion() > than.Version && !isAwaited(than, m.disk.node)
}

// startAmidFaults spares the machines that know better than some other, since the promises hold only if those are heard in time.
func (r *restorer) startAmidFaults() {
	awaited := r.othersThan(nil)
	for _, by := range r.machines {
		if by.disk.view != nil {
			view := new(topology.View).Apply(by.disk.view)
			awaited = slices.DeleteFunc(awaited, func(m *machine) bool { return m.knowsBetter(view) })
		}
	}
	faults := r.faults
	if len(awaited) < len(r.machines) {
		r.heal()
		r.healed = false
		faults = []action{{"crash", func() {
			if len(awaited) > 0 {
				oneOf(r.schedule, awaited...).keepDown(r.upTo(longest), r.chance(50))
			}
		}}}
	}
	for _, m := range awaited {
		if m.process == nil && r.chance(30) {
			m.keepDown(oneOf(r.schedule, r.upTo(longest), longest), true)
		}
	}
	for _, m := range r.machines {
		m.boot()
	}
	r.sleep(r.upTo(3 * time.Second))
	r.play(faults, 3)
}

// mend brings back the machines that the others have gone on without.
func (r *restorer) mend() {
	if r.gaveUp || r.foundedAnew {
		r.abandoned, r.backups = append(r.abandoned, r.backups...), nil
	}
	dark := r.dark
	r.gaveUp, r.damaged, r.dark, r.accepted, r.rebooted = false, nil, nil, nil, nil
	if dark != nil && !r.over() {
		r.say("%s returns", dark)
		for _, m := range dark {
			m.held--
		}
		r.startClient()
		r.bringBack(dark...)
	}
}

func (r *restorer) over() bool { return r.err != nil || r.emptied }

// damage excuses nothing yet, since damage leaves a trace. Only an operator can accept what it took.
func (r *restorer) damage(m *machine) {
	r.suspect, r.damaged, r.gapped[m.disk.store] = m, m, true
	m.crash(r.chance(50))
	m.disk.used = map[api.ReplicaID]bool{}
	r.rebooted = append(r.rebooted, m.disk.node) // A marker may not vouch for what is left.
	harm := oneOf(r.schedule, action{"log", func() { r.harmLog(m.disk) }}, action{"log", func() { r.harmLog(m.disk) }}, action{"engine", func() { r.harmEngine(m.disk) }})
	r.say("damage the %s of %s", harm.name, m)
	// A frame that is lost from the very end of a log passes for a torn write.
	found := fmt.Sprint(r.openLogs(&disk{files: m.disk.files.CrashClone(vfs.CrashCloneCfg{}), hasLog: m.disk.hasLog}).Damage())
	if harm.do(); harm.name == "log" && fmt.Sprint(r.openLogs(m.image()).Damage()) == found {
		r.acceptLoss(&wire.Lost{})
	}
}

// empty gives a machine a new disk. The operator gives the old one up if need be.
func (r *restorer) empty(m *machine) {
	r.say("%s is emptied", m)
	m.crash(true)
	r.acceptLoss(&wire.Lost{Nodes: []api.NodeID{m.disk.node}})
	m.replaceDisk()
}

// darken keeps a machine off until the others have gone on. If they do not wait for it, that is the case which the promises leave out.
func (r *restorer) darken(m *machine) {
	r.dark = append(r.dark, m)
	m.crash(r.chance(50))
	m.held++
	lost := &wire.Lost{Nodes: []api.NodeID{m.disk.node}}
	if !m.knowsBetter(r.survey(lost).view) {
		r.say("%s is dark", m)
	} else {
		r.say("%s is dark, and not awaited", m)
		r.acceptLoss(lost)
		m.astray = true
	}
}

// bringBack starts machines whose disks may be of a history that the others have left. They must keep the writes that only they have.
func (r *restorer) bringBack(machines ...*machine) {
	faults, had := r.faults, map[*machine][]storedCopy{}
	astray := slices.ContainsFunc(machines, r.hasForked) // One may take another's view.
	if astray {
		faults = faults[:len(faults)-2] // A store that is set aside is a lost disk, and a crash beside that needs an operator.
	}
	for _, m := range machines {
		m.astray, m.replaying = astray, true
		had[m] = r.copiesOn(m.image())
		m.boot()
	}
	r.play(faults, 2)
	r.sleep(5 * time.Second)
	r.recovers()
	for _, m := range machines {
		if m.replaying = false; !r.over() && m.held == 0 {
			r.checkShelved(m, had[m])
		}
	}
	r.mend()
}

func (r *restorer) hasForked(m *machine) bool {
	return m.disk.view != nil && new(topology.View).Apply(m.disk.view).History().Diverged(r.view.History())
}

// mayHaveAllies reports whether a machine that has forked cannot tell that it is on the lesser side, since it counts the silent for its own.
func (r *restorer) mayHaveAllies(m *machine) bool {
	if m.process == nil || !r.hasForked(m) {
		return false
	}
	ours, theirs := m.process.host.View().Holders(), 0
	ours[m.disk.node] = true
	for _, p := range r.processes() {
		if !r.hasForked(p.machine) {
			delete(ours, p.node)
			if r.view.Holders()[p.node] {
				theirs++
			}
		}
	}
	return theirs <= len(ours) || !slices.ContainsFunc(r.reports(), func(report *wire.Report) bool { return report.Shard == api.CatalogShard && report.Term != 0 })
}

func (r *restorer) checkShelved(m *machine, had []storedCopy) {
	has := r.copiesOn(m.image())
	for _, c := range had {
		t := r.truths[c.Shard]
		keeps := func(now storedCopy) bool { return now.Shard == c.Shard && t.descends(now.reach, c.reach) }
		// If all of a shard's machines got abandoned backups, it has gone on from those, and the truth has not followed.
		lacks := func(holder *machine) bool { return holder == nil || !keeps(r.copyOn(holder, c.Shard)) }
		if t != nil && r.view.Shard(c.Shard) != nil && !t.has(c.reach) && !slices.ContainsFunc(r.holders(c.Shard), lacks) {
			continue
		}
		written := slices.Contains([]string{users, orders}, r.view.Table(r.view.Shard(c.Shard).GetTable()).GetName())
		if c.Kind == api.Shard_BASE && written && c.node == m.disk.node && !t.has(c.reach) && !slices.ContainsFunc(has, keeps) {
			r.fail("%s has deleted replica %d of shard %d, which had commands that the shard has gone on without", m, c.replica, c.Shard)
		}
	}
}

// returnAbandonedBackups gives fewer than half of the machines backups from after those that the cluster has gone on from. Another's disk may be damaged.
func (r *restorer) returnAbandonedBackups() {
	if len(r.abandoned) == 0 {
		return
	}
	r.startClient()
	if r.play(r.changes, 2); !r.calmDown() {
		return
	}
	var machines []*machine
	chosen, others := map[*machine]*disk{}, r.othersThan(nil)
	for _, m := range others[:between(r.schedule, 1, (len(r.view.Holders())-1)/2)] {
		round := r.rand.IntN(len(r.abandoned))
		if backup := r.abandoned[round][m]; backup != nil && backup.store == m.disk.store {
			r.say("%s gets abandoned backup %d", m, round)
			chosen[m], machines = r.copyOf(backup), append(machines, m)
		}
	}
	if len(chosen) == 0 {
		return
	}
	r.switchOff(chosen)
	for _, m := range machines {
		m.astray = true
	}
	if r.putBack(chosen); r.chance(25) {
		r.damage(others[len(others)-1])
		r.damaged.boot()
	}
	r.bringBack(machines...)
}

// recovers demands a whole cluster, unless every copy of some shard is gone.
func (r *restorer) recovers() {
	r.stopped = true
	r.heal()
	r.healedAt = r.now
	if r.settle("after the restore") && r.await("the clients to finish", func() bool { return r.running == 0 }) {
		r.sleep(healthyLag)
		r.rest()
		r.compareReplicas(func(*truth) bool { return r.dark == nil }) // Two nodes cannot finish a move, and a check waits long for a learner that has yet to be made.
		r.verifyIndexes()
	}
}

// followStatus does what `status` tells an operator to.
func (r *restorer) followStatus(reports []*wire.Report) (refusal string, hopeless bool) {
	for _, n := range r.view.Nodes() { // A restore may have taken the end of a drain.
		if r.altering == 0 && n.State == api.Node_DRAINING && r.processOf(n.Id) != nil {
			r.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: n.Name}}, nil)
		}
	}
	for _, m := range r.machines {
		if r.mayHaveAllies(m) {
			r.say("%s is set aside by hand", m)
			r.splitting = true
			m.process.expel()
		}
	}
	if slices.ContainsFunc(r.processes(), func(p *process) bool { return r.hasForked(p.machine) }) {
		return "the fork does not end", false
	}
	if r.hasWaitedLong() {
		left := r.survey(&wire.Lost{})
		r.emptied = slices.ContainsFunc(r.view.Shards(), func(s *api.Shard) bool {
			return !left.held[s.Id] && (s.Kind == api.Shard_BASE || left.commands[s.Id] > 0)
		})
	}
	if r.emptied {
		return "", true
	}
	return r.giveUpAwaited(reports), false
}

func (r *restorer) hasWaitedLong() bool { return r.now > r.healedAt+3*patience }

func (p *process) isStale(shard api.ShardID) bool {
	reports, _ := p.host.Reports()
	return slices.ContainsFunc(reports, func(r *wire.Report) bool { return r.Shard == shard && r.Stale })
}

// giveUpAwaited refuses unless each wait has two histories that look alike: those of operator.go, or else most voters may be old copies,
// and a node that is silent, has lost its log or has another history may have had a later group. One that runs is stopped first.
func (r *restorer) giveUpAwaited(reports []*wire.Report) (refusal string) {
	var stop *machine
	lost := &wire.Lost{}
	for _, report := range reports {
		excused := func() bool {
			return report.Stale && report.Shard == api.CatalogShard || r.mostMayBeOld(report.Shard) || !report.Unconfirmed && r.excuse(report.Shard) != nil
		}
		for _, node := range report.WaitingFor {
			switch p := r.processOf(node); {
			case p != nil && p.isStale(report.Shard): // It waits for its view, and `status` does not name it.
			case p != nil && !r.gapped[p.machine.disk.store] && (!p.machine.replaying || !slices.Contains(report.OtherHistory, node)):
			case !excused() || p == nil && (report.Unconfirmed || report.Stale) && r.isDrained(node):
				return fmt.Sprintf("shard %d waits for node %d, although it can tell that it need not", report.Shard, node)
			case p == nil:
				lost.Nodes = append(lost.Nodes, node)
			default:
				stop = p.machine
			}
		}
		if report.WaitingDamaged != 0 && excused() {
			lost.Replicas = append(lost.Replicas, report.WaitingDamaged)
		}
	}
	for _, s := range r.view.Shards() { // One that has no majority reports no wait.
		left := slices.DeleteFunc(slices.Clone(s.Members), (*api.Member).GetGivenUp)
		silent := slices.DeleteFunc(slices.Clone(left), r.runs)
		for _, m := range silent {
			if 2*len(silent) >= len(left)-len(s.Joining) && !slices.ContainsFunc(reports, func(report *wire.Report) bool { return report.Shard == s.Id && report.Term != 0 }) {
				lost.Nodes = append(lost.Nodes, m.Node)
			}
		}
	}
	slices.Sort(lost.Nodes)
	switch lost.Nodes = slices.Compact(lost.Nodes); {
	case stop != nil && r.hasWaitedLong():
		r.dark = append(r.dark, stop)
		r.say("%s is stopped", stop)
		stop.crash(false)
		stop.held++
	case len(lost.Nodes)+len(lost.Replicas) > 0:
		if !lost.EqualVT(r.accepted) {
			r.say("give up %v", lost)
			r.accepted = lost
			r.acceptLoss(lost)
		}
		r.declareLost(lost)
	}
	return ""
}
