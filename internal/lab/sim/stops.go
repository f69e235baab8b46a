package sim

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// Planned stops that run to their end, and so leave an escrow (package escrow), and the traps for that.

// A node has this long to hand over, and then as long again for its escrow.
const stopStep = 600 * time.Millisecond

// stopInGoodOrder keeps a machine down from the end of its stop, and calls stopped then. If a fault has ended the
// process first, the machine is kept down all the same. The caller must call startAgain.
func (m *machine) stopInGoodOrder(stopped func()) {
	ended, cancel := context.WithCancel(context.Background())
	cancel() // Each step begins, and does not wait.
	p := m.process
	if p != nil {
		m.note("%s stops in good order", m)
		p.do(func() { p.host.HandOver(ended) })
		p.later(stopStep, func() { p.host.Escrow(ended) })
	}
	forEscrow := stopStep
	if m.calm {
		forEscrow *= 4 // As a real node does, it then outlasts its wait for witnesses that are cut off.
	}
	m.during(stopStep+forEscrow, func() {
		if p != nil && p.alive() && m.now >= p.thawAt && len(p.frozen) == 0 {
			p.do(func() {
				p.host.Close()
				must(p.logs.Sync())
			})
		}
		if p != nil {
			p.stopIsOver = true
		}
		m.crash(false)
		m.held++
		stopped()
	})
}

func (m *machine) startAgain(rebooted bool) {
	if m.held--; rebooted && m.process == nil {
		m.marker.Forget()
		m.rebooted = append(m.rebooted, m.disk.node)
	}
	m.boot()
}

// restartUnproven is what a node does if it cannot redeem its escrow.
func (p *process) restartUnproven() {
	p.later(0, func() {
		m := p.machine
		m.note("nobody vouches for the disk of %s", m)
		m.crash(false)
		m.boot()
	})
	p.rebooted = append(p.rebooted, p.node)
}

// checkMarker has some runs expect to lose their markers, rightly or not. They make do with a single witness.
func (p *process) checkMarker() error {
	if !p.calm && p.run%8 == 1 {
		return errors.New("it is lost with the container")
	}
	return nil
}

// patchOne has a machine stop in good order, and then restart or reboot.
func (w *world) patchOne() {
	m := w.victim()
	m.stopInGoodOrder(func() { w.during(w.upTo(longest), func() { m.startAgain(w.chance(70)) }) })
}

// redeemTwice copies the suspect's disk during a planned stop. One of the two disks then runs while one machine is
// away, and the other while another is. Either may be the one beside the marker.
func (w *world) redeemTwice() {
	m, others := w.suspect, w.othersThan(w.suspect)
	age := between(w.schedule, time.Second, 3*time.Second)
	w.faultsUntil = max(w.faultsUntil, w.now+2*stopStep+age+2*time.Second)
	m.stopInGoodOrder(func() {
		second, secondMarker := m.copyDisk(), &marker.Marker{}
		if w.chance(50) {
			m.marker, secondMarker = secondMarker, m.marker
		}
		w.rebooted = append(w.rebooted, m.disk.node)
		others[0].takeAway(age)
		m.startAgain(false)
		w.during(age, func() {
			others[1].takeAway(time.Second + w.upTo(longest))
			m.rolledBack(second)
			m.marker = secondMarker
		})
	})
}
