package raftlog

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxBehind is how far a state may be behind its log's start for the entries between to be worth asking for.
const maxBehind = 1 << 14

// damage is what a Log has been left with by gaps.
type damage struct {
	doubtful bool
	// stranded follow the log's slots, and begin with a lost entry. Raft does not see them. They wait
	// for the lost ones among them to be fetched, until the log is appended to.
	stranded []slot
	// fetched holds the stranded entries that are not to be read from their slots: those that were lent, or have moved.
	fetched map[uint64]*raftpb.Entry
}

// A lost entry has no record, and its term is 0 unless a summary named it.
func (s slot) lost() bool { return s.size == 0 }

// Damage lists the gaps that Open found. It is empty if all that was once durable is there, as far as
// the files can tell: see end.go.
// Every start finds a gap again until its segment is dropped.
func (s *Store) Damage() []error { return s.damage }

// GapsOutlived reports whether some log was summarized after the last gap, and has since been removed.
// That tells as much about the gap as a log that is still there and not Doubtful.
func (s *Store) GapsOutlived() bool { return s.outlived }

// DamagedSegment returns the last segment that is known to be damaged, to be treated like one that Excess named.
func (s *Store) DamagedSegment() (segment uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged, segments := s.mu.damagedThrough, s.mu.segments
	return uint64(damaged), len(segments) > 0 && segments[0].number <= damaged && damaged < segments[len(segments)-1].number
}

// Doubtful reports whether the log's last changes may have been in a gap: its vote, its meta or its last entries.
func (l *Log) Doubtful() bool { return l.doubtful }

// Intact reports whether the log lacks nothing. So it is after a gap that an earlier start has made good.
func (l *Log) Intact() bool {
	return !l.doubtful && l.stranded == nil && (l.baseTerm != 0 || l.base == 0)
}

// End returns the log's last entry, counting those that are lost or stranded. The term is 0 if it is not known.
func (l *Log) End() (index, term uint64) {
	index = l.LastIndex() + uint64(len(l.stranded))
	return index, l.anySlot(index).term
}

// Align makes a recovered log go on from the last entry that its state machine has applied. It reports
// whether the log has lost nothing but entries that are applied, and those that Hole names. That ends
// any doubt, so the owner must note a loss in the meta before its next Submit.
func (l *Log) Align(index, term uint64) (whole bool) {
	known := l.anySlot(index).term
	if l.Intact() && index >= l.base && index <= l.LastIndex() && known == term {
		return true
	}
	l.slots, l.stranded = append(l.slots, l.stranded...), nil
	whole = index <= l.LastIndex() && (known == term || known == 0) && index+maxBehind >= l.base
	if whole {
		l.startAfter(l.soundFrom(index, term))
		l.strand()
	} else {
		l.Reset(index, term)
		l.commit = index
	}
	l.commit = min(l.commit, l.LastIndex())
	if l.term < term {
		l.term, l.vote, whole = term, 0, false
	}
	whole, l.doubtful = whole && !l.doubtful, false
	l.Summarize()
	return whole
}

// soundFrom returns the earliest entry after which the log has every entry up to an applied one. Another log may need those.
func (l *Log) soundFrom(index, term uint64) (uint64, uint64) {
	for !l.doubtful && index > l.base && !l.slot(index).lost() && l.anySlot(index-1).term != 0 {
		index, term = index-1, l.anySlot(index-1).term
	}
	return index, term
}

// strand cuts the log at its first lost entry.
func (l *Log) strand() {
	if i := slices.IndexFunc(l.slots, slot.lost); i >= 0 {
		l.slots, l.stranded = l.slots[:i:i], l.slots[i:]
	}
}

// DropStranded ends the log for good at its first lost entry.
func (l *Log) DropStranded() {
	l.abandonStranded()
	l.Summarize()
}

func (l *Log) abandonStranded() { l.stranded, l.fetched = nil, nil }

// takeStranded reads the stranded entries into memory. One that cannot be read is lost too.
func (l *Log) takeStranded() damage {
	taken := damage{l.doubtful, l.stranded, map[uint64]*raftpb.Entry{}}
	for i, s := range l.stranded {
		index := l.LastIndex() + 1 + uint64(i)
		if e, err := l.anyEntry(index); err == nil {
			taken.fetched[index] = e
		} else {
			taken.stranded[i] = slot{term: s.term}
		}
	}
	return taken
}

// rewriteStranded moves stranded entries to the end of the files, since they may be the last copies.
// A summary that ends at a lost entry stands for it, and for the lost ones before it.
func (l *Log) rewriteStranded(taken damage) {
	for i, s := range taken.stranded {
		index := l.LastIndex() + 1 + uint64(i)
		if e := taken.fetched[index]; e != nil {
			l.write(kindEntry, e.Data, entryNumbers(index, e.GetTerm(), 0, e.GetType())...)
		} else if s.term != 0 || taken.fetched[index+1] != nil {
			l.summarizeThrough(index, s.term)
		}
	}
	if taken.stranded != nil {
		l.damage = taken
	}
}

// anySlot returns an entry's slot, stranded or not. Of the base it has only the term, and beyond the log nothing.
func (l *Log) anySlot(index uint64) slot {
	switch last := l.LastIndex(); {
	case index == l.base:
		return slot{term: l.baseTerm}
	case index < l.base || index > last+uint64(len(l.stranded)):
		return slot{}
	case index > last:
		return l.stranded[index-last-1]
	}
	return l.slot(index)
}

// A Hole is a run of lost entries, from First to Last. By Raft's log matching, any log
// that holds the Anchor, a later entry of a known term, holds the same entries there.
type Hole struct{ First, Last, Anchor, AnchorTerm uint64 }

// Hole returns the first run of lost entries that has yet to be fetched.
func (l *Log) Hole() (Hole, bool) {
	for h := range l.Holes {
		return h, true
	}
	return Hole{}, false
}

// Holes yields all such runs, in order.
func (l *Log) Holes(yield func(Hole) bool) {
	var h Hole
	for i, s := range l.stranded {
		index := l.LastIndex() + 1 + uint64(i)
		if s.lost() && l.fetched[index] == nil {
			h.First, h.Last = cmp.Or(h.First, index), index
		}
		if h.First != 0 && s.term != 0 {
			if h.Anchor, h.AnchorTerm = index, s.term; !yield(h) {
				return
			}
			h = Hole{}
		}
	}
	if h.First != 0 {
		yield(h)
	}
}

// Lend returns the first entries of another log's hole, as far as this log has them and about maxSize bytes allow.
func (l *Log) Lend(h Hole, maxSize uint64) (entries []*raftpb.Entry) {
	if h.AnchorTerm == 0 || l.nextKnownTerm(h.Anchor) != h.AnchorTerm {
		return nil
	}
	for index, size := h.First, uint64(0); index <= h.Last && size < maxSize; index++ {
		e, err := l.anyEntry(index)
		if err != nil {
			break
		}
		entries, size = append(entries, e), size+uint64(l.anySlot(index).size)
	}
	return entries
}

// nextKnownTerm returns the term of an entry, or of the first one after it whose term is not lost. If another log has that term at the
// lost entry, one leader has made both, and so this log had that very entry.
// An entry that has been fetched again counts. Two logs whose holes alternate depend on that.
func (l *Log) nextKnownTerm(index uint64) (term uint64) {
	for end, _ := l.End(); term == 0 && index >= l.base && index <= end; index++ {
		term = max(l.anySlot(index).term, l.fetched[index].GetTerm())
	}
	return term
}

func (l *Log) anyEntry(index uint64) (*raftpb.Entry, error) {
	switch s := l.anySlot(index); {
	case l.fetched[index] != nil:
		return l.fetched[index], nil
	case s.lost():
		return nil, ErrCorrupt
	case index > l.LastIndex():
		return l.readBack(s)
	}
	return l.entry(index)
}

// Mend takes what another log has lent for one of the Holes, and reports whether this one is now as it was before the damage.
// An entry's record replaces all later entries, so nothing is written until it can all be written at once.
func (l *Log) Mend(lent []*raftpb.Entry) (mended bool, err error) {
	if l.fetched == nil {
		l.fetched = map[uint64]*raftpb.Entry{}
	}
	for _, e := range lent {
		l.fetched[e.GetIndex()] = e
	}
	if _, more := l.Hole(); more {
		return false, nil
	}
	entries := make([]*raftpb.Entry, len(l.stranded))
	for i := range entries {
		entries[i], err = l.anyEntry(l.LastIndex() + 1 + uint64(i))
		if err != nil {
			return false, err
		}
	}
	l.Append(entries)
	return true, nil
}
