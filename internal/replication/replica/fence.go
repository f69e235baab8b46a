package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Raft knows nothing of incarnations and give-ups (package rejoin). This file keeps it from counting a replica
// that has been fenced or given up, or an acknowledgement that a restored disk has forgotten.

// heeds reports whether a message is for this replica, and comes from one that has the same crash vector.
func (r *replica) heeds(from api.NodeID, hash uint64, sender, recipient api.ReplicaID) bool {
	return recipient == r.id && r.rejoin.Heeds(from, sender, hash)
}

// discount drops what the earlier incarnations of some replicas have said.
func (r *replica) discount(fenced []api.ReplicaID) {
	switch role := r.raft.BasicStatus().RaftState; {
	case r.term != nil && r.term.forget(fenced):
	case role == raft.StateLeader, role == raft.StateCandidate:
		r.enterTerm(r.raftTerm() + 1) // Raft has no other way to forget a vote or an acknowledgement.
	case slices.Contains(fenced, r.leader):
		r.leaderLost(stagger)
	}
}

func (e env) MayHaveForgotten(since []*wire.Incarnation) bool {
	return e.r.rejoin.MayHaveForgotten(since, e.r.applied.Group)
}

func (t *term) CrashVector() []*wire.Incarnation { return t.r.rejoin.Vector() }

// MajorityGivenUp does not count a demoted voter, which was in no majority.
func (t *term) MajorityGivenUp() bool {
	return t.r.applied.Group.IsMajority(t.r.applied.Group.Voting(), t.r.rejoin.IsGivenUp)
}

// forget drops what fenced followers have said, and reports whether the term can go on. It cannot if Raft has counted
// some of that towards a commit that is still to come. Nor can it if they may have elected another leader and forgotten
// that, since what this leader knows of leases and marks is then out of date.
func (t *term) forget(fenced []api.ReplicaID) bool {
	if t.MayHaveForgotten(t.vector) {
		return false
	}
	if vector := t.CrashVector(); t.leader != nil {
		t.afterRound(func() { t.vector = vector })
	}
	status := t.r.raft.Status() // This leaves the fast path, which may add to the held acknowledgements.
	t.heldAcks = slices.DeleteFunc(t.heldAcks, func(ack *wire.RaftMessage) bool { return slices.Contains(fenced, ack.From) })
	for _, id := range fenced {
		t.follower(id).confirmed, t.follower(id).answer = 0, nil
		if status.Progress[uint64(id)].Match > status.GetCommit() {
			return false
		}
	}
	return true
}

// voters returns those that count towards a majority.
func (r *replica) voters() []*api.Member { return r.rejoin.VotersOf(r.applied.Group) }

// checkMatch guards against a leader that remembers an acknowledgement which
// this replica has forgotten. Raft would commit entries that are not there, and
// the leader never lowers its count. Only a new term resets it, so force one.
func (r *replica) checkMatch(heartbeat *wire.RaftMessage) {
	if heartbeat.Index <= r.applied.Index {
		return
	}
	term, err := r.termAt(heartbeat.Index)
	if err == nil && term == heartbeat.LogTerm {
		return
	}
	heartbeat.Commit = 0
	lost := err != nil || heartbeat.LogTerm != 0 // The leader may no longer know the entry's term.
	if lost && heartbeat.Term >= r.raftTerm() {
		r.logger.Warn("this disk lacks entries that it once acknowledged; catching up")
		r.enterTerm(heartbeat.Term + 1)
	}
}

// confState shows Raft a group, without the replicas that were given up.
func (r *replica) confState(g *wire.Group) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	voters := r.rejoin.VotersOf(g)
	for _, m := range voters {
		state.Voters = append(state.Voters, uint64(m.Replica))
	}
	if g.Joint() && len(voters) == len(g.Voters) {
		state.VotersOutgoing = slices.DeleteFunc(slices.Clone(state.Voters), func(id uint64) bool { return id == uint64(g.Incoming) })
		state.Voters = slices.DeleteFunc(state.Voters, func(id uint64) bool { return id == uint64(g.Outgoing) })
	}
	if len(state.Voters) == 0 {
		return state // Raft takes no group of learners alone.
	}
	for _, m := range r.rejoin.WithoutGivenUp(slices.Concat(g.GetVoters(), g.GetLearners())) {
		if membership.Find(voters, m.Replica) == nil {
			state.Learners = append(state.Learners, uint64(m.Replica))
		}
	}
	return state
}
