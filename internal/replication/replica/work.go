package replica

import (
	"time"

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
}

// countLoad leaves out routine requests, so that an idle shard has no load.
func (r *replica) countLoad(req *wire.Request) {
	if r.term != nil && req.Priority() != wire.Routine {
		r.term.load.count++
	}
}

// perSecond returns the rate in the last whole window, or nil if there has been none.
func (l *load) perSecond(now time.Duration) *uint32 {
	if span := now - l.since; span >= loadWindow {
		*l = load{since: now, last: new(uint32(time.Duration(l.count) * time.Second / span))}
	}
	return l.last
}
