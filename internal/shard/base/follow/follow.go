// Package follow keeps a base shard's latest changes in memory, for the exports that are reading its records.
//
// A reader gets every change after its position, in order, or is told that some are gone. Nothing is replicated or
// stored, and no write waits for a reader. So the right to read is enough to follow a shard, and a reader that loses its
// place must read the records again. journal/bugs/bug-export-of-several-instants.md has the alternatives.
package follow

import (
	"maps"
	"sort"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// A reader is forgotten once it has not asked for so long.
	readerTimeout = 30 * time.Second
	// maxReaders allows for an export's many segments of a table that has been merged into one shard meanwhile.
	maxReaders = 1 << 13
	// changeOverhead is about what a change takes in memory beside its fields' bytes.
	changeOverhead = 256
)

// Log has every change after some version. It is not safe for concurrent use.
type Log struct {
	// after < changes[0].Version <= changes[1].Version, and so on. The changes of one version are dropped together.
	after   api.LSN
	changes []*api.FollowedChange
	bytes   int
	readers map[uint64]reader
}

type reader struct {
	// It has said that it has every change up to this version.
	has     api.LSN
	askedAt time.Duration
}

// New returns the log of a shard that has reached a version.
func New(version api.LSN) *Log { return &Log{after: version, readers: map[uint64]reader{}} }

// Add takes the shard's next change, and drops the oldest ones beyond a size, whoever has yet to read them.
func (l *Log) Add(c *api.FollowedChange, maxBytes int) {
	l.changes, l.bytes = append(l.changes, c), l.bytes+sizeOf(c)
	for l.bytes > maxBytes && l.changes[0].Version < c.Version {
		l.dropThrough(l.changes[0].Version)
	}
}

func sizeOf(c *api.FollowedChange) int { return c.SizeVT() + changeOverhead }

func (l *Log) dropThrough(version api.LSN) {
	for len(l.changes) > 0 && l.changes[0].Version <= version {
		l.after, l.bytes = l.changes[0].Version, l.bytes-sizeOf(l.changes[0])
		l.changes[0], l.changes = nil, l.changes[1:]
	}
}

// End returns the version of a reader that lacks nothing.
func (l *Log) End() api.LSN {
	if len(l.changes) == 0 {
		return l.after
	}
	return l.changes[len(l.changes)-1].Version
}

// Read returns the changes after a position, up to the one that passes a size, and moves the position on. The result is
// valid until the log changes. It reports false if some are gone, or if this shard's past lacks the position.
func (l *Log) Read(id uint64, at *api.FollowPosition, maxBytes int, now time.Duration) (_ []*api.FollowedChange, ok bool) {
	next := l.indexAfter(at.Version)
	first := next - int(at.Left)
	if known := at.Version == l.after || next > 0 && l.changes[next-1].Version == at.Version; !known || first < 0 {
		return nil, false
	}
	if _, listed := l.readers[id]; listed || len(l.readers) < maxReaders {
		l.readers[id] = reader{has: at.Version - api.LSN(min(at.Left, 1)), askedAt: now}
	}
	end := first
	for size := 0; end < len(l.changes) && size < maxBytes; end++ {
		size += sizeOf(l.changes[end])
	}
	if end > first {
		at.Version = l.changes[end-1].Version
		at.Left = uint32(l.indexAfter(at.Version) - end)
	}
	return l.changes[first:end], true
}

func (l *Log) indexAfter(version api.LSN) int {
	return sort.Search(len(l.changes), func(i int) bool { return l.changes[i].Version > version })
}

// Tidy drops what every reader has, and reports whether any reader is left.
func (l *Log) Tidy(now time.Duration) bool {
	maps.DeleteFunc(l.readers, func(_ uint64, r reader) bool { return now-r.askedAt > readerTimeout })
	least := l.End()
	for _, r := range l.readers {
		least = min(least, r.has)
	}
	l.dropThrough(least)
	return len(l.readers) > 0
}
