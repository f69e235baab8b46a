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
//	read.go     cutting its state into chunks
//	receive.go  the follower's side
//	block.go    comparing and writing a range of keys
//	catchup.go  the entries that follow a snapshot
//	pace.go     slowing a shard's writes for a follower that they outrun
package snapshot

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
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
)

// Site is what the senders and receivers of one lane share.
type Site struct {
	Lane   *sched.Lane
	Engine kv.Engine
	// ChunkBytes is the size of a snapshot's pieces, and those of one transfer begin at least ChunkGap apart.
	ChunkBytes int
	ChunkGap   time.Duration
	// The lane's transfers together read ReadBytes at a time, or a few chunks if that is more. Each may use so many goroutines.
	ReadBytes, Readers int
	// PositionKey holds a state's position in the log. A space without it is not a state.
	PositionKey []byte
	// NewSpace names an unused space. DropSpace deletes one, once the log durably does not name it.
	NewSpace  func() uint64
	DropSpace func(id uint64)
	// HasRoom reports whether the disk may take another chunk.
	HasRoom func() bool

	transfers []api.NodeID // where each goes
}

// Busy reports whether the lane sends as many snapshots as it may.
func (s *Site) Busy() bool { return len(s.transfers) >= maxTransfers }

// BusyFor reports whether a snapshot for a node must wait.
func (s *Site) BusyFor(node api.NodeID) bool {
	return s.Busy() || len(s.transfers) >= usualTransfers && slices.Contains(s.transfers, node)
}

// A lane does its disk work for snapshots one piece at a time in each direction, so that a rebuild of many shards takes
// a few cores for each lane, and not all that there are. A transfer has one piece queued at most.
const sending, receiving = 1, 2

// offload runs work off the lane when its turn comes, and then done on it.
func (s *Site) offload(direction uint64, work, done func()) {
	t0 := time.Now()
	s.Lane.Schedule(cause.Replication, direction, nil, func(finish func()) {
		t1 := time.Now()
		var t2, t3 time.Time
		s.Lane.Offload(func() { t2 = time.Now(); work(); t3 = time.Now() }, func() {
			Note(fmt.Sprint("queue", direction), t1.Sub(t0))
			Note(fmt.Sprint("wake", direction), t2.Sub(t1))
			Note(fmt.Sprint("work", direction), t3.Sub(t2))
			Note(fmt.Sprint("back", direction), time.Since(t3))
			finish()
			done()
		})
	})
}

var noted struct {
	sync.Mutex
	sum map[string][2]int64
	at  time.Time
}

func Note(what string, d time.Duration) {
	noted.Lock()
	defer noted.Unlock()
	if time.Since(noted.at) > 2*time.Second {
		fmt.Fprintln(os.Stderr, "COPY", noted.sum)
		noted.sum, noted.at = map[string][2]int64{}, time.Now()
	}
	v := noted.sum[what]
	noted.sum[what] = [2]int64{v[0] + 1, v[1] + d.Microseconds()}
}
