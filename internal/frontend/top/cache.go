package top

import (
	"sync"
	"time"
)

// maxAge is short beside the seconds that a measurement covers.
const maxAge = 500 * time.Millisecond

// Cache lets all who ask at about one time share a measurement. To take one calls every node, and any API key may ask.
type Cache struct {
	mu   sync.Mutex
	last *Measured
	at   time.Time
}

// Get returns a recent measurement. Measure must end within a few seconds.
func (c *Cache) Get(measure func() *Measured) *Measured {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > maxAge {
		c.last = measure()
		c.at = time.Now()
	}
	return c.last
}
