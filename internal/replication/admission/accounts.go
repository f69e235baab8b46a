package admission

import "sync/atomic"

const (
	// Accounts share so many counters, by hash.
	accountBits = 10
	// An account with fewer requests open is not what overloads a lane, unless those are large.
	fewOfAccount = 16
	// Nor is one that sends less than the mean, divided by this.
	quietDivisor = 4
)

// Accounts counts each account's requests at one lane. Memory does not show who floods it, since a request that is refused holds none.
// All but Tick run off the lane.
type Accounts struct {
	counts [1 << accountBits]counts
	any    atomic.Bool // some count of arrivals may not be 0
	// quiet is the mean of the last tick's arrivals, divided by quietDivisor.
	quiet atomic.Int32
}

type counts struct{ open, arrived, arrivedBefore atomic.Int32 }

func (a *Accounts) of(account uint64) *counts {
	return &a.counts[account*0x9E3779B97F4A7C15>>(64-accountBits)]
}

// Arrived counts a request, whether or not it will be admitted.
func (a *Accounts) Arrived(account uint64) {
	if a.of(account).arrived.Add(1) == 1 {
		a.any.Store(true)
	}
}

// AddOpen counts requests in as they are admitted, and out as they are answered.
func (a *Accounts) AddOpen(account uint64, n int32) { a.of(account).open.Add(n) }

// FewOpen reports whether an account has few requests open.
func (a *Accounts) FewOpen(account uint64) bool { return a.of(account).open.Load() < fewOfAccount }

// Quiet reports whether an account sends far less than the others do.
func (a *Accounts) Quiet(account uint64) bool {
	c := a.of(account)
	return max(c.arrived.Load(), c.arrivedBefore.Load()) < a.quiet.Load()
}

// Tick begins a new count of arrivals.
func (a *Accounts) Tick() {
	if !a.any.Swap(false) {
		return
	}
	var total, senders int32
	for i := range a.counts {
		if c := &a.counts[i]; c.arrived.Load() != 0 || c.arrivedBefore.Load() != 0 {
			n := c.arrived.Swap(0)
			c.arrivedBefore.Store(n)
			total, senders = total+n, senders+1
		}
	}
	a.quiet.Store(total / max(senders, 1) / quietDivisor)
	if total > 0 {
		a.any.Store(true)
	}
}
