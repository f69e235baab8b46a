package host

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A lane that stays behind gives its clients an allowance: so many requests a
// tick. Lookups draw on it first, writes get the rest, and backfills wait. The
// allowance follows what the lane can do, not what it is offered, so refusals end
// as soon as the load falls. A refusal costs next to nothing. Work from peers was
// admitted elsewhere, and is never refused.

const (
	defaultShedAfter = 8 * time.Millisecond
	// A lookup waits at every hop, so while there are lookups the delay is steered to a fraction
	// of that. Without any it may be as many times more: a bulk load makes its own queue, and limits it too.
	leeway = 4
	// A hiccup is not overload: an allowance is set after so many ticks in a row at
	// the full delay, or after more of them at less.
	overloadTicks = 4
	// At each tick it shrinks by between one and maxCuts times `cut`, or grows by `growth`.
	cut, maxCuts = 0.04, 4
	growth       = 0.02
	// It is lifted once it is so many times what is offered.
	ample = 1.25
	// Between ticks, no more than so many times the allowance may queue for the lane.
	writesQueued, lookupsQueued = 1, 4

	// So few clients are never refused, however slow the lane: they are not the
	// cause, and turning them away would not help. For lookups it is lookupsQueued times as many.
	fewOpen = 64

	maxLogBacklog = 64 << 20

	// Shares are in thousandths.
	whole = 1000
)

// admission is one lane's judgement of its load. The atomic fields are used off the lane.
type admission struct {
	shedAfter time.Duration
	// overdue counts the ticks in a row that were behind, each by its share of shedAfter.
	overdue float64
	// helpless counts those beyond the leeway although no write was taken.
	helpless  float64
	allowance float64 // infinite while the lane keeps up
	tickedAt  time.Duration

	lookups, writes demand
	open            atomic.Int32 // clients' requests that are not yet answered
	drawn           atomic.Uint64
}

func (a *admission) init(shedAfter time.Duration) {
	a.shedAfter, a.allowance = cmp.Or(shedAfter, defaultShedAfter), math.Inf(1)
	a.tick(0, 0)
}

// demand is the requests of one kind.
type demand struct {
	arrived atomic.Int32 // since the last tick
	refused atomic.Int32 // the share that is to be
	backlog atomic.Int32 // of the lane, at which all are
	offered float64      // in a tick, lately
}

func (d *demand) measure(ticks float64) {
	d.offered += (float64(d.arrived.Swap(0))/ticks - d.offered) / 2
}

func (d *demand) allow(allowance, backlog float64) {
	d.backlog.Store(int32(min(max(backlog, 4*fewOpen), maxBacklog)))
	d.refused.Store(int32(whole * min(max(d.offered-allowance, 0)/max(d.offered, 1), 1)))
}

// tick takes how long work has waited for the lane since the last.
func (a *admission) tick(now, delay time.Duration) {
	ticks := max(float64(now-a.tickedAt)/float64(shard.TickInterval), 0.5)
	a.tickedAt = now
	a.lookups.measure(ticks)
	a.writes.measure(ticks)
	offered, target := a.lookups.offered+a.writes.offered, a.shedAfter*leeway
	if a.lookups.offered >= 1 {
		target = a.shedAfter / leeway
	}
	// A lane that is far behind ticks seldom, so a tick counts for some that it missed. One stall is still a hiccup.
	ticks = min(ticks, overloadTicks/2)
	if a.overdue += ticks * min(float64(delay)/float64(a.shedAfter), 1); delay < target {
		a.overdue = 0
	}
	if a.helpless += ticks; delay < a.shedAfter*leeway || a.writes.offered >= 1 && a.writes.refused.Load() < whole {
		a.helpless = 0
	}

	shedsLookups := a.lookups.refused.Load() > 0
	switch {
	case math.IsInf(a.allowance, 1) && a.overdue < overloadTicks:
	case delay < target, delay < a.shedAfter*leeway && shedsLookups:
		if a.allowance += a.allowance*growth + 1; a.allowance >= ample*offered {
			a.allowance = math.Inf(1)
		}
	default:
		a.allowance = min(a.allowance, offered) * math.Pow(1-cut*min(float64(delay)/float64(target), maxCuts), ticks)
	}
	// The delay may be the doing of other nodes' writes, so lookups go only if it is long and lasts.
	if a.helpless < overloadTicks && !shedsLookups {
		a.allowance = max(a.allowance, a.lookups.offered)
	}
	a.allowance = max(a.allowance, a.lookups.offered/10)
	a.lookups.allow(a.allowance, lookupsQueued*a.allowance)
	a.writes.allow(a.allowance-a.lookups.offered, writesQueued*a.allowance)
}

// refusing reports whether any writes are being refused.
func (a *admission) refusing() bool { return a.writes.refused.Load() > 0 && a.open.Load() > fewOpen }

// admit decides whether to take a client's request. It runs off the lane.
func (w *worker) admit(req *wire.Request) *api.Error {
	a, write := &w.admission, req.GetWrite() != nil
	kind, few := &a.lookups, int32(lookupsQueued*fewOpen)
	if write {
		kind, few = &a.writes, fewOpen
	}
	kind.arrived.Add(1)
	refused, backlog := int(kind.refused.Load()), w.lane.Backlog()
	switch {
	case backlog > maxBacklog/2, write && w.host.cfg.Logs.Backlog() > maxLogBacklog:
		refused = whole
	case a.open.Load() <= few:
		refused = 0
	case refused == 0 && backlog <= int(kind.backlog.Load()):
	case req.Account != 0 && w.host.cfg.Memory.Light(quota.Account(req.Account)):
		refused = 0 // The load is another account's doing.
	case backlog > int(kind.backlog.Load()):
		refused = whole
	}
	if refused == 0 {
		return nil
	}
	rng := rand.New(rand.NewPCG(a.drawn.Add(1), w.host.cfg.Seed))
	if rng.IntN(whole) >= refused {
		return nil
	}
	return shard.Overloaded(rng, "node %d is overloaded", w.host.cfg.Node)
}
