package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Package membership decides the steps of a move. This file carries them out through Raft, and reports how far they have got.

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

// raftChanges has the library's name for each change.
var raftChanges = []raftpb.ConfChangeType{
	membership.None:       raftpb.ConfChangeUpdateNode,
	membership.AddLearner: raftpb.ConfChangeAddLearnerNode,
	membership.Promote:    raftpb.ConfChangeAddNode,
	membership.Remove:     raftpb.ConfChangeRemoveNode,
}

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
	r.applied.Group = membership.After(r.applied.Group, membership.Change(slices.Index(raftChanges, cc.GetType())), change, e.GetIndex())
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

func (t *term) membership() membership.Facts {
	return membership.Facts{Shard: t.r.shard, Leader: t.r.id, Group: t.r.applied.Group, Plan: t.View().Shard(t.r.shard), Health: t}
}

// A term is its own membership.Health.

func (t *term) GivenUp(id api.ReplicaID) bool { return t.r.rejoin.IsGivenUp(id) }

func (t *term) WantsToLead(node api.NodeID) bool {
	peer := t.r.set.Peer(node)
	return !peer.Stopping && !peer.Sick && !t.goesOnWithout(node)
}

func (t *term) CaughtUp(id api.ReplicaID) bool {
	f := t.follower(id)
	return id == t.r.id || t.takesEntries(id) && f.State == tracker.StateReplicate && f.Match > 0 && f.Match+caughtUpEntries >= t.r.applied.Index
}

// move takes the next step towards what the catalog wants, if there is one.
func (t *term) move(now time.Duration) {
	t.seal()
	facts := t.membership()
	if t.r.set.stopping || t.r.set.Peer(t.r.set.Self).Sick || t.goesOnWithout(t.r.set.Self) {
		t.handOver(now, facts.Successor())
	}
	if !facts.PlanIsCurrent() || t.changing || t.r.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	switch change, m := facts.Next(); {
	case change == membership.None:
		// A hand-over that failed has cost this term its lease, so then any successor will do.
		next := facts.Successor()
		wanted := next != nil && (next.Node == facts.Plan.PreferredLeader || t.lease.Missed(now))
		if wanted && t.settled(next.Node, now) && t.snapshots.Idle() { // A new leader would have to compare all that has been sent.
			t.handOver(now, next)
		}
	case m.Replica == t.r.id:
		t.handOver(now, facts.Successor())
	default:
		context := wire.Encode(&wire.GroupChange{Member: m, PlacementVersion: facts.Plan.Version})
		err := t.r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &raftChanges[change], NodeId: (*uint64)(&m.Replica), Context: context})
		t.changing = err == nil
		t.r.touch()
	}
}

// settled reports whether a node may have leadership back. This shard's log is no
// guide: a node that has just returned is busy applying all its shards' logs.
// They go back in steps, since a new leader starts with cold caches.
func (t *term) settled(node api.NodeID, now time.Duration) bool {
	peer := t.r.set.Peer(node)
	return !peer.Behind && now-peer.Since >= settleTime+time.Duration(t.r.shard%handBackSteps)*shard.TickInterval
}

// seal logs an empty entry after a change is applied. Whoever syncs that entry
// also syncs that the change is committed. Until a majority has, a removed replica
// must stay: if this leader were lost, the others would still need its vote.
func (t *term) seal() {
	if t.sealedAt != unsealed {
		return
	}
	if err := t.r.raft.Propose(nil); err != nil {
		return // A hand-over is under way.
	}
	t.r.touch()
	t.r.flush()
	t.sealedAt = t.r.log.LastIndex()
}

func (t *term) handOver(now time.Duration, to *api.Member) {
	if to != nil && now >= t.handOverAt {
		// Writes wait while it is under way, so a failing one is not repeated at once.
		t.handOverAt = now + t.r.set.Lane.Jitter(settleTime)
		t.r.raft.TransferLeader(uint64(to.Replica))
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
		if t.CaughtUp(v.Replica) || t.alive(v.Replica) && t.Now() < t.follower(v.Replica).healthyUntil {
			report.HealthyReplicas++
		}
	}
	if facts := t.membership(); r.applied.Index >= t.sealedAt {
		removed, settled := facts.Progress()
		report.Removed, report.Joined = removed, facts.Joined()
		if settled {
			report.SettledVersion = facts.Plan.Version
		}
	}
	for _, m := range t.View().Shard(r.shard).GetMembers() {
		if r.rejoin.IsGivenUp(m.Replica) && !m.GivenUp {
			report.GivenUp = append(report.GivenUp, m.Replica)
		}
	}
	report.Load = t.load.perSecond(t.Now())
	t.leader.Report(report)
	return report
}
