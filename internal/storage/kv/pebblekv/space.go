package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A stored key is the space's id, a zero byte, and the space's own key. The
// zero byte gives every space, even the last, a key that follows all of its own.
const prefixBytes = 9

func storedKey(dst []byte, space uint64, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(dst, space), 0), key...)
}

// storedRange returns false if the range is empty.
func storedRange(space uint64, lo, hi []byte) (keyRange, bool) {
	both := storedKey(storedKey(make([]byte, 0, 2*prefixBytes+len(lo)+len(hi)), space, lo), space, hi)
	r := keyRange{both[:prefixBytes+len(lo)], both[prefixBytes+len(lo):]}
	if hi == nil {
		r.upper[prefixBytes-1] = 1
	}
	return r, bytes.Compare(r.lower, r.upper) < 0
}

// A view reads one space: pending writes on top of the database, or none on top of a snapshot.
type view struct {
	engine  *Engine
	id      uint64
	base    pebble.Reader
	pending pending
}

func (v *view) Get(key []byte) []byte { return v.get(storedKey(nil, v.id, key)) }

func (v *view) get(key []byte) []byte {
	if i, found := v.pending.search(key); found {
		return append([]byte(nil), v.pending.value(v.pending.writes[i])...)
	}
	if v.pending.isCleared(key) {
		return nil
	}
	value, closer, err := v.base.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	v.engine.must(err)
	value = bytes.Clone(value)
	v.engine.must(closer.Close())
	return value
}

// Scan merges the pending writes with the stored keys.
func (v *view) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	r, ok := storedRange(v.id, lo, hi)
	if !ok {
		return
	}
	it, err := v.base.NewIter(&pebble.IterOptions{LowerBound: r.lower, UpperBound: r.upper})
	v.engine.must(err)
	p := &v.pending
	i, end := p.span(r)
	first, next, step := (*pebble.Iterator).First, (*pebble.Iterator).Next, 1
	if reverse {
		first, next, step, i, end = (*pebble.Iterator).Last, (*pebble.Iterator).Prev, -1, end-1, i-1
	}
	for stored, more := first(it), true; more && (stored || i != end); {
		// An iterator that fails must not look like one that has ended.
		order := -1 // of the pending write, against the stored key
		if !stored {
			v.engine.must(it.Error())
		} else if order = 1; i != end {
			order = step * bytes.Compare(p.key(p.writes[i]), it.Key())
		}
		if order <= 0 {
			value := p.value(p.writes[i])
			more = len(value) == 0 || visit(p.key(p.writes[i])[prefixBytes:], value)
			i += step
		} else if !p.isCleared(it.Key()) {
			value, err := it.ValueAndErr()
			v.engine.must(err)
			more = visit(it.Key()[prefixBytes:], value)
		}
		if more && order >= 0 {
			stored = next(it)
		}
	}
	v.engine.must(it.Close())
}

type space struct {
	view
	scratch []byte
	usage   *usage
}

func (s *space) stored(key []byte) []byte {
	s.scratch = storedKey(s.scratch[:0], s.id, key)
	return s.scratch
}

func (s *space) Get(key []byte) []byte { return s.get(s.stored(key)) }
func (s *space) Set(key, value []byte) { s.pending.set(s.stored(key), value) }
func (s *space) Delete(key []byte)     { s.pending.set(s.stored(key), nil) }
func (s *space) Pending() int          { return len(s.pending.bytes) }
func (s *space) Close()                { s.pending = pending{} }

func (s *space) DeleteRange(lo, hi []byte) {
	if r, ok := storedRange(s.id, lo, hi); ok {
		s.pending.clear(r)
	}
}

func (s *space) Commit() {
	p, must := &s.pending, s.engine.must
	if len(p.bytes) == 0 {
		return
	}
	p.settle()
	batch, deletes := s.engine.db.NewBatch(), len(p.cleared) > 0
	for _, r := range p.cleared {
		must(batch.DeleteRange(r.lower, r.upper, nil))
	}
	for _, w := range p.writes {
		if value := p.value(w); len(value) > 0 {
			must(batch.Set(p.key(w), value, nil))
		} else {
			must(batch.Delete(p.key(w), nil))
			deletes = true
		}
	}
	must(batch.Commit(pebble.NoSync))
	must(batch.Close())
	p.reset()
	if deletes {
		s.usage.compacted.Store(false)
	}
}

func (s *space) Snapshot() kv.Snapshot {
	s.usage.snapshots.Add(1)
	return &snapshot{view{engine: s.engine, id: s.id, base: s.engine.db.NewSnapshot()}, s.usage}
}

func (s *space) Committed() kv.Reader { return &view{engine: s.engine, id: s.id, base: s.engine.db} }

type snapshot struct {
	view
	usage *usage
}

func (s *snapshot) Close() {
	s.engine.must(s.base.Close())
	s.usage.snapshots.Add(-1)
}
