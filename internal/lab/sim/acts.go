package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The promises allow for the loss of one disk at a time. So a schedule is played in
// acts: each has its faults, loses a disk at most, and ends with the cluster repaired.

func (w *world) playActs(load *workload) {
	length, acts := between(w.schedule, 2*time.Second, 10*time.Second), oneOf(w.schedule, 1, 1, 1, 1, 1, 1, 2, 3)
	if w.aim != nil {
		acts, w.aim.load = len(w.aim.losses), load
	}
	more := func() bool {
		if w.succession {
			return !w.isLastSuspect()
		}
		return w.act+1 < acts
	}
	if load.start(length); w.hammering {
		load.hammer()
	}
	w.hurt(length)
	for w.recovers(load) && (w.suspect.held == 0 || w.chance(50) || w.rebootBesideLost()) && more() && w.beginAct() {
		load.startClients()
		length = between(w.schedule, time.Second, 4*time.Second)
		load.planReshards(length)
		w.hurt(length)
	}
}

func (w *world) nextSuspect() *machine {
	if w.succession {
		return w.machines[w.act]
	}
	return oneOf(w.schedule, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == w.absentee })...)
}

func (w *world) isLastSuspect() bool { return w.suspect == w.machines[len(w.machines)-1] }

// drawLoss returns what befalls the suspect in this act, or nil.
func (w *world) drawLoss() func() {
	switch {
	case w.succession && w.isLastSuspect():
		return w.oldDisk
	case w.succession:
		return oneOf(w.schedule, w.emptyDisk, w.emptyDisk, w.loseMachine)
	case w.suspect.soleFounder() && w.chance(70):
		return w.emptyFounder
	case w.aim != nil:
		return func() { w.aim.losses[w.act](w.aim.load) }
	case w.act == 0 && w.chance(40):
		return nil
	case w.chance(30):
		return w.damageDisk
	}
	return oneOf(w.schedule, w.oldDisk, w.oldDisk, w.oldDisk, w.takeTurns, w.takeTurns, w.cloneAndWake, w.cloneAndWake, w.cloneNewcomer, w.emptyDisk, w.loseMachine, w.loseMachine, w.alterState, w.reviveFormerGroup, w.giveUpMidMove,
		w.startCopiesByMistake, w.redeemTwice, w.redeemTwice)
}

func (w *world) hurt(length time.Duration) {
	w.planFaults(length)
	w.sleep(length)
	w.sleep(max(0, w.faultsUntil-w.now))
}

// recovers ends the faults, and soon the load.
func (w *world) recovers(load *workload) bool {
	if w.err != nil {
		return false
	}
	w.heal()
	w.after(w.upTo(2*time.Second), func() { load.stopped = true })
	return w.settle("after the faults") && w.await("the clients to finish", func() bool { return load.running == 0 }) && w.settle("after the last write") &&
		w.scrub() && w.compareReplicas(func(t *truth) bool { return t.altered })
}

// outlastLateFaults waits for the faults that the healing itself has begun. A cluster may settle beside one, such as a
// cut between two machines that share no shard. Reports also take a while to show a loss.
func (w *world) outlastLateFaults() { w.sleep(max(0, w.undoneAt+healthyLag-w.now)) }

// beginAct waits until no shard counts on a disk that was lost, for only then may the next one be.
func (w *world) beginAct() bool {
	w.outlastLateFaults()
	switch m := w.suspect; {
	case m.held == 0:
	case w.absentee == nil && len(w.processes()) > w.view.MostReplicas() && w.chance(70):
		w.absentee = m
	default:
		w.note("%s is replaced", m)
		m.held = 0
		m.replaceDisk()
		m.boot()
	}
	if w.rest(); w.err != nil {
		return false
	}
	w.act++
	// A machine that is still away has yet to recover from its reboot.
	w.rebooted = slices.DeleteFunc(w.rebooted, func(node api.NodeID) bool { return w.absentee == nil || node != w.absentee.disk.node })
	w.mendable, w.gaveUp = false, false
	w.stats.LaterActs++
	w.suspect, w.healed, w.undos, w.lostNode = w.nextSuspect(), false, nil, 0
	w.note("the cluster is repaired, and now %s is the suspect", w.suspect)
	return true
}
