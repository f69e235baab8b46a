// Package locks is the gate to a base shard's keys. It decides who may change a record now (this file),
// and when an answer may show one (gate.go).
//
// A Table is one leader's memory. It is never logged, so a new leader restores the locks that must outlast its
// predecessor before it serves. Like the rest of a shard, it runs on one lane and is deterministic.
//
// Each key in use has a line of guards, in the order of their arrival. Those at the front hold the key's latch, and
// the others wait. There is usually one holder. But a holder that has proposed its change may pass the latch on
// and stay in line, so that the next write is worked out while the first is still being replicated:
//
//	passed, passed, passed, working | waiting, waiting
package locks

import (
	"bytes"
	"iter"
	"time"
	"unsafe"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

const (
	// MaxHolders bounds the changes of one key that are under way at once.
	MaxHolders = 512
	// maxSpareLines bounds the lines that an idle shard keeps for reuse.
	maxSpareLines = 64
	// Most shards have no more lines than this, and going through them is cheaper than keeping a map.
	fewLines = 8
)

// Owner is whoever waits for a latch.
type Owner interface {
	// Granted is called when a guard that had to wait holds its latch. It may use the table.
	Granted(*Guard)
}

// Follower is an Owner that can work on the changes that earlier holders have only proposed.
// Any other owner gets a latch only once all before it have left.
type Follower interface {
	Owner
	// ReachedFront is called when a guard that was granted behind others has become the first. It may use the table.
	ReachedFront(*Guard)
}

// Guard is one owner's place in the line for one key. The owner provides its memory, usually as a field,
// and must neither copy it nor change its exported fields until it has been released. It may then be used again.
type Guard struct {
	Key []byte
	// Owner may be nil for a guard that never waits.
	Owner Owner

	line           *line
	before, behind *Guard
	holds, passed  bool
	// follows is set until a guard that was granted behind others has been told that it is the first.
	follows bool

	// These say when and where it began to wait, and whether under a Bound that Binds.
	waitingSince time.Duration
	place        int
	binds        bool

	hiddenAt  api.LSN
	answers   []*heldAnswer
	undecided bool
}

// line is the guards of one key.
type line struct {
	// key is the line's own copy. The table's map points into it, so it changes only while the line is spare.
	key         []byte
	shortKey    [24]byte // holds the key if that fits
	first, last *Guard
	// next is the first guard that waits.
	next             *Guard
	holders, waiters int
	position         int // in Table.lines
	advancing        bool
	// turnGap is how long each place has lately taken, and bound is the last one that Binds and has refused an owner.
	turnGap, boundUntil time.Duration
	bound               *Bound
}

// Table has the locks of one shard. The zero value is ready for use.
type Table struct {
	// lines are in an order that a simulation can repeat.
	lines, spare []*line
	// byKey has all the lines too, from when there are more than fewLines until there are none. Otherwise it is empty.
	byKey map[string]*line

	hidden, undecided []*Guard
	withhold          Rule
}

// Outcome is what became of a request for a latch.
type Outcome int

const (
	// Held means that the guard holds the latch. Its owner is not called.
	Held Outcome = iota
	// Waiting means that the guard is in line, and that its owner will be called.
	Waiting
)

// Acquire puts a guard at the end of its key's line. An owner of several guards must itself get out of deadlocks.
func (t *Table) Acquire(g *Guard) Outcome {
	l := t.lineOf(g.Key)
	l.join(g)
	if l.next != g || !l.mayGrant() {
		return Waiting
	}
	l.grant()
	return Held
}

// TryAcquire takes a latch only if nobody holds it or waits for it.
func (t *Table) TryAcquire(g *Guard) bool { return t.First(g.Key) == nil && t.Acquire(g) == Held }

// Restore makes a guard a holder at once, behind any others that have been restored for its key.
// It is for a new leader, before that serves.
func (t *Table) Restore(g *Guard) {
	l := t.lineOf(g.Key)
	invariant.Check(l.waiters == 0, "locks are restored before anybody waits for them")
	l.join(g)
	l.grant()
}

// Pass lets a Follower have the latch too. The guard's change must have been proposed, or it must make none.
func (t *Table) Pass(g *Guard) {
	invariant.Check(g.holds, "only a holder passes a latch on")
	g.passed = true
	t.advance(g.line)
}

// Release takes a guard out of its line, whether it holds the latch or waits. It does nothing to one that is in no line.
// The next owner may be called before it returns.
func (t *Table) Release(g *Guard) {
	l := g.line
	if l == nil {
		return
	}
	invariant.Check(g.hiddenAt == 0, "a hidden change keeps its latch")
	t.Decide(g)
	l.leave(g)
	t.advance(l)
}

// First returns the guard at the front of a key's line, which holds the latch, or nil if the key is free.
func (t *Table) First(key []byte) *Guard {
	if l := t.find(key); l != nil {
		return l.first
	}
	return nil
}

// All visits every guard. The table must not be changed meanwhile.
func (t *Table) All() iter.Seq[*Guard] {
	return func(yield func(*Guard) bool) {
		for _, l := range t.lines {
			for g := l.first; g != nil; g = g.behind {
				if !yield(g) {
					return
				}
			}
		}
	}
}

// Holds reports whether the guard has been granted its latch, and has not been released.
func (g *Guard) Holds() bool { return g.holds }

// Waits reports whether the guard is in a line, and has not been granted its latch.
func (g *Guard) Waits() bool { return g.line != nil && !g.holds }

// Before returns the guard that is just ahead in the line, or nil.
func (g *Guard) Before() *Guard { return g.before }

// Behind returns the guard that is next in the line, or nil.
func (g *Guard) Behind() *Guard { return g.behind }

// Waiters returns how many guards wait in this one's line.
func (g *Guard) Waiters() int { return g.line.waiters }

func (t *Table) find(key []byte) *line {
	if len(t.byKey) > 0 {
		return t.byKey[string(key)]
	}
	for _, l := range t.lines {
		if bytes.Equal(l.key, key) {
			return l
		}
	}
	return nil
}

func (t *Table) lineOf(key []byte) *line {
	l := t.find(key)
	if l != nil {
		return l
	}
	if last := len(t.spare) - 1; last >= 0 {
		l, t.spare = t.spare[last], t.spare[:last]
	} else {
		l = &line{}
		l.key = l.shortKey[:0]
	}
	l.key, l.position = append(l.key[:0], key...), len(t.lines)
	if t.lines = append(t.lines, l); len(t.lines) > fewLines || len(t.byKey) > 0 {
		t.completeMap()
	}
	return l
}

// completeMap adds the lines that byKey lacks, which are either all or the last.
func (t *Table) completeMap() {
	if t.byKey == nil {
		t.byKey = map[string]*line{}
	}
	for _, l := range t.lines[len(t.byKey):] {
		t.byKey[unsafe.String(unsafe.SliceData(l.key), len(l.key))] = l
	}
}

// advance calls the owners whose turn has come. They often pass or release at once, so a call from within
// one of them leaves the work to the outer loop. The stack thus stays flat however long the line is.
func (t *Table) advance(l *line) {
	if l.advancing {
		return
	}
	for l.advancing = true; l.advancing; {
		switch g := l.first; {
		case g != nil && g.follows:
			g.follows = false
			if follower, ok := g.Owner.(Follower); ok {
				follower.ReachedFront(g)
			}
		case l.next != nil && l.mayGrant():
			g = l.grant()
			g.Owner.Granted(g)
		default:
			l.advancing = false
		}
	}
	if l.first == nil {
		t.retire(l)
	}
}

func (t *Table) retire(l *line) {
	delete(t.byKey, string(l.key))
	l.turnGap, l.boundUntil = 0, 0
	last := len(t.lines) - 1
	moved := t.lines[last]
	t.lines[l.position], moved.position = moved, l.position
	t.lines[last], t.lines = nil, t.lines[:last]
	if len(t.spare) < maxSpareLines {
		t.spare = append(t.spare, l)
	}
}

// mayGrant reports whether the first guard that waits may have the latch.
func (l *line) mayGrant() bool {
	ahead := l.next.before
	if ahead == nil {
		return true
	}
	_, follows := l.next.Owner.(Follower)
	return follows && ahead.passed && l.holders < MaxHolders
}

func (l *line) grant() *Guard {
	g := l.next
	g.holds, g.follows = true, g.before != nil
	l.next, l.holders, l.waiters = g.behind, l.holders+1, l.waiters-1
	return g
}

func (l *line) join(g *Guard) {
	invariant.Check(g.line == nil, "a guard is in one line at a time")
	g.line, g.before = l, l.last
	if l.last == nil {
		l.first = g
	} else {
		l.last.behind = g
	}
	if l.last = g; l.next == nil {
		l.next = g
	}
	l.waiters++
}

func (l *line) leave(g *Guard) {
	if g.before == nil {
		l.first = g.behind
	} else {
		g.before.behind = g.behind
	}
	if g.behind == nil {
		l.last = g.before
	} else {
		g.behind.before = g.before
	}
	if l.next == g {
		l.next = g.behind
	}
	if g.holds {
		l.holders--
	} else {
		l.waiters--
	}
	*g = Guard{Key: g.Key, Owner: g.Owner}
}
