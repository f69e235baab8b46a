package limits

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// Some requests hold no memory for long, but take the node's time: those that achieve nothing, and
// very large pages. Each has a cost in time, of which an account may run up a second in every
// second. Beyond that, whoever sent it is made to wait. An ordinary request costs nothing.
const (
	refusalCost = time.Millisecond
	pingCost    = 5 * time.Microsecond
	byteCost    = 400 * time.Nanosecond
	// pageByteCost is charged only while more than one key uses the node. Alone, a key may have all of it.
	pageByteCost = 20 * time.Nanosecond
	// largeBytes is more than a lookup needs, or an ordinary page has.
	largeBytes = 256 << 10

	// An account may be so far ahead before it waits, and waits no longer than maxWait at a time.
	burst, maxWait = 20 * time.Millisecond, 2 * time.Second
	// MaxDebt is the most that an account can owe.
	MaxDebt = burst + maxWait
	// No wait is longer than so many times its own cost, so one bad client of an account does not stop the others at each ping.
	maxWaitFactor = 500
	// sharedTicks is for how many sweeps a node counts as shared after one key's request has followed another's.
	sharedTicks = 4
)

// AttestCost is the cost of a request for an attestation.
const AttestCost = time.Microsecond

// RefusalCost returns the cost of a request that achieves nothing.
func RefusalCost(size int) time.Duration { return refusalCost + time.Duration(size)*byteCost }

// PingCost returns the cost of a message that asks nothing of a shard.
func PingCost(size int) time.Duration { return pingCost + time.Duration(size)*byteCost }

// Throttle is a leaky bucket for each account that has lately had a cost. The zero Throttle is ready.
type Throttle struct {
	lastKey atomic.Uint64
	shared  atomic.Int32 // ticks left

	mu      sync.Mutex
	emptyAt map[quota.Account]time.Time
}

// Outcome is what a request's cost depends on.
type Outcome struct {
	Size  int
	Write bool
	// Full marks a query for whole records, which may be refused after most of its work.
	Full bool
	Page *api.QueryReply
	Err  *api.Error
}

// LargeLookup reports whether the request has a cost for its size alone.
func (o Outcome) LargeLookup() bool { return !o.Write && o.Size > largeBytes }

// CostOf is told of every request that has been to its shard.
func (t *Throttle) CostOf(account quota.Account, o Outcome) time.Duration {
	if account.IsKey() && t.lastKey.Load() != uint64(account) && t.lastKey.Swap(uint64(account)) != 0 {
		t.shared.Store(sharedTicks)
	}
	switch code := o.Err.GetCode(); {
	case code == api.Error_INVALID, o.LargeLookup():
		return RefusalCost(o.Size)
	case t.shared.Load() <= 0:
		return 0
	case o.Full && code == api.Error_OVERLOADED:
		return largeBytes * pageByteCost
	}
	size := 0
	for _, row := range o.Page.GetRecords() {
		size += len(row)
	}
	return time.Duration(max(size-largeBytes, 0)) * pageByteCost
}

// Charge returns how long the caller must wait.
func (t *Throttle) Charge(account quota.Account, cost time.Duration, now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.emptyAt == nil {
		t.emptyAt = map[quota.Account]time.Time{}
	}
	owed := min(max(t.emptyAt[account].Sub(now), 0)+cost, MaxDebt)
	t.emptyAt[account] = now.Add(owed)
	return min(max(owed-burst, 0), maxWaitFactor*cost)
}

// Delay makes an HTTP or gRPC call wait for a cost.
func (t *Throttle) Delay(ctx context.Context, cost time.Duration) {
	if cost > 0 {
		task.MayWait(ctx)
		Sleep(ctx, t.Charge(quota.FromContext(ctx), cost, time.Now()))
	}
}

type prepaidKey struct{}

// Prepay makes a large lookup of an HTTP or gRPC call wait before its work, for as much of its size as the
// context does not show to be paid. No wait is longer than maxWait, so with enough calls at once an account could
// have any rate. One that owes the most is therefore refused. It still waits, or it would be back at once.
func (t *Throttle) Prepay(ctx context.Context, size int) (context.Context, error) {
	paid, _ := ctx.Value(prepaidKey{}).(int)
	if size <= paid {
		return ctx, nil
	}
	wait := t.Charge(quota.FromContext(ctx), RefusalCost(size-paid), time.Now())
	Sleep(ctx, wait)
	if wait >= maxWait {
		return ctx, Overloaded(cause.CallerRate, "this caller sends large lookups too fast")
	}
	return context.WithValue(ctx, prepaidKey{}, size), nil
}

// Tick must be called a few times a second.
func (t *Throttle) Tick(now time.Time) {
	if t.shared.Load() > 0 {
		t.shared.Add(-1)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.emptyAt, func(_ quota.Account, at time.Time) bool { return at.Before(now) })
}

// Sleep returns early if the context ends.
func Sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
