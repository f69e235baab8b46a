package sim

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var restores = flag.Uint64("restores", 16, "how many seeds of random restores to play, from -first on")

// A schedule ends with one restore at most, of a shape that somebody has thought of. Here the machines are backed up again and again while
// replicas move, and any of them are set back to any of those backups, several times over. Every shard must keep what some disk
// still has (copies.go), and must serve again without an operator, unless that has an excuse (operator.go).
func TestRandomRestoresKeepWhatSomeDiskHas(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+*restores; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRestorer(t, seed)
			defer func() {
				if cause := recover(); cause != nil {
					r.fail("panic: %v\n%s", cause, debug.Stack())
				}
				if r.err != nil {
					t.Log(r.story)
				}
			}()
			for left := between(r.schedule, 1, 3); left > 0 && r.err == nil && !r.emptied; left-- {
				r.liveAndBackUp()
				r.restoreSome()
			}
			if r.err == nil && !r.emptied && r.chance(50) {
				r.returnAbandonedBackup()
			}
		})
	}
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
	// emptied says that no disk has anything of some shard, which then waits for good.
	emptied bool
	// damaged, unless nil, was damaged in the last restore, and accepted is what the operator has last given up since.
	damaged  *machine
	accepted *wire.Lost
	healedAt time.Duration
	// story is the short form of the trace.
	story string
}

func newRestorer(t *testing.T, seed uint64) *restorer {
	w := plainWorld(t, seed, func(s *settings) {
		s.aim = aimAt([]int{3, 4, 4, 5, 5, 6, 7}[seed%7])
		draw := newSchedule(^seed, Trace{})
		s.absentAfter = oneOf(draw, 0, 300*time.Millisecond, time.Second)
		s.awayAfter = oneOf(draw, 20*time.Second, 3*time.Second)
		s.retainBytes = oneOf[int64](draw, 24<<10, 1<<20)
		s.networkDelay = oneOf[time.Duration](draw, 1, 5, 30) * time.Millisecond
		s.diskDelay = oneOf[time.Duration](draw, 1, 10, 50) * time.Millisecond
		s.snapshotChunkBytes = 4 << 10
	})
	r := &restorer{workload: newWorkload(w), story: fmt.Sprint(len(w.machines), " machines")}
	all := []action{
		{"reboot", func() { w.victim().reboot() }}, {"power cut", r.cutPower}, {"crash", w.crashOne}, {"isolate", w.isolateOne}, {"part", r.partOne},
		{"drain", w.drainOne}, {"drain", w.drainOne}, {"rotate", r.rotate}, {"join", w.addMachine}, {"replicas", w.changeReplicas},
		{"index", w.addIndex}, {"table", r.createOrDropTable}, {"give up", r.giveUpOne}, {"replace", r.replaceOne}, {"fill", r.fillOne},
	}
	for range between(w.schedule, 2, 6) {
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
	r.healed, r.undos, r.stopped = false, nil, false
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
	r.rest()
	r.healed, r.undos = false, nil
	return r.err == nil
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

// liveAndBackUp makes some rounds of backups. A round is made at one instant, or machine by machine, and often just as a group changes.
func (r *restorer) liveAndBackUp() {
	r.startClient()
	for range between(r.schedule, 1, 3) {
		r.play(r.changes, 2)
		if r.chance(40) {
			steps := between(r.schedule, 1, 12)
			r.onChange = func(api.ShardID, *machine, *wire.GroupChange) { steps-- }
			r.wait(time.Second, func() bool { return steps <= 0 })
			r.onChange = nil
		}
		round, gap := map[*machine]*disk{}, oneOf(r.schedule, 0, 0, 300*time.Millisecond)
		r.say("backup %d", len(r.backups))
		for _, m := range r.othersThan(nil) {
			if r.sleep(r.upTo(gap)); m.disk.hasLog {
				round[m] = m.copyDisk()
			}
		}
		r.backups = append(r.backups, round)
		r.sleep(r.upTo(time.Second))
	}
	r.play(r.changes, 2)
}

// copyOf leaves a backup as it is, to be used again.
func (r *restorer) copyOf(backup *disk) *disk {
	return (&machine{world: r.world, disk: backup}).image()
}

// restoreSome sets some machines back. Often another's disk is damaged too, or its machine stays dark.
func (r *restorer) restoreSome() {
	if !r.await("the catalog", func() bool {
		return r.altering == 0 && !slices.ContainsFunc(r.machines, func(m *machine) bool { return m.joining })
	}) {
		return
	}
	chosen, round, uneven, which := map[*machine]*disk{}, r.rand.IntN(len(r.backups)), r.chance(60), ""
	oldest := round
	for _, m := range r.othersThan(nil)[:between(r.schedule, 2, len(r.machines))] {
		if uneven {
			round = r.rand.IntN(len(r.backups))
		}
		if backup := r.backups[round][m]; backup != nil && backup.store == m.disk.store {
			chosen[m], oldest = r.copyOf(backup), min(oldest, round)
			which += fmt.Sprintf(" %s=%d", m, round)
		}
	}
	if len(chosen) == 0 {
		r.recovers()
		return
	}
	r.say("restore%s", which)
	r.abandoned, r.backups = append(r.abandoned, r.backups[oldest+1:]...), r.backups[:oldest+1]
	r.switchOff(chosen)
	r.putBack(chosen)

	switch r.suspect = oneOf(r.schedule, r.machines...); r.rand.IntN(5) {
	case 0:
		r.damageSuspect()
	case 1:
		r.darkenSuspect()
	}
	// Nobody waits for a node that it does not know, or that is drained. So such a one must be heard in time.
	hasty := r.someoneIsNotAwaited()
	if hasty {
		r.heal()
		r.healed, r.undos = false, nil
	}
	for _, m := range r.othersThan(nil) {
		if m.boot(); !hasty && r.chance(30) {
			r.sleep(r.upTo(2 * time.Second))
		}
	}
	if !hasty {
		r.sleep(r.upTo(3 * time.Second))
		r.play(r.faults, 3)
	}
	r.sleep(3 * time.Second)
	r.recovers()
	if r.gaveUp {
		r.abandoned, r.backups = append(r.abandoned, r.backups...), nil
	}
	if m := r.damaged; m != nil && m.held == 0 { // A process that has started beside a gap speaks of it for as long as it runs.
		m.crash(false)
		m.boot()
		r.recovers()
	}
	r.gaveUp, r.damaged, r.accepted, r.rebooted = false, nil, nil, nil
	if dark := r.suspect; dark.held > 0 && r.err == nil && !r.emptied {
		r.say("%s returns", dark)
		dark.held--
		r.startClient()
		r.bringBack(dark)
	}
}

// switchOff waits for the last frames of some machines to arrive. A restore takes longer than that, and one of them may have a removed replica deleted.
func (r *restorer) switchOff(machines map[*machine]*disk) {
	for _, m := range r.machines {
		if machines[m] != nil {
			m.crash(true)
			m.held++
			defer func() { m.held-- }()
		}
	}
	r.sleep(time.Second / 4)
}

func (r *restorer) someoneIsNotAwaited() bool {
	return slices.ContainsFunc(r.machines, func(by *machine) bool {
		view := new(topology.View).Apply(by.disk.view)
		return slices.ContainsFunc(r.machines, func(m *machine) bool { return !isAwaited(view, m.disk.node) })
	})
}

// damageSuspect excuses nothing yet, since damage leaves a trace. Only an operator can accept what it took.
func (r *restorer) damageSuspect() {
	m := r.suspect
	r.damaged = m
	m.crash(r.chance(50))
	m.disk.used = map[api.ReplicaID]bool{}
	harm := oneOf(r.schedule, action{"log", func() { r.harmLog(m.disk) }}, action{"log", func() { r.harmLog(m.disk) }}, action{"engine", func() { r.harmEngine(m.disk) }})
	r.say("damage the %s of %s", harm.name, m)
	harm.do()
}

// darkenSuspect keeps a machine off until the others have gone on. If they do not wait for it, that is the case which the promises leave out.
func (r *restorer) darkenSuspect() {
	m := r.suspect
	m.crash(r.chance(50))
	m.held++
	lost := &wire.Lost{Nodes: []api.NodeID{m.disk.node}}
	if isAwaited(r.survey(lost).view, m.disk.node) {
		r.say("%s is dark", m)
	} else {
		r.say("%s is dark, and not awaited", m)
		r.acceptLoss(lost)
		m.astray = true
	}
}

// bringBack starts a machine whose disk may be of a history that the others have left.
func (r *restorer) bringBack(m *machine) {
	m.astray, m.replaying = new(topology.View).Apply(m.disk.view).History().Diverged(r.view.History()), true
	faults := r.faults
	if m.astray { // A store that is set aside is a lost disk, and a reboot beside that needs an operator.
		faults = faults[:len(faults)-2]
	}
	m.boot()
	r.play(faults, 2)
	r.sleep(5 * time.Second)
	r.recovers()
	m.replaying = false
}

func (r *restorer) returnAbandonedBackup() {
	if len(r.abandoned) == 0 {
		return
	}
	round, m := r.rand.IntN(len(r.abandoned)), oneOf(r.schedule, r.machines...)
	backup := r.abandoned[round][m]
	r.startClient()
	r.play(r.changes, 2)
	if !r.calmDown() || backup == nil || backup.store != m.disk.store {
		return
	}
	r.say("%s gets abandoned backup %d", m, round)
	m.crash(true)
	m.disk = r.copyOf(backup)
	r.bringBack(m)
}

// recovers demands a whole cluster, unless every copy of some shard is gone.
func (r *restorer) recovers() {
	r.stopped = true
	r.heal()
	r.healedAt = r.now
	if r.settle("after the restore") && r.await("the clients to finish", func() bool { return r.running == 0 }) {
		r.sleep(healthyLag)
		r.rest()
		r.compareReplicas(func(*truth) bool { return true })
		r.verifyIndexes()
	}
}

// followStatus gives up the nodes for which shards wait, as `status` says to. It refuses unless each wait has two histories that look alike: those
// of operator.go, or else most voters may be old copies, and a node that is silent or has lost its log may have had a later group.
func (r *restorer) followStatus(reports []*wire.Report) (refusal string, hopeless bool) {
	for _, n := range r.view.Nodes() { // A restore may have taken the end of a drain.
		if r.altering == 0 && n.State == api.Node_DRAINING && r.processOf(n.Id) != nil {
			r.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: n.Name}}, nil)
		}
	}
	lost, stop := &wire.Lost{}, false
	for _, report := range reports {
		if report.Empty && r.now > r.healedAt+3*patience && !r.survey(&wire.Lost{}).held[report.Shard] {
			r.emptied = true
			return "", true
		}
		excused := func() bool {
			return r.mostMayBeOld(report.Shard) || !report.InDoubt && r.excuse(report.Shard) != nil
		}
		for _, node := range report.WaitingFor {
			switch p := r.processOf(node); {
			case p != nil && p.machine != r.damaged:
			case !excused() || p == nil && report.InDoubt && r.isDrained(node):
				return fmt.Sprintf("shard %d waits for node %d, although it can tell that it need not", report.Shard, node), false
			case p == nil:
				lost.Nodes = append(lost.Nodes, node)
			default:
				stop = true
			}
		}
		if report.WaitingDamaged != 0 && excused() {
			lost.Replicas = append(lost.Replicas, report.WaitingDamaged)
		}
	}
	slices.Sort(lost.Nodes)
	switch lost.Nodes = slices.Compact(lost.Nodes); {
	case stop && r.now > r.healedAt+3*patience:
		r.say("%s is stopped", r.damaged)
		r.damaged.crash(false)
		r.damaged.held++
	case len(lost.Nodes)+len(lost.Replicas) > 0:
		if !lost.EqualVT(r.accepted) {
			r.say("give up %v", lost)
			r.accepted = lost
			r.acceptLoss(lost)
		}
		r.declareLost(lost)
	}
	return "", false
}
