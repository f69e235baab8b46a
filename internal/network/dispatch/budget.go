package dispatch

import (
	"context"
	"time"
)

// budget is the time of a call that takes many steps, and can answer with what it has so far and a cursor.
type budget struct {
	caller, whole, half context.Context
	release             func()
	searchUntil         time.Time
	// advanced says that a step has succeeded, so that an early answer would bring the caller further.
	advanced bool
}

// newBudget returns a budget, which must be released.
func (d *Dispatcher) newBudget(ctx context.Context) *budget {
	now := time.Now()
	total := d.Deadline(ctx, now).Sub(now)
	whole, cancelWhole := context.WithDeadline(ctx, now.Add(total))
	half, cancelHalf := context.WithDeadline(ctx, now.Add(total/2))
	release := func() {
		cancelWhole()
		cancelHalf()
	}
	return &budget{caller: ctx, whole: whole, half: half, release: release, searchUntil: now.Add(min(total/4, maxSearch))}
}

// context returns that of the next step. The first may take all of the time, and later ones end at half of it.
func (b *budget) context() context.Context {
	if b.advanced {
		return b.half
	}
	return b.whole
}

// mayStopEarly reports whether a step that fails is to end the page, and not to fail the call.
func (b *budget) mayStopEarly() bool { return b.advanced && b.caller.Err() == nil }

// searchedEnough reports whether a count, or a search for rows that pass a filter, should answer with what it has.
func (b *budget) searchedEnough() bool { return !time.Now().Before(b.searchUntil) }
