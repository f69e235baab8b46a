// Package stopper owns goroutines that may be started at any time, even while their
// owner is closing. A sync.WaitGroup alone does not allow that.
package stopper

import (
	"context"
	"sync"
)

// Crew is safe for concurrent use.
type Crew struct {
	// Life ends at Stop. Every goroutine must then return.
	Life context.Context

	end     context.CancelFunc
	mu      sync.Mutex // orders each start with the end of Life
	members sync.WaitGroup
}

// New returns a crew with no goroutines.
func New() *Crew {
	life, end := context.WithCancel(context.Background())
	return &Crew{Life: life, end: end}
}

// Go starts a goroutine, unless Stop has begun, and reports whether it did.
func (c *Crew) Go(work func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Life.Err() != nil {
		return false
	}
	c.members.Go(work)
	return true
}

// Stop ends Life, and waits for every goroutine.
func (c *Crew) Stop() {
	c.mu.Lock()
	c.end()
	c.mu.Unlock()
	c.members.Wait()
}
