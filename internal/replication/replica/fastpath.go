package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/fastpath"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Package fastpath decides which entries need not pass through the Raft library. This file logs, sends and applies
// them.
//
// A leader applies each entry as it commits. A follower applies when it leaves the fast path, so it fetches its shard's
// state from memory once for many commands. Nobody waits for that, and a follower that is asked anything leaves at
// once.

const (
	// Followers learn of a commit from the next entry, or from a heartbeat after this long.
	promptNotice = 20 * time.Millisecond
	// On a busy node that heartbeat waits for this long, and so may a follower before it applies what it has learned of.
	bulkNotice = 250 * time.Millisecond
	// A follower with more entries to apply than this is not steady.
	maxUndecided = 8
)

// fastEntry is an entry of the fast path that is on its way to the disk. It stands for those that came with it too.
type fastEntry struct {
	r     *replica
	index uint64
	term  api.Term
	// The leader that awaits an acknowledgement, and its node. They are 0 on the leader itself.
	leader api.ReplicaID
	node   api.NodeID
}

func (s *Set) noticeDelay() time.Duration {
	if s.busy {
		return bulkNotice
	}
	return promptNotice
}

// mayGoFast leaves out the catalog, whose commits are few and should be known at once.
func (r *replica) mayGoFast() bool {
	return len(r.syncing) == 0 && r.normal() && r.shard != api.CatalogShard
}

// proposeFast logs and sends an entry, and reports true, unless that is for the library.
func (t *term) proposeFast(data []byte) bool {
	r := t.r
	if !r.raft.Fast() && !t.leadFast() {
		return false
	}
	e := r.raft.Propose(data)
	if e == nil {
		return false
	}
	r.logFast(0, 0, e)
	t.sendLast(len(data))
	if now := r.set.flushedAt; t.heartbeatAt > now {
		t.heartbeatAt = now + r.set.noticeDelay()
	}
	return true
}

// sendEntries sends a follower the log's last so many entries, which the fast path has made.
func (t *term) sendEntries(to fastpath.Follower, count int) {
	r, out := t.r, &t.r.set.scratch
	after := r.log.LastIndex() - uint64(count)
	entries := out.withEntries(r.log.CachedAfter(after)...)
	out.message = wire.RaftMessage{
		Type: uint32(raftpb.MsgApp), To: to.ID, From: r.id, Term: t.number,
		LogTerm: t.number, Index: after, Commit: r.raft.Commit(), Entries: entries,
	}
	r.send(to.Node, out.raftEnvelope())
	for _, e := range entries {
		e.Data = nil
	}
}

func (t *term) leadFast() bool {
	r := t.r
	return t.leader != nil && r.applied.Index == r.log.LastIndex() && r.mayGoFast() && r.raft.Lead(t.route)
}

// route returns the node of a follower that may be sent each entry at once, or else 0.
func (t *term) route(id api.ReplicaID) api.NodeID {
	if f := t.follower(id); f.paused || f.parcels > 0 || id == t.withheld {
		return 0
	}
	return t.r.nodeOf(id)
}

// receiveFast takes a message, and reports true, unless that is for the library.
func (r *replica) receiveFast(from api.NodeID, m *wire.RaftMessage) bool {
	if t := r.term; t != nil {
		if m.Type == uint32(raftpb.MsgAppResp) && m.Term == t.number && !m.Reject && t.thrift.entries.latest != 0 {
			t.thrift.entries.answered(m.From, m.Index, t.Now())
		}
		taken := r.raft.Acknowledge(m)
		if taken {
			t.applyFast()
		}
		return taken
	}
	if m.From != r.leader || !fastpath.Plain(m) || !r.raft.Fast() && !r.followFast() {
		return false
	}
	var space [maxHeldEntries]*raftpb.Entry
	entries := r.raft.Append(space[:0], m)
	if entries == nil {
		return false
	}
	r.heardFromLeader(m)
	r.noteCommit()
	r.logFast(m.From, from, entries...)
	return true
}

// noteCommit tells the log how far the fast path has committed, which the library's replay does not.
func (r *replica) noteCommit() {
	term, vote, _ := r.log.HardState()
	r.log.SetHardState(term, vote, r.raft.Commit())
}

func (r *replica) followFast() bool {
	steady := r.mayGoFast() && r.log.LastIndex() <= r.applied.Index+maxUndecided
	r.applyBy = r.set.Lane.Now() + r.set.noticeDelay()
	return steady && len(r.changeEntriesAfter(r.applied.Index)) == 0 && r.raft.Follow()
}

func (r *replica) logFast(leader api.ReplicaID, node api.NodeID, entries ...*raftpb.Entry) {
	r.rejoin.Logging()
	r.log.Append(entries)
	waiters, e := r.set.unsynced, entries[len(entries)-1]
	waiters.entries = append(waiters.entries, fastEntry{r, e.GetIndex(), api.Term(e.GetTerm()), leader, node})
}

// synced acknowledges an entry even if its replica has left the fast path since, for the replay's own answer is
// dropped.
func (e fastEntry) synced() {
	r := e.r
	if r.closed {
		return
	}
	r.raft.Synced(e.index)
	if e.leader == 0 {
		if r.raft.Fast() {
			r.term.synced = e.index
			r.term.applyFast()
		}
		return
	}
	if r.rejoin.InRaft() {
		out := &r.set.scratch
		out.message = wire.RaftMessage{
			Type: uint32(raftpb.MsgAppResp), To: e.leader, From: r.id, Term: e.term, Index: e.index,
		}
		r.send(e.node, out.raftEnvelope())
	}
	if r.raft.ReplayDue() {
		r.raft.Leave()
	}
}

// applyFast applies what the fast path has committed.
func (t *term) applyFast() {
	r, commit := t.r, t.r.raft.Commit()
	if r.applied.Index == commit {
		return
	}
	r.shardParts.Fetch()
	for r.applied.Index < commit {
		r.applyEntry(r.log.Cached(r.applied.Index + 1))
	}
	r.afterApplying()
	if r.raft.ReplayDue() {
		r.raft.Leave()
	}
}

// leftFastPath brings what the term knows of its followers up to date, as the replay has done for the library.
func (r *replica) leftFastPath(held []fastpath.Follower) {
	r.touch()
	t := r.term
	if t == nil {
		return
	}
	t.sendHeld()
	r.noteCommit()
	for _, f := range r.raft.Followers() {
		t.follower(f.ID).sentThrough = r.log.LastIndex()
	}
	for _, f := range held {
		ack := &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), To: r.id, From: f.ID, Term: t.number, Index: f.Match}
		t.heldAcks = append(t.heldAcks, ack)
	}
}
