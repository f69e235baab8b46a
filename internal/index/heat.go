package index

import (
	"bytes"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Spreading is for good, and multiplies the cost of the value's queries. So it
	// waits for a rate that, with the deletes that follow, nearly fills a lane.
	defaultHotRate = 16000
	heatWindow     = 500 * time.Millisecond
	// After a spread, the writers are given this long to hear of it.
	heatCooldown = 2 * time.Second
	// Fetches carry a shard's spreads, so there are at most so many.
	maxSpreads = 64
)

// heat finds the values that take most of a shard's new entries, in a few
// counters (Misra and Gries). Only new entries count, since a delete goes where
// its entry is, however widely the value is spread afterwards.
type heat struct {
	counters [8]counter
	since    time.Duration
	received uint64 // the sum of the sources' LSNs at `since`
	current  bool   // at `since`
	coolAt   time.Duration
}

type counter struct {
	value []byte
	count int
}

func (h *heat) count(effects []*wire.Effect) {
	for _, e := range effects {
		if e.Op == wire.Effect_PUT {
			h.add(e.Key[:e.SortAt])
		}
	}
}

func (h *heat) add(value []byte) {
	var free *counter
	for i := range h.counters {
		if c := &h.counters[i]; c.count == 0 {
			free = c
		} else if bytes.Equal(c.value, value) {
			c.count++
			return
		}
	}
	if free != nil {
		free.value, free.count = append(free.value[:0], value...), 1
		return
	}
	for i := range h.counters {
		h.counters[i].count--
	}
}

func (l *leader) spreadHotValues() {
	h, now := &l.heat, l.term.Now()
	if now-h.since < heatWindow {
		return
	}
	var received uint64
	for _, s := range l.indexer.feeds {
		received += s.received
	}
	// A shard that is catching up sees old writes at any speed, so it judges nothing.
	seconds, tableWrites := (now - h.since).Seconds(), float64(received-h.received)
	judge := h.received > 0 && h.current && seconds < 2*heatWindow.Seconds() && now >= h.coolAt &&
		!l.unique() && !l.index.Definition.NoSpreading
	for i := range h.counters {
		c := &h.counters[i]
		if heat := float64(c.count) / seconds / float64(l.options.HotRate); judge && heat >= 1 && l.isFirstBucket(c.value) {
			// Wide enough that no bucket is near hot, nor takes more than an average
			// shard would if every write of the table reached the index. Each new
			// entry will be deleted again, hence the 2.
			share := 2 * float64(c.count) / tableWrites
			width := float64(l.width(c.value)) * max(4*heat, 1.5*share*float64(len(l.index.Ranges)))
			h.coolAt = now + heatCooldown
			l.spread(&api.Spread{Value: c.value, Width: uint32(math.Ceil(min(width, math.MaxUint16)))}, func(*api.Error) {})
		}
		c.count = 0
	}
	h.since, h.received, h.current = now, received, l.indexer.lag() < lag(healthyLag)
}

func (l *leader) declareSpread(req *shard.Request, spread *api.Spread) {
	if l.unique() || !l.isFirstBucket(spread.Value) {
		req.Fail(api.Errorf(api.Error_INVALID, "index %q cannot spread this value: a unique value is never spread", l.index.Name))
		return
	}
	l.spread(spread, func(err *api.Error) { req.Reply(&wire.Reply{Error: err}) })
}

// spread logs a wider spread, and only then lets the writers hear of it.
func (l *leader) spread(spread *api.Spread, done func(*api.Error)) {
	width := min(spread.Width, uint32(len(l.index.Ranges)))
	switch {
	case int(width) <= l.width(spread.Value):
		done(nil)
	case len(l.state.Spreads) >= maxSpreads && l.findSpread(spread.Value) < 0:
		done(api.Errorf(api.Error_INVALID, "shard %d already has %d spread values, which is the limit", l.id, maxSpreads))
	default:
		l.term.Log().Info("spreading a hot value", "width", width)
		l.propose(&wire.IndexCommand{Spread: &api.Spread{Value: spread.Value, Width: width}}, func(any) {
			l.indexer.announce()
			done(nil)
		})
	}
}
