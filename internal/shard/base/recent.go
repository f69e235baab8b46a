package base

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

const (
	// maxRecent is a few seconds of a busy shard's writes, in 64 KB.
	maxRecent = 1 << 13
	// A shard that is busier still keeps up to maxRecentIfBusy, so as to reach back by minRecentMillis.
	// Otherwise its writes would each need a read as soon as they had to queue, and then queue for longer.
	maxRecentIfBusy = 8 * maxRecent
	minRecentMillis = 2000
)

// recent lets a leader tell that a request is new without a read, which costs as much whether or not it finds anything.
// Ids arrive in nearly the order of their times, so it need know only the latest of those that have results.
type recent struct {
	// It has a mark for every request whose result is kept, and whose id has a later time than this.
	after int64
	marks []uint64 // in order
	// most, unless 0, takes the place of maxRecent.
	most int
}

// markOf is the time in a request's id, followed by a short hash.
func markOf(request []byte) uint64 {
	return uint64(millisOf(request))<<16 | schema.Hash(request)&0xFFFF
}

func (r *recent) add(request []byte) {
	most := cmp.Or(r.most, maxRecent)
	if n := len(r.marks); n >= most*(maxRecentIfBusy/maxRecent) || n >= most && millisOf(request)-r.millisAt(most/4) > minRecentMillis {
		shortcut.Took(shortcut.TrimmedRecent)
		r.after = max(r.after, r.millisAt(most/4))
		r.marks = slices.Delete(r.marks, 0, most/4)
	}
	if millisOf(request) > r.after {
		mark := markOf(request)
		at, _ := r.find(mark)
		r.marks = slices.Insert(r.marks, at, mark)
	}
}

// mayHold is false only for a request that has no result.
func (r *recent) mayHold(request []byte) bool {
	if millisOf(request) <= r.after {
		return true
	}
	_, found := r.find(markOf(request))
	return found
}

func (r *recent) millisAt(i int) int64 { return int64(r.marks[i] >> 16) }

// sliceHasRoom reports whether a request's slice of time is known to have
// fewer than maxPackedInSlice results before that request, and as few after it.
func (r *recent) sliceHasRoom(request []byte) bool {
	if millisOf(request) <= r.after {
		return false
	}
	at, _ := r.find(markOf(request))
	inSlice := func(i int) bool {
		return i >= 0 && i < len(r.marks) && sliceOf(r.millisAt(i)) == sliceOf(millisOf(request))
	}
	return !inSlice(at-maxPackedInSlice) && !inSlice(at+maxPackedInSlice-1)
}

// find looks among the last few first, which are in the processor's cache.
func (r *recent) find(mark uint64) (at int, found bool) {
	from := max(0, len(r.marks)-4)
	if from > 0 && mark <= r.marks[from] {
		from = 0
	}
	at, found = slices.BinarySearch(r.marks[from:], mark)
	return from + at, found
}
