package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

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
	return r, !r.empty()
}

// A view reads what Pebble has of one space, now or in a snapshot.
type view struct {
	engine *Engine
	id     uint64
	base   pebble.Reader
	// holes are those of the space as it is now, so a snapshot has none.
	holes *holes
}

func (v *view) Get(key []byte) []byte { return v.get(storedKey(nil, v.id, key)) }

func (v *view) get(key []byte) []byte {
	value, closer, err := v.base.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	v.engine.must(err)
	value = bytes.Clone(value)
	v.engine.must(closer.Close())
	return value
}

func (v *view) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	if r, ok := storedRange(v.id, lo, hi); ok {
		merge(&cursor{view: v, rest: r, reverse: reverse}, &pending{}, visit)
	}
}

// merge visits a new cursor's keys, as later writes have left them.
func merge(c *cursor, p *pending, visit func(key, value []byte) bool) {
	i, end := p.span(c.rest)
	step := 1
	if c.reverse {
		step, i, end = -1, end-1, i-1
	}
	for stored, more := c.first(), true; more && (stored || i != end); {
		order := 1 // of the pending write, against the stored key
		if !stored {
			order = -1
		} else if i != end {
			order = step * bytes.Compare(p.key(p.writes[i]), c.it.Key())
		}
		if order <= 0 {
			value := p.value(p.writes[i])
			more = len(value) == 0 || visit(p.key(p.writes[i])[prefixBytes:], value)
			i += step
		} else if !p.isCleared(c.it.Key()) {
			value, err := c.it.ValueAndErr()
			c.engine.must(err)
			more = visit(c.it.Key()[prefixBytes:], value)
		}
		if more && order >= 0 {
			stored = c.next()
		}
	}
	c.close()
}

const (
	// maxIdleBytes is the largest buffer that a space uses again.
	maxIdleBytes = 64 << 10
	// A space's reads look through all of its queued commits, so with this many it waits for the oldest.
	maxQueuedCommits = 64
)

// A space reads its pending writes, then its commits that are still in the queue, and then Pebble.
//
// It looks at its commits from the newest back, and before it turns to Pebble. Once it comes to
// one that is written, Pebble has all earlier ones too. Pebble may get the later ones meanwhile, which changes nothing.
type space struct {
	view
	pending *pending
	commits []*commit
	// forgotten counts the commits that are written, and no longer listed.
	forgotten int
	// prefetched is the prefetch that is in use, or nil.
	prefetched *prefetch
	// spare, unless nil, is the last commit's writes, whose buffers are free once it is written.
	spare   *pending
	scratch []byte
	usage   *usage
	deleted int // keys, since it was opened
}

func (s *space) stored(key []byte) []byte {
	s.scratch = storedKey(s.scratch[:0], s.id, key)
	return s.scratch
}

func (s *space) Set(key, value []byte) { s.pending.set(s.stored(key), value) }
func (s *space) Delete(key []byte)     { s.pending.set(s.stored(key), nil) }
func (s *space) Pending() int          { return len(s.pending.bytes) }
func (s *space) Close()                { s.pending, s.spare = &pending{}, nil }

func (s *space) DeleteRange(lo, hi []byte) {
	if r, ok := storedRange(s.id, lo, hi); ok {
		s.pending.clear(r)
	}
}

// queued yields the writes of the commits that Pebble may lack, the newest first.
func (s *space) queued(yield func(*pending) bool) {
	for _, c := range slices.Backward(s.commits) {
		if p := c.writes.Load(); p == nil || !yield(p) {
			return
		}
	}
}

func (s *space) Get(key []byte) []byte {
	key = s.stored(key)
	if value, decided := s.pending.get(key); decided {
		return value
	}
	for p := range s.queued {
		if value, decided := p.get(key); decided {
			return value
		}
	}
	if value, ok := s.prefetched.get(key); ok {
		return value
	}
	return s.get(key)
}

func (s *space) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	r, ok := storedRange(s.id, lo, hi)
	if !ok {
		return
	}
	queued, later := s.queuedIn(r), s.pending
	if s.prefetched != nil && len(queued) == 0 && !later.touches(r) {
		if r = s.prefetched.scan(r, reverse, visit); r.empty() {
			return
		}
	}
	if len(queued) > 0 {
		later = &pending{}
		for _, p := range slices.Backward(queued) {
			later.redo(p, r)
		}
		later.redo(s.pending, r)
	}
	addHole := func(hole keyRange, deleted int) {
		// The iterator may not see the keys of the queued commits, which have already ended the holes that there were.
		if !slices.ContainsFunc(queued, func(p *pending) bool { return p.setsAny(hole) }) {
			s.holes.add(hole, deleted)
		}
	}
	merge(&cursor{view: &s.view, rest: r, reverse: reverse, addHole: addHole}, later, visit)
}

func (s *space) queuedIn(r keyRange) (touching []*pending) {
	for p := range s.queued {
		if p.touches(r) {
			touching = append(touching, p)
		}
	}
	return touching
}

func (s *space) Commit() {
	p := s.pending
	if len(p.bytes) == 0 {
		return
	}
	p.settle()
	for len(s.commits) >= maxQueuedCommits && !s.commits[0].written() {
		s.engine.writeOldest()
	}
	for len(s.commits) > 0 && s.commits[0].written() {
		s.commits, s.forgotten = s.commits[1:], s.forgotten+1
	}
	if s.spare != nil && len(s.commits) == 0 {
		s.pending = s.spare.emptied()
	} else {
		s.pending = &pending{bytes: make([]byte, 0, min(cap(p.bytes), maxIdleBytes))}
	}
	if s.spare = p; cap(p.bytes) > maxIdleBytes {
		s.spare = nil
	}
	s.commits = append(s.commits, s.engine.enqueue(s.id, p))
	s.holes.fill(p)

	deletes := len(p.cleared) > 0
	for _, w := range p.writes {
		if len(p.value(w)) == 0 {
			deletes = true
			if s.deleted++; s.deleted%sweepEvery == 0 {
				s.engine.sweeps.ask(&s.view, p.key(w))
			}
		}
	}
	if deletes {
		s.usage.compacted.Store(false)
	}
}

func (s *space) Snapshot() kv.Snapshot {
	s.engine.drainSpace(s.id)
	s.usage.snapshots.Add(1)
	return &snapshot{view{engine: s.engine, id: s.id, base: s.engine.db.NewSnapshot()}, s.usage}
}

type snapshot struct {
	view
	usage *usage
}

func (s *snapshot) Close() {
	s.engine.must(s.base.Close())
	s.usage.snapshots.Add(-1)
}
