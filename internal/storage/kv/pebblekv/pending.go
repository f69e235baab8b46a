package pebblekv

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// pending holds a space's writes until they are committed: for each key the last one alone, in key order.
type pending struct {
	// The keys lie apart from the values, so that putting them in order fetches little from memory.
	keys, values []byte
	writes       []write
	// fresh are later writes, in the order made. Most replicas never read, and
	// sorting many at once spares them fetching the others from memory for each.
	fresh []write
	// cleared are deleted ranges. They are older than any of the writes in them.
	cleared []keyRange
}

// A write's key and value are given by their bounds. An empty value deletes the key.
type write struct{ keyAt, keyEnd, valueAt, valueEnd uint32 }

type keyRange struct{ lower, upper []byte }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(key, r.lower) >= 0 && bytes.Compare(key, r.upper) < 0
}

func (r keyRange) empty() bool { return bytes.Compare(r.lower, r.upper) >= 0 }

func (r keyRange) adjoins(next keyRange) bool { return bytes.Equal(r.upper, next.lower) }

func (p *pending) key(w write) []byte   { return p.keys[w.keyAt:w.keyEnd:w.keyEnd] }
func (p *pending) value(w write) []byte { return p.values[w.valueAt:w.valueEnd:w.valueEnd] }

// maxInserted is the most fresh writes that are placed one by one, which takes quadratic time.
const maxInserted = 1000

// minMerged is the fewest fresh writes in rising order that are merged with the others, and not placed one by one.
const minMerged = 32

// settle moves the fresh writes to their places.
func (p *pending) settle() {
	rest := p.settleRising(p.fresh)
	if p.fresh = p.fresh[:0]; len(rest) <= maxInserted {
		p.insert(rest)
		return
	}
	p.writes = append(p.writes, rest...)
	slices.SortFunc(p.writes, func(a, b write) int {
		return cmp.Or(bytes.Compare(p.key(a), p.key(b)), cmp.Compare(b.keyAt, a.keyAt))
	})
	p.writes, p.fresh = slices.CompactFunc(p.writes, func(a, b write) bool { return bytes.Equal(p.key(a), p.key(b)) }), nil
}

func (p *pending) insert(fresh []write) {
	for _, w := range fresh {
		if i, found := p.place(p.key(w)); found {
			p.writes[i] = w
		} else {
			p.writes = slices.Insert(p.writes, i, w)
		}
	}
}

// settleRising settles fresh writes for as long as they come in long stretches of rising keys, as those of a build or
// a restore do. That takes about two comparisons for each. It returns the rest.
func (p *pending) settleRising(fresh []write) (rest []write) {
	for len(fresh) >= minMerged {
		n := 1
		for n < len(fresh) && bytes.Compare(p.key(fresh[n-1]), p.key(fresh[n])) < 0 {
			n++
		}
		switch {
		case n >= max(minMerged, len(p.writes)/8):
			p.merge(fresh[:n])
		case len(p.writes) < maxInserted/4: // Some changes often come just before such a stretch.
			p.insert(fresh[:n])
		default:
			return fresh
		}
		fresh = fresh[n:]
	}
	return fresh
}

// merge goes backwards, into the room behind the settled writes. Each of those that is replaced leaves a gap.
func (p *pending) merge(rising []write) {
	old := len(p.writes)
	p.writes = append(p.writes, rising...)
	to := len(p.writes)
	for ; len(rising) > 0; to-- {
		last, order := rising[len(rising)-1], 1
		if old > 0 {
			order = bytes.Compare(p.key(last), p.key(p.writes[old-1]))
		}
		if order <= 0 {
			old--
		}
		if order < 0 {
			p.writes[to-1] = p.writes[old]
		} else {
			p.writes[to-1], rising = last, rising[:len(rising)-1]
		}
	}
	p.writes = slices.Delete(p.writes, old, to)
}

// search returns the place of the first write at or after a key.
func (p *pending) search(key []byte) (i int, found bool) {
	p.settle()
	return p.place(key)
}

func (p *pending) place(key []byte) (i int, found bool) {
	i = sort.Search(len(p.writes), func(i int) bool { return bytes.Compare(p.key(p.writes[i]), key) >= 0 })
	return i, i < len(p.writes) && bytes.Equal(p.key(p.writes[i]), key)
}

func (p *pending) span(r keyRange) (from, to int) {
	from, _ = p.search(r.lower)
	to, _ = p.search(r.upper)
	return from, to
}

func (p *pending) isCleared(key []byte) bool {
	return slices.ContainsFunc(p.cleared, func(r keyRange) bool { return r.contains(key) })
}

func (p *pending) set(key, value []byte) {
	keyAt, valueAt := uint32(len(p.keys)), uint32(len(p.values))
	p.keys, p.values = append(p.keys, key...), append(p.values, value...)
	p.fresh = append(p.fresh, write{keyAt, uint32(len(p.keys)), valueAt, uint32(len(p.values))})
}

func (p *pending) clear(r keyRange) {
	from, to := p.span(r)
	p.writes = slices.Delete(p.writes, from, to)
	p.keys = append(append(p.keys, r.lower...), r.upper...)
	kept := p.keys[len(p.keys)-len(r.lower)-len(r.upper):]
	p.cleared = append(p.cleared, keyRange{kept[:len(r.lower)], kept[len(r.lower):]})
}

// get returns the value that the writes leave a key with, if they decide it. That is nil for a deleted key.
func (p *pending) get(key []byte) (value []byte, decided bool) {
	if i, found := p.search(key); found {
		return append([]byte(nil), p.value(p.writes[i])...), true
	}
	return nil, p.isCleared(key)
}

// empty forgets the writes, and keeps their buffers.
func (p *pending) empty() {
	*p = pending{keys: p.keys[:0], values: p.values[:0], writes: p.writes[:0], fresh: p.fresh[:0]}
}
