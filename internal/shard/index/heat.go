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
	// Spreading is for good, and multiplies the cost of the value's queries. So a shard
	// must be hot for some windows in a row, or behind for two, or both at once.
	// It is hot at a rate that nearly fills a fast lane, and behind at a backlog that refuses writes.
	defaultHotRate = 32000
	hotWindows     = 6
	hotBacklog     = 250 * time.Millisecond
	// Relays add a hop to each query, so they too wait until a fast lane is about half full.
	defaultHotReads = 20000
	heatWindow      = 500 * time.Millisecond
	// After a spread, the writers are given this long to hear of it.
	heatCooldown = 2 * time.Second
	// Fetches carry a shard's spreads, so there are at most so many.
	maxSpreads = 64
)

// heat is what a shard has been asked to do in the present window.
type heat struct {
	// Only new entries are tallied, since a delete goes where its entry is,
	// however widely the value is spread afterwards.
	puts, reads tally
	changes     int

	since time.Duration
	// As of `since`: the sum of the sources' LSNs, whether the shard was current, for how
	// many windows it had been hot and behind, and how many relays each much-read value needs.
	lsns        uint64
	current     bool
	hot, behind int
	relays      map[string]uint32
	coolAt      time.Duration
}

// tally finds the commonest values in a few counters (Misra and Gries). A count
// is never too high, and too low by at most a ninth of the total.
type tally [8]counter

type counter struct {
	value []byte
	count int
}

func (t *tally) add(value []byte, n int) {
	least := &t[0]
	for i := range t {
		if c := &t[i]; c.count > 0 && bytes.Equal(c.value, value) {
			c.count += n
			return
		} else if c.count < least.count {
			least = c
		}
	}
	if cancelled := min(n, least.count); cancelled > 0 {
		for i := range t {
			t[i].count -= cancelled
		}
		n -= cancelled
	}
	if n > 0 {
		least.value, least.count = append(least.value[:0], value...), n
	}
}

func (h *heat) noteChanges(mutations []*wire.Mutation) {
	h.changes += len(mutations)
	for _, e := range mutations {
		if e.Op == wire.Mutation_PUT {
			h.puts.add(e.Key[:e.SortAt], 1)
		}
	}
}

// judgeHeat ends a window, if it is time.
func (l *leader) judgeHeat() {
	h, now := &l.heat, l.term.Now()
	length := now - h.since
	if length < heatWindow || l.unique() {
		return
	}
	next := heat{since: now, current: l.indexer.lag() < lag(healthyLag), coolAt: h.coolAt}
	if float64(h.changes) >= float64(l.options.HotRate)*length.Seconds() {
		next.hot = h.hot + 1
	}
	if l.indexer.backlog > hotBacklog {
		next.behind = h.behind + 1
	}
	for _, s := range l.indexer.feeds {
		next.lsns += s.received
	}
	// A shard that is catching up sees old writes at any speed, so it judges nothing.
	if h.lsns > 0 && h.current && length < 2*heatWindow && now >= h.coolAt && !l.index.Definition.NoSpreading {
		if l.spreadHotValues(length, &next) {
			next.coolAt = now + heatCooldown
		}
	}
	next.relays = l.relaysNeeded(length)
	*h = next
}

// spreadHotValues looks for values to blame, if the shard is strained. It reports whether it found any.
func (l *leader) spreadHotValues(window time.Duration, next *heat) (found bool) {
	hot := float64(l.options.HotRate) * window.Seconds()
	for _, c := range l.heat.puts {
		// How many shards of average load the value would fill, if every write of the
		// table reached the index. Each new entry will be deleted again, hence the 2.
		changes := 2 * float64(c.count)
		shards := changes / float64(next.lsns-l.heat.lsns) * float64(len(l.index.Ranges))
		// When all shards are behind, only a value that stands out gains by being spread.
		strained := next.hot >= hotWindows || next.hot > 0 && next.behind > 0 || next.behind >= 2 && shards >= 2
		if strained && 2*changes >= float64(l.heat.changes) && l.isFirstBucket(c.value) {
			// Wide enough that no bucket is near hot, nor above the average.
			width := float64(l.width(c.value)) * max(4*changes/hot, 1.5*shards)
			l.spread(&api.Spread{Value: c.value, Width: uint32(math.Ceil(min(width, math.MaxUint16)))}, func(*api.Error) {})
			found = true
		}
	}
	return found
}

// relaysNeeded leaves each relay at most half of a hot rate. A value keeps its relays until it falls below that.
func (l *leader) relaysNeeded(window time.Duration) map[string]uint32 {
	relays := map[string]uint32{}
	for _, c := range l.heat.reads {
		halves := 2 * float64(c.count) / window.Seconds() / float64(l.options.HotReads)
		if halves >= 2 || halves >= 1 && l.heat.relaysOf(c.value) > 0 {
			relays[string(c.value)] = uint32(min(math.Ceil(halves), float64(len(l.index.Ranges)-1)))
		}
	}
	return relays
}

func (h *heat) relaysOf(value []byte) uint32 { return h.relays[string(value)] }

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
