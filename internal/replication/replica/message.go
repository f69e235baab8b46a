package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// outgoing is reused for every Raft message and every round of a lane. None is for its own node.
type outgoing struct {
	envelope wire.Envelope
	body     wire.Envelope_Raft
	message  wire.RaftMessage
	entries  []*wire.RaftEntry
	round    wire.Envelope_ReadIndex
	confirm  wire.ReadIndex
	told     told
}

// withEntries returns entries in their form for the wire. The caller drops their data once it has sent them.
func (out *outgoing) withEntries(entries ...*raftpb.Entry) []*wire.RaftEntry {
	for len(out.entries) < len(entries) {
		out.entries = append(out.entries, &wire.RaftEntry{})
	}
	for i, e := range entries {
		w := out.entries[i]
		w.Term, w.Type, w.Data = api.Term(e.GetTerm()), uint32(e.GetType()), e.Data
	}
	return out.entries[:len(entries)]
}

func (out *outgoing) raftEnvelope() *wire.Envelope {
	out.body.Raft, out.envelope.Body = &out.message, &out.body
	return &out.envelope
}

// own returns a copy of a message that has arrived, for the library and the election to keep. The host may use the
// original again. The copy's list of entries is good only for this turn, but their data never changes.
func own(m *wire.RaftMessage) *wire.RaftMessage {
	entries := m.Entries
	m.Entries = nil
	kept := m.CloneVT()
	m.Entries, kept.Entries = entries, entries
	return kept
}

// raftTerm returns the term that Raft is in, which the disk may not have yet.
func (r *replica) raftTerm() api.Term { return api.Term(r.raft.BasicStatus().GetTerm()) }

// termAt returns the term of an entry in the log.
func (r *replica) termAt(index uint64) (api.Term, error) {
	term, err := r.log.Term(index)
	return api.Term(term), err
}

func (r *replica) sendRaft(m *raftpb.Message) {
	node := r.nodeOf(api.ReplicaID(m.GetTo()))
	if node == 0 || !r.rejoin.InRaft() {
		return
	}
	out := &r.set.scratch
	out.message = wire.RaftMessage{
		Type: uint32(m.GetType()), To: api.ReplicaID(m.GetTo()), From: api.ReplicaID(m.GetFrom()), Term: api.Term(m.GetTerm()),
		LogTerm: api.Term(m.GetLogTerm()), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
		Entries: out.withEntries(m.Entries...),
	}
	if m.GetType() == raftpb.MsgPreVoteResp && m.GetReject() {
		r.nameLastChange(&out.message)
	}
	if r.term == nil || r.term.prepare(&out.message) {
		r.send(node, out.raftEnvelope())
	}
	for _, w := range out.entries[:len(m.Entries)] {
		w.Data = nil
	}
}

// sendRound sends the question of the last round.
func (t *term) sendRound(node api.NodeID, to api.ReplicaID) {
	out := &t.r.set.scratch
	out.confirm = wire.ReadIndex{From: t.r.id, To: to, Term: t.number, Round: t.rounds.round}
	if t.rounds.timedFrom != 0 {
		out.confirm.WantsClock, out.confirm.AskedAt = true, int64(t.rounds.sentAt)
	}
	out.round.ReadIndex, out.envelope.Body = &out.confirm, &out.round
	t.r.send(node, &out.envelope)
}

// lent is reused for what a lane's replicas give to Raft. Raft may keep a message's
// numbers and its entries. The message itself it keeps only to forward it or to serve
// a read, and we use neither. A proposal it copies whole.
type lent struct {
	message  raftpb.Message
	kind     raftpb.MessageType
	proposal raftpb.Entry
	entries  [1]*raftpb.Entry
}

func (l *lent) blank(kind raftpb.MessageType) *raftpb.Message {
	l.kind, l.message = kind, raftpb.Message{Type: &l.kind}
	return &l.message
}

// propose is RawNode.Propose, without its garbage. It reports false while a hand-over is under way.
func (r *replica) propose(data []byte) bool {
	l := &r.set.lent
	l.proposal.Data, l.entries[0] = data, &l.proposal
	m := l.blank(raftpb.MsgProp)
	m.From, m.Entries = (*uint64)(&r.id), l.entries[:]
	return r.raft.Step(m) == nil
}

// decode returns a Raft message whose fields point into w. It is valid until the next call.
func (r *replica) decode(w *wire.RaftMessage) *raftpb.Message {
	m := r.set.lent.blank(raftpb.MessageType(w.Type))
	m.To, m.From, m.Term = (*uint64)(&w.To), (*uint64)(&w.From), (*uint64)(&w.Term)
	m.LogTerm, m.Index, m.Commit = (*uint64)(&w.LogTerm), &w.Index, &w.Commit
	m.Reject, m.RejectHint, m.Context = &w.Reject, &w.RejectHint, w.Context
	if len(w.Entries) == 0 {
		return m
	}
	m.Entries = make([]*raftpb.Entry, len(w.Entries))
	for i, from := range w.Entries {
		e := &struct {
			raftpb.Entry
			term, index uint64
			kind        raftpb.EntryType
		}{term: uint64(from.Term), index: w.Index + 1 + uint64(i), kind: raftpb.EntryType(from.Type)}
		e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, from.Data
		m.Entries[i] = &e.Entry
	}
	return m
}

// raftLogger keeps the library's warnings, and drops its narration.
type raftLogger struct{ r *replica }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (raftLogger) Info(...any)                   {}
func (raftLogger) Infof(string, ...any)          {}
func (l raftLogger) Warning(v ...any)            { l.r.logger.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.Warning(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.r.logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)              { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any)   { l.Panicf(f, v...) }
func (l raftLogger) Panic(v ...any)              { l.Panicf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Panicf(f string, v ...any) {
	panic(fmt.Sprintf("shard %d, replica %d: ", l.r.shard, l.r.id) + fmt.Sprintf(f, v...))
}
