package captured

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A reader of a change feed who keeps up asks for a few changes at a time, and only for the latest. To read those from the
// engine, the replica would have to save its state and take a snapshot on another goroutine, which costs more than
// the writes did. So a shard that has such a reader also keeps its latest captured rows in memory.

const (
	maxTailBytes = 64 << 10
	// A tail reaches so far behind one reader, for the sake of others.
	tailLength = 200 * time.Millisecond
)

// Tail has copies of all the captured rows with commit times after afterUs, in the order of their keys.
// It is not replicated. A nil one has none, and takes none.
type Tail struct {
	afterUs int64
	rows    []tailRow
	bytes   int
}

type tailRow struct{ key, value []byte }

// NewTail returns a tail for the changes that will come after a commit time.
func NewTail(afterUs int64) *Tail { return &Tail{afterUs: afterUs} }

// With returns the tail with another row, or nil if its readers have fallen too far behind.
func (t *Tail) With(key, value []byte) *Tail {
	if t == nil || t.bytes+len(key)+len(value) > maxTailBytes {
		return nil
	}
	both := slices.Concat(key, value)
	t.rows, t.bytes = slices.Insert(t.rows, t.seek(key), tailRow{both[:len(key)], both[len(key):]}), t.bytes+len(both)
	return t
}

// covers reports whether the tail has all changes after some time.
func (t *Tail) covers(afterUs int64) bool { return t != nil && afterUs >= t.afterUs }

// Fits reports whether the tail has all the changes that a request asks for, and they would not fill its answer.
func (t *Tail) Fits(ask *api.ShardChangesRequest) bool {
	afterUs, rows, size := ask.From.TimeUs, int(ask.Limit), roomFor(ask)
	if !t.covers(afterUs) {
		return false
	}
	for _, row := range t.rows[t.seek(KeyAt(afterUs+1)):] {
		rows, size = rows-1, size-2*len(row.value) // An answer has the old record whole.
	}
	return rows > 0 && size > 0
}

// follow drops old rows that a reader has passed.
func (t *Tail) follow(readerUs int64) {
	passed := 0
	for _, row := range t.rows {
		at := timeOfRow(row.key)
		if at > readerUs || at > readerUs-tailLength.Microseconds() && t.bytes <= maxTailBytes/4 {
			break
		}
		passed, t.afterUs, t.bytes = passed+1, max(t.afterUs, at), t.bytes-len(row.key)-len(row.value)
	}
	t.rows = slices.Delete(t.rows, 0, passed)
}

// seek returns how many rows come before a key.
func (t *Tail) seek(key []byte) int {
	at, _ := slices.BinarySearchFunc(t.rows, key, func(row tailRow, key []byte) int { return bytes.Compare(row.key, key) })
	return at
}

// scan visits the rows from one key until another, for as long as visit returns true.
func (t *Tail) scan(from, before []byte, visit func(key, value []byte) bool) {
	for _, row := range t.rows[t.seek(from):t.seek(before)] {
		if !visit(row.key, row.value) {
			return
		}
	}
}
