package pebblekv

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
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
	return r, !r.empty()
}

// A view reads what has been committed to one space, now or in a snapshot.
type view struct {
	engine *Engine
	id     uint64
	buffer *buffer
	base   pebble.Reader
	// listing names the resident tables that read the same as base does. Those of a snapshot last until the next flush or compaction.
	listing resident.Listing
	// holes are those of the space as it is now, so a snapshot has none.
	holes *holes
	// absences are by the first byte of a key. Each letter has a place of its own.
	absences [32]absences
}

func (v *view) Get(key []byte) []byte { return v.get(storedKey(nil, v.id, key), nil) }

func (v *view) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	if r, ok := storedRange(v.id, lo, hi); ok {
		merge(&cursor{view: v, rest: r, reverse: reverse}, r, &pending{}, visit)
	}
}

// merge visits the keys of a new cursor over a range, as later writes have left them.
func merge(c *cursor, r keyRange, p *pending, visit func(key, value []byte) bool) {
	i, end := p.span(r)
	step := 1
	if c.reverse {
		step, i, end = -1, end-1, i-1
	}
	for stored, more := c.first(), true; more && (stored || i != end); {
		order := 1 // of the pending write, against the stored key
		if !stored {
			order = -1
		} else if i != end {
			order = step * bytes.Compare(p.key(p.writes[i]), c.key())
		}
		if order <= 0 {
			value := p.value(p.writes[i])
			more = len(value) == 0 || visit(p.key(p.writes[i])[prefixBytes:], value)
			i += step
		} else if !p.isCleared(c.key()) {
			more = visit(c.key()[prefixBytes:], c.value())
		}
		if more && order >= 0 {
			stored = c.next()
		}
	}
	c.close()
}

// maxIdleBytes is the largest buffer of pending writes that is used again.
const maxIdleBytes = 128 << 10

// idleBuffers are shared by all spaces. A node has thousands of replicas, and less memory for each than one buffer takes.
var idleBuffers = sync.Pool{New: func() any { return &pending{} }}

// A space reads its pending writes, and under them what has been committed.
type space struct {
	view
	// pending is borrowed from the first write until the commit. At other times it is none, which stays empty.
	pending *pending
	none    pending
	// commits counts those since the space was opened, and deleted the keys since it last asked for a sweep.
	commits, deleted int
	// prefetched is the prefetch that is in use, or nil.
	prefetched *prefetch
	scratch    []byte
	usage      *usage
}

func (s *space) stored(key []byte) []byte {
	s.scratch = storedKey(s.scratch[:0], s.id, key)
	return s.scratch
}

func (s *space) writable() *pending {
	if s.pending == &s.none {
		s.pending = idleBuffers.Get().(*pending)
	}
	return s.pending
}

func (s *space) Set(key, value []byte) { s.writable().set(s.stored(key), value) }
func (s *space) Delete(key []byte)     { s.writable().set(s.stored(key), nil) }
func (s *space) Pending() int          { return len(s.pending.keys) + len(s.pending.values) }
func (s *space) Close()                { s.pending = &s.none }

func (s *space) DeleteRange(lo, hi []byte) {
	if r, ok := storedRange(s.id, lo, hi); ok {
		s.writable().clear(r)
	}
}

func (s *space) Get(key []byte) []byte {
	key = s.stored(key)
	if value, decided := s.pending.get(key); decided {
		return value
	}
	s.buffer.noteRead()
	if value, ok := s.prefetched.get(key); ok {
		return value
	}
	return s.get(key, nil)
}

func (s *space) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	r, ok := storedRange(s.id, lo, hi)
	if !ok {
		return
	}
	s.buffer.noteRead()
	c := cursor{view: &s.view, reverse: reverse, addHole: s.holes.add}
	c.known, c.rest = s.prefetched.scan(r, reverse)
	merge(&c, r, s.pending, visit)
}

func (s *space) Commit() {
	e, p := s.engine, s.pending
	if len(p.keys) == 0 {
		return
	}
	if e.buffers.full() {
		e.stalls.Add(1)
		e.cfg.Log.Warn("the disk cannot keep up with writes")
	}
	large := cap(p.keys)+cap(p.values) > maxIdleBytes
	e.buffers.commit(s.buffer, newRun(s.buffer.runs(), p, large))
	s.commits++
	s.holes.fill(p)
	s.noteDeletes(p)
	s.pending = &s.none
	if !large { // The run has taken the buffer of a large one.
		p.empty()
		idleBuffers.Put(p)
	}
}

func (s *space) noteDeletes(p *pending) {
	deletes := len(p.cleared) > 0
	for _, w := range p.writes {
		if len(p.value(w)) == 0 {
			deletes = true
			if s.deleted++; s.deleted >= sweepEvery<<s.holes.sweepDoublings.Load() {
				s.deleted = 0
				s.engine.sweeps.ask(&s.view, p.key(w))
			}
		}
	}
	if deletes {
		s.usage.compacted.Store(false)
	}
}

func (s *space) Snapshot() kv.Snapshot {
	s.usage.snapshots.Add(1)
	for e := s.engine; ; {
		freezes, fixed := e.buffers.freezes.Load(), &buffer{}
		fixed.list.Store(s.buffer.list.Load())
		listing, base := e.resident.Listing(), e.db.NewSnapshot()
		if e.buffers.freezes.Load() == freezes {
			return &snapshot{view{engine: e, id: s.id, buffer: fixed, base: base, listing: listing}, s.usage}
		}
		e.must(base.Close()) // A flush may have given Pebble later commits than those runs.
	}
}

type snapshot struct {
	view
	usage *usage
}

func (s *snapshot) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	var c courtesy
	s.view.Scan(lo, hi, reverse, func(key, value []byte) bool {
		c.after(key, value)
		return visit(key, value)
	})
}

// KeyAfter goes by the indexes of the tables that the engine has now.
func (s *snapshot) KeyAfter(key []byte, bytes int) []byte {
	r, _ := storedRange(s.id, key, nil)
	if after := s.engine.resident.KeyAfter(r.lower, r.upper, bytes, blockBytes); after != nil {
		return after[prefixBytes:]
	}
	return nil
}

func (s *snapshot) Close() {
	s.engine.must(s.base.Close())
	s.usage.snapshots.Add(-1)
}
