package pebblekv

import (
	"bytes"
	"slices"
	"sort"
)

const (
	entryBytes = 16
	// runOverhead is about what a run takes besides its contents. It keeps very many small commits within the bound.
	runOverhead = 192
	// Merging so many entries takes about one time slice.
	entriesInSlice = 1024
)

// A run is what one commit, or several in a row, did to a space: the last write of each key, in key order.
// It never changes, and its memory is never used again, so any goroutine may read it for as long as it likes.
// Its keys and entries hold no pointers, so the collector has only a few objects to visit for each run.
type run struct {
	// keys lie back to back and apart from the values, so that a search or a merge touches little memory.
	keys    []byte
	entries []entry
	// slabs hold the values, the oldest first. Values stay where they are when runs are merged.
	slabs []slab
	// cleared are deleted ranges, in order and apart. They are older than any of the entries in them.
	cleared []keyRange
	// bytes is how much memory the run keeps alive.
	bytes int
}

// An entry's key begins where that of the one before ends. An entry with an empty value deletes its key.
type entry struct{ keyEnd, slab, valueAt, valueEnd uint32 }

// newRun copies pending writes, which follow some earlier runs of their space. If keep is set, it takes their buffer
// instead of copying the values from it.
func newRun(earlier []*run, p *pending, keep bool) *run {
	p.settle()
	var keyBytes, valueBytes uint32
	for _, w := range p.writes {
		keyBytes, valueBytes = keyBytes+w.keyEnd-w.keyAt, valueBytes+w.valueEnd-w.valueAt
	}
	r := &run{keys: make([]byte, 0, keyBytes), entries: make([]entry, len(p.writes))}
	s := slab{p.values, cap(p.values)}
	if !keep {
		s = slabAfter(earlier, int(valueBytes))
	}
	for i, w := range p.writes {
		r.keys = append(r.keys, p.key(w)...)
		e := entry{keyEnd: uint32(len(r.keys)), valueAt: w.valueAt, valueEnd: w.valueEnd}
		if !keep {
			e.valueAt = uint32(len(s.values))
			s.values = append(s.values, p.value(w)...)
			e.valueEnd = uint32(len(s.values))
		}
		r.entries[i] = e
	}
	for _, c := range union(p.cleared) {
		r.cleared = append(r.cleared, keyRange{bytes.Clone(c.lower), bytes.Clone(c.upper)})
	}
	r.slabs = []slab{s}
	r.weigh()
	return r
}

// mergeRuns returns one run that does what several do in turn. It calls pause now and then.
func mergeRuns(runs []*run, pause func()) *run {
	var keyBytes, entries int
	for _, r := range runs {
		keyBytes, entries = keyBytes+len(r.keys), entries+len(r.entries)
	}
	merged := &run{keys: make([]byte, 0, keyBytes), entries: make([]entry, 0, entries), cleared: clearedBy(runs)}
	var firstSlab []uint32
	merged.slabs, firstSlab = joinSlabs(runs)
	var it runIterator
	for it.begin(runs, nil, false); it.valid(); it.next() {
		h := &it.heads[0]
		e := h.run.entries[h.at]
		e.slab += firstSlab[h.age]
		merged.keys = append(merged.keys, h.key...)
		e.keyEnd = uint32(len(merged.keys))
		if merged.entries = append(merged.entries, e); len(merged.entries)%entriesInSlice == 0 {
			pause()
		}
	}
	merged.dropUnusedSlabs()
	merged.weigh()
	return merged
}

func (r *run) weigh() {
	r.bytes = runOverhead + cap(r.keys) + entryBytes*cap(r.entries)
	for _, s := range r.slabs {
		r.bytes += s.charge
	}
	for _, c := range r.cleared {
		r.bytes += runOverhead/4 + len(c.lower) + len(c.upper)
	}
}

func (r *run) key(i int) []byte {
	start, end := uint32(0), r.entries[i].keyEnd
	if i > 0 {
		start = r.entries[i-1].keyEnd
	}
	return r.keys[start:end:end]
}

// value returns nil for a deleted key.
func (r *run) value(i int) []byte {
	e := r.entries[i]
	if e.valueEnd == e.valueAt {
		return nil
	}
	return r.slabs[e.slab].values[e.valueAt:e.valueEnd:e.valueEnd]
}

// place returns the first entry at or after a key.
func (r *run) place(key []byte) int {
	return sort.Search(len(r.entries), func(i int) bool { return bytes.Compare(r.key(i), key) >= 0 })
}

// clearing returns the deleted range that a key is in, if any.
func (r *run) clearing(key []byte) (keyRange, bool) {
	i := sort.Search(len(r.cleared), func(i int) bool { return bytes.Compare(r.cleared[i].upper, key) > 0 })
	if i < len(r.cleared) && r.cleared[i].contains(key) {
		return r.cleared[i], true
	}
	return keyRange{}, false
}

// clearsAny reports whether it may delete a key within some bounds, which may be nil. Most runs of a base shard trim
// its change log, and a scan of its records would otherwise ask each of them about each key.
func (r *run) clearsAny(within *keyRange) bool {
	n := len(r.cleared)
	return n > 0 && (within == nil || bytes.Compare(r.cleared[0].lower, within.upper) < 0 && bytes.Compare(r.cleared[n-1].upper, within.lower) > 0)
}

// get returns the value that the run leaves a key with, if it decides that. It is nil for a deleted key.
func (r *run) get(key []byte) (value []byte, decided bool) {
	if i := r.place(key); i < len(r.entries) && bytes.Equal(r.key(i), key) {
		return r.value(i), true
	}
	_, decided = r.clearing(key)
	return nil, decided
}

// clearedBy returns all that some runs delete by ranges.
func clearedBy(runs []*run) []keyRange {
	var all []keyRange
	for _, r := range runs {
		all = append(all, r.cleared...)
	}
	return union(all)
}

// union sorts ranges in place, and joins those that overlap or adjoin.
func union(ranges []keyRange) []keyRange {
	slices.SortFunc(ranges, func(a, b keyRange) int { return bytes.Compare(a.lower, b.lower) })
	joined := ranges[:0]
	for _, r := range ranges {
		switch last := len(joined) - 1; {
		case last < 0 || bytes.Compare(joined[last].upper, r.lower) < 0:
			joined = append(joined, r)
		case bytes.Compare(joined[last].upper, r.upper) < 0:
			joined[last].upper = r.upper
		}
	}
	return joined
}
