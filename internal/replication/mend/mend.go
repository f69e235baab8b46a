// Package mend gets log entries from one replica to another without a leader.
//
// A replica whose log has a hole goes on with the entries before it, and asks the other replicas for the rest. Once it
// has them all it is as it was. So two replicas that have lost different entries mend each other. If another has the
// lost entries only in its state, that one takes the entries after them instead, and so gets all that either had.
//
// The same messages serve a recovering voter that fetches what only a replica without a vote has (lend.go).
//
// Package rejoin decides whose entries may be taken, and what a replica may do while it lacks some. The method is from
// Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage", 2018. model/mend.pml checks it, and
// model/restart.pml the taking of later entries.
package mend

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	askInterval = 200 * time.Millisecond
	// answerBytes bounds the entries in one answer.
	answerBytes = 256 << 10
)

// Replica is what a Mender needs of its replica.
type Replica interface {
	rejoin.Log
	Send(to api.NodeID, e *wire.Envelope)
	// OtherNodes returns the nodes of the shard's other members.
	OtherNodes() []api.NodeID
	// Flush has the log take all that Raft holds.
	Flush()
	// LendState begins to send the applied state to another replica, unless that is under way.
	LendState(to api.ReplicaID)
	// ReopenMended closes the replica and opens another, since its log has changed behind Raft's back.
	ReopenMended()
	// Fatal stops the node, and does not return.
	Fatal(error)
}

// Mender is one replica's part in mending: it asks for what its log lacks, and lends what others lack.
type Mender struct {
	Self    api.ReplicaID
	Log     *raftlog.Log
	Record  *rejoin.Record
	Rejoin  *rejoin.Machine
	Replica Replica

	askAt time.Duration
	// askFrom is the index at which the next turn's holes begin.
	askFrom uint64
}

// KnownEnd returns where a log ends with its lost entries, or nil if that or its vote is uncertain.
func KnownEnd(log *raftlog.Log) *wire.LogEnd {
	index, term := log.End()
	if log.Doubtful() || term == 0 {
		return nil
	}
	return &wire.LogEnd{Term: api.Term(term), Index: index}
}

// RestoreCommit raises a commit index that damage has lowered. Raft is safe only if a replica campaigns with a group
// that is at most one change behind its log. A change is proposed only once the one before it is committed,
// so all of the unapplied changes but the last must be.
func RestoreCommit(log *raftlog.Log, unapplied []rejoin.LoggedChange) {
	if len(unapplied) > 1 {
		term, vote, commit := log.HardState()
		log.SetHardState(term, vote, max(commit, unapplied[len(unapplied)-2].Index))
	}
}

// Tick must be called regularly while the replica is damaged.
func (m *Mender) Tick(now time.Duration) {
	if !m.Record.Damaged() || now < m.askAt {
		return
	}
	m.askAt = now + askInterval
	holes := m.dueHoles()
	for _, node := range m.Replica.OtherNodes() {
		for _, h := range holes {
			m.askFor(node, h)
		}
	}
}

// maxHolesAsked bounds the questions that a node gets at a time.
const maxHolesAsked = 8

// dueHoles returns the next few holes, so that each has its turn. To ask only for the first would not do, since
// the other log may have lost their anchors, and get those back only by way of later ones.
func (m *Mender) dueHoles() []raftlog.Hole {
	holes := m.holesFrom(m.askFrom)
	if m.askFrom = 0; len(holes) > maxHolesAsked {
		holes, m.askFrom = holes[:maxHolesAsked], holes[maxHolesAsked].First
	}
	return holes
}

// holesFrom returns the holes that begin at or after an index.
func (m *Mender) holesFrom(index uint64) []raftlog.Hole {
	return slices.DeleteFunc(slices.Collect(m.Log.Holes), func(h raftlog.Hole) bool { return h.First < index })
}

func (m *Mender) askFor(node api.NodeID, h raftlog.Hole) {
	anchor := &wire.LogEnd{Term: api.Term(h.AnchorTerm), Index: h.Anchor}
	m.send(node, &wire.Mend{First: h.First, Last: h.Last, Anchor: anchor})
}

// AskForTail asks a damaged replica for the entries that its log has beyond this one's.
func (m *Mender) AskForTail(node api.NodeID, end *wire.LogEnd) {
	if last := m.Replica.Last(); last.Index < end.Index {
		anchor := &wire.LogEnd{Term: last.Term, Index: last.Index}
		m.send(node, &wire.Mend{First: last.Index + 1, Last: end.Index, Anchor: anchor})
	}
}

func (m *Mender) send(node api.NodeID, mend *wire.Mend) {
	mend.LoggedUnder, mend.Unsure = m.Record.LoggedUnder(), m.Record.Damaged() && m.Record.FormerEnd() == nil
	m.Replica.Send(node, &wire.Envelope{Body: &wire.Envelope_Mend{Mend: mend}})
}

// Receive takes a question or an answer, with the hash of its sender's crash vector.
//
// It needs no term and no phase, because an index and a term name the same entry in every log of one history. Another
// history has other entries under the same terms, but only replicas of one history come to have the same vector.
func (m *Mender) Receive(from api.NodeID, mend *wire.Mend, vectorHash uint64) {
	switch {
	case mend.Lender == 0 && !m.Rejoin.MayMend(mend):
	case len(mend.Entries) == 0:
		m.lend(from, mend)
	case vectorHash == m.Rejoin.Hash():
		m.take(from, mend)
	}
}

func (m *Mender) lend(to api.NodeID, query *wire.Mend) {
	answer := &wire.Mend{First: query.First, Last: query.Last, Anchor: query.Anchor, Lender: query.Lender}
	for _, e := range m.Log.Lend(holeOf(query), answerBytes) {
		lent := &wire.RaftEntry{Term: api.Term(e.GetTerm()), Type: uint32(e.GetType()), Data: e.Data}
		answer.Entries = append(answer.Entries, lent)
	}
	if len(answer.Entries) > 0 {
		m.send(to, answer)
	} else if m.hasPassed(holeOf(query)) && m.takesTail() {
		m.AskForTail(to, &wire.LogEnd{Index: math.MaxUint64})
	}
}

// hasPassed reports whether this log reaches the end of another's hole, behind which that has entries. It may still be unable
// to lend: it has trimmed those entries, or lacks the anchor. A question for a tail is no hole, so two logs do not keep asking each other.
func (m *Mender) hasPassed(h raftlog.Hole) bool {
	return h.First <= h.Last && h.Last <= h.Anchor && h.Last <= m.Replica.Last().Index
}

// takesTail reports whether this replica takes the entries that a damaged one has beyond its log. One that is in Raft does so only as a
// voter without a leader. If the third replica may be an old copy, nothing else would let the shard elect one.
func (m *Mender) takesTail() bool {
	if _, holed := m.Log.Hole(); holed {
		return false
	}
	votes := slices.ContainsFunc(m.Replica.Applied().Group.Voting(), func(v *api.Member) bool { return v.Replica == m.Self })
	return m.Rejoin.Phase() == rejoin.Recovering || m.Rejoin.InRaft() && votes && !m.Replica.Led()
}

func (m *Mender) take(from api.NodeID, answer *wire.Mend) {
	m.Replica.Flush() // If Raft has taken other entries, the hole is gone.
	switch {
	case answer.Lender != 0:
		m.takeFetched(answer)
	case m.takesTail() && m.continuesLog(answer):
		tail := entriesOf(answer)
		// A leader keeps a replica's own demotion or promotion from it, so that it helps to commit nothing while it may not vote.
		if at := slices.IndexFunc(tail, m.concernsSelf); at >= 0 && m.Rejoin.InRaft() {
			tail = tail[:at]
		}
		if len(tail) > 0 {
			m.takeTail(tail)
		}
	case slices.Contains(slices.Collect(m.Log.Holes), holeOf(answer)) && m.Record.Damaged():
		mended, err := m.Log.Mend(entriesOf(answer))
		if err != nil {
			m.Replica.Fatal(err)
		}
		if mended {
			m.Finish()
		} else if left := m.holesFrom(answer.First); len(left) > 0 {
			m.askFor(from, left[0])
		}
	}
}

// concernsSelf reports whether an entry changes this replica's place in the group.
func (m *Mender) concernsSelf(e *raftpb.Entry) bool {
	change := &raftpb.ConfChange{}
	return e.GetType() == raftpb.EntryConfChange && (proto.Unmarshal(e.Data, change) != nil || change.GetNodeId() == uint64(m.Self))
}

// continuesLog reports whether an answer's entries follow on the last one of this log.
func (m *Mender) continuesLog(answer *wire.Mend) bool {
	before := rejoin.Position{Term: answer.Anchor.GetTerm(), Index: answer.First - 1}
	return m.Replica.Last() == before && answer.Anchor.GetIndex() < answer.First
}

// takeTail is as safe as a late message from these entries' leader would be. They come from a log that is more up to
// date. Nobody is told, so no commit counts on them.
func (m *Mender) takeTail(lent []*raftpb.Entry) {
	invariant.Check(lent[0].GetIndex() > m.Replica.Applied().Index, "an applied entry is never overwritten")
	m.Log.Append(lent)
	if term, _, commit := m.Log.HardState(); term < lent[len(lent)-1].GetTerm() {
		m.Log.SetHardState(lent[len(lent)-1].GetTerm(), 0, commit)
	}
	m.Finish()
}

// Finish has the replica start again from a log that has gained entries, or a state.
func (m *Mender) Finish() {
	RestoreCommit(m.Log, m.Replica.ChangesAfter(m.Replica.Applied().Index))
	if former := m.Record.FormerEnd(); former != nil && !endsBefore(KnownEnd(m.Log), former) {
		m.Rejoin.Mended()
	}
	m.Replica.ReopenMended()
}

func endsBefore(a, b *wire.LogEnd) bool { return rejoin.PositionOf(a).Before(rejoin.PositionOf(b)) }

func holeOf(mend *wire.Mend) raftlog.Hole {
	anchor := rejoin.PositionOf(mend.Anchor)
	return raftlog.Hole{First: mend.First, Last: mend.Last, Anchor: anchor.Index, AnchorTerm: uint64(anchor.Term)}
}

// entriesOf copies the entries out of an answer, which is only lent.
func entriesOf(answer *wire.Mend) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(answer.Entries))
	for i, e := range answer.Entries {
		entries[i] = &raftpb.Entry{
			Index: new(answer.First + uint64(i)), Term: new(uint64(e.Term)),
			Type: raftpb.EntryType(e.Type).Enum(), Data: slices.Clone(e.Data),
		}
	}
	return entries
}
