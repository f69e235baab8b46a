package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/replication/snapshot"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica without a vote may alone have acknowledged writes (rejoin/doubt.go). It cannot lead, so a voter that is recovering
// fetches them: first the other's state, and then the entries after that. Neither needs a leader. The state is committed, and
// the entries are taken as they would be from their leader, had its messages come late. Nobody is told, so no commit counts on them.

// logEnd returns where the log ends, with any entries that lie beyond a hole.
func (r *replica) logEnd() *wire.LogEnd {
	if index, term := r.log.End(); term != 0 {
		return &wire.LogEnd{Term: api.Term(term), Index: index}
	}
	last := r.lastEntry()
	return &wire.LogEnd{Term: last.Term, Index: last.Index}
}

// handOn takes the next step for a replica that fetches. That one asks until it has all.
func (r *replica) handOn(to api.NodeID, q *wire.RejoinQuery) {
	anchor := &wire.LogEnd{Term: r.applied.Term, Index: r.applied.Index}
	if endsBefore(q.Fetch, anchor) {
		if r.lender == nil {
			r.lender = snapshot.NewSender(&r.set.snapshots, lending{r}, false)
		}
		if !r.lender.Sending(q.From) && !r.set.snapshots.Busy() {
			r.commitToEngine()
			r.lender.Begin(q.From, r.space.Snapshot(), r.applied.Index, r.applied.Term)
		}
		return
	}
	// If the two logs part, they do so after what is applied here, and before the first entry of a later term than the asker has.
	if term, err := r.termAt(q.Fetch.Index); err == nil && term == q.Fetch.Term {
		anchor = q.Fetch
	} else {
		anchor = r.lastOfTerm(q.Fetch.Term, anchor)
	}
	tail := &wire.Mend{First: anchor.Index + 1, Last: r.log.LastIndex(), Anchor: anchor, Lender: r.id}
	r.lend(to, tail, raftlog.Hole{First: tail.First, Last: tail.Last, Anchor: anchor.Index, AnchorTerm: uint64(anchor.Term)})
}

// lastOfTerm returns the last entry of a term, if that is after some other, and otherwise the other.
func (r *replica) lastOfTerm(term api.Term, other *wire.LogEnd) *wire.LogEnd {
	for index := r.log.LastIndex(); index > other.Index; index-- {
		if found, err := r.termAt(index); err == nil && found == term {
			return &wire.LogEnd{Term: term, Index: index}
		}
	}
	return other
}

// receiveLent takes the entries that this replica has asked a lender for.
func (r *replica) receiveLent(m *wire.Mend, lent []*raftpb.Entry) {
	has := func(term api.Term, index uint64) bool {
		found, err := r.termAt(index)
		return err == nil && found == term
	}
	if r.rejoin.ToFetchFrom(r.facts()) != m.Lender || !has(m.Anchor.GetTerm(), m.Anchor.GetIndex()) {
		return
	}
	for len(lent) > 0 && has(api.Term(lent[0].GetTerm()), lent[0].GetIndex()) {
		lent = lent[1:]
	}
	if len(lent) > 0 && lent[0].GetIndex() > r.raft.BasicStatus().GetCommit() {
		r.takeTail(lent)
	}
}

// lending is the snapshot.Leader of a replica that does not lead. It keeps no entries for the receiver, and tells Raft nothing.
type lending struct{ r *replica }

func (l lending) SendChunk(chunk *wire.SnapshotChunk) {
	chunk.From = l.r.id
	l.r.send(l.r.nodeOf(chunk.To), &wire.Envelope{Body: &wire.Envelope_SnapshotChunk{SnapshotChunk: chunk}})
}

func (l lending) Alive(id api.ReplicaID) bool { return !l.r.set.Peer(l.r.nodeOf(id)).Down }

func (lending) SnapshotEnded(api.ReplicaID, bool) {}
func (lending) SnapshotTooSlow(api.ReplicaID)     {}
func (lending) Match(api.ReplicaID) uint64        { return 0 }
func (lending) CaughtUp(api.ReplicaID) bool       { return true }
func (lending) FirstIndex() uint64                { return 1 }

// receiveLentChunk takes a chunk that names no term.
func (r *replica) receiveLentChunk(from api.NodeID, chunk *wire.SnapshotChunk) {
	wanted := func() bool {
		return r.rejoin.Phase() == rejoin.Recovering && r.rejoin.ToFetchFrom(r.facts()) == chunk.From
	}
	if chunk.To != r.id || !wanted() {
		return
	}
	r.takeChunk(from, chunk, func(applied *wire.Applied) {
		if r.flush(); !wanted() || !endsBefore(r.logEnd(), &wire.LogEnd{Term: applied.Term, Index: applied.Index}) {
			return
		}
		r.install(r.describe(applied))
		term, vote, _ := r.log.HardState()
		if term < uint64(applied.Term) {
			term, vote = uint64(applied.Term), 0
		}
		r.log.SetHardState(term, vote, applied.Index)
		r.restartMended()
	})
}
