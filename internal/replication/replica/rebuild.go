package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/mend"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica that cannot trust its own state gives it up, and is rebuilt under its own id.
// It is closed, and opened again to recover, with an empty log and an empty space,
// as one that has forgotten everything but its term and vote. Its leader still counts on
// what it once acknowledged; the next heartbeat shows that, and forces a new term. The
// leader of that term finds the log empty, and sends a snapshot.
//
// The old space may be the shard's last copy, so it stays on disk until that snapshot is
// installed, or discard.go has shown that it is not. One record in the log names both spaces, and a crash before it
// undoes the rebuild.

// Rebuild makes this node's replica of a shard give up its state. It does nothing, and returns
// false, if there is no such replica, or no other voter to copy from. It must not be called from
// within a replica's own work: post it to the lane.
func (s *Set) Rebuild(shard api.ShardID, reason string) bool {
	r := s.byShard[shard]
	if r == nil || r.rejoin.SoleVoter() {
		return false
	}
	r.logger.Error("this replica gives up its state, and will be rebuilt from the others", "reason", reason)
	r.abdicate()
	r.meta.MarkDamaged(mend.KnownEnd(r.log))
	r.empty(false)
	return true
}

// empty shelves what the replica had if keep is set.
func (r *replica) empty(keep bool) {
	s, meta := r.set, r.meta
	if keep {
		r.finishReplay()
	}
	r.save()
	r.close()
	switch {
	case keep:
		s.shelf.addCopy(r)
	case meta.FormerSpace == 0:
		meta.FormerSpace = meta.Space
	default:
		s.dropAfterSync(meta.Space) // No snapshot has come since the last time, so this one is empty.
	}
	meta.Space, meta.Founders = s.newSpace(), nil
	term, vote, _ := r.log.HardState()
	meta.Store()
	r.log.Reset(0, 0)
	r.log.SetHardState(term, vote, 0)

	s.reopen(r)
	s.Counters.Rebuilds.Add(1)
}

// foundAnew makes this replica the only voter of an empty shard.
func (r *replica) foundAnew() {
	r.close()
	r.meta.Founders = &wire.Group{Voters: []*api.Member{{Replica: r.id, Node: r.set.Self}}, Index: 1}
	term, vote, _ := r.log.HardState()
	r.meta.Store()
	r.log.Reset(1, 1)
	r.log.SetHardState(max(term, 1), vote, 1)
	r.set.reopen(r)
}

// reopen puts a new replica, which must recover, in the place of a closed one.
func (s *Set) reopen(closed *replica) *replica {
	r := open(s, closed.log, closed.meta)
	r.rejoin.SetUnlisted(closed.rejoin.Unlisted())
	s.byShard[r.shard], s.replicas[slices.Index(s.replicas, closed)] = r, r
	return r
}

// abdicate has a follower campaign at once. Followers trust a leader whose node is alive for seconds.
func (r *replica) abdicate() {
	if r.term == nil {
		return
	}
	if next := r.term.membership().Successor(); next != nil {
		r.sendRaft(campaignNow(r.id, next.Replica, r.term.number))
	}
}

// dropFormerSpace deletes the state that was given up. The caller stores the meta, or removes the log.
func (r *replica) dropFormerSpace() {
	if r.meta.FormerSpace != 0 {
		r.set.dropAfterSync(r.meta.FormerSpace)
		r.meta.FormerSpace = 0
	}
}
