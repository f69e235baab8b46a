package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// loadWindow is long enough to even out chance, and keeps a report from changing with every heartbeat.
const loadWindow = 4 * time.Second

// load measures the work of leading a shard, by which the catalog places leaders. It counts commands, and requests
// in and out, instead of timing them: most of their cost is in the network, where it cannot be told by shard.
type load struct {
	count int
	since time.Duration
	last  *uint32
	// recent follows it more closely, for the lane's own decisions.
	recent leadership.Meter
}

func (l *load) add() {
	l.count++
	l.recent.Count()
}

func (r *replica) countLoad(req *wire.Request) {
	if r.term == nil || isProbe(req) {
		return
	}
	if r.term.noteActivity(); isLoad(req) {
		r.term.load.add()
	}
}

// isLoad leaves out routine requests and probes, so that an idle shard has no load.
func isLoad(req *wire.Request) bool { return req.Priority() != wire.Routine && !isProbe(req) }

// isProbe reports whether a request is the empty read by which each node checks its readiness every second.
func isProbe(req *wire.Request) bool { return req.GetRead() != nil && req.GetRead().SizeVT() == 0 }

// low reports whether neither the last window nor the present one has a load that the catalog need hear more of.
func (l *load) low() bool {
	return (l.last == nil || *l.last <= maxIdleLoad) && l.count <= maxIdleLoad*int(loadWindow/time.Second)
}

// perSecond returns the rate in the last whole window, or nil if there has been none.
func (l *load) perSecond(now time.Duration) *uint32 {
	if span := now - l.since; span >= loadWindow {
		l.count, l.since, l.last = 0, now, new(uint32(time.Duration(l.count)*time.Second/span))
	}
	return l.last
}

// sizeInterval is short beside the time that a shard takes to grow, and long beside that of a look at the engine's tables.
const sizeInterval = 20 * time.Second

// size is how much disk a leader's replica takes, by which the catalog reshards.
type size struct {
	bytes uint64
	due   time.Duration
}

// measureSize does so off the lane. Each shard has its own phase, so that a node's do not all come at once.
func (t *term) measureSize(now time.Duration) {
	if now < t.size.due {
		return
	}
	first := t.size.due == 0
	t.size.due = now + sizeInterval
	if first {
		t.size.due = now + loadWindow + time.Duration(t.r.shard%64)*loadWindow/64
		return
	}
	var bytes uint64
	space := t.r.meta.Space
	t.r.set.Lane.Offload(func() { bytes = t.r.set.Engine.Bytes(space) }, func() { t.size.bytes = max(bytes, 1) })
}
