package raftlog

import (
	"sync/atomic"
	"time"
)

// A lane that catches a follower up reads old entries back. Those of one log lie far apart, so once they have left
// the page cache the lane would wait for the disk at each. But the same follower needs the entries between them too,
// for its other shards. So a read has the kernel fetch the whole stretch that it falls in, and the next.
// journal/cold-reads.md has the measurements.

const (
	stretchBytes = 512 << 10
	// A stretch is fetched again after this long, since the kernel may have dropped it.
	stretchLasts = 5 * time.Second
)

// readAhead has the time at which each stretch of a segment was last fetched. No result depends on it.
type readAhead [maxSegmentBytes / stretchBytes]atomic.Int64

func (g *segment) fetchAround(offset int) {
	now, first := time.Now().UnixNano(), offset/stretchBytes
	for stretch := first; stretch < min(first+2, len(g.fetchedAt)); stretch++ {
		if at := &g.fetchedAt[stretch]; time.Duration(now-at.Load()).Abs() > stretchLasts {
			at.Store(now)
			_ = g.file.Prefetch(int64(stretch*stretchBytes), stretchBytes) // The read itself reports any failure.
		}
	}
}
