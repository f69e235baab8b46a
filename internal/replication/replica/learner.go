package replica

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/replication/snapshot"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// If the voters were all set back, or most were given up, a learner may alone have acknowledged writes. It cannot lead,
// so a voter that is recovering fetches them: first the learner's state, and then the entries after that.
// Neither needs a leader. The state is committed, and the entries replace nothing. Each step makes the voter's log more up to date.

// logEnd returns where the log ends, with any entries that lie beyond a hole.
func (r *replica) logEnd() *wire.LogEnd {
	if index, term := r.log.End(); term != 0 {
		return &wire.LogEnd{Term: api.Term(term), Index: index}
	}
	last := r.lastEntry()
	return &wire.LogEnd{Term: last.Term, Index: last.Index}
}

func (r *replica) appliedEnd() *wire.LogEnd {
	return &wire.LogEnd{Term: r.applied.Term, Index: r.applied.Index}
}

// learnedFor returns how far this replica can bring a log that has some end.
func (r *replica) learnedFor(end *wire.LogEnd) *wire.LogEnd {
	if term, err := r.termAt(end.Index); endsBefore(end, r.appliedEnd()) || err == nil && term == end.Term {
		last := r.lastEntry()
		return &wire.LogEnd{Term: last.Term, Index: last.Index}
	}
	return r.appliedEnd()
}

// handOn takes the next step for a replica that fetches. That one asks until it has all.
func (r *replica) handOn(to api.NodeID, q *wire.RejoinQuery) {
	if !endsBefore(q.End, r.appliedEnd()) {
		tail := &wire.Mend{First: q.End.Index + 1, Last: r.log.LastIndex(), Anchor: q.End}
		r.lend(to, tail, holeOf(tail))
		return
	}
	if r.lender == nil {
		r.lender = snapshot.NewSender(&r.set.snapshots, lending{r})
	}
	if !r.lender.Sending(q.From) && !r.set.snapshots.Busy() {
		r.commitToEngine()
		r.lender.Begin(q.From, r.space.Snapshot(), r.applied.Index, r.applied.Term)
	}
}

// lending is the snapshot.Leader of a replica that does not lead. It keeps no entries for the receiver, and tells Raft nothing.
type lending struct{ r *replica }

func (l lending) SendChunk(chunk *wire.SnapshotChunk) {
	chunk.From = l.r.id
	l.r.send(l.r.nodeOf(chunk.To), &wire.Envelope{Body: &wire.Envelope_SnapshotChunk{SnapshotChunk: chunk}})
}

func (lending) SnapshotEnded(api.ReplicaID, bool) {}
func (lending) SnapshotTooSlow(api.ReplicaID)     {}
func (lending) Match(api.ReplicaID) uint64        { return 0 }
func (lending) CaughtUp(api.ReplicaID) bool       { return true }
func (lending) FirstIndex() uint64                { return 1 }

func (r *replica) receiveLentChunk(from api.NodeID, chunk *wire.SnapshotChunk) {
	wanted := func() bool { return r.rejoin.Phase() == rejoin.Recovering && !r.rejoin.IsGivenUp(chunk.From) }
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
