package sim

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// longest is how long a fault may last. It is more than a lease and the wait after it.
const longest = 6 * time.Second

// planFaults draws which kinds of fault this schedule has, and then when. A
// schedule with few kinds goes deeper into each than one with all of them.
func (w *world) planFaults(within time.Duration) {
	all := []func(){
		w.crashOne, w.crashOne, w.crashMany, w.stopGently, w.freezeOne, w.isolateOne, w.isolateOne, w.split, w.cutOneLink,
		w.cutPair, w.healRaggedly, w.handOverLate, w.stallLinks, w.resetLinks, w.addNoise, w.addEchoes, w.slowLinks, w.slowOneDisk, w.upsetClock, w.drainOne, w.addMachine,
		w.changeReplicas,
		w.fillDisks,
		w.patchOne, w.patchOne,
		w.breakAnyLinks, w.breakAnyLinks,
	}
	kinds := make([]func(), between(w.schedule, 1, 8))
	for i := range kinds {
		kinds[i] = oneOf(w.schedule, all...)
	}
	var at time.Duration
	for range between(w.schedule, 1, 12) {
		// Half of them strike while the cluster is recovering from the last.
		if at += w.upTo(time.Second); w.chance(50) {
			at = between(w.schedule, 0, within)
		}
		w.inject(at, oneOf(w.schedule, kinds...))
	}
	w.after(between(w.schedule, 0, within), w.keepCopies)
	w.planUpgrade(within)
	w.planSlowness(within)
	loss := w.drawLoss()
	if loss == nil {
		return
	}
	at = between(w.schedule, 0, within/2)
	if w.chance(50) { // Most of the bugs found so far needed replicas on the move as well.
		w.inject(at, oneOf(w.schedule, w.drainOne, w.addMachine))
		at += between(w.schedule, 0, time.Second)
	}
	w.inject(at, loss)
}

func (w *world) inject(after time.Duration, fault func()) {
	act := w.act
	w.after(after, func() {
		if !w.healed && w.act == act && !w.calm {
			w.stats.Faults++
			fault()
		}
	})
}

// harass aims a fault at something that has just begun, and will soon be over.
func (w *world) harass() {
	w.inject(w.upTo(time.Second), oneOf(w.schedule, w.addNoise, w.addNoise, w.crashOne, w.crashMany, w.isolateOne, w.stallLinks, w.freezeOne))
}

// during undoes a fault after a while, or when everything is healed.
func (w *world) during(d time.Duration, undo func()) {
	once := func() {
		if first := undo; first != nil {
			undo = nil
			first()
		}
	}
	if w.undos = append(w.undos, once); w.healed {
		w.undoneAt = max(w.undoneAt, w.now+d)
	}
	w.after(d, once)
}

func (w *world) heal() {
	w.note("every fault ends")
	w.healed = true
	for _, undo := range w.undos {
		undo()
	}
}

// raise counts one more fault on each of the counters, for a while.
func (w *world) raise(what string, d time.Duration, counters ...*int) {
	w.note("for %v: %s", d, what)
	for _, n := range counters {
		*n++
		w.during(d, func() { *n-- })
	}
}

// victim is as often as not the leader of some shard.
func (w *world) victim() *machine {
	if t := w.truths[oneOf(w.schedule, w.view.Shards()...).Id]; t != nil && t.term != 0 && w.chance(50) {
		return t.leader().machine
	}
	return oneOf(w.schedule, w.machines...)
}

// keepDown crashes a machine, and starts it again when no fault holds it any more.
func (m *machine) keepDown(d time.Duration, power bool) {
	m.crash(power)
	m.held++
	m.during(d, func() {
		m.held--
		m.boot()
	})
}

func (w *world) crashOne() { w.victim().keepDown(w.upTo(longest), w.chance(50)) }

func (w *world) crashMany() {
	share, power := oneOf(w.schedule, 60, 100), w.chance(70)
	for _, m := range w.machines {
		if w.chance(share) {
			m.keepDown(w.upTo(time.Second), power)
		}
	}
}

func (w *world) stopGently() { w.victim().stopGently(w.upTo(time.Second)) }

// stopGently gives a node some time to hand over its leadership first.
func (m *machine) stopGently(d time.Duration) {
	if p := m.process; p != nil {
		m.note("%s is asked to stop", p.machine)
		ended, cancel := context.WithCancel(context.Background())
		cancel() // HandOver begins, and does not wait.
		p.do(func() { p.host.HandOver(ended) })
		m.during(d, func() {
			if p.hung() {
				p.machine.swapTwins()
			}
			p.machine.crash(false)
			p.machine.boot()
		})
	}
}

func (w *world) freezeOne() {
	m, d := w.victim(), w.upTo(longest)
	// The other machines' monotonic clocks must keep time, which they need not where machines are suspended.
	if w.pausing && !w.suspending && (w.paused == nil || w.paused == m) {
		m.stopClocks(d)
	}
	m.freeze(d)
}

func (m *machine) freeze(d time.Duration) {
	if p := m.process; p != nil {
		m.note("for %v: %s is frozen", d, m)
		p.freeze(d)
		if m.chance(50) {
			m.cut("what is sent to it is lost", d, func(_, to *machine) bool { return to == m })
		}
	}
}

// linksWhere returns a part of each link that is among the chosen.
func linksWhere[T any](w *world, chosen func(from, to *machine) bool, part func(*link) T) (parts []T) {
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from != to && chosen(from, to) {
				parts = append(parts, part(&from.links[to.number]))
			}
		}
	}
	return parts
}

// cut loses frames. Mostly that is silent, but a firewall may reset connections instead.
func (w *world) cut(what string, d time.Duration, chosen func(from, to *machine) bool) {
	if w.chance(25) {
		what += ", with resets"
		w.reset(chosen)
	}
	w.raise(what, d, linksWhere(w, chosen, func(l *link) *int { return &l.cut })...)
}

func (w *world) resetLinks() {
	name, chosen := w.around(w.victim())
	w.note("%s are reset", name)
	w.reset(chosen)
}

// reset breaks connections: what is on its way is lost, and both ends are told.
func (w *world) reset(chosen func(from, to *machine) bool) {
	for _, from := range w.processes() {
		for _, to := range w.processes() {
			if from != to && chosen(from.machine, to.machine) {
				from.machine.links[to.machine.number].resets++
				from.later(w.latency(), func() { from.host.Disconnected(to.node) })
				to.later(w.latency(), func() { to.host.Disconnected(from.node) })
			}
		}
	}
}

// around chooses the links from a machine, those to it, or both.
func (w *world) around(m *machine) (string, func(from, to *machine) bool) {
	way := oneOf(w.schedule, "from", "to", "from and to", "from and to")
	return "links " + way + " " + m.String(), func(from, to *machine) bool { return from == m && way != "to" || to == m && way != "from" }
}

func (w *world) isolateOne() {
	name, chosen := w.around(w.victim())
	w.cut(name+" are cut", w.upTo(longest), chosen)
}

func (w *world) split() {
	a, b := w.victim(), w.victim()
	w.cut(a.String()+" and "+b.String()+" are cut off", w.upTo(longest), func(from, to *machine) bool {
		return (from == a || from == b) != (to == a || to == b)
	})
}

func (w *world) cutOneLink() {
	a, b, both := w.victim(), w.victim(), w.chance(50)
	w.cut("the link from "+a.String()+" to "+b.String()+" is cut", w.upTo(longest), func(from, to *machine) bool {
		return from == a && to == b || both && from == b && to == a
	})
}

// cutPair always lasts long enough for leases to end and for the link to be given up.
func (w *world) cutPair() {
	a, b, d := w.victim(), w.victim(), between(w.schedule, 2*time.Second, longest)
	w.cutBetween(a, b, d)
	w.faultsUntil = max(w.faultsUntil, w.now+d)
}

func (w *world) cutBetween(a, b *machine, d time.Duration) {
	w.cut(a.String()+" and "+b.String()+" are cut apart", d, func(from, to *machine) bool { return from == a && to == b || from == b && to == a })
}

// healRaggedly cuts one or two machines off, and gives each of their links its own time to come back.
func (w *world) healRaggedly() {
	side := slices.Compact([]*machine{w.victim(), w.victim()})
	for _, a := range side {
		for _, b := range w.machines {
			if !slices.Contains(side, b) {
				w.cutBetween(a, b, between(w.schedule, time.Second, longest))
			}
		}
	}
}

// stallLinks loses nothing: it all arrives at once, and late.
func (w *world) stallLinks() {
	name, chosen := w.around(w.victim())
	d, share := w.upTo(longest), oneOf(w.schedule, 50, 100)
	w.note("for %v: %d%% of %s stall", d, share, name)
	w.stalledUntil = max(w.stalledUntil, w.now+d)
	for _, l := range linksWhere(w, chosen, func(l *link) *link { return l }) {
		if w.chance(share) {
			l.busyUntil = max(l.busyUntil, w.now+d)
		}
	}
}

func (w *world) addNoise() {
	all := func(_, _ *machine) bool { return true }
	w.raise("frames are lost and repeated", w.upTo(longest), linksWhere(w, all, func(l *link) *int { return &l.noisy })...)
}

func (w *world) addEchoes() {
	w.raise("the messages of rejoining replicas and of marks come late, or again", 2*longest, &w.echoes)
}

// handOverLate has a new leader speak before its predecessor's last answers arrive.
func (w *world) handOverLate() {
	w.addEchoes()
	w.inject(time.Second/2, w.stopGently)
}

func (w *world) slowLinks() {
	name, chosen := w.around(w.victim())
	w.raise(name+" are slow", w.upTo(longest), linksWhere(w, chosen, func(l *link) *int { return &l.slow })...)
}

func (w *world) slowOneDisk() {
	m := w.victim()
	w.raise("the disk of "+m.String()+" is slow", w.upTo(longest), &m.slowDisk)
}

func (w *world) drainOne() { w.drain(w.victim(), w.upTo(longest)) }

func (w *world) drain(m *machine, d time.Duration) {
	name := m.String()
	w.note("%s is drained", name)
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: name}}, func() {
		w.during(d, func() {
			w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: name}}, nil)
		})
	})
}

func (w *world) addMachine() {
	if !w.isFull() {
		w.newMachine().boot()
	}
}
