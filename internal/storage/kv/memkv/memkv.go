// Package memkv is a deterministic kv.Engine in memory, for simulation and tests.
//
// It is strict where Pebble would let a mistake pass: it panics on an empty
// value, a space that is opened twice or a visitor that writes, and it wipes
// the bytes that it has lent to a visitor.
package memkv

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// Engine is a kv.Engine in memory.
type Engine struct {
	// TableKeys, unless 0, makes a filler's keys durable in steps of so many, as a real one's tables are.
	TableKeys int

	mu        sync.Mutex
	committed spaces
	flushed   spaces
	unflushed []commit // what turns flushed into committed
	open      map[uint64]bool
	// past holds the last few states that were durable, oldest first.
	past []spaces
}

const maxPast = 16

var _ kv.Engine = (*Engine)(nil)

// spaces holds the spaces that are not empty. Its trees are never changed.
type spaces map[uint64]tree

func (s spaces) clone(id uint64) tree {
	if t, ok := s[id]; ok {
		return tree{t.Clone()}
	}
	return tree{btree.NewG(8, func(a, b item) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

func (s spaces) put(id uint64, t tree) {
	s[id] = t
	if t.Len() == 0 {
		delete(s, id)
	}
}

type commit struct {
	space  uint64
	writes []func(tree)
}

// New returns an empty engine.
func New() *Engine {
	return &Engine{committed: spaces{}, flushed: spaces{}, open: map[uint64]bool{}}
}

// Crash returns the engine as a restart might find it: with a random prefix of
// the commits since the last Flush. The old engine is not affected.
func (e *Engine) Crash(rng *rand.Rand) *Engine {
	e.mu.Lock()
	defer e.mu.Unlock()
	after := New()
	after.TableKeys = e.TableKeys
	for id := range e.flushed {
		after.committed[id] = e.flushed.clone(id)
	}
	for _, c := range e.unflushed[:rng.IntN(len(e.unflushed)+1)] {
		t := after.committed.clone(c.space)
		for _, write := range c.writes {
			write(t)
		}
		after.committed.put(c.space, t)
	}
	after.flushed, after.past = maps.Clone(after.committed), slices.Clone(e.past)
	return after
}

// GoBack sets an engine that is not in use back to a state that was once durable, as damage to
// a real one's list of tables can. That may be in the middle of filling a space.
func (e *Engine) GoBack(rng *rand.Rand) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.flushed = spaces{}
	if kept := rng.IntN(len(e.past) + 1); kept > 0 {
		e.flushed, e.past = maps.Clone(e.past[kept-1]), e.past[:kept]
	}
	e.committed, e.unflushed = spaces{}, nil
	for id := range e.flushed {
		e.committed[id] = e.flushed.clone(id)
	}
}

func (e *Engine) notePast() {
	e.past = append(e.past[max(0, len(e.past)+1-maxPast):], maps.Clone(e.flushed))
}

// Space opens a space.
func (e *Engine) Space(id uint64) kv.Space {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.open[id] {
		panic(fmt.Sprintf("memkv: space %d is open", id))
	}
	e.open[id] = true
	return &space{tree: e.committed.clone(id), engine: e, id: id}
}

// Spaces lists the spaces that hold any key.
func (e *Engine) Spaces() []uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Sorted(maps.Keys(e.committed))
}

// Bytes returns the size of a space's keys and values.
func (e *Engine) Bytes(id uint64) (size uint64) {
	e.Snapshot(id).Scan(nil, nil, false, func(key, value []byte) bool {
		size += uint64(len(key) + len(value))
		return true
	})
	return size
}

// Fill begins to fill a space.
func (e *Engine) Fill(id uint64) kv.Filler {
	e.mu.Lock()
	defer e.mu.Unlock()
	return &filler{engine: e, id: id, tree: e.committed.clone(id)}
}

type filler struct {
	engine *Engine
	id     uint64
	tree   tree
	last   []byte // since the last Flush
}

func (f *filler) Add(key, value []byte) {
	if f.last != nil && bytes.Compare(key, f.last) <= 0 {
		panic("memkv: a filler's keys do not rise")
	}
	f.last = bytes.Clone(key)
	if len(value) > 0 {
		f.tree.ReplaceOrInsert(item{f.last, bytes.Clone(value)})
	} else {
		f.tree.Delete(item{key: f.last})
	}
	if step := f.engine.TableKeys; step > 0 && f.tree.Len()%step == 0 {
		f.publish()
	}
}

// Flush makes no other space durable.
func (f *filler) Flush() {
	f.last = nil
	f.publish()
}

func (f *filler) publish() {
	e := f.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	e.committed.put(f.id, tree{f.tree.Clone()})
	e.flushed.put(f.id, tree{f.tree.Clone()})
	e.notePast()
}

func (f *filler) Close() {}

// Drop deletes a space.
func (e *Engine) Drop(id uint64) {
	s := e.Space(id)
	s.DeleteRange(nil, nil)
	s.Commit()
	s.Close()
}

// Flush makes every earlier commit survive Crash.
func (e *Engine) Flush() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.flushed, e.unflushed = maps.Clone(e.committed), nil
	e.notePast()
}

// Close flushes.
func (e *Engine) Close() error {
	e.Flush()
	return nil
}

type space struct {
	tree     // with the pending writes
	engine   *Engine
	id       uint64
	writes   []func(tree)
	pending  int
	scanning int
}

func (s *space) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	s.scanning++
	s.tree.Scan(lo, hi, reverse, visit)
	s.scanning--
}

func (s *space) write(size int, write func(tree)) {
	if s.scanning > 0 {
		panic("memkv: a visitor writes")
	}
	write(s.tree)
	s.writes, s.pending = append(s.writes, write), s.pending+1+size
}

func (s *space) Set(key, value []byte) {
	if len(value) == 0 {
		panic("memkv: empty value")
	}
	it := item{bytes.Clone(key), bytes.Clone(value)}
	s.write(len(key)+len(value), func(t tree) { t.ReplaceOrInsert(it) })
}

func (s *space) Delete(key []byte) {
	it := item{key: bytes.Clone(key)}
	s.write(len(key), func(t tree) { t.Delete(it) })
}

func (s *space) DeleteRange(lo, hi []byte) {
	lo, hi = bytes.Clone(lo), bytes.Clone(hi)
	s.write(len(lo)+len(hi), func(t tree) { t.deleteRange(lo, hi) })
}

func (s *space) Pending() int { return s.pending }

func (s *space) Commit() {
	if len(s.writes) == 0 {
		return
	}
	e := s.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	e.committed.put(s.id, tree{s.Clone()})
	e.unflushed = append(e.unflushed, commit{s.id, s.writes})
	s.writes, s.pending = nil, 0
}

// Snapshot returns a space as of its latest commit.
func (e *Engine) Snapshot(id uint64) kv.Snapshot {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.committed.clone(id)
}

func (s *space) Snapshot() kv.Snapshot { return s.engine.Snapshot(s.id) }

func (s *space) Prefetch() kv.Prefetch { return prefetch{s.Snapshot()} }

type prefetch struct{ kv.Reader }

func (prefetch) Use(f func()) { f() }

func (s *space) Close() {
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	delete(s.engine.open, s.id)
}
