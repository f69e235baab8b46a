package pebblekv

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"
)

// A deleted key stays in Pebble until a compaction takes it to the lowest level, and until then an iterator
// steps over it. A queue leaves millions of them side by side. A range deletion would not help, since Pebble
// also steps over what that covers in its own memtable. So an open space remembers its holes: ranges that a
// cursor has found to hold only deleted keys, and that later cursors seek past. To forget one costs only time.
// journal/deleted-keys.md has the measurements.

const (
	// Fewer deleted keys than this are passed sooner by stepping than by seeking.
	minHoleKeys = 32
	// A new key ends the hole that it falls in, so a long run of deleted keys is many holes in a row.
	maxHoleKeys = 512
	// A space's holes take no more memory than this, which is enough for some millions of deleted keys.
	maxHolesBytes = 1 << 20
	holeOverhead  = 64

	// So that no reader is the first to meet a long run, a space looks around one in so many of the keys that it deletes.
	// It looks less often if that takes over probeBudget for each, as when it has to wait for the disk.
	minProbeGap, maxProbeGap = 256, 8192
	probeBudget              = time.Microsecond
)

// A hole is a range in which no key is committed.
type hole struct {
	keyRange
	deleted int
	age     int // how many holes were found before it
}

func (h hole) bytes() int { return len(h.lower) + len(h.upper) + holeOverhead }

// holes are changed only by their space's goroutine. Any other may read them, under the lock.
type holes struct {
	mu    sync.Mutex
	list  []hole // in order, without overlaps
	bytes int
	found int
}

// after returns the place of the first hole that ends after a key.
func (h *holes) after(key []byte) int {
	return sort.Search(len(h.list), func(i int) bool { return bytes.Compare(h.list[i].upper, key) > 0 })
}

// first returns the first row of adjoining holes that a scan of a range would meet. It may reach beyond the range.
func (h *holes) first(r keyRange, reverse bool) (row keyRange, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	from := h.after(r.lower)
	to := sort.Search(len(h.list), func(i int) bool { return bytes.Compare(h.list[i].lower, r.upper) >= 0 })
	if from >= to {
		return keyRange{}, false
	}
	if reverse {
		i := to - 1
		for i > from && h.list[i-1].adjoins(h.list[i].keyRange) {
			i--
		}
		return keyRange{h.list[i].lower, h.list[to-1].upper}, true
	}
	i := from
	for i+1 < to && h.list[i].adjoins(h.list[i+1].keyRange) {
		i++
	}
	return keyRange{h.list[from].lower, h.list[i].upper}, true
}

// add keeps the range's bounds. It ignores a range that overlaps a hole.
func (h *holes) add(r keyRange, deleted int) {
	i := h.after(r.lower)
	if i < len(h.list) && bytes.Compare(h.list[i].lower, r.upper) < 0 {
		return
	}
	h.found++
	switch fits := func(other hole) bool { return other.deleted+deleted <= maxHoleKeys }; {
	case i > 0 && h.list[i-1].adjoins(r) && fits(h.list[i-1]):
		h.replace(i-1, i, hole{keyRange{h.list[i-1].lower, r.upper}, h.list[i-1].deleted + deleted, h.found})
	case i < len(h.list) && r.adjoins(h.list[i].keyRange) && fits(h.list[i]):
		h.replace(i, i+1, hole{keyRange{r.lower, h.list[i].upper}, h.list[i].deleted + deleted, h.found})
	default:
		h.replace(i, i, hole{r, deleted, h.found})
	}
	if h.bytes > maxHolesBytes {
		h.forgetOlderHalf()
	}
}

// fill must be told of each key that is committed.
func (h *holes) fill(key []byte) {
	if i := h.after(key); i < len(h.list) && h.list[i].contains(key) {
		h.replace(i, i+1)
	}
}

// forgetOlderHalf keeps the holes whose deleted keys are the least likely to have been compacted away.
func (h *holes) forgetOlderHalf() {
	ages := make([]int, len(h.list))
	for i, each := range h.list {
		ages[i] = each.age
	}
	slices.Sort(ages)
	kept := slices.DeleteFunc(slices.Clone(h.list), func(each hole) bool { return each.age <= ages[len(ages)/2] })
	h.replace(0, len(h.list), kept...)
}

func (h *holes) replace(from, to int, with ...hole) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, old := range h.list[from:to] {
		h.bytes -= old.bytes()
	}
	for _, added := range with {
		h.bytes += added.bytes()
	}
	h.list = slices.Replace(h.list, from, to, with...)
}

// A probe looks for holes on both sides of a deleted key, among the keys that begin with the same byte.
type probe struct {
	// The key is chosen once so many more have been deleted, and looked at once its commit is written.
	gap    int
	key    []byte
	commit *commit
}

func (p *probe) noteDeleted(key []byte, c *commit) {
	if p.gap--; p.gap <= 0 && p.commit == nil {
		p.key, p.commit = bytes.Clone(key), c
	}
}

func (s *space) probeIfDue() {
	if s.probe.commit == nil || !s.probe.commit.written() {
		return
	}
	start, key := time.Now(), s.probe.key
	kind := key[prefixBytes:min(len(key), prefixBytes+1)]
	var next []byte
	if len(kind) > 0 && kind[0] < 0xff {
		next = []byte{kind[0] + 1}
	}
	all, _ := storedRange(s.id, kind, next)
	for i, side := range [...]keyRange{{key, all.upper}, {all.lower, key}} {
		c := &cursor{view: &s.view, rest: side, reverse: i == 1, findsHoles: true, queued: s.queuedIn(side)}
		c.first()
		c.close()
	}
	s.probe = probe{gap: min(max(int(time.Since(start)/probeBudget), minProbeGap), maxProbeGap)}
}
