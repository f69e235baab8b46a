// Package deadline gives a call a timeout that costs no timer until somebody waits for it.
//
// Nearly every call through a gateway waits only for its shard, and the router ends that wait by its own clock.
// context.WithTimeout would still set and stop a timer for each, and enter it in its parent's list.
package deadline

import (
	"context"
	"sync"
	"time"
)

// Context behaves as one from context.WithTimeout does. Its maker must call Cancel.
type Context struct {
	parent context.Context
	at     time.Time

	mu        sync.Mutex
	cancelled bool
	// armed is the ordinary context with this deadline, and is nil until one is needed.
	armed  context.Context
	disarm context.CancelFunc
}

// After returns a context that ends after a timeout, or with its parent.
func After(parent context.Context, timeout time.Duration) *Context {
	at := time.Now().Add(timeout)
	if sooner, ok := parent.Deadline(); ok && sooner.Before(at) {
		at = sooner
	}
	return &Context{parent: parent, at: at}
}

// Interrupted is ctx.Done for one who heeds the deadline by itself, and who returns before the maker calls Cancel.
func Interrupted(ctx context.Context) <-chan struct{} {
	if c, ok := ctx.(*Context); ok {
		return c.parent.Done()
	}
	return ctx.Done()
}

// Cancel ends the context.
func (c *Context) Cancel() {
	c.mu.Lock()
	c.cancelled = true
	disarm := c.disarm
	c.mu.Unlock()
	if disarm != nil {
		disarm()
	}
}

// Deadline is as context.Context's.
func (c *Context) Deadline() (time.Time, bool) { return c.at, true }

// Done sets the timer.
func (c *Context) Done() <-chan struct{} { return c.standIn(true).Done() }

// Err is as context.Context's.
func (c *Context) Err() error { return c.standIn(time.Until(c.at) <= 0).Err() }

// Value is as context.Context's.
func (c *Context) Value(key any) any { return c.standIn(false).Value(key) }

// standIn returns the context that answers for this one. That is the parent for as long as the two do not differ.
func (c *Context) standIn(arm bool) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.armed != nil {
		return c.armed
	}
	if !arm && !c.cancelled {
		return c.parent
	}
	c.armed, c.disarm = context.WithDeadline(c.parent, c.at)
	if c.cancelled {
		c.disarm()
	}
	return c.armed
}
