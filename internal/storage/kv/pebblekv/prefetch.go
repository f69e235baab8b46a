package pebblekv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A read waits for memory dozens of times even if all its blocks are cached, so a prefetch keeps what it has read.
// The space takes that for its own answer if it has not committed since the prefetch was made, and lays its pending
// writes over it as over any other.

// A prefetch keeps so many reads at most, and rows of about so many bytes. The rest is made again.
const maxPrefetchedReads, maxPrefetchedBytes = 64, 256 << 10

type prefetch struct {
	space *space
	// commits is how many the space had made before any read began.
	commits int
	gets    []row
	scans   []prefetchedScan
	bytes   int
	// attempt is nil, or during a try the one beside it.
	attempt *attempt
	trying  attempt
}

// A row has a stored key.
type row struct{ key, value []byte }

type prefetchedScan struct {
	keyRange
	reverse bool
	rows    rows // the first that it visited
	lastAt  int  // where the last of them begins
	whole   bool // the range has no others
}

// rows lie one after another, each behind the lengths of its stored key and its value.
type rows []byte

const rowHeaderBytes = 8

func (r rows) with(space uint64, key, value []byte) rows {
	r = binary.LittleEndian.AppendUint32(r, uint32(prefixBytes+len(key)))
	r = binary.LittleEndian.AppendUint32(r, uint32(len(value)))
	return append(storedKey(r, space, key), value...)
}

func (r rows) first() (first row, rest rows) {
	valueAt := rowHeaderBytes + binary.LittleEndian.Uint32(r)
	end := valueAt + binary.LittleEndian.Uint32(r[4:])
	return row{r[rowHeaderBytes:valueAt:valueAt], r[valueAt:end:end]}, r[end:]
}

// A scan gathers its rows in one of these, so that it allocates only what it keeps.
var idleRows = sync.Pool{New: func() any { return new(rows) }}

func (s *space) Prefetch() kv.Prefetch { return &prefetch{space: s, commits: s.commits} }

func (p *prefetch) Try(read func(kv.Reader)) kv.Outcome {
	*p = prefetch{space: p.space, commits: p.space.commits, attempt: &p.trying, trying: attempt{engine: p.space.engine}}
	read(p)
	outcome := p.attempt.outcome
	if p.attempt = nil; outcome != kv.Read {
		*p = prefetch{space: p.space, commits: p.commits}
		p.space.engine.failedTries.Add(1)
	}
	return outcome
}

func (p *prefetch) hasRoom() bool {
	return len(p.gets)+len(p.scans) < maxPrefetchedReads && p.bytes < maxPrefetchedBytes
}

func (p *prefetch) Get(key []byte) []byte {
	key = storedKey(nil, p.space.id, key)
	value := p.space.get(key, p.attempt)
	if p.hasRoom() && !p.attempt.failed() {
		p.gets, p.bytes = append(p.gets, row{key, bytes.Clone(value)}), p.bytes+len(value)
	}
	return value
}

func (p *prefetch) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	r, ok := storedRange(p.space.id, lo, hi)
	if !ok {
		return
	}
	scan, gathered := prefetchedScan{keyRange: r, reverse: reverse, whole: true}, idleRows.Get().(*rows)
	merge(&cursor{view: &p.space.view, rest: r, reverse: reverse, attempt: p.attempt}, r, &pending{}, func(key, value []byte) bool {
		if p.attempt.failed() {
			return false
		}
		if scan.whole = scan.whole && p.hasRoom(); scan.whole {
			scan.lastAt, *gathered = len(*gathered), gathered.with(p.space.id, key, value)
			p.bytes += len(*gathered) - scan.lastAt
		}
		more := visit(key, value)
		scan.whole = scan.whole && more
		return more
	})
	if !p.attempt.failed() && (scan.whole || len(*gathered) > 0) {
		scan.rows = slices.Clone(*gathered)
		p.scans = append(p.scans, scan)
	}
	if *gathered = (*gathered)[:0]; cap(*gathered) <= maxIdleBytes {
		idleRows.Put(gathered)
	}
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
func (p *prefetch) scan(r keyRange, reverse bool) (first rows, rest keyRange) {
	if !p.current() {
		return nil, r
	}
	at := slices.IndexFunc(p.scans, func(s prefetchedScan) bool {
		return s.reverse == reverse && bytes.Equal(s.lower, r.lower) && bytes.Equal(s.upper, r.upper)
	})
	if at < 0 {
		return nil, r
	}
	found := &p.scans[at]
	if found.whole {
		return found.rows, keyRange{}
	}
	last, _ := found.rows[found.lastAt:].first()
	if reverse {
		return found.rows, keyRange{r.lower, last.key}
	}
	return found.rows, keyRange{append(last.key, 0), r.upper}
}
