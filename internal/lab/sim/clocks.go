package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
)

// maxDrift is how much faster than true time a monotonic clock may run, in percent. Source leases allow for exactly this.
const maxDrift = 25

// drawDrift makes a clock slow only where no wall clock jumps, since leases and a page's lag need one clock of the two to keep time.
func (w *world) drawDrift() time.Duration {
	if !w.drifting && !w.deposing {
		return 0
	}
	if w.suspending {
		return oneOf[time.Duration](w.schedule, 0, maxDrift, maxDrift, -maxDrift)
	}
	return oneOf[time.Duration](w.schedule, 0, maxDrift, maxDrift)
}

// Now and Wall make a process a sched.Clock.
func (p *process) Now() time.Duration { return (p.now - p.startedAt) * (100 + p.drift) / 100 }
func (p *process) Wall() time.Time    { return p.trueTime().Add(p.machine.wallError) }

func (w *world) trueTime() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) wrongClocks() bool {
	return w.misled || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.wallError != 0 })
}

// callersTime is the true time, or the median of the machines that run if that is earlier.
// A caller that is ahead of most machines is refused, whoever is right, and then goes by the time that it is told.
func (w *world) callersTime() time.Time {
	var walls []time.Time
	for _, p := range w.processes() {
		walls = append(walls, p.Wall())
	}
	if len(walls) == 0 || !w.misled && clustertime.Median(walls).After(w.trueTime()) {
		return w.trueTime()
	}
	return clustertime.Median(walls)
}

// whenNowIs returns the first instant of the schedule at which Now has reached a reading.
func (p *process) whenNowIs(reading time.Duration) time.Duration {
	pace := 100 + p.drift
	return p.startedAt + (reading*100+pace-1)/pace
}

// upsetClock is one fault or the other for a whole schedule. It strikes any number of machines,
// and only a minority may have both clocks fail.
func (w *world) upsetClock() {
	if w.suspending {
		w.victim().suspend(w.upTo(longest))
	} else {
		w.victim().jumpClock()
	}
}

// suspend freezes a machine together with its monotonic clock, as a hypervisor may.
func (m *machine) suspend(d time.Duration) {
	if p := m.process; p != nil && m.now >= p.thawAt {
		m.note("for %v: %s is suspended", d, m)
		p.startedAt += d
		p.freeze(d)
	}
}

// stopClocks is for a machine that is about to be frozen for so long. Neither of its clocks will show that time.
func (m *machine) stopClocks(d time.Duration) {
	if p := m.process; p != nil && m.now >= p.thawAt {
		m.note("for %v: the clocks of %s stand still", d, m)
		p.startedAt += d
		m.jumpClockBy(-d)
		m.paused = m
		m.stats.Pauses++
	}
}

func (m *machine) jumpClock() {
	m.jumpClockBy(oneOf[time.Duration](m.schedule, -1, 1) * m.upTo(oneOf(m.schedule, 10*time.Second, 24*time.Hour)))
}

func (m *machine) jumpClockBy(by time.Duration) {
	m.note("the wall clock of %s jumps by %v", m, by)
	m.wallError += by
	m.slowest = max(m.slowest, -m.wallError)
	if !slices.Contains(m.jumped, m) {
		m.jumped = append(m.jumped, m)
	}
	if m.expiry == nil {
		return
	}
	// One clock that is behind may hold expiry up, while another machine is lost. It takes two to bring it forward.
	if by < 0 {
		m.expiry.Late = 0
	}
	if len(m.jumped) < 2 {
		return
	}
	for _, other := range m.jumped {
		early := other.wallError
		if !m.drifting && !m.deposing { // Only a fast monotonic clock takes the ceiling after them.
			early = min(early, clustertime.Negligible)
		}
		m.expiry.Early = max(m.expiry.Early, early)
	}
}

// excuseLateExpiry is called when a process has died, with the ceiling that it carried. If no other has one, nothing
// shows how much time passes, from the ceiling's last logging until the catalog works again. The clocks
// may have jumped meanwhile, so expiry may be later by what the ceiling has lost, and it may lose no more than that.
func (w *world) excuseLateExpiry(before time.Time) {
	const unlogged = time.Minute
	if w.expiry == nil || w.uncounted || before.IsZero() || !w.carriedCeiling().IsZero() {
		return
	}
	began := w.now
	var look func()
	look = func() {
		after := w.carriedCeiling()
		if w.uncounted = after.IsZero(); w.uncounted {
			w.after(100*time.Millisecond, look)
		} else if w.expiry.Late != 0 {
			w.expiry.Late += min(max(before.Sub(after), 0), w.now-began+unlogged)
		}
	}
	look()
}

// carriedCeiling returns the median origin of the running nodes' ceilings, or the zero time if none has one.
func (w *world) carriedCeiling() time.Time {
	var origins []time.Time
	for _, p := range w.processes() {
		if origin := p.machine.marker.Ceiling(); !origin.IsZero() {
			origins = append(origins, origin)
		}
	}
	return clustertime.EarlyMedian(origins)
}
