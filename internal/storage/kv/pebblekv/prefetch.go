package pebblekv

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A read waits for memory dozens of times even if all its blocks are cached, so a prefetch keeps what it has read.
// The space takes that for its own answer if it has not committed since the prefetch was made, and lays its pending
// writes over it as over any other.

// A prefetch keeps so many reads at most, and rows of about so many bytes. The rest is made again.
const maxPrefetchedReads, maxPrefetchedBytes = 64, 256 << 10

const usualPageRows = 84

type prefetch struct {
	space *space
	// commits is how many the space had made before any read began.
	commits int
	gets    []row
	scans   []prefetchedScan
	bytes   int
	// free is the unused end of the buffer that the last row was copied to.
	free []byte
}

// A row has a stored key.
type row struct{ key, value []byte }

type prefetchedScan struct {
	keyRange
	reverse bool
	rows    []row // the first that it visited
	whole   bool  // the range has no others
}

func (s *space) Prefetch() kv.Prefetch { return &prefetch{space: s, commits: s.commits} }

func (p *prefetch) hasRoom() bool {
	return len(p.gets)+len(p.scans) < maxPrefetchedReads && p.bytes < maxPrefetchedBytes
}

func (p *prefetch) Get(key []byte) []byte {
	key = storedKey(nil, p.space.id, key)
	value := p.space.get(key)
	if p.hasRoom() {
		p.gets, p.bytes = append(p.gets, row{key, bytes.Clone(value)}), p.bytes+len(value)
	}
	return value
}

func (p *prefetch) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	r, ok := storedRange(p.space.id, lo, hi)
	if !ok {
		return
	}
	scan := prefetchedScan{keyRange: r, reverse: reverse, whole: true}
	merge(&cursor{view: &p.space.view, rest: r, reverse: reverse}, r, &pending{}, func(key, value []byte) bool {
		if scan.whole = scan.whole && p.hasRoom(); scan.whole {
			if len(scan.rows) == 1 { // It is no lookup of a unique value, and so probably a page.
				scan.rows = slices.Grow(scan.rows, usualPageRows)
			}
			scan.rows = append(scan.rows, p.keep(key, value))
		}
		more := visit(key, value)
		scan.whole = scan.whole && more
		return more
	})
	if scan.whole || len(scan.rows) > 0 {
		p.scans = append(p.scans, scan)
	}
}

// keep copies a row. Each buffer is as large as all before it, so that a page's rows take few allocations.
func (p *prefetch) keep(key, value []byte) row {
	keyBytes := prefixBytes + len(key)
	size := keyBytes + len(value)
	if len(p.free) < size {
		p.free = make([]byte, max(size, p.bytes))
	}
	both := append(storedKey(p.free[:0:size], p.space.id, key), value...)
	p.free, p.bytes = p.free[size:], p.bytes+size
	return row{both[:keyBytes:keyBytes], both[keyBytes:]}
}

func (p *prefetch) Use(f func()) {
	outer := p.space.prefetched
	p.space.prefetched = p
	defer func() { p.space.prefetched = outer }()
	f()
}

func (p *prefetch) current() bool { return p != nil && p.space.commits == p.commits }

func (p *prefetch) get(key []byte) (value []byte, ok bool) {
	if p.current() {
		if at := slices.IndexFunc(p.gets, func(r row) bool { return bytes.Equal(r.key, key) }); at >= 0 {
			return bytes.Clone(p.gets[at].value), true
		}
	}
	return nil, false
}

// scan returns the first rows that it has of a range, and the part that lies beyond them.
func (p *prefetch) scan(r keyRange, reverse bool) (first []row, rest keyRange) {
	if !p.current() {
		return nil, r
	}
	at := slices.IndexFunc(p.scans, func(s prefetchedScan) bool {
		return s.reverse == reverse && bytes.Equal(s.lower, r.lower) && bytes.Equal(s.upper, r.upper)
	})
	if at < 0 {
		return nil, r
	}
	first = p.scans[at].rows
	switch {
	case p.scans[at].whole:
		return first, keyRange{}
	case reverse:
		return first, keyRange{r.lower, first[len(first)-1].key}
	}
	return first, keyRange{append(first[len(first)-1].key, 0), r.upper}
}
