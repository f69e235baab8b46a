package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica that cannot trust its own state gives it up, and is rebuilt under its own id.
// It is closed, and opened again to recover, with an empty log and an empty space,
// as one that has forgotten everything but its term and vote. Its leader still counts on
// what it once acknowledged; the next heartbeat shows that, and forces a new term. The
// leader of that term finds the log empty, and sends a snapshot.
//
// The old space may be the shard's last copy, so it stays on disk until that snapshot is
// installed, or discard.go has shown that it is not. One record in the log names both spaces, and a crash before it undoes the rebuild.

// Rebuild makes this node's replica of a shard give up its state. It does nothing, and returns
// false, if there is no such replica, or no other voter to copy from. It must not be called from
// within a replica's own work: post it to the lane.
func (s *Set) Rebuild(shard api.ShardID, reason string) bool {
	r := s.byShard[shard]
	if r == nil || r.soleVoter() {
		return false
	}
	r.logger.Error("this replica gives up its state, and will be rebuilt from the others", "reason", reason)
	r.abdicate()
	r.markDamaged(r.knownEnd())
	r.empty(false)
	return true
}

// startAfresh makes a stale replica (rejoin/lineage.go) one whose disk is older than its first entry. Nothing that it knew is of this history.
// One that is damaged stays so, and remembers whose entries it has lost, since it may seem stale only for what it has lost.
func (r *replica) startAfresh(restarts []*wire.Restart) {
	r.logger.Error("the shard has gone on from another copy of this disk, so this replica gives up its state, and will be rebuilt from the others")
	r.forgetHistory(restarts)
}

func (r *replica) forgetHistory(restarts []*wire.Restart) {
	r.meta.Vector, r.meta.PlanAtGiveUp, r.meta.Target, r.meta.TargetIn, r.meta.Restarts = nil, nil, nil, 0, restarts
	if !r.meta.Damaged {
		r.meta.LoggedUnder = nil
	}
	r.empty(r.meta.Kind == api.Shard_BASE)
}

// empty shelves what the replica had if keep is set.
func (r *replica) empty(keep bool) {
	s, meta := r.set, r.meta
	r.save()
	r.close()
	switch {
	case keep:
		s.shelveCopy(r)
	case meta.FormerSpace == 0:
		meta.FormerSpace = meta.Space
	default:
		s.dropAfterSync(meta.Space) // No snapshot has come since the last time, so this one is empty.
	}
	meta.Space, meta.Founders = s.newSpace(), nil
	term, vote, _ := r.log.HardState()
	r.log.SetMeta(wire.Encode(meta))
	r.log.Reset(0, 0)
	r.log.SetHardState(term, vote, 0)

	s.reopen(r)
	s.Counters.Rebuilds.Add(1)
}

// foundAnew begins a shard of which no node has anything, with this replica as its only voter. The others join it as new members do.
// That is a restore of the shard's first state, so the replica then recovers as any old copy does.
func (r *replica) foundAnew() {
	if facts := r.facts(); !r.rejoin.MayFound(facts) || !r.rejoin.MayDecide(facts) {
		return
	}
	r.logger.Error("every replica of this shard is empty, and no other node has one, so it begins anew")
	r.close()
	r.markWhole()
	r.meta.Founders = &wire.Group{Voters: []*api.Member{{Replica: r.id, Node: r.set.Self}}, Index: 1}
	r.meta.Restarts, r.meta.NormalIn = nil, 0
	term, vote, _ := r.log.HardState()
	r.log.SetMeta(wire.Encode(r.meta))
	r.log.Reset(1, 1)
	r.log.SetHardState(max(term, 1), vote, 1)
	r.set.reopen(r)
}

// reopen puts a new replica, which must recover, in the place of a closed one.
func (s *Set) reopen(closed *replica) *replica {
	r := open(s, closed.log, closed.meta)
	r.unlisted = closed.unlisted
	s.byShard[r.shard], s.replicas[slices.Index(s.replicas, closed)] = r, r
	return r
}

func (r *replica) soleVoter() bool {
	voters := r.votersOf(r.rejoin.NewestGroup(r.facts()))
	return len(voters) == 1 && voters[0].Replica == r.id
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

// shelveFormerSpace keeps the records that were given up, since after a give-up the snapshot may lack some. The caller stores the meta.
func (r *replica) shelveFormerSpace() {
	if r.meta.FormerSpace == 0 || r.meta.Kind != api.Shard_BASE {
		return
	}
	space := r.set.Engine.Space(r.meta.FormerSpace)
	defer space.Close()
	if stored := space.Get(appliedKey); stored != nil {
		applied := &wire.Applied{}
		wire.MustDecode(applied, stored)
		r.logger.Error("the state that this replica gave up may have writes that its shard goes on without, so it is kept on disk")
		r.set.shelveSpace(r, r.meta.FormerSpace, applied)
		r.meta.FormerSpace = 0
	}
}

// dropFormerSpace deletes the state that was given up. The caller stores the meta, or removes the log.
func (r *replica) dropFormerSpace() {
	if r.meta.FormerSpace != 0 {
		r.set.dropAfterSync(r.meta.FormerSpace)
		r.meta.FormerSpace = 0
	}
}
