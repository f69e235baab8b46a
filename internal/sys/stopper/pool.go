package stopper

import (
	"sync"

	"github.com/ledgerline/ledgerline/internal/sys/blocking"
)

// maxIdle is how many of a pool's goroutines wait for more work. Each keeps a thread.
const maxIdle = 64

// Pool runs each piece of work at once, if it can on the goroutine that has last finished another.
// A new one would first have to grow its stack, which takes about an eighth of a read from the engine.
//
// The goroutine is woken through the kernel. A channel would queue it on the caller's processor, which a loop
// keeps for 10 ms at a time, and while the collector marks no other processor is idle enough to take it from there.
type Pool struct {
	crew *Crew
	// prepare, unless nil, is called by each new goroutine.
	prepare func()

	mu      sync.Mutex
	idle    []*worker
	stopped bool
}

type worker struct {
	wake *blocking.Signal
	// work is set by whoever takes the worker from the idle ones. If it is left nil, the worker ends.
	work func()
}

// NewPool makes a pool that has no goroutine yet. Each new one calls prepare, unless that is nil.
func NewPool(prepare func()) *Pool { return &Pool{crew: New(), prepare: prepare} }

// Go never waits, but after Stop it does the work itself.
func (p *Pool) Go(work func()) {
	if w := p.takeIdle(); w != nil {
		w.work = work
		w.wake.Send()
	} else if !p.crew.Go(func() { p.run(&worker{blocking.NewSignal(), work}) }) {
		work()
	}
}

func (p *Pool) run(w *worker) {
	if p.prepare != nil {
		p.prepare()
	}
	for w.work != nil {
		w.work()
		if w.work = nil; p.addIdle(w) {
			w.wake.Wait()
		}
	}
}

func (p *Pool) addIdle(w *worker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == maxIdle {
		return false
	}
	p.idle = append(p.idle, w)
	return true
}

func (p *Pool) takeIdle() (w *worker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
	}
	return w
}

// Stop waits for the work that has begun.
func (p *Pool) Stop() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	for w := p.takeIdle(); w != nil; w = p.takeIdle() {
		w.wake.Send()
	}
	p.crew.Stop()
}
