package mend

import (
	"cmp"
	"sort"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica without a vote may be the only one that has some acknowledged writes. It cannot lead, so a voter that is
// recovering fetches them: first the other's state, which is committed, and then the entries after that.

// logEnd returns where the log ends, with any entries that lie beyond a hole.
func (m *Mender) logEnd() *wire.LogEnd {
	if index, term := m.Log.End(); term != 0 {
		return &wire.LogEnd{Term: api.Term(term), Index: index}
	}
	last := m.Replica.Last()
	return &wire.LogEnd{Term: last.Term, Index: last.Index}
}

// AskForEntries adds to a recovery's question where this log ends, so that the other replica lends the rest.
func (m *Mender) AskForEntries(q *wire.RejoinQuery) {
	q.Fetch, q.TermEnds = m.logEnd(), termEnds(m.Log, m.Replica.Applied().Index)
}

// LendEntries takes the next step for a replica that fetches. That one asks until it has everything.
func (m *Mender) LendEntries(to api.NodeID, q *wire.RejoinQuery) {
	applied := m.Replica.Applied()
	anchor := &wire.LogEnd{Term: applied.Term, Index: applied.Index}
	if endsBefore(q.Fetch, anchor) {
		m.Replica.LendState(q.From)
		return
	}
	anchor = cmp.Or(lastShared(m.Log, q.TermEnds), anchor)
	m.lend(to, &wire.Mend{First: anchor.Index + 1, Last: m.Log.LastIndex(), Anchor: anchor, Lender: m.Self})
}

// LacksState reports whether a state that another replica has lent goes beyond all of this log.
func (m *Mender) LacksState(lent *wire.Applied) bool {
	return endsBefore(m.logEnd(), &wire.LogEnd{Term: lent.Term, Index: lent.Index})
}

// takeFetched takes the entries that this replica has asked a lender for.
func (m *Mender) takeFetched(answer *wire.Mend) {
	has := func(term, index uint64) bool {
		found, err := m.Log.Term(index)
		return err == nil && found == term
	}
	if m.Rejoin.Lender() != answer.Lender || !has(uint64(answer.Anchor.GetTerm()), answer.Anchor.GetIndex()) {
		return
	}
	lent := entriesOf(answer)
	for len(lent) > 0 && has(lent[0].GetTerm(), lent[0].GetIndex()) {
		lent = lent[1:]
	}
	if len(lent) > 0 && lent[0].GetIndex() > m.Replica.Commit() {
		m.takeTail(lent)
	}
}

// maxTermEnds bounds a question. Terms beyond the applied entry are elections that committed nothing.
const maxTermEnds = 256

// termEnds returns the last entry of each term in a log, the latest first, back to the term of an entry.
func termEnds(log *raftlog.Log, backTo uint64) (ends []*wire.LogEnd) {
	if _, holed := log.Hole(); holed {
		// Entries that were lent from before the hole would replace those that wait beyond it.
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

// firstAfterTerm returns where a log's later terms begin. That may be at the entry before its first, or after its last.
func firstAfterTerm(log *raftlog.Log, term uint64) uint64 {
	base := log.FirstIndex() - 1
	return base + uint64(sort.Search(int(log.LastIndex()+1-base), func(i int) bool {
		found, _ := log.Term(base + uint64(i))
		return found > term
	}))
}

// lastShared returns the entry after which a log parts from another whose terms end as given, or nil if it does not
// reach back so far. Two logs that both have a term agree up to where the first of them leaves it.
// So all that is lent from there is news.
func lastShared(log *raftlog.Log, ends []*wire.LogEnd) *wire.LogEnd {
	for _, end := range ends {
		index := min(end.Index, firstAfterTerm(log, uint64(end.Term))-1)
		if term, err := log.Term(index); err == nil && term != 0 && api.Term(term) == end.Term {
			return &wire.LogEnd{Term: end.Term, Index: index}
		}
	}
	return nil
}
