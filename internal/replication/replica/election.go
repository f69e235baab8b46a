package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Followers do not count ticks. They trust a leader for as long as its node is
// alive, so an idle shard costs one heartbeat a second, and a dead node's shards
// all campaign the moment that it is missed.

const (
	// The voters campaign in an agreed order, this far apart, to avoid split votes.
	stagger = 15 * time.Millisecond
	// A sick node waits for so many turns of all the voters. Its lost packets make it the first to miss a leader.
	sickRanks = 4
	// After a start the order is slower, so that the preferred leader wins even if it starts a little late.
	startDelay = 300 * time.Millisecond
	// A campaign is repeated after this long, growing up to maxCampaignWait. While terms begin and nobody wins them,
	// it grows on up to maxElectionWait, which has room for two syncs in a row on the slowest disks that count as alive.
	campaignWait    = 60 * time.Millisecond
	maxCampaignWait = time.Second
	maxElectionWait = 8 * time.Second
	// Campaigns that go unanswered because of a challenge (package rollback) are repeated this often, so that one soon follows its end.
	challengedWait = 150 * time.Millisecond
	// Where a sick voter's vote is needed, no rival can win either, and to begin again would only void its answer.
	sickVoterWait = 400 * time.Millisecond
	// A successor that is bidden again within so long has lost its last election, to voters that took it for too slow. It gets
	// twice the time at each try, or on slow machines the shard would go from one election to the next.
	rebiddenWithin                     = 30 * time.Second
	minSuccessorWait, maxSuccessorWait = 500 * time.Millisecond, 3 * time.Second
	// A leader whose node is alive is given up after this long a silence.
	leaderTimeout    = missedHeartbeats * idleHeartbeat
	missedHeartbeats = 4
	// A program of data format 5 or earlier promises its leader not to vote for this long.
	oldPromiseTime = 125 * time.Millisecond
)

type election struct {
	// The replica that leads, or 0.
	leader            api.ReplicaID
	heardAt, openedAt time.Duration
	// leaderInterval is how long the leader has said that it may be silent, if that is longer than idleHeartbeat.
	leaderInterval time.Duration
	// The last replica that wrote, and its node. A replica that is behind may know neither.
	sender     api.ReplicaID
	senderNode api.NodeID

	campaignAt time.Duration
	backoff    time.Duration
	// lackedVoters says that too few voters were up at its last campaign, so that the backoff shows nothing.
	lackedVoters bool
	// The term at this replica's last campaign, and its time.
	campaignedIn api.Term
	campaignedAt time.Duration
	// When its term last rose, and the longest that a vote has been seen to take since it last knew a leader.
	termRoseAt, voteTime time.Duration
	// level says that it has led, or that a leader has found it caught up, since it was opened.
	level bool
	// behind says that its leader's last message found it not to be.
	behind bool
	// A pre-vote that came while the leader seemed alive. Its sender may just have noticed sooner.
	heldVote *wire.RaftMessage
	heldAt   time.Duration
	// It neither campaigns nor votes before this: see keepOldPromise.
	promisedUntil time.Duration
	// The version of the shard's plan that the last leader had, if it has told this replica to take over.
	biddenUnder uint64
	// Raft is looking for where a follower's log ends, so empty appends matter in this turn.
	probing bool
	// The last hand-over that this replica has seen.
	succession succession
	// vacancy is why this replica would have won, if it did so now without a hand-over.
	vacancy cause.LeaderChange
}

type succession struct {
	to       api.ReplicaID
	term     api.Term
	at, wait time.Duration
	// Nobody campaigns before this, unless a leader is known or a node is lost meanwhile.
	until time.Duration
}

func (s *succession) note(to api.ReplicaID, term api.Term, now time.Duration) {
	if term <= s.term {
		return
	}
	var wait time.Duration
	if to == s.to && now-s.at < rebiddenWithin {
		wait = min(max(2*s.wait, minSuccessorWait), maxSuccessorWait)
	}
	*s = succession{to, term, now, wait, now + wait}
}

func (r *replica) nodeOf(id api.ReplicaID) api.NodeID {
	if id == r.sender {
		return r.senderNode
	}
	return r.member(id).GetNode()
}

func (r *replica) receiveRaft(from api.NodeID, w *wire.RaftMessage) {
	r.sender, r.senderNode = w.From, from
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.receiveVote(w)
		return
	case raftpb.MsgVoteResp:
		if w.Term == r.raftTerm() {
			r.timeVote()
		}
	case raftpb.MsgPreVoteResp:
		if r.learnOfChange(w); r.leftWithRemoved(w) {
			r.rejoin.RecoverAgain()
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.normal() || r.set.stopping {
			return
		}
		r.biddenUnder = w.Index
		r.succession.note(r.id, w.Term+1, r.set.Lane.Now())
		r.flush() // Raft ignores this while a change of the group is committed and not applied, and the last one often comes in the same frame.
		if r.holdUntilApplied(from, w) {
			return
		}
	case raftpb.MsgHeartbeat:
		r.checkMatch(w)
		fallthrough
	case raftpb.MsgApp:
		r.heardFromLeader(w)
	case raftpb.MsgHeartbeatResp:
		if w.Doubts && r.term != nil {
			r.term.heartbeatAt = r.set.Lane.Now()
		}
		if t := r.term; t == nil || t.mayProbe(w.From) && !t.awaitTurn(from, w) {
			r.stepAnswer(w)
		}
		return
	case raftpb.MsgAppResp:
		if r.term != nil {
			r.term.noteAnswer(from, w)
		}
		if t := r.term; t == nil || !t.holdAck(w) && !t.awaitTurn(from, w) {
			r.stepAnswer(w)
		}
		return
	}
	r.step(r.decode(w))
}

// heardFromLeader notes a heartbeat or an append, which may be from a leader that this replica does not know yet.
func (r *replica) heardFromLeader(w *wire.RaftMessage) {
	if r.leader == w.From {
		r.heardAt = r.set.Lane.Now()
	}
	if r.leader == w.From || w.Term >= r.raftTerm() {
		r.leaderInterval = time.Duration(w.IntervalS) * time.Second
	}
	r.level, r.behind = r.level || !w.Lagging && r.normal(), w.Lagging
}

// holdUntilApplied puts a hand-over off while a committed change of the group waits for this disk, since Raft applies only what is synced.
// A leader that abdicates cannot wait for its successor to acknowledge that.
func (r *replica) holdUntilApplied(from api.NodeID, w *wire.RaftMessage) bool {
	if len(r.syncing) == 0 || w.Term != r.raftTerm() {
		return false
	}
	if changes := r.changeEntriesAfter(r.applied.Index); len(changes) == 0 || changes[0].GetIndex() > r.raft.BasicStatus().GetCommit() {
		return false
	}
	w, vector := w.CloneVT(), r.rejoin.Hash()
	r.set.AfterSync(func() {
		if !r.closed && r.rejoin.Hash() == vector {
			r.receiveRaft(from, w)
		}
	})
	return true
}

// stepAnswer gives Raft a follower's answer to a heartbeat or to entries.
func (r *replica) stepAnswer(w *wire.RaftMessage) {
	r.probing = r.probing || w.Reject || raftpb.MessageType(w.Type) == raftpb.MsgHeartbeatResp
	r.step(r.decode(w))
}

// lagging reports whether a voter is behind its leader. A shard that has none is no better off for a wait, unless one is about to speak.
func (r *replica) lagging() bool {
	plan := r.set.View().Shard(r.shard)
	if m := membership.Find(plan.GetMembers(), r.id); r.level || r.closed || m == nil || m.Leaving || slices.Contains(plan.Joining, r.id) {
		return false
	}
	down := 0
	for _, m := range plan.Members {
		if r.set.Peer(m.Node).Down {
			down++
		}
	}
	return r.leader != 0 || 2*down < len(plan.Members) && r.set.Lane.Now() < max(r.heardAt, r.openedAt)+leaderTimeout
}

func (r *replica) receiveVote(w *wire.RaftMessage) {
	now := r.set.Lane.Now()
	preVote := raftpb.MessageType(w.Type) == raftpb.MsgPreVote
	if w.From == r.leader {
		r.leaderLost(stagger) // It has stepped down, or restarted.
	}
	if later := w.Term - 1; preVote && later > r.raftTerm() {
		// The asker is already in a later term. A leader whose own voters have all
		// been replaced meanwhile would hear of that from nobody else.
		r.enterTerm(later)
		r.flush()
	}
	if preVote && r.leader != 0 {
		r.heldVote, r.heldAt, r.pressed = w, now, true
		r.doubtLeader()
		if r.term != nil {
			r.term.heartbeatAt = now // Let the doubter hear from us.
		}
		return
	}
	if !isHandOver(w) && now < r.promisedUntil {
		return // The candidate will ask again.
	}
	if isHandOver(w) {
		r.succession.note(w.From, w.Term, now)
	}
	candidate := rejoin.Position{Term: w.LogTerm, Index: w.Index}
	if !r.rejoin.MayVoteFor(candidate) || preVote && r.outranks(candidate, now) {
		return
	}
	r.step(r.decode(w))
	if !candidate.Before(r.lastEntry()) {
		r.campaignAt = max(r.campaignAt, now+r.set.Lane.Jitter(r.backoff)) // Give it time to win.
	} else if isHandOver(w) && r.leader == 0 || preVote && (r.backoff == campaignWait || r.set.Peer(r.nodeOf(w.From)).Since > r.campaignedAt) {
		// It cannot win, and this replica can. Campaigns that failed while its node was down are no reason to wait.
		r.campaign()
	}
}

// outranks reports whether a rival's pre-vote has crossed this replica's own, and is the one to go unanswered.
// The stagger is less than a busy lane may be late. If both were granted, each would vote for itself.
func (r *replica) outranks(rival rejoin.Position, now time.Duration) bool {
	crossed := r.raft.BasicStatus().RaftState == raft.StatePreCandidate && now-r.campaignedAt < campaignWait
	return crossed && rival == r.lastEntry() && r.rank() == 0
}

// isHandOver reports whether a vote is asked for at the bidding of the last leader.
func isHandOver(vote *wire.RaftMessage) bool { return string(vote.Context) == handOverContext }

// keepOldPromise is for a replica that an older program may have run until some time. That program's leaders answer
// lookups without a round while they have their followers' promises.
func (r *replica) keepOldPromise(givenBy time.Duration) {
	if version.Lacks(r.set.View().Format, version.FollowerClocks) {
		r.promisedUntil = givenBy + oldPromiseTime
	}
}

// A replica that has applied its own removal cannot campaign. If its log is the
// longest, it also refuses those who still count it as a voter, and with the leader
// lost nobody would ever win. So a refusal names the last change of the group, and
// a candidate that has that entry takes it as committed.
func (r *replica) nameLastChange(refusal *wire.RaftMessage) {
	if term, err := r.termAt(r.applied.Group.Index); err == nil {
		refusal.Commit, refusal.LogTerm = r.applied.Group.Index, term
	}
	refusal.Voteless = membership.Find(r.voters(), r.id) == nil
}

func (r *replica) learnOfChange(refusal *wire.RaftMessage) {
	if r.leader != 0 || refusal.Commit == 0 {
		return
	}
	news := r.learnCommit(refusal.From, &wire.LogEnd{Term: refusal.LogTerm, Index: refusal.Commit})
	if news {
		r.leaderLost(stagger) // Raft now takes the sender for a leader.
	}
}

// leftWithRemoved reports whether this replica lacks a removal that only the removed voter and one that was given up
// may have logged. It has to fetch those entries, as one that recovers does, since nobody is left to send them.
func (r *replica) leftWithRemoved(refusal *wire.RaftMessage) bool {
	voters := r.voters()
	// After a tie-break, a voter that has yet to apply its promotion may have such entries too.
	lacks := refusal.Commit > r.raft.BasicStatus().GetCommit() || r.applied.Group.Unsealed
	return refusal.Voteless && r.normal() && r.leader == 0 && lacks &&
		len(voters) < len(r.applied.Group.Voting()) && membership.Find(voters, refusal.From) != nil
}

// learnCommit tells Raft that an entry is committed, if this log has it and that is news. Raft takes that only from a leader.
func (r *replica) learnCommit(from api.ReplicaID, entry *wire.LogEnd) bool {
	leader := r.leader
	r.flush() // The log must hold all that Raft does.
	term, err := r.termAt(entry.Index)
	status := r.raft.BasicStatus()
	if err != nil || term != entry.Term || entry.Index <= status.GetCommit() || r.leader != leader {
		return false
	}
	r.step(committedThrough(from, api.Term(status.GetTerm()), entry.Index))
	return true
}

func (r *replica) roleChanged(state *raft.SoftState) {
	if state.RaftState != raft.StateLeader {
		r.endTerm()
	} else if r.term == nil && !r.retiring {
		r.beginTerm()
	}
	switch {
	case state.Lead != 0:
		r.setLeader(api.ReplicaID(state.Lead))
		r.heardAt, r.heldVote = r.set.Lane.Now(), nil
		r.succession.until, r.voteTime = 0, 0
		r.vacancy = cause.ElectedLeaderLeft
		r.releaseParked()
	case r.leader != 0:
		// A newer term has begun, and its candidate is at work.
		r.setLeader(0)
		r.backoff = campaignWait
		r.campaignAt = r.set.Lane.Now() + r.set.Lane.Jitter(2*campaignWait)
	}
}

// whyElected is asked as this replica's term begins.
func (r *replica) whyElected() cause.LeaderChange {
	if r.succession.to == r.id && r.succession.term == r.raftTerm() {
		return cause.ElectedByHandOver
	}
	return r.vacancy
}

func (r *replica) peerDown(node api.NodeID) {
	r.succession.until = 0
	if r.term != nil {
		r.term.peerDown(node)
	} else if r.leader != 0 && r.nodeOf(r.leader) == node {
		r.vacancy = cause.ElectedLeaderDown
		r.leaderLost(stagger)
	}
}

// leaderLost schedules this replica's campaign by its place in the order.
func (r *replica) leaderLost(step time.Duration) {
	_ = r.raft.ForgetLeader() // It fails only in a mode that we do not use.
	r.touch()
	r.flush() // Raft reports only changes, and must see this one before the leader's next message.
	now, wait := r.set.Lane.Now(), time.Duration(r.rank())*step
	r.setLeader(0)
	r.backoff, r.campaignAt, r.lackedVoters = campaignWait, now+wait, false
	if held := r.heldVote; held != nil && now-r.heldAt < maxCampaignWait {
		r.heldVote = nil
		r.receiveVote(held)
	}
	r.after(wait, func() { r.tickFollower(r.set.Lane.Now()) })
}

// rank returns how many live voters should campaign before this one, by their leadership.Order. A sick one is last.
func (r *replica) rank() int {
	voters := r.voters()
	if r.set.Peer(r.set.Self).Sick {
		return len(voters) * sickRanks
	}
	rank := 0
	for v := range leadership.Order(r.shard, r.set.View().Shard(r.shard).GetPreferredLeader(), voters) {
		if v.Node == r.set.Self {
			break
		}
		if peer := r.set.Peer(v.Node); !peer.Down && !peer.Sick {
			rank++
		}
	}
	return rank
}

func (r *replica) tickFollower(now time.Duration) {
	switch {
	case r.term != nil:
	case r.leader == 0:
		if r.lackedVoters && r.hasMajorityUp() {
			r.lackedVoters, r.backoff, r.campaignAt = false, campaignWait, min(r.campaignAt, now+time.Duration(r.rank())*stagger)
		}
		// No request for votes, nor any answer, leaves before the sync. To begin again meanwhile would only void them.
		if now >= max(r.campaignAt, r.succession.until) && len(r.syncing) == 0 {
			r.campaign()
		}
	case r.set.Peer(r.nodeOf(r.leader)).Down:
		r.vacancy = cause.ElectedLeaderDown
		r.leaderLost(stagger)
	case now > r.leaderDueAt():
		r.vacancy = cause.ElectedLeaderSilent
		r.leaderLost(stagger)
	}
}

func (r *replica) campaign() {
	if !r.normal() || r.rejoin.RecoverIfStranded() {
		return
	}
	if from := max(r.set.CampaignFrom, r.promisedUntil, r.restsUntil()); r.set.Lane.Now() < from {
		r.campaignAt = from + time.Duration(r.rank())*startDelay
		return
	}
	longest := maxCampaignWait
	if term := r.raftTerm(); term > r.campaignedIn {
		longest, r.campaignedIn = maxElectionWait, term
	} else if r.needsChallengedVoter() {
		longest = challengedWait
	}
	wait := min(r.backoff, longest)
	if r.needsSickVoter() {
		wait = max(wait, sickVoterWait)
	}
	r.campaignAt = r.set.Lane.Now() + r.set.Lane.Jitter(wait)
	r.backoff, r.campaignedAt = min(r.backoff*3/2, longest), r.set.Lane.Now()
	r.lackedVoters = !r.hasMajorityUp()
	_ = r.raft.Campaign() // Raft ignores it for a learner.
	r.touch()
}

func (r *replica) isUp(id api.ReplicaID) bool { return !r.set.Peer(r.nodeOf(id)).Down }

func (r *replica) hasMajorityUp() bool { return r.applied.Group.IsMajority(r.voters(), r.isUp) }

// needsChallengedVoter reports whether this replica has a majority only with a voter whose node is up, and not heeded yet.
func (r *replica) needsChallengedVoter() bool {
	heeded := func(id api.ReplicaID) bool { return id == r.id || r.isUp(id) && r.set.Heeds(r.nodeOf(id), r.shard) }
	return r.set.Heeds != nil && r.hasMajorityUp() && !r.applied.Group.IsMajority(r.voters(), heeded)
}

// needsSickVoter reports whether this replica is well, and has a majority only with a voter that is sick.
func (r *replica) needsSickVoter() bool {
	up := func(id api.ReplicaID) bool { return !r.set.Peer(r.nodeOf(id)).Down }
	well := func(id api.ReplicaID) bool { return up(id) && !r.set.Peer(r.nodeOf(id)).Sick }
	group := r.applied.Group
	return well(r.id) && group.IsMajority(r.voters(), up) && !group.IsMajority(r.voters(), well)
}

// termRose is called when a new term is written to the log.
func (r *replica) termRose() {
	r.termRoseAt = r.set.Lane.Now()
	r.timeVote()
	r.set.AfterSync(r.timeVote)
}

// timeVote gives an election the time of two votes in a row, as slow as any that this replica has seen: its own sync, or
// another's answer. A backoff alone would lose about eight terms before it had grown to suit a very slow disk.
func (r *replica) timeVote() {
	if r.leader != 0 {
		return
	}
	now := r.set.Lane.Now()
	if r.voteTime = min(max(r.voteTime, now-r.termRoseAt), maxElectionWait/2); r.voteTime > campaignWait {
		r.campaignAt = max(r.campaignAt, now+r.voteTime+r.set.Lane.Jitter(r.voteTime))
	}
}

// stepDown makes a leader a follower in the same term.
func (r *replica) stepDown(why cause.LeaderChange) {
	r.step(quorumCheck())
	r.step(quorumCheck())
	if r.raft.BasicStatus().RaftState != raft.StateLeader {
		r.set.Lane.Causes().Change(why)
		r.endTerm()
	}
}

// enterTerm makes this replica a follower in a later term, with no leader.
func (r *replica) enterTerm(term api.Term) { r.step(laterTerm(term)) }
