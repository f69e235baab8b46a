package pebblekv

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A write to Pebble can take a quarter of a second while it clears a new memtable, and longer while
// flushes are behind. A lane must not wait for that. So a commit only joins a queue, from which one
// goroutine writes them in order, and until then its space reads it from memory. Whoever needs Pebble
// to have all commits, as for a flush or a snapshot, writes what is left itself.
// journal/commit-queue.md has the measurements.

const (
	// Commits gather for so long, or up to so many bytes, so that the writer seldom has to be woken.
	gatherFor   = 20 * time.Millisecond
	gatherBytes = 256 << 10
)

// A commit's writes never change. They are nil once Pebble has them.
type commit struct{ writes atomic.Pointer[pending] }

func (c *commit) written() bool { return c.writes.Load() == nil }

type commitQueue struct {
	// limit is the most bytes that may wait. Beyond it, committing blocks.
	limit int64
	bytes atomic.Int64
	// begun is signalled at each commit, and gathered once they are enough.
	begun, gathered chan struct{}
	// writing is held from taking the oldest commit until it is off the list.
	writing sync.Mutex

	mu   sync.Mutex
	list []*commit
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (e *Engine) enqueue(writes *pending) *commit {
	q, c := &e.queue, &commit{}
	c.writes.Store(writes)
	queued := q.bytes.Add(int64(len(writes.bytes)))
	q.mu.Lock()
	q.list = append(q.list, c)
	q.mu.Unlock()
	if signal(q.begun); queued >= gatherBytes {
		signal(q.gathered)
	}
	for q.bytes.Load() > q.limit && e.writeOldest() {
	}
	return c
}

// writeCommits runs until the engine is closed. Like the writer of a table it rests often, unless it is behind.
func (e *Engine) writeCommits() {
	q, gathering := &e.queue, time.NewTimer(gatherFor)
	defer gathering.Stop()
	for {
		select {
		case <-e.crew.Life.Done():
			return
		case <-q.begun:
		}
		gathering.Reset(gatherFor)
		select {
		case <-gathering.C:
		case <-q.gathered:
		}
		for restedAt := time.Now(); e.writeOldest(); {
			if left := q.bytes.Load(); left > 0 && left < 2*gatherBytes && time.Since(restedAt) >= timeSlice {
				sleep(timeSlice)
				restedAt = time.Now()
			}
		}
	}
}

// drain returns once Pebble has every earlier commit.
func (e *Engine) drain() {
	q := &e.queue
	q.mu.Lock()
	left := len(q.list)
	q.mu.Unlock()
	for ; left > 0 && e.writeOldest(); left-- {
	}
}

// writeOldest reports whether there was a commit to write.
func (e *Engine) writeOldest() bool {
	q := &e.queue
	q.writing.Lock()
	defer q.writing.Unlock()
	q.mu.Lock()
	list := q.list
	q.mu.Unlock()
	if len(list) == 0 {
		return false
	}
	p := list[0].writes.Load()
	e.write(p)
	q.bytes.Add(-int64(len(p.bytes)))
	list[0].writes.Store(nil)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.list = q.list[1:]
	return true
}

func (e *Engine) write(p *pending) {
	batch := e.db.NewBatch()
	for _, r := range p.cleared {
		e.must(batch.DeleteRange(r.lower, r.upper, nil))
	}
	for _, w := range p.writes {
		if value := p.value(w); len(value) > 0 {
			e.must(batch.Set(p.key(w), value, nil))
		} else {
			e.must(batch.Delete(p.key(w), nil))
		}
	}
	e.must(batch.Commit(pebble.NoSync))
	e.must(batch.Close())
	e.written.Store(true)
}
