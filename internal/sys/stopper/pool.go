package stopper

import "sync/atomic"

// maxIdle is how many of a pool's goroutines wait for more work.
const maxIdle = 64

// Pool runs each piece of work at once, if it can on a goroutine that has run another.
// A new one would first have to grow its stack, which takes about an eighth of a read from the engine.
type Pool struct {
	crew *Crew
	work chan func()
	idle atomic.Int32
}

// NewPool makes a pool that has no goroutine yet.
func NewPool() *Pool { return &Pool{crew: New(), work: make(chan func())} }

// Go never waits, but after Stop it does the work itself.
func (p *Pool) Go(work func()) {
	select {
	case p.work <- work:
	default:
		started := p.crew.Go(func() {
			for work := work; work != nil; work = p.next() {
				work()
			}
		})
		if !started {
			work()
		}
	}
}

func (p *Pool) next() (work func()) {
	if p.idle.Add(1) <= maxIdle {
		select {
		case work = <-p.work:
		case <-p.crew.Life.Done():
		}
	}
	p.idle.Add(-1)
	return work
}

// Stop waits for the work that has begun.
func (p *Pool) Stop() { p.crew.Stop() }
