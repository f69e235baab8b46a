package raftlog

import (
	"bytes"
	"slices"
)

// maxLostEntries bounds the slots that one gap may add to a log. A longer jump is a snapshot's.
const maxLostEntries = 1 << 22

// replayed is a log in recovery. Its earliest records may have been dropped, and others lost in gaps.
type replayed struct {
	Log
	passedGap bool
	// While suspicious, the entries after trusted may have been replaced by ones that a gap held.
	suspicious bool
	trusted    uint64
}

// Every log begins with a summary, and has another before its old segments are dropped.
func newReplayed(id uint64, s *Store) *replayed {
	return &replayed{Log: Log{id: id, store: s, damage: damage{doubtful: true}}}
}

func (l *replayed) passGap() {
	if !l.suspicious {
		l.suspicious, l.trusted = true, l.commit // A committed entry is never replaced.
	}
	l.passedGap, l.doubtful = true, true
}

func (l *replayed) apply(r record, p position, encoded []byte) {
	index, term := r.numbers[0], r.numbers[1]
	switch r.kind {
	case kindEntry:
		l.judgeSuspects(index-1, r.termBefore())
		l.append(index, newSlot(term, p, encoded))
		// A lost entry that ended a term gets that term, so that its leader can lend it. The same term may only mean that none was known.
		if before := r.termBefore(); before < term && index-1 > l.base && l.slot(index-1).lost() {
			l.slots[index-2-l.base].term = before
		}
	case kindHardState:
		l.term, l.vote, l.commit = r.numbers[0], r.numbers[1], r.numbers[2]
	case kindMeta:
		l.meta = bytes.Clone(r.data)
	case kindReset:
		l.reset(index, term)
		l.suspicious = false
	case kindSummary:
		b, meta := decodeBounds(r.data)
		l.judgeSuspects(b.last, b.lastTerm)
		l.fit(b)
		l.term, l.vote, l.commit = r.numbers[0], r.numbers[1], r.numbers[2]
		l.meta, l.doubtful = bytes.Clone(meta), false
	}
}

// judgeSuspects learns that the log held an entry after the gap. Up to there it was a copy of the
// log of that term's leader, so a suspect of the same term stands, with all before it. The rest are lost.
func (l *replayed) judgeSuspects(index, term uint64) {
	if !l.suspicious {
		return
	}
	l.suspicious = false
	for i := min(index, l.LastIndex()); i > max(l.trusted, l.base) && (term == 0 || l.slot(i).term != term); i-- {
		l.slots[i-l.base-1] = slot{}
	}
}

// append replays an entry. One that does not fit followed entries in a gap, or else in dropped
// segments. Then the log starts again from it, until the evacuation's summary says where it starts.
func (l *replayed) append(index uint64, s slot) {
	switch missing := index - 1 - l.LastIndex(); {
	case index > l.base && index <= l.LastIndex()+1:
	case index > l.base && l.passedGap && missing <= maxLostEntries:
		l.slots = append(l.slots, make([]slot, missing)...)
	default:
		l.reset(index-1, 0)
	}
	l.slots = append(l.slots[:index-l.base-1], s)
}

// fit gives the log the bounds of a summary. The entries within them that it has not seen are lost.
func (l *replayed) fit(b bounds) {
	if b.last <= l.base {
		l.reset(b.base, b.baseTerm)
	}
	l.startAfter(b.base, b.baseTerm)
	l.slots = append(l.slots, make([]slot, b.last-min(b.last, l.LastIndex()))...)[:b.last-b.base]
	if n := len(l.slots); n > 0 && l.slots[n-1].lost() {
		l.slots[n-1].term = b.lastTerm
	}
}

// finish returns the recovered log. If nothing has judged its suspects it is as it was before the gap.
func (l *replayed) finish() *Log {
	if l.suspicious {
		l.commit = min(l.commit, l.trusted)
	}
	l.strand()
	return &l.Log
}

// startAfter moves the log's base. If that is backwards, the entries up to the old one are lost.
func (l *Log) startAfter(index, term uint64) {
	if index >= l.base {
		l.forget(index, term)
		return
	}
	lost := make([]slot, l.base-index)
	lost[len(lost)-1].term = l.baseTerm
	l.base, l.baseTerm, l.slots = index, term, slices.Concat(lost, l.slots)
}
