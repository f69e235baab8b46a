package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/kv"
)

// A stored key is the space's id, a zero byte, and the space's own key. The
// zero byte gives every space, even the last, a key that follows all of its own.
const prefixBytes = 9

// A keyspace reads one space from a database, a batch or a snapshot.
type keyspace struct {
	engine *Engine
	id     uint64
}

func (k keyspace) key(dst, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(dst, k.id), 0), key...)
}

// bounds returns stored keys for a range. They lie end to end in buffer.
func (k keyspace) bounds(dst, lo, hi []byte) (buffer, lower, upper []byte) {
	buffer = k.key(k.key(dst, lo), hi)
	lower, upper = buffer[:prefixBytes+len(lo)], buffer[prefixBytes+len(lo):]
	if hi == nil {
		upper[prefixBytes-1] = 1
	}
	return buffer, lower, upper
}

func (k keyspace) get(from pebble.Reader, key []byte) []byte {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	k.engine.must(err)
	value = bytes.Clone(value)
	k.engine.must(closer.Close())
	return value
}

func (k keyspace) scan(from pebble.Reader, lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	k.engine.must(err)
	first, next := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if reverse {
		first, next = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for ok := first(it); ok; ok = next(it) {
		value, err := it.ValueAndErr()
		k.engine.must(err)
		if !visit(it.Key()[prefixBytes:], value) {
			break
		}
	}
	k.engine.must(it.Close())
}

type space struct {
	keyspace
	batch *pebble.Batch // nil while nothing is pending, so that reads skip it
	// scratch holds stored keys. Pebble copies them, so a visitor may read too.
	scratch []byte
}

func (s *space) stored(key []byte) []byte {
	s.scratch = s.key(s.scratch[:0], key)
	return s.scratch
}

func (s *space) storedBounds(lo, hi []byte) (lower, upper []byte) {
	s.scratch, lower, upper = s.bounds(s.scratch[:0], lo, hi)
	return lower, upper
}

func (s *space) reader() pebble.Reader {
	if s.batch != nil {
		return s.batch
	}
	return s.engine.db
}

func (s *space) writer() *pebble.Batch {
	if s.batch == nil {
		s.batch = s.engine.db.NewIndexedBatch()
	}
	return s.batch
}

func (s *space) Get(key []byte) []byte { return s.get(s.reader(), s.stored(key)) }

func (s *space) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	lower, upper := s.storedBounds(lo, hi)
	s.scan(s.reader(), lower, upper, reverse, visit)
}

func (s *space) Set(key, value []byte) { s.engine.must(s.writer().Set(s.stored(key), value, nil)) }

func (s *space) Delete(key []byte) { s.engine.must(s.writer().Delete(s.stored(key), nil)) }

func (s *space) DeleteRange(lo, hi []byte) {
	if lower, upper := s.storedBounds(lo, hi); bytes.Compare(lower, upper) < 0 {
		s.engine.must(s.writer().DeleteRange(lower, upper, nil))
	}
}

func (s *space) Pending() int {
	if s.batch == nil {
		return 0
	}
	return s.batch.Len()
}

func (s *space) Commit() {
	if s.batch != nil {
		s.engine.must(s.batch.Commit(pebble.NoSync))
		s.Close()
	}
}

func (s *space) Close() {
	if s.batch != nil {
		s.engine.must(s.batch.Close())
		s.batch = nil
	}
}

func (s *space) Snapshot() kv.Snapshot { return snapshot{s.keyspace, s.engine.db.NewSnapshot()} }

type snapshot struct {
	keyspace
	view *pebble.Snapshot
}

func (s snapshot) Get(key []byte) []byte { return s.get(s.view, s.key(nil, key)) }

func (s snapshot) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	_, lower, upper := s.bounds(nil, lo, hi)
	s.scan(s.view, lower, upper, reverse, visit)
}

func (s snapshot) Close() { s.engine.must(s.view.Close()) }
