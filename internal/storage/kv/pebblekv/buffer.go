package pebblekv

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/ledgerline/ledgerline/internal/sys/spin"
)

// Pebble's memtable is one skiplist for all spaces, and each key that is put there waits for memory some twenty times.
// So we do not use it. A commit only adds a sorted run to its space's write buffer, and reads lay those runs over
// Pebble. One goroutine merges a buffer's runs, so that reads have few to search. A flush writes all buffers to
// tables (flush.go), without the keys that have been overwritten or deleted meanwhile.
//
// A reader takes a buffer's runs before it turns to Pebble, and a flush gives them to Pebble before it takes them out
// of the buffer. So a reader may see a commit in both, which changes nothing, but never in neither.
// journal/storage/write-buffers.md has the measurements.

const (
	// The latest runs are merged once they have so many times the entries of the largest of them. Each merge copies
	// their keys, so that is put off for a space that is not being read, as most followers are not.
	readFanIn, unreadFanIn = 3, 16
	// A larger merge would keep those of the other spaces waiting for over some tens of milliseconds.
	maxMergedEntries = 1 << 19
	// A merge works in time slices, as the writer of a table does, unless its buffer has more runs than this.
	hurriedRuns = 3 * unreadFanIn
)

// A buffer holds the commits of a space that Pebble may lack.
type buffer struct {
	id uint64
	// list has the oldest run first. It is replaced under the lock of the buffers, and never changed within its length.
	list atomic.Pointer[[]*run]
	// read says that the space has been read since its last commit.
	read atomic.Bool

	// These are under the lock of the buffers. The first so many runs are frozen: a flush is writing them.
	frozen int
	// fanIn is 0 unless the buffer is waiting for a merge.
	fanIn int
}

func (b *buffer) runs() []*run {
	if list := b.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (b *buffer) noteRead() {
	if !b.read.Load() {
		b.read.Store(true)
	}
}

// buffers are those of all spaces. Their lock is only ever held to change lists, and orders all commits.
type buffers struct {
	// A flush is due at flushBytes. Commits wait while there are limitBytes or more.
	flushBytes, limitBytes int64
	bytes                  atomic.Int64
	// freezes counts the flushes that have begun.
	freezes            atomic.Int64
	flushDue, mergeDue chan struct{}

	mu    spin.Mutex
	freed sync.Cond
	// A buffer lasts for as long as it has runs, and so is among the filled, or anyone reads or writes its space.
	bySpace  map[uint64]weak.Pointer[buffer]
	filled   []*buffer
	unmerged []*buffer
}

func newBuffers(flushBytes int64) *buffers {
	bs := &buffers{
		flushBytes: flushBytes, limitBytes: maxBufferedFlushes * flushBytes, bySpace: map[uint64]weak.Pointer[buffer]{},
		flushDue: make(chan struct{}, 1), mergeDue: make(chan struct{}, 1),
	}
	bs.freed.L = &bs.mu
	return bs
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (bs *buffers) of(space uint64) *buffer {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b := bs.bySpace[space].Value()
	if b == nil {
		b = &buffer{id: space}
		bs.bySpace[space] = weak.Make(b)
	}
	return b
}

// spaces lists those that have runs.
func (bs *buffers) spaces() (ids []uint64) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, b := range bs.filled {
		ids = append(ids, b.id)
	}
	return ids
}

func (bs *buffers) full() bool { return bs.bytes.Load() >= bs.limitBytes }

// flushes returns how many times the buffers hold the bytes at which a flush is due.
func (bs *buffers) flushes() float64 { return float64(bs.bytes.Load()) / float64(bs.flushBytes) }

// commit adds a run to a buffer, once there is room.
func (bs *buffers) commit(b *buffer, r *run) {
	fanIn := unreadFanIn
	if b.read.Swap(false) {
		fanIn = readFanIn
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for bs.full() {
		bs.freed.Wait()
	}
	runs := append(b.runs(), r)
	if b.list.Store(&runs); len(runs) == 1 {
		bs.filled = append(bs.filled, b)
	}
	if bs.bytes.Add(int64(r.bytes)) >= bs.flushBytes {
		signal(bs.flushDue)
	}
	if b.fanIn == 0 && len(mergeable(runs[b.frozen:], fanIn)) > 0 {
		b.fanIn, bs.unmerged = fanIn, append(bs.unmerged, b)
		signal(bs.mergeDue)
	}
}

// mergeable returns the most of the latest runs that are worth merging, which may be none.
func mergeable(runs []*run, fanIn int) []*run {
	from, entries, largest := len(runs), 0, 0
	for i, r := range slices.Backward(runs) {
		size := len(r.entries) + len(r.cleared)
		if entries, largest = entries+size, max(largest, size); entries > maxMergedEntries {
			break
		}
		if entries >= fanIn*largest {
			from = i
		}
	}
	return runs[from:]
}

// mergeAll merges runs until no buffer is waiting for that. It is for one goroutine at a time.
func (bs *buffers) mergeAll() {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for len(bs.unmerged) > 0 {
		b := bs.unmerged[0]
		parts, freezes := mergeable(b.runs()[b.frozen:], b.fanIn), bs.freezes.Load()
		if b.fanIn, bs.unmerged = 0, slices.Delete(bs.unmerged, 0, 1); len(parts) == 0 {
			continue
		}
		pause := func() { sleep(timeSlice) }
		if len(b.runs())-b.frozen > hurriedRuns {
			pause = func() {}
		}
		bs.mu.Unlock()
		merged := mergeRuns(parts, pause)
		bs.mu.Lock()
		if bs.freezes.Load() != freezes {
			continue // A flush has taken the parts.
		}
		runs := b.runs()
		at := slices.Index(runs, parts[0])
		b.list.Store(new(slices.Concat(runs[:at], []*run{merged}, runs[at+len(parts):])))
		bs.release(weightOf(parts) - int64(merged.bytes))
	}
}

func weightOf(runs []*run) (bytes int64) {
	for _, r := range runs {
		bytes += int64(r.bytes)
	}
	return bytes
}

func (bs *buffers) release(bytes int64) {
	bs.bytes.Add(-bytes)
	bs.freed.Broadcast()
}

// freeze returns every commit so far, as the runs of each space, in the order of the spaces.
func (bs *buffers) freeze() (spaces [][]*run) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.freezes.Add(1)
	slices.SortFunc(bs.filled, func(a, b *buffer) int { return cmp.Compare(a.id, b.id) })
	for _, b := range bs.filled {
		spaces, b.frozen = append(spaces, b.runs()), len(b.runs())
	}
	return spaces
}

// dropFrozen is called once Pebble has what freeze last returned.
func (bs *buffers) dropFrozen() {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.filled = slices.DeleteFunc(bs.filled, func(b *buffer) bool {
		runs := b.runs()
		// A slice of the old list, even an empty one, would keep the frozen runs alive.
		later := append([]*run(nil), runs[b.frozen:]...)
		b.list.Store(&later)
		bs.release(weightOf(runs[:b.frozen]))
		b.frozen = 0
		return len(later) == 0
	})
	maps.DeleteFunc(bs.bySpace, func(_ uint64, b weak.Pointer[buffer]) bool { return b.Value() == nil })
}
