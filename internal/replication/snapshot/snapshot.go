// Package snapshot copies a shard's state to a replica that is too far behind to be sent the log.
//
// A snapshot is a replica's whole space, sent one chunk at a time. The Receiver fills a new space
// and flushes it. Only then does Raft hear of the snapshot, and one record in the log switches the
// replica to that space. A crash before that record leaves an orphan, which the next start deletes.
//
// It promises that a space which was not received whole never passes for a state, and that the entries
// after a snapshot are kept for its follower even if the node's log drops them meanwhile.
//
//	send.go     the leader's side
//	receive.go  the follower's side
//	catchup.go  the entries that follow a snapshot
package snapshot

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

const (
	maxTransfers = 2 // for each lane
	// Either side gives up after this long without a word. The last chunk's answer waits for a flush.
	chunkTimeout = 10 * time.Second
)

// Site is what the senders and receivers of one lane share.
type Site struct {
	Lane   *sched.Lane
	Engine kv.Engine
	// ChunkBytes is the size of a snapshot's pieces.
	ChunkBytes int
	// PositionKey holds a state's position in the log. A space without it is not a state.
	PositionKey []byte
	// NewSpace names an unused space. DropSpace deletes one, once the log durably does not name it.
	NewSpace  func() uint64
	DropSpace func(id uint64)
	// HasRoom reports whether the disk may take another chunk.
	HasRoom func() bool

	transfers int
}

// Busy reports whether the lane sends as many snapshots as it may.
func (s *Site) Busy() bool { return s.transfers >= maxTransfers }
