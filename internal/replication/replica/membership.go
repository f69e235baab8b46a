package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog says where a shard's replicas should be, and the shard's leader
// gets them there one step at a time: add a learner, promote it once it has
// caught up, then remove the voter that is leaving. Each step logs the version
// of the plan that it followed, so a later leader with an older copy of the
// catalog cannot bring a removed replica back.

const (
	// A replica is caught up if it is within so many entries of the leader.
	caughtUpEntries = 32
	// On a busy shard that comes and goes, so it is reported healthy for a while after.
	healthyFor = time.Second
	// A node gets leadership back once it has been up for this long.
	settleTime    = 2 * time.Second
	handBackSteps = 19

	unsealed = math.MaxUint64
)

func groupChange(e *raftpb.Entry) (*raftpb.ConfChange, *wire.GroupChange) {
	cc, change := &raftpb.ConfChange{}, &wire.GroupChange{}
	if err := proto.Unmarshal(e.Data, cc); err != nil {
		panic(err)
	}
	wire.MustDecode(change, cc.Context)
	return cc, change
}

func (r *replica) applyGroupChange(e *raftpb.Entry) {
	cc, change := groupChange(e)
	without := func(members []*api.Member) []*api.Member {
		return slices.DeleteFunc(slices.Clone(members), func(m *api.Member) bool { return m.Replica == change.Member.Replica })
	}
	old := r.applied.Group
	group := &wire.Group{Voters: without(old.Voters), Learners: without(old.Learners), Index: e.GetIndex(), PlacementVersion: change.PlacementVersion}
	switch cc.GetType() {
	case raftpb.ConfChangeAddNode:
		group.Voters = append(group.Voters, change.Member)
	case raftpb.ConfChangeAddLearnerNode:
		group.Learners = append(group.Learners, change.Member)
	case raftpb.ConfChangeRemoveNode:
		group.Removed = memberOf(old.Voters, change.Member.Replica)
	}
	r.applied.Group = group
	if !r.rejoin.IsGivenUp(change.Member.Replica) && len(r.voters()) > 0 {
		r.raft.ApplyConfChange(cc)
	}
	r.probing = true
	if r.term != nil {
		r.term.changing, r.term.sealedAt = false, unsealed
	}
}

// changesAfter returns whom the entries after an index make voters, and whom they remove.
func (r *replica) changesAfter(index uint64) (changes rejoin.Changes) {
	for _, e := range r.changeEntriesAfter(index) {
		switch cc, change := groupChange(e); cc.GetType() {
		case raftpb.ConfChangeAddNode:
			changes.Promoted = append(changes.Promoted, change)
		case raftpb.ConfChangeRemoveNode:
			changes.Removed = append(changes.Removed, change.Member.Replica)
		}
	}
	return changes
}

func (r *replica) changeEntriesAfter(index uint64) (changes []*raftpb.Entry) {
	for next := index + 1; next <= r.log.LastIndex(); {
		entries, err := r.log.Entries(next, r.log.LastIndex()+1, 1<<20)
		if err != nil {
			r.set.Fatal(err)
		}
		for _, e := range entries {
			if e.GetType() == raftpb.EntryConfChange {
				changes = append(changes, e)
			}
		}
		next += uint64(len(entries))
	}
	return changes
}

// move takes the next step towards what the catalog wants, if there is one.
func (t *term) move(now time.Duration) {
	r := t.r
	t.seal()
	plan, group := t.View().Shard(r.shard), r.applied.Group
	if r.set.stopping {
		t.handOver(now, t.successor(plan))
	}
	if plan == nil || plan.Version < group.PlacementVersion || t.changing || r.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	for _, m := range plan.Members {
		voter, learner := memberOf(group.Voters, m.Replica) != nil, memberOf(group.Learners, m.Replica) != nil
		switch {
		case !m.Leaving && !voter && !learner:
			t.change(raftpb.ConfChangeAddLearnerNode, m, plan)
		case !m.Leaving && learner && t.caughtUp(m.Replica):
			t.change(raftpb.ConfChangeAddNode, m, plan)
		case !m.Leaving, voter && !r.rejoin.IsGivenUp(m.Replica) && !t.canSpare(m, plan):
			continue
		case m.Replica == r.id:
			t.handOver(now, t.successor(plan))
			continue
		case voter || learner || group.PlacementVersion < plan.Version:
			// Removing one that was never added fences it for good.
			t.change(raftpb.ConfChangeRemoveNode, m, plan)
		default:
			continue
		}
		return
	}
	// A new leader would have to begin a snapshot again.
	if next := t.successor(plan); next != nil && next.Node == plan.PreferredLeader && t.settled(next.Node, now) && len(t.transfers) == 0 {
		t.handOver(now, next)
	}
}

// settled reports whether a node may have leadership back. This shard's log is no
// guide: a node that has just returned is busy applying all its shards' logs.
// They go back in steps, since a new leader starts with cold caches.
func (t *term) settled(node uint32, now time.Duration) bool {
	peer := t.r.set.Peer(node)
	return !peer.Behind && now-peer.Since >= settleTime+time.Duration(t.r.shard%handBackSteps)*shard.TickInterval
}

// seal logs an empty entry after a change is applied. Whoever syncs that entry
// also syncs that the change is committed. Until a majority has, a removed replica
// must stay: if this leader were lost, the others would still need its vote.
func (t *term) seal() {
	if r := t.r; t.sealedAt == unsealed && r.raft.Propose(nil) == nil {
		r.touch()
		r.flush()
		t.sealedAt = r.log.LastIndex()
	}
}

func (t *term) change(kind raftpb.ConfChangeType, m *api.Member, plan *api.Shard) {
	context := wire.Encode(&wire.GroupChange{Member: m, PlacementVersion: plan.Version})
	t.changing = t.r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &m.Replica, Context: context}) == nil
	t.r.touch()
}

func (t *term) caughtUp(id uint64) bool {
	f := t.follower(id)
	return id == t.r.id || t.alive(id) && f.State == tracker.StateReplicate && f.Match > 0 && f.Match+caughtUpEntries >= t.r.applied.Index
}

// canSpare reports whether enough voters, and a healthy majority of them, would be left without m.
func (t *term) canSpare(m *api.Member, plan *api.Shard) bool {
	staying, left, healthy := 0, 0, 0
	for _, p := range plan.Members {
		if !p.Leaving {
			staying++
		}
	}
	for _, v := range t.r.voters() {
		if v.Replica != m.Replica {
			left++
			if t.caughtUp(v.Replica) {
				healthy++
			} else if t.caughtUp(m.Replica) && memberOf(plan.Members, v.Replica).GetLeaving() {
				return false // Of two that are leaving, the sick one goes first.
			}
		}
	}
	least := plan.WantedReplicas()
	if least == api.DefaultReplicas {
		least = min(least, len(plan.Founders)) // The cluster may have no more nodes. One that is asked for five has them.
	}
	return left >= max(staying, least) && healthy > left/2
}

// successor returns the voter best fit to lead in this one's place, or nil.
func (t *term) successor(plan *api.Shard) (best *api.Member) {
	voters := t.r.applied.Group.Voters
	for i := range voters {
		v := voters[(i+int(t.r.shard))%len(voters)]
		fit := v.Replica != t.r.id && t.caughtUp(v.Replica) && !t.r.set.Peer(v.Node).Stopping && !memberOf(plan.GetMembers(), v.Replica).GetLeaving()
		if fit && (best == nil || v.Node == plan.GetPreferredLeader()) {
			best = v
		}
	}
	return best
}

func (t *term) handOver(now time.Duration, to *api.Member) {
	if to != nil && now >= t.handOverAt {
		// Writes wait while it is under way, so a failing one is not repeated at once.
		t.handOverAt = now + t.r.set.Lane.Jitter(settleTime)
		t.r.raft.TransferLeader(to.Replica)
		t.r.probing = true
		t.r.touch()
	}
}

func (r *replica) report() *wire.Report {
	if !r.normal() {
		return r.reportWaiting()
	}
	t := r.term
	if t == nil || t.leader == nil {
		return nil
	}
	report, group := &wire.Report{Shard: r.shard, Term: t.number, Consistency: r.applied.Consistency}, r.applied.Group
	for _, v := range group.Voters {
		if t.caughtUp(v.Replica) || t.alive(v.Replica) && t.Now() < t.follower(v.Replica).healthyUntil {
			report.HealthyReplicas++
		}
	}
	if plan := t.View().Shard(r.shard); plan != nil && plan.Version >= group.PlacementVersion && r.applied.Index >= t.sealedAt {
		settled := len(group.Learners) == 0
		for _, m := range plan.Members {
			voter := memberOf(group.Voters, m.Replica) != nil
			settled = settled && voter != m.Leaving
			if m.Leaving && !voter && memberOf(group.Learners, m.Replica) == nil && group.PlacementVersion == plan.Version {
				report.Removed = append(report.Removed, m.Replica)
			}
		}
		if settled && (len(report.Removed) > 0 || len(plan.Members) == len(group.Voters)) {
			report.SettledVersion = plan.Version
		}
	}
	for _, m := range t.View().Shard(r.shard).GetMembers() {
		if r.rejoin.IsGivenUp(m.Replica) && !m.GivenUp {
			report.GivenUp = append(report.GivenUp, m.Replica)
		}
	}
	t.leader.Report(report)
	return report
}
