package pebblekv

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A read waits for memory dozens of times even if all its blocks are cached, so a prefetch keeps what it has read.
// The space takes that for its own answer if no write can have come between: it has not committed since the prefetch
// was made, and none of its pending writes touches the keys.

// A prefetch keeps so many reads at most, and rows of about so many bytes. The rest is made again.
const maxPrefetchedReads, maxPrefetchedBytes = 64, 256 << 10

type prefetch struct {
	space *space
	// commits is how many the space had made before any read began.
	commits int
	gets    []row
	scans   []prefetchedScan
	bytes   int
}

type row struct{ key, value []byte }

type prefetchedScan struct {
	keyRange
	reverse bool
	// rows are the first that it visited, each as its key and then its value. They end at `ends`.
	rows  []byte
	ends  []int32
	whole bool // the range has no others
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
	merge(&cursor{view: &p.space.view, rest: r, reverse: reverse}, &pending{}, func(key, value []byte) bool {
		if scan.whole = scan.whole && p.hasRoom(); scan.whole {
			scan.rows, p.bytes = append(append(scan.rows, key...), value...), p.bytes+len(key)+len(value)
			scan.ends = append(scan.ends, int32(len(scan.rows)-len(value)), int32(len(scan.rows)))
		}
		more := visit(key, value)
		scan.whole = scan.whole && more
		return more
	})
	if scan.whole || len(scan.ends) > 0 {
		p.scans = append(p.scans, scan)
	}
}

func (p *prefetch) Use(f func()) {
	p.space.prefetched = p
	defer func() { p.space.prefetched = nil }()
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

// scan visits what it has of a range, and returns the part that is still to be visited.
func (p *prefetch) scan(r keyRange, reverse bool, visit func(key, value []byte) bool) (rest keyRange) {
	at := slices.IndexFunc(p.scans, func(s prefetchedScan) bool {
		return s.reverse == reverse && bytes.Equal(s.lower, r.lower) && bytes.Equal(s.upper, r.upper)
	})
	if at < 0 || !p.current() {
		return r
	}
	scan := p.scans[at]
	var key []byte
	for start, ends := int32(0), scan.ends; len(ends) > 0; start, ends = ends[1], ends[2:] {
		if key = scan.rows[start:ends[0]:ends[0]]; !visit(key, scan.rows[ends[0]:ends[1]:ends[1]]) {
			return keyRange{}
		}
	}
	switch {
	case scan.whole:
		return keyRange{}
	case reverse:
		return keyRange{r.lower, storedKey(nil, p.space.id, key)}
	}
	return keyRange{append(storedKey(nil, p.space.id, key), 0), r.upper}
}
