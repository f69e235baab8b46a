package pebblekv

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// A deleted key stays in Pebble until a compaction takes it to the lowest level, and until then an iterator
// steps over it. A queue leaves millions of them side by side. A range deletion would not help, since Pebble
// also steps over what that covers in its own memtable. So an open space remembers its holes: ranges that a
// cursor has found to hold only deleted keys, and that later cursors seek past. To forget one costs only time.
// journal/storage/deleted-keys.md has the measurements.

const (
	// Fewer deleted keys than this are passed sooner by stepping than by seeking.
	minHoleKeys = 32
	// A new key ends the hole that it falls in, so a long run of deleted keys is many holes in a row.
	maxHoleKeys = 512
	// A space's holes take no more memory than this, which is enough for some millions of deleted keys.
	maxHolesBytes = 1 << 20
	holeOverhead  = 64
	// A sweep's step is void if more keys than this are committed meanwhile.
	maxFilled = 1024
)

// A hole is a range in which no key is committed.
type hole struct {
	keyRange
	deleted int
	age     int // how many holes were found before it
}

func (h hole) bytes() int { return len(h.lower) + len(h.upper) + holeOverhead }

// holes are safe for concurrent use.
type holes struct {
	mu    sync.Mutex
	list  []hole // in order, without overlaps
	bytes int
	found int
	// filled has the keys that were committed during a sweep's step. It is nil at other times.
	filled [][]byte
	// sweepDoublings is how many sweeps in a row have found little.
	sweepDoublings atomic.Int32
}

// count returns how many holes have ever been found.
func (h *holes) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.found
}

// after returns the place of the first hole that ends after a key.
func (h *holes) after(key []byte) int {
	return sort.Search(len(h.list), func(i int) bool { return bytes.Compare(h.list[i].upper, key) > 0 })
}

// first returns the first row of adjoining holes that a scan of a range would meet. It may reach beyond the range.
func (h *holes) first(r keyRange, reverse bool) (row keyRange, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	from := h.after(r.lower)
	to := sort.Search(len(h.list), func(i int) bool { return bytes.Compare(h.list[i].lower, r.upper) >= 0 })
	if from >= to {
		return keyRange{}, false
	}
	if reverse {
		i := to - 1
		for i > from && h.list[i-1].adjoins(h.list[i].keyRange) {
			i--
		}
		return keyRange{h.list[i].lower, h.list[to-1].upper}, true
	}
	i := from
	for i+1 < to && h.list[i].adjoins(h.list[i+1].keyRange) {
		i++
	}
	return keyRange{h.list[from].lower, h.list[i].upper}, true
}

// add is for the space's own goroutine, which no commit can overtake.
func (h *holes) add(r keyRange, deleted int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.insert(r, deleted)
}

// watch begins a sweep's step, or ends it. The step must then see all the space's commits from before it began.
func (h *holes) watch(begin bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.filled = nil; begin {
		h.filled = [][]byte{}
	}
}

// addUnlessFilled is add for a sweep's step.
func (h *holes) addUnlessFilled(r keyRange, deleted int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.filled) < maxFilled && !slices.ContainsFunc(h.filled, r.contains) {
		h.insert(r, deleted)
	}
}

// insert keeps the range's bounds. It ignores a range that overlaps a hole.
func (h *holes) insert(r keyRange, deleted int) {
	from := h.after(r.lower)
	to := from
	if to < len(h.list) && bytes.Compare(h.list[to].lower, r.upper) < 0 {
		return
	}
	if from > 0 && h.list[from-1].adjoins(r) && h.list[from-1].deleted+deleted <= maxHoleKeys {
		from--
		r.lower, deleted = h.list[from].lower, deleted+h.list[from].deleted
	}
	if to < len(h.list) && r.adjoins(h.list[to].keyRange) && h.list[to].deleted+deleted <= maxHoleKeys {
		r.upper, deleted = h.list[to].upper, deleted+h.list[to].deleted
		to++
	}
	h.found++
	if h.replace(from, to, hole{r, deleted, h.found}); h.bytes > maxHolesBytes {
		h.forgetOlderHalf()
	}
}

// fill must be told of each commit, once that is in the buffer.
func (h *holes) fill(p *pending) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.list) == 0 && h.filled == nil {
		return
	}
	for _, w := range p.writes {
		if len(p.value(w)) == 0 {
			continue
		}
		key := p.key(w)
		if i := h.after(key); i < len(h.list) && h.list[i].contains(key) {
			h.replace(i, i+1)
		}
		if h.filled != nil && len(h.filled) < maxFilled {
			h.filled = append(h.filled, bytes.Clone(key))
		}
	}
}

// forgetOlderHalf keeps the holes whose deleted keys are the least likely to have been compacted away.
func (h *holes) forgetOlderHalf() {
	ages := make([]int, len(h.list))
	for i, each := range h.list {
		ages[i] = each.age
	}
	slices.Sort(ages)
	kept := slices.DeleteFunc(slices.Clone(h.list), func(each hole) bool { return each.age <= ages[len(ages)/2] })
	h.replace(0, len(h.list), kept...)
}

func (h *holes) replace(from, to int, with ...hole) {
	for _, old := range h.list[from:to] {
		h.bytes -= old.bytes()
	}
	for _, added := range with {
		h.bytes += added.bytes()
	}
	h.list = slices.Replace(h.list, from, to, with...)
}
