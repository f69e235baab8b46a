package sched

import (
	"sync/atomic"
	"time"
)

// The loop sleeps in one of two ways. Parking the goroutine is free while it lasts, but each wake-up
// then takes two threads and the runtime's scheduler, a sixth of a lightly loaded node's CPU. Waiting in
// the kernel makes wake-ups cheap, but the runtime takes that thread for a busy one, and interrupts it
// a hundred times a second. So the loop waits in the kernel while its sleeps are short, and parks otherwise.

// shortSleep is the longest wait in the kernel. It is used while sleeps average under half of that.
const shortSleep = 4 * time.Millisecond

// The states of the loop.
const (
	awake  = iota
	roused // there may be work that the present cycle has not seen
	awaiting
	parked
)

type sleeper struct {
	state atomic.Uint32
	wake  chan struct{}
}

// driver is what belongs to the goroutine that drives a loop.
type driver struct {
	alarm      *time.Timer
	usualSleep time.Duration
	// release is nil unless the goroutine is confined.
	release func()
	// reportedAt is when MustMove was last asked.
	reportedAt, renewedAt time.Duration
}

func (d *driver) sleepsAreShort() bool { return d.usualSleep < shortSleep/2 }

// roam lets the goroutine run on any thread again. Waking one that is bound to its thread takes a second thread.
func (d *driver) roam() {
	if d.release != nil {
		d.release()
		d.release = nil
	}
}

// rouse sees to it that another cycle follows.
func (p *Loop) rouse() {
	if p.state.Load() == roused {
		return
	}
	switch p.state.Swap(roused) {
	case awaiting:
		p.Sockets.Interrupt()
	case parked:
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
}

// sleep returns once there may be work, and at once if the loop has been roused in this cycle.
func (p *Loop) sleep(d *driver, start, timeout time.Duration) {
	switch short := d.sleepsAreShort(); {
	case short && p.state.CompareAndSwap(awake, awaiting):
		p.Sockets.Await(min(timeout, shortSleep))
	case !short && p.state.CompareAndSwap(awake, parked):
		p.watch.Stop()
		defer p.watch.Reset(stuckAfter)
		d.roam()
		d.alarm.Reset(timeout)
		select {
		case <-p.wake:
		case <-p.Sockets.Readable():
		case <-d.alarm.C:
		}
	default:
		return
	}
	p.state.Store(awake)
	d.usualSleep += (min(p.clock.Now()-start, 4*shortSleep) - d.usualSleep) / 8
}
