package topn

import (
	"bytes"
	"slices"
	"sort"

	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// top holds every entry of a value from one end up to a boundary.
type top struct {
	descending bool
	// [lo, hi) is the rest of the value, which is not cached.
	lo, hi []byte
	// rows go from the boundary to the end, so that most changes fall at the back of the list.
	rows []row
	// data holds the keys and fields. Replies point into it, so it is only appended to, or replaced.
	data []byte
	live int // the bytes of data that rows refer to
}

// row has no pointers, so the cache costs the garbage collector little.
type row struct {
	at, end          uint32
	keyLen, recordAt uint16
}

func (t *top) key(r row) []byte { return t.data[r.at : r.at+uint32(r.keyLen)] }

func (t *top) entry(r row) state.Entry {
	fields := r.at + uint32(r.keyLen)
	return state.Entry{Key: t.data[r.at:fields:fields], RecordAt: int(r.recordAt), Fields: t.data[fields:r.end:r.end]}
}

func (t *top) uncachedPart(lo, hi []byte) (from, to []byte) {
	if bytes.Compare(lo, t.lo) < 0 {
		lo = t.lo
	}
	if bytes.Compare(hi, t.hi) > 0 {
		hi = t.hi
	}
	return lo, hi
}

// search returns how many rows are further from the end than a key.
func (t *top) search(key []byte) int {
	reaches := func(i int) bool {
		c := bytes.Compare(t.key(t.rows[i]), key)
		return c == 0 || c > 0 == t.descending
	}
	// A new entry is usually the newest, and each step of a search waits for memory.
	if n := len(t.rows); n == 0 || !reaches(n-1) {
		return n
	}
	warm.Slice(t.rows)
	return sort.Search(len(t.rows), reaches)
}

// rowsWithin returns which of the rows lie in [lo, hi). The usual bounds are those of the whole value, and cost no search.
func (t *top) rowsWithin(value, lo, hi []byte) (from, to int) {
	n := len(t.rows)
	below := func(bound []byte) int { // counts the rows whose keys are less
		if bytes.Compare(bound, value) <= 0 {
			return 0
		}
		if !bytes.HasPrefix(bound, value) {
			return n
		}
		return sort.Search(n, func(i int) bool {
			if !t.descending {
				i = n - 1 - i
			}
			return bytes.Compare(t.key(t.rows[i]), bound) >= 0
		})
	}
	if t.descending {
		return below(lo), below(hi)
	}
	return n - below(hi), n - below(lo)
}

func (t *top) apply(change *wire.Mutation) {
	if state.Within(change.Key, t.lo, t.hi) {
		return
	}
	at := t.search(change.Key)
	if at < len(t.rows) && bytes.Equal(t.key(t.rows[at]), change.Key) {
		t.remove(at)
	}
	if change.Op == wire.Mutation_PUT {
		t.insert(at, state.EntryOf(change))
	}
	for len(t.rows) > MaxRows || t.live > MaxBytes {
		t.evict()
	}
}

func (t *top) hasRoomFor(rows, size int) bool {
	return len(t.rows)+rows <= MaxRows && t.live+size <= MaxBytes
}

// extend moves the boundary past the next entries beyond it, which have so many bytes. Most of the values that have to
// be read are quiet ones, so it leaves little room to grow.
func (t *top) extend(entries []state.Entry, size int) {
	if len(t.data)+size > cap(t.data) {
		t.compact((t.live + size) * 9 / 8)
	}
	t.rows = slices.Insert(t.rows, 0, make([]row, len(entries), MaxRows)...)
	for i, e := range entries {
		t.rows[len(entries)-1-i] = t.store(e)
	}
	if e := entries[len(entries)-1]; t.descending {
		t.hi = append(t.hi[:0], e.Key...)
	} else {
		t.lo = append(append(t.lo[:0], e.Key...), 0)
	}
}

// evict moves the boundary back by one row.
func (t *top) evict() {
	key := t.key(t.rows[0])
	if t.descending {
		t.hi = append(append(t.hi[:0], key...), 0)
	} else {
		t.lo = append(t.lo[:0], key...)
	}
	t.remove(0)
}

// markComplete notes that the value has no rows beyond the boundary. The far bound stays, for the rows that will be evicted.
func (t *top) markComplete() {
	if t.descending {
		t.hi = append(t.hi[:0], t.lo...)
	} else {
		t.lo = append(t.lo[:0], t.hi...)
	}
}

func (t *top) remove(at int) {
	t.live -= int(t.rows[at].end - t.rows[at].at)
	t.rows = slices.Delete(t.rows, at, at+1)
}

func (t *top) insert(at int, e state.Entry) {
	size := len(e.Key) + len(e.Fields)
	if len(t.data)+size > cap(t.data) {
		t.compact(2 * (t.live + size))
	}
	t.rows = slices.Insert(t.rows, at, t.store(e))
}

// store appends an entry to the data, which must have room for it.
func (t *top) store(e state.Entry) row {
	size := len(e.Key) + len(e.Fields)
	r := row{at: uint32(len(t.data)), end: uint32(len(t.data) + size), keyLen: uint16(len(e.Key)), recordAt: uint16(e.RecordAt)}
	t.data = append(append(t.data, e.Key...), e.Fields...)
	t.live += size
	return r
}

// compact copies the live bytes to a new buffer.
func (t *top) compact(capacity int) {
	data := make([]byte, 0, capacity)
	for i, r := range t.rows {
		t.rows[i].at = uint32(len(data))
		data = append(data, t.data[r.at:r.end]...)
		t.rows[i].end = uint32(len(data))
	}
	t.data = data
}
