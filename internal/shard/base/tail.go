package base

import (
	"bytes"
	"slices"
	"time"
)

// A reader of a change feed who keeps up asks for a few changes at a time, and only for the latest. To read those from the
// engine, the replica would have to save its state and take a snapshot on another goroutine, which costs more than
// the writes did. So a shard that has such a reader also keeps its latest captured rows in memory.

const (
	maxTailBytes = 64 << 10
	// A tail reaches so far behind one reader, for the sake of others.
	tailLength = 200 * time.Millisecond
	// A tail is dropped if nobody has read for so long.
	tailTimeout = time.Second
)

// tail has copies of all the captured rows with commit times after afterUs, in the order of their keys.
// It is not replicated. A nil one has none, and takes none.
type tail struct {
	afterUs int64
	rows    []sideRow
	bytes   int
}

// with returns the tail with another row, or nil if its readers have fallen too far behind.
func (t *tail) with(key, value []byte) *tail {
	if t == nil || t.bytes+len(key)+len(value) > maxTailBytes {
		return nil
	}
	both := slices.Concat(key, value)
	t.rows, t.bytes = slices.Insert(t.rows, t.seek(key), sideRow{both[:len(key)], both[len(key):]}), t.bytes+len(both)
	return t
}

// covers reports whether the tail has all changes after some time.
func (t *tail) covers(afterUs int64) bool { return t != nil && afterUs >= t.afterUs }

// fits reports whether the tail covers the changes after some time, and those are fewer than some rows and bytes.
func (t *tail) fits(afterUs int64, rows, size int) bool {
	if !t.covers(afterUs) {
		return false
	}
	for _, row := range t.rows[t.seek(capturedAt(afterUs+1)):] {
		rows, size = rows-1, size-2*len(row.value) // An answer has the old record whole.
	}
	return rows > 0 && size > 0
}

// follow drops old rows that a reader has passed.
func (t *tail) follow(readerUs int64) {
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
func (t *tail) seek(key []byte) int {
	at, _ := slices.BinarySearchFunc(t.rows, key, func(row sideRow, key []byte) int { return bytes.Compare(row.key, key) })
	return at
}

// scan visits the rows from one key until another, for as long as visit returns true.
func (t *tail) scan(from, before []byte, visit func(key, value []byte) bool) {
	for _, row := range t.rows[t.seek(from):t.seek(before)] {
		if !visit(row.key, row.value) {
			return
		}
	}
}
