// Package snapshot copies a shard's state to a replica that is too far behind to be sent the log.
//
// A snapshot is a replica's whole space, sent in order as a stream of chunks. The Receiver fills a new space
// and flushes it. Only then does Raft hear of the snapshot, and one record in the log switches the
// replica to that space. After a crash before that record, the next start goes on with that space.
//
// A transfer may break off, say by an election. The receiver keeps what it has, and the next sender begins by
// sending only digests of small blocks of its own state, and then the blocks that differ. So the result is exactly the
// last sender's state, whoever sent the rest and however old that was. journal/storage/rebuild.md compares this with other ways to resume.
//
// It promises that a space which was not received whole never passes for a state, and that the entries
// after a snapshot are kept for its follower even if the node's log drops them meanwhile.
//
//	send.go     the leader's side
//	receive.go  the follower's side
//	block.go    reading, comparing and writing a range of keys
//	catchup.go  the entries that follow a snapshot
//	pace.go     slowing a shard's writes for a follower that they outrun
package snapshot

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

const (
	// A lane sends the first number of snapshots at a time. Those may be to a very slow node, so a node
	// that is getting none may have one besides, up to the second number in all.
	usualTransfers, maxTransfers = 2, 4
	// A lane's transfers together have so many chunks on their way at most, and fewer once one has queued for maxQueueing.
	window      = 4
	maxQueueing = 25 * time.Millisecond
	// Either side ends a transfer after this long a silence.
	chunkTimeout = 10 * time.Second
	// A shard that lacks a replica is more urgent than a build. So its disk work rests only once the lane's standing delay passes
	// this, which is still below where writes are refused. It rests maxRest times as long as it works at most, for it must outrun the shard's writes.
	tolerableDelay = time.Millisecond
	maxRest        = 3
)

// Site is what the senders and receivers of one lane share.
type Site struct {
	Lane   *sched.Lane
	Engine kv.Engine
	// ChunkBytes is the size of a snapshot's pieces, and those of one transfer begin at least ChunkGap apart.
	ChunkBytes int
	ChunkGap   time.Duration
	// PositionKey holds a state's position in the log. A space without it is not a state.
	PositionKey []byte
	// NewSpace names an unused space. DropSpace deletes one, once the log durably does not name it.
	NewSpace  func() uint64
	DropSpace func(id uint64)
	// HasRoom reports whether the disk may take another chunk.
	HasRoom func() bool

	transfers     []api.NodeID // where each goes
	reads, writes line
}

// Busy reports whether the lane sends as many snapshots as it may.
func (s *Site) Busy() bool { return len(s.transfers) >= maxTransfers }

// BusyFor reports whether a snapshot for a node must wait.
func (s *Site) BusyFor(node api.NodeID) bool {
	return s.Busy() || len(s.transfers) >= usualTransfers && slices.Contains(s.transfers, node)
}

// line is disk work that is done one piece at a time, so that a rebuild of many shards takes one core for
// each lane, and not all that there are. A transfer has one piece in it at most. The first is under way.
type line []piece

type piece struct{ work, done func() }

// offload runs work off the lane when its turn comes, and then done on it.
func (s *Site) offload(l *line, work, done func()) {
	if *l = append(*l, piece{work, done}); len(*l) == 1 {
		s.startFirst(l)
	}
}

func (s *Site) startFirst(l *line) {
	first, began := (*l)[0], s.Lane.Now()
	next := func() {
		if *l = slices.Delete(*l, 0, 1); len(*l) > 0 {
			s.startFirst(l)
		}
	}
	s.Lane.Offload(first.work, func() {
		excess := min(float64(s.Lane.StandingDelay()-tolerableDelay)/float64(tolerableDelay), maxRest)
		rest := min(time.Duration(float64(s.Lane.Now()-began)*excess), chunkTimeout/100)
		if first.done(); rest > 0 {
			s.Lane.After(rest, next)
		} else {
			next()
		}
	})
}
