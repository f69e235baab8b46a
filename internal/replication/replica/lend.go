package replica

import (
	"cmp"
	"sort"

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
	anchor = cmp.Or(lastShared(r.log, q.TermEnds), anchor)
	tail := &wire.Mend{First: anchor.Index + 1, Last: r.log.LastIndex(), Anchor: anchor, Lender: r.id}
	r.lend(to, tail, raftlog.Hole{First: tail.First, Last: tail.Last, Anchor: anchor.Index, AnchorTerm: uint64(anchor.Term)})
}

// maxTermEnds bounds a question. Terms beyond the applied entry are elections that committed nothing.
const maxTermEnds = 256

// termEnds returns the last entry of each term in a log, the latest first, back to the term of an entry.
func termEnds(log *raftlog.Log, backTo uint64) (ends []*wire.LogEnd) {
	if _, holed := log.Hole(); holed { // Entries that were lent from before the hole would replace those that wait beyond it.
		index, term := log.End()
		return []*wire.LogEnd{{Term: api.Term(term), Index: index}}
	}
	for index := log.LastIndex(); index >= backTo && len(ends) < maxTermEnds; {
		term, err := log.Term(index)
		if err != nil || term == 0 {
			break
		}
		ends, index = append(ends, &wire.LogEnd{Term: api.Term(term), Index: index}), firstAfterTerm(log, term-1)-1
	}
	return ends
}

// firstAfterTerm returns where a log's later terms begin, which may be at the entry before its first, or after its last.
func firstAfterTerm(log *raftlog.Log, term uint64) uint64 {
	base := log.FirstIndex() - 1
	return base + uint64(sort.Search(int(log.LastIndex()+1-base), func(i int) bool {
		found, _ := log.Term(base + uint64(i))
		return found > term
	}))
}

// lastShared returns the entry after which a log parts from another whose terms end as given, or nil if it does not reach back
// so far. Two logs that both have a term agree up to where the first of them leaves it. So all that is lent from there is news.
func lastShared(log *raftlog.Log, ends []*wire.LogEnd) *wire.LogEnd {
	for _, end := range ends {
		index := min(end.Index, firstAfterTerm(log, uint64(end.Term))-1)
		if term, err := log.Term(index); err == nil && term != 0 && api.Term(term) == end.Term {
			return &wire.LogEnd{Term: end.Term, Index: index}
		}
	}
	return nil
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
