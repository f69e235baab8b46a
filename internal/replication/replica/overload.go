package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/drain"
	"github.com/ledgerline/ledgerline/internal/wire"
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
	// While the links are busy, a lane takes no more large transactions than it can finish in this time.
	maxTransactWait = time.Second
)

// bringsWrites reports whether a request would add a client's writes to the log. The first step of a transaction does,
// and its home aborts when that is refused. Later steps and resolutions finish work that has been taken, and always pass.
func bringsWrites(req *wire.Request) bool {
	switch op := req.Op.(type) {
	case *wire.Request_Write, *wire.Request_Transact, *wire.Request_BulkWrite:
		return true
	case *wire.Request_TxnStep:
		return len(op.TxnStep.GetParts()) > 0 && op.TxnStep.Parts[0].Write != nil && !op.TxnStep.OnlyChecks
	}
	return false
}

// refuseWrite returns nil unless the shard is written faster than it can be replicated.
func (t *term) refuseWrite(req *shard.Request) *api.Error {
	switch {
	case t.snapshots.HoldsWrites():
		return shard.Overloaded(t, req.Class(), cause.SnapshotBehind, "shard %d is written faster than one of its replicas can be copied", t.r.shard)
	case t.unapplied.Bytes() > fewUnappliedBytes && t.unapplied.Wait(t) > min((req.Deadline-t.Now())/2, maxCommitWait):
		return shard.Overloaded(t, req.Class(), cause.FollowersBehind, "shard %d is written faster than it can be replicated", t.r.shard)
	case t.r.set.LinksWereFull() && !t.linksHaveRoom(req):
		return shard.Overloaded(t, req.Class(), cause.LinkFull, "node %d is written faster than it can send to its peers", t.r.set.Self)
	case req.GetTransact() != nil && t.r.set.LinksWereFull() && t.r.set.transacting.Wait(t) > maxTransactWait && isLarge(req):
		return shard.Overloaded(t, req.Class(), cause.LinkTransactions, "node %d is sent transactions faster than its links can carry them", t.r.set.Self)
	}
	return nil
}

func isLarge(req *shard.Request) bool { return req.SizeVT() > drain.LargeWriteBytes }

// countTransaction follows a large transaction until it is answered. Its bytes reach the links round by round, long
// after it was taken, so the links alone would show too late that too many are under way.
func (s *Set) countTransaction(req *shard.Request) {
	if req.GetTransact() != nil && s.LinksWereFull() && isLarge(req) && !req.Answered() {
		bytes := req.SizeVT()
		s.transacting.Add(bytes, s.Lane)
		req.BeforeAnswer(func() { s.transacting.Remove(bytes, s.Lane) })
	}
}

// linksHaveRoom asks only for a majority, so that one slow or frozen follower refuses nothing.
func (t *term) linksHaveRoom(req *shard.Request) bool {
	limit := maxLinkWait
	if isLarge(req) {
		limit = drain.LargeWriteWait
	}
	hasRoom := func(id api.ReplicaID) bool { return t.alive(id) && t.r.set.LinkWait(t.r.nodeOf(id)) <= limit }
	return t.majority(hasRoom) || !t.majority(t.alive) // Without a majority it is about to step down, which is no overload.
}
