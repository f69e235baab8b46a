// Package topn is an index leader's top-N cache. Most queries want one end of a value: its newest rows or its
// oldest. The cache keeps those ends in memory, for the values that were last asked for. Besides saving the
// engine's seeks, that steps over the deleted keys of a queue once, instead of at every query.
//
// It promises to be exact, as long as each change is either applied to it or makes it forget: a scan through it
// visits what a scan without it would.
package topn

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// MaxRows and MaxBytes bound what is kept of one end of one value.
	MaxRows  = 128
	MaxBytes = 64 << 10
	// valueOverhead is what a value costs besides its rows.
	valueOverhead = 256
	// A scan that has had to seek in the engine keeps so many rows more than it was asked for. Otherwise each
	// row that left the page would cost the next query another seek.
	spareRows = 16
)

// Scanner visits the entries in [lo, hi) without the cache.
type Scanner func(lo, hi []byte, descending bool, visit func(state.Entry) bool)

// Cache is bounded by two generations: when the young one is full, the old one
// is dropped. A value in the old generation is dropped if it would have to grow.
type Cache struct {
	uncached   Scanner
	young, old map[string]*ends
	youngBytes int
	limit      cache.Size
	// scratch is the list in which a scan gathers the entries that it will keep.
	scratch []state.Entry
}

// ends are the two ends of one value, ascending and descending. Either may be nil.
type ends [2]*top

func (both *ends) bytes() (size int) {
	for _, t := range both {
		if t != nil {
			size += cap(t.data)
		}
	}
	return size
}

// New makes an empty cache.
func New(limit cache.Size, uncached Scanner) *Cache {
	return &Cache{uncached: uncached, young: map[string]*ends{}, limit: limit}
}

// Apply must be called for each mutation, at the moment when the Scanner begins to reflect it.
func (c *Cache) Apply(change *wire.Mutation) {
	if !change.ChangesEntry() {
		return
	}
	if change.SortAt == 0 { // A repair's delete does not say where its value ends.
		c.Forget()
		return
	}
	value := change.Key[:change.SortAt]
	both, young := c.young[string(value)]
	if !young {
		both = c.old[string(value)]
	}
	if both == nil {
		return
	}
	before := both.bytes()
	for _, t := range both {
		if t != nil {
			t.apply(change)
		}
	}
	grown := both.bytes() - before
	if young {
		c.grow(grown)
	} else if grown > 0 {
		delete(c.old, string(value))
	}
}

// Forget empties the cache.
func (c *Cache) Forget() {
	if len(c.young)+len(c.old) > 0 {
		c.young, c.old, c.youngBytes = map[string]*ends{}, nil, 0
	}
}

// grow counts more bytes in the young generation, which becomes the old one once it is full.
func (c *Cache) grow(bytes int) {
	c.youngBytes += bytes
	if c.youngBytes > c.limit.Bytes()/2 {
		shortcut.TookIf(len(c.old) > 0, shortcut.EvictedPages)
		c.old = c.young
		c.young = map[string]*ends{}
		c.youngBytes = 0
	}
}

// topFor returns the end that a query starts from, or nil. It makes one only if the query starts at the value's very end.
func (c *Cache) topFor(p *schema.Plan) *top {
	if len(p.Value) == 0 { // A scan of the whole index.
		return nil
	}
	side := 0
	if p.Descending {
		side = 1
	}
	both := c.young[string(p.Value)]
	if both != nil && both[side] != nil {
		return both[side]
	}
	end := keys.PrefixEnd(p.Value)
	if p.Descending && !bytes.Equal(p.Hi, end) || !p.Descending && !bytes.Equal(p.Lo, p.Value) {
		return nil
	}
	if both == nil {
		both = c.promote(p.Value)
	}
	if both[side] == nil {
		both[side] = &top{descending: p.Descending, lo: bytes.Clone(p.Value), hi: end}
	}
	return both[side]
}

// promote puts a value into the young generation.
func (c *Cache) promote(value []byte) *ends {
	both := c.old[string(value)]
	if both == nil {
		both = &ends{}
	}
	delete(c.old, string(value))
	c.young[string(value)] = both
	c.grow(valueOverhead + len(value) + both.bytes())
	return both
}

// Scan visits the entries in [lo, hi), which is what is left of a query's range, and keeps
// those that it had to read. The entries may lack their versions. They never change afterwards.
func (c *Cache) Scan(p *schema.Plan, lo, hi []byte, visit func(state.Entry) bool) {
	t := c.topFor(p)
	if t == nil {
		c.uncached(lo, hi, p.Descending, visit)
		return
	}
	from, to := t.rowsWithin(p.Value, lo, hi)
	shortcut.TookIf(from < to, shortcut.CachedPage)
	warm.Slice(t.rows)
	for i := to - 1; i >= max(from, to-1-p.Limit); i-- {
		warm.Slice(t.data[t.rows[i].at:t.rows[i].end])
	}
	for i := to - 1; i >= from; i-- {
		if !visit(t.entry(t.rows[i])) {
			return
		}
	}
	c.scanBeyond(t, lo, hi, visit)
}

// scanBeyond visits the part of [lo, hi) that is not cached.
func (c *Cache) scanBeyond(t *top, lo, hi []byte, visit func(state.Entry) bool) {
	// The cached rows must have no gap, so they grow only if the scan starts right behind them.
	adjoins, toTheEnd := bytes.Compare(hi, t.hi) >= 0, bytes.Compare(lo, t.lo) <= 0
	if !t.descending {
		adjoins, toTheEnd = toTheEnd, adjoins
	}
	lo, hi = t.uncachedPart(lo, hi)
	if bytes.Compare(lo, hi) >= 0 {
		return
	}
	before, growing, stopped := cap(t.data), adjoins, false
	spare, kept, keptBytes := spareRows, c.scratch[:0], 0
	c.uncached(lo, hi, t.descending, func(e state.Entry) bool {
		size := keptBytes + len(e.Key) + len(e.Fields)
		if growing = growing && t.hasRoomFor(len(kept)+1, size); growing {
			kept, keptBytes = append(kept, e), size
		}
		if stopped = stopped || !visit(e); stopped {
			spare--
		}
		return !stopped || growing && spare > 0
	})
	if len(kept) > 0 {
		t.extend(kept, keptBytes)
		clear(kept)
		c.scratch = kept
	}
	if growing && spare > 0 && toTheEnd {
		t.markComplete()
	}
	c.grow(cap(t.data) - before)
}

// Prefetch returns the engine's reads for a query's first page, or nil if the cache has all of it.
// It leaves out the cached part of the range, which is where the engine has a queue's deleted keys.
func (c *Cache) Prefetch(p *schema.Plan) func(kv.Reader) {
	lo, hi, rows := p.Lo, p.Hi, p.Limit+1
	if t := c.topFor(p); t != nil {
		lo, hi = t.uncachedPart(lo, hi)
		from, to := t.rowsWithin(p.Value, p.Lo, p.Hi)
		rows -= max(to-from, 0)
	}
	if rows <= 0 || bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	// The scan goes on for its spare rows, and about as many more may be hidden by changes that are not yet applied.
	return state.PrefetchScan(lo, hi, p.Descending, rows+2*spareRows)
}
