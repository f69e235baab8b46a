package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// twin is the machine that hangs while another runs under its name, from a copy of its disk.
type twin struct {
	process *process
	disk    *disk
	marker  *marker.Marker
}

func (p *process) hung() bool { return p.machine.twin != nil && p.machine.twin.process == p }

// cloneAndWake has the suspect hang, and starts a copy of its disk elsewhere. Then the two take turns at
// hanging, and each meets a different part of the cluster. In the end either one is switched off.
func (w *world) cloneAndWake() {
	m, others := w.suspect, w.othersThan(w.suspect)
	if m.process == nil {
		return
	}
	w.note("%s hangs, and a copy of its disk is started", m)
	m.twin = &twin{disk: m.image(), marker: &marker.Marker{}}
	m.swapTwins()
	w.stats.OldDisks++

	at := between(w.schedule, 0, 2*time.Second)
	for turn := range between(w.schedule, 2, 4) {
		d := between(w.schedule, 700*time.Millisecond, 2500*time.Millisecond)
		w.inject(at, func() {
			others[turn%2].takeAway(d)
			if turn > 0 {
				m.swapTwins()
			}
		})
		at += d
	}
	w.faultsUntil = max(w.faultsUntil, w.now+at)
	w.during(at, func() {
		if w.chance(50) {
			m.swapTwins()
		}
		m.twin = nil
	})
}

// cloneNewcomer does that to a machine that has only just joined. It holds no replica by which it could be fenced,
// so it must not take for new the ones that its copy has been given meanwhile.
func (w *world) cloneNewcomer() {
	if w.isFull() {
		w.cloneAndWake()
		return
	}
	w.suspect = w.newMachine()
	w.suspect.boot()
	w.faultsUntil = max(w.faultsUntil, w.now+time.Second)
	if w.chance(30) {
		w.inject(w.upTo(time.Second/4), w.cloneAndWake)
		return
	}
	w.cloneOnceStarted(w.now + time.Second/2)
}

// cloneOnceStarted strikes as soon as the suspect has joined, since its first replica may come within milliseconds.
func (w *world) cloneOnceStarted(until time.Duration) {
	if w.suspect.process != nil {
		w.inject(0, w.cloneAndWake)
	} else if w.now < until {
		w.after(time.Millisecond, func() { w.cloneOnceStarted(until) })
	}
}

func (m *machine) swapTwins() {
	woken := m.twin
	if woken == nil {
		return
	}
	m.note("the twins of %s change places", m)
	m.reset(func(from, to *machine) bool { return from == m || to == m })
	m.twin = &twin{m.process, m.disk, m.marker}
	m.process, m.disk, m.marker, m.dark = woken.process, woken.disk, woken.marker, woken.process == nil
	if m.process == nil {
		m.boot()
		return
	}
	if m.held > 0 {
		m.crash(true)
		return
	}
	if m.process.stopIsOver {
		m.crash(false)
		m.boot()
		return
	}
	m.process.thaw()
}

// standBy is what a node does once it is superseded. The other does not answer, so it starts again.
func (m *machine) standBy() {
	m.note("%s has been superseded", m)
	m.keepDown(m.upTo(3*time.Second), true)
}
