package index

import (
	"bytes"
	"sort"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Most queries want one end of a value: its newest or its oldest. A leader keeps
// those ends in memory, and every mutation that is shown updates them, so they are
// exact. Besides saving the engine's seeks, this steps over a queue's deleted
// keys once instead of at every query.

const (
	maxHeadRows  = 128
	maxHeadBytes = 64 << 10
	// What a head costs besides its rows.
	headOverhead = 256
)

// heads is bounded by two generations: when the young one is full, the old one
// goes. An old head may not grow.
type heads struct {
	young, old map[string]*ends
	size       int // of the young
	limit      cache.Size
}

// ends are one value's heads, ascending and descending. Either may be nil.
type ends [2]*head

// head holds every entry of a value from one end up to its boundary.
type head struct {
	descending bool
	// What lies beyond the head, and is known only to the engine: [lo, hi).
	lo, hi []byte
	rows   []row // from the boundary to the end, where most changes fall
	// Replies point into data, so it is only appended to, or replaced.
	data []byte
	live int // bytes that rows refer to
}

// row has no pointers, so heads cost the garbage collector little.
type row struct {
	at, end          uint32
	keyLen, recordAt uint16
}

func newHeads(limit cache.Size) *heads { return &heads{young: map[string]*ends{}, limit: limit} }

// apply keeps the heads of a mutation's value exact.
func (hs *heads) apply(e *wire.Mutation) {
	if e.Op == wire.Mutation_RELEASE {
		return
	}
	if e.SortAt == 0 { // A repair's delete does not say where its value ends.
		*hs = *newHeads(hs.limit)
		return
	}
	value := e.Key[:e.SortAt]
	both, young := hs.young[string(value)]
	if !young {
		if both = hs.old[string(value)]; both == nil {
			return
		}
	}
	grown := 0
	for _, h := range both {
		if h == nil {
			continue
		}
		before := cap(h.data)
		h.apply(e)
		grown += cap(h.data) - before
	}
	if young {
		hs.grow(grown)
	} else if grown > 0 {
		delete(hs.old, string(value))
	}
}

// grow counts more bytes in the young generation, which ages once it is full.
func (hs *heads) grow(bytes int) {
	if hs.size += bytes; hs.size > hs.limit.Bytes()/2 {
		hs.old, hs.young, hs.size = hs.young, map[string]*ends{}, 0
	}
}

// of returns the head that a query starts in, or nil. It makes one if the query starts at the value's end.
func (hs *heads) of(p *schema.Plan) *head {
	side := 0
	if p.Descending {
		side = 1
	}
	both := hs.young[string(p.Value)]
	if both != nil && both[side] != nil {
		return both[side]
	}
	end := keys.PrefixEnd(p.Value)
	if p.Descending && !bytes.Equal(p.Hi, end) || !p.Descending && !bytes.Equal(p.Lo, p.Value) {
		return nil
	}
	if both == nil {
		both = hs.promote(p.Value)
	}
	if both[side] == nil {
		both[side] = &head{descending: p.Descending, lo: bytes.Clone(p.Value), hi: end}
	}
	return both[side]
}

func (hs *heads) promote(value []byte) *ends {
	both := hs.old[string(value)]
	if both == nil {
		both = &ends{}
	}
	delete(hs.old, string(value))
	hs.young[string(value)] = both
	size := headOverhead + len(value)
	for _, h := range both {
		if h != nil {
			size += cap(h.data)
		}
	}
	hs.grow(size)
	return both
}

func (h *head) key(r row) []byte { return h.data[r.at : r.at+uint32(r.keyLen)] }

func (h *head) entry(r row) entry {
	fields := r.at + uint32(r.keyLen)
	return entry{key: h.data[r.at:fields:fields], recordAt: int(r.recordAt), fields: h.data[fields:r.end:r.end]}
}

func (h *head) beyond(key []byte) bool {
	return within(key, h.lo, h.hi)
}

// search returns how many rows are further from the end than a key.
func (h *head) search(key []byte) int {
	return sort.Search(len(h.rows), func(i int) bool {
		c := bytes.Compare(h.key(h.rows[i]), key)
		return c == 0 || c > 0 == h.descending
	})
}

func (h *head) apply(e *wire.Mutation) {
	if h.beyond(e.Key) {
		return
	}
	at := h.search(e.Key)
	if at < len(h.rows) && bytes.Equal(h.key(h.rows[at]), e.Key) {
		h.remove(at)
	}
	if e.Op == wire.Mutation_PUT {
		h.insert(at, entry{key: e.Key, recordAt: int(e.RecordAt), fields: e.Fields})
	}
	for len(h.rows) > maxHeadRows || h.live > maxHeadBytes {
		// The furthest row goes back to being known only to the engine.
		if key := h.key(h.rows[0]); h.descending {
			h.hi = append(append(h.hi[:0], key...), 0)
		} else {
			h.lo = append(h.lo[:0], key...)
		}
		h.remove(0)
	}
}

func (h *head) remove(at int) {
	h.live -= int(h.rows[at].end - h.rows[at].at)
	h.rows = append(h.rows[:at], h.rows[at+1:]...)
}

func (h *head) insert(at int, e entry) {
	size := len(e.key) + len(e.fields)
	if len(h.data)+size > cap(h.data) {
		data := make([]byte, 0, 2*(h.live+size))
		for i, r := range h.rows {
			h.rows[i].at, h.rows[i].end = uint32(len(data)), uint32(len(data))+r.end-r.at
			data = append(data, h.data[r.at:r.end]...)
		}
		h.data = data
	}
	r := row{at: uint32(len(h.data)), end: uint32(len(h.data) + size), keyLen: uint16(len(e.key)), recordAt: uint16(e.recordAt)}
	h.data, h.live = append(append(h.data, e.key...), e.fields...), h.live+size
	h.rows = append(h.rows, row{})
	copy(h.rows[at+1:], h.rows[at:])
	h.rows[at] = r
}

// scanPlan is scanShown for what is left of a query. The entries have no versions.
func (l *leader) scanPlan(p *schema.Plan, lo, hi []byte, visit func(entry) bool) {
	h := l.heads.of(p)
	if h == nil {
		l.scanShown(lo, hi, p.Descending, visit)
		return
	}
	for i := len(h.rows) - 1; i >= 0; i-- {
		e := h.entry(h.rows[i])
		if within(e.key, lo, hi) && !visit(e) {
			return
		}
	}

	// The head grows only by what directly follows it.
	near, far := bytes.Compare(hi, h.hi), bytes.Compare(lo, h.lo)
	if !p.Descending {
		near, far = -far, -near
	}
	if bytes.Compare(lo, h.lo) < 0 {
		lo = h.lo
	}
	if bytes.Compare(hi, h.hi) > 0 {
		hi = h.hi
	}
	if bytes.Compare(lo, hi) >= 0 {
		return
	}
	before, growing, stopped := cap(h.data), near >= 0, false
	l.scanShown(lo, hi, p.Descending, func(e entry) bool {
		if growing = growing && len(h.rows) < maxHeadRows && h.live+len(e.key)+len(e.fields) <= maxHeadBytes; growing {
			h.insert(0, e)
			if p.Descending {
				h.hi = append(h.hi[:0], e.key...)
			} else {
				h.lo = append(append(h.lo[:0], e.key...), 0)
			}
		}
		stopped = !visit(e)
		return !stopped
	})
	if growing && !stopped && far <= 0 {
		// Nothing lies beyond. The far bound stays, for the rows that will overflow.
		if p.Descending {
			h.hi = append(h.hi[:0], h.lo...)
		} else {
			h.lo = append(h.lo[:0], h.hi...)
		}
	}
	l.heads.grow(cap(h.data) - before)
}
