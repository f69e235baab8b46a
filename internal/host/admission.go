package host

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A lane that stays behind refuses a share of its clients' writes, and only when
// it refuses nearly all of those, lookups. A refusal costs next to nothing, so
// the rest are served at full speed. Work from peers was admitted elsewhere, and
// is never refused.

const (
	defaultShedAfter = 8 * time.Millisecond
	// A hiccup is not overload: shedding begins after so many ticks in a row.
	patienceTicks = 4
	// The share that is shed, in thousandths: of writes up to shedAll, then of lookups.
	shedAll  = 1000
	maxShed  = 2*shedAll - 100
	shedStep = 25

	// So few clients are never refused, however slow the lane: they are not the
	// cause, and turning them away would not help.
	fewOpen = 64

	maxLogBacklog = 64 << 20
)

// admission is one lane's judgement of its load. The atomic fields are used off the lane.
type admission struct {
	// A lane is behind if work waits this long for it, on average over a tick.
	behindDelay time.Duration
	behindTicks int
	shed        atomic.Int32
	open        atomic.Int32 // clients' requests that are not yet answered
	drawn       atomic.Uint64
}

// tick sheds faster the further behind the lane is, and relents steadily.
func (a *admission) tick(delay time.Duration) {
	shed := a.shed.Load()
	if delay < a.behindDelay {
		a.behindTicks = 0
		a.shed.Store(max(shed-shedStep, 0))
	} else if a.behindTicks++; a.behindTicks >= patienceTicks || shed > 0 {
		a.shed.Store(min(shed+shedStep*int32(min(delay/a.behindDelay, 4)), maxShed))
	}
}

// admit decides whether to take a client's request. It runs off the lane.
func (w *worker) admit(req *wire.Request) *api.Error {
	write, shed := req.GetWrite() != nil, int(w.admission.shed.Load())
	if !write {
		shed -= shedAll
	}
	if w.admission.open.Load() <= fewOpen {
		shed = 0
	}
	if w.lane.Backlog() > maxBacklog/2 || write && w.host.cfg.Logs.Backlog() > maxLogBacklog {
		shed = shedAll
	}
	if shed <= 0 {
		return nil
	}
	rng := rand.New(rand.NewPCG(w.admission.drawn.Add(1), w.host.cfg.Seed))
	if rng.IntN(shedAll) >= shed {
		return nil
	}
	return shard.Overloaded(rng, "node %d is overloaded", w.host.cfg.Node)
}
