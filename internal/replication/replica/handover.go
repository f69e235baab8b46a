package replica

import (
	"iter"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// Package leadership decides who should lead. This file tells it what the leaders know, and begins every hand-over.
// Only a leader that is too slow even for that is replaced by its followers.

const (
	// Writes wait while a hand-over is under way, so a failing one is not repeated for this long.
	handOverPause = 2 * time.Second
	// A leader waits so long for the plan that its predecessor had, which a restore of the catalog may have lost.
	awaitPlanFor = 30 * time.Second
)

// steering is a lane's part in that.
type steering struct {
	policy leadership.Lane
	// candidates is scratch.
	candidates []leadership.Voter
}

// Steer takes those signs of this tick that only the host knows, adds the rest, and returns what to tell the peers.
// It must precede Tick.
func (s *Set) Steer(signs leadership.Signs) leadership.Room {
	now := s.Lane.Now()
	signs.Working, signs.Replicas = s.Lane.Load(), len(s.replicas)
	signs.Sick, signs.PeerSick = s.Peer(s.Self).Sick, s.PeerSick()
	for _, r := range s.awake {
		if t := r.term; t != nil && !r.closed {
			t.load.recent.Tick(now)
			signs.Load, signs.Busiest = signs.Load+t.load.recent.Load(), max(signs.Busiest, t.load.recent.Load())
		}
	}
	s.policy.Tick(signs, now)
	return s.policy.Room()
}

// steer hands over to one of some successors, if the policy says so. It reports true if there is no reason to, and will
// be none until the view, a node's health or the shard's load changes.
func (t *term) steer(now time.Duration, s leadership.Shard, successors iter.Seq[*api.Member]) (placed bool) {
	r, set := t.r, t.r.set
	s.ID, s.Load, s.Waited, s.Sick = r.shard, t.load.recent.Load(), &t.waitedToReturn, r.shunsSickNode(now)
	switch {
	case set.stopping:
		s.Leave, s.MustLeave = cause.HandOverStopping, true
	case t.goesOnWithout(set.Self):
		s.Leave, s.MustLeave = cause.HandOverDiskFull, true
	}
	plan := t.View().Shard(r.shard)
	if !s.MustLeave && !s.Sick && plan.GetPreferredLeader() == set.Self && !set.policy.Late() {
		return true
	}
	// An operator may have chosen the leader of a shard in dispute. A new leader would have to compare all of a snapshot that has been sent.
	s.Pinned = s.Pinned || !t.load.recent.Known() || r.applied.Consistency.GetNoMajority() || !t.snapshots.Idle()
	if leader, may := t.leader.(shard.Pinner); may && leader.Pinned() {
		s.Pinned = true
	}
	s.Voters, placed = set.candidates[:0], true
	for v := range successors {
		voter := leadership.Voter{Member: v, Room: set.RoomAt(v.Node, r.shard), Preferred: t.prefers(plan, v.Node, now)}
		if peer := set.Peer(v.Node); !peer.Unready {
			voter.ReadyFor = now - peer.Since
		}
		s.Voters = append(s.Voters, voter)
		placed = placed && !s.MustLeave && !s.Sick && v.Node != plan.GetPreferredLeader()
	}
	set.candidates = s.Voters
	if now >= t.handOverAt && r.raft.Transferee() == 0 {
		to, why := set.policy.Choose(s, now)
		t.handOver(now, to, why)
	}
	return placed
}

// prefers reports whether a plan wants a node to lead, and is no older than the one by which this replica was handed
// the lead. Two leaders whose views differ would otherwise pass the shard to and fro until they agree.
func (t *term) prefers(plan *api.Shard, node api.NodeID, now time.Duration) bool {
	return plan.GetPreferredLeader() == node && (plan.Version >= t.handedUnder || now-t.beganAt >= awaitPlanFor)
}

// yieldIfSick is for a term that has yet to apply its first entry. A node with a very slow disk can win an election,
// and would then hold a healthy majority up until its next sync. No follower counts as caught up yet, since their
// acknowledgements are held. But those show who has the whole log.
func (t *term) yieldIfSick(now time.Duration) {
	if !t.r.shunsSickNode(now) {
		return
	}
	var successors []*api.Member
	for _, ack := range t.heldAcks {
		if v := membership.Find(t.r.voters(), ack.From); v != nil && t.WantsToLead(v.Node) {
			successors = append(successors, v)
		}
	}
	t.steer(now, leadership.Shard{Pinned: true}, slices.Values(successors))
}

func (t *term) handOver(now time.Duration, to *api.Member, why cause.LeaderChange) {
	if to != nil && now >= t.handOverAt {
		t.Causes().Change(why)
		t.handOverAt = now + t.r.set.Lane.Jitter(handOverPause)
		t.r.raft.TransferLeader(uint64(to.Replica))
		t.releaseAcks()
		t.r.probing = true
		t.r.touch()
	}
}

// TakeOverFrom has the shards in use that a swamped node leads elect their next leaders at once. That fails the writes
// that are under way, whose callers try again, so a node that is able to hands over instead. It still does what is left.
func (s *Set) TakeOverFrom(node api.NodeID) {
	self := s.Peer(s.Self)
	if s.stopping || self.Sick || self.Disk != api.Disk_OK || s.policy.Room().Load != leadership.Unlimited || s.hasMany() {
		return
	}
	for _, r := range s.awake {
		if !r.closed && r.term == nil && r.leader != 0 && r.nodeOf(r.leader) == node && r.mayTakeOver() {
			r.vacancy = cause.ElectedLeaderSick
			r.step(campaignNow(r.leader, r.id, r.raftTerm()))
		}
	}
}

// mayTakeOver reports whether this follower is the next to lead, and can win without its leader's vote.
func (r *replica) mayTakeOver() bool {
	well := func(id api.ReplicaID) bool {
		peer := r.set.Peer(r.nodeOf(id))
		return !peer.Down && !peer.Sick
	}
	return r.normal() && !r.behind && r.set.Lane.Now() >= r.promisedUntil && r.rank() == 0 && r.applied.Group.IsMajority(r.voters(), well) &&
		len(r.changeEntriesAfter(r.applied.Index)) == 0 // Raft lets no replica campaign before it has applied a change of the group.
}
