package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/drain"
)

// A write that is proposed stays in the log though its caller gives up, and all later ones queue behind it. So a leader
// refuses a client's write at once if it could not be replicated in time. Raft's own bound would not do: it drops
// proposals, which no Leader expects, and the fast path goes round it.

const (
	// The entries before a write may take half of its time, and at most this. So long an overload can outlast its cause.
	maxCommitWait = 2500 * time.Millisecond
	// No more than Raft sends at once is no queue, however long it takes.
	fewUnappliedBytes = 512 << 10
	// Lookups and heartbeats share the links, so those are kept shorter.
	maxLinkWait = time.Second
)

// refuseWrite returns nil unless the shard is written faster than it can be replicated.
func (t *term) refuseWrite(req *shard.Request) *api.Error {
	switch {
	case t.snapshots.HoldsWrites():
		return shard.Overloaded(t.Rand(), "shard %d is written faster than one of its replicas can be copied", t.r.shard)
	case t.unapplied.Bytes() > fewUnappliedBytes && t.unapplied.Wait(t) > min((req.Deadline-t.Now())/2, maxCommitWait):
		return shard.Overloaded(t.Rand(), "shard %d is written faster than it can be replicated", t.r.shard)
	case t.r.set.LinksWereFull() && !t.linksHaveRoom(req):
		return shard.Overloaded(t.Rand(), "node %d is written faster than it can send to its peers", t.r.set.Self)
	}
	return nil
}

// linksHaveRoom asks only for a majority, so that one slow or frozen follower refuses nothing.
func (t *term) linksHaveRoom(req *shard.Request) bool {
	limit := maxLinkWait
	if req.SizeVT() > drain.LargeWriteBytes {
		limit = drain.LargeWriteWait
	}
	hasRoom := func(id api.ReplicaID) bool { return t.alive(id) && t.r.set.LinkWait(t.r.nodeOf(id)) <= limit }
	return t.majority(hasRoom) || !t.majority(t.alive) // Without a majority it is about to step down, which is no overload.
}
