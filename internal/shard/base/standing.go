package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write that marks first holds its key's latch for a round trip, which would limit the key to about 2,500 writes a
// second. But a mark covers every entry that its record has at an index shard. So a write hands its marks on to the one
// that waits behind it, which then need not place them again. Such marks are standing. Three rules keep them in place:
//
//   - The changes of a write that has handed its marks on say so, and then do not end them.
//   - The resolved watermark does not pass the attempt that placed the first of them.
//   - A write relies on one only if no other leader of that index shard has been heard of since it was placed.
//
// They end with the first write that has nobody behind it, so a key that is not busy is marked no longer than before.
// model/standing.pml checks the rules, and journal/speed/hot-keys.md has the measurements.

// maxStandingTime bounds how long marks are handed on, since the watermark also ends the intents of other keys.
const maxStandingTime = 100 * time.Millisecond

// standing is the marks that some consecutive writes of a key share. It belongs to one write at a time.
type standing struct {
	// sequence is that of the attempt which placed the first of them.
	sequence uint64
	until    time.Duration
	holders  []*holder
}

// standingMarks is what a leader knows of all of them.
type standingMarks struct {
	leader *leader
	// all is bounded by the open requests.
	all []*standing
	// abandoned is the latest sequence of any that no commit has ended, because the write that had them made none.
	// It may also be that of an attempt which held the watermark back, and ended without a command.
	abandoned uint64
}

// covers reports whether the leader of an index shard is known to have one of the marks. A nil standing has none.
func (s *standing) covers(f *feed) bool { return s != nil && slices.Contains(s.holders, f.holder) }

// sharesMark reports whether a write that could commit first had better mark first. That is so if its mark is standing
// already, or if so many writes wait behind it that one mark saves the lane as many acknowledgements.
func (st *standingMarks) sharesMark(w *write, f *feed) bool {
	waiters := w.guard.Waiters()
	return w.standing.covers(f) || waiters >= minWaiters
}

// heir returns the write that is to have the marks next, or nil. It must be the very next in the line, since
// the change of anything in between would end them.
func (st *standingMarks) heir(w *write) *write {
	l := st.leader
	behind := w.guard.Behind()
	if behind == nil || w.standing != nil && l.term.Now() >= w.standing.until {
		return nil
	}
	next, _ := behind.Owner.(*write)
	return next
}

// handOnMarks takes a write that is about to be proposed. One that a new definition may overtake hands nothing on,
// since its next attempt would come between it and its heir.
func (st *standingMarks) handOnMarks(w *write) {
	l := st.leader
	s := w.standing
	if s == nil && len(w.removals) == 0 {
		return
	}
	next := st.heir(w)
	if next == nil || l.forecast.distance(w.ticket) == 0 {
		st.endStanding(w)
		return
	}
	if s == nil {
		s = &standing{sequence: w.commit.Attempt.Sequence, until: l.term.Now() + maxStandingTime}
		st.all = append(st.all, s)
	}
	for _, r := range w.removals {
		if r.markedAt != nil && !slices.Contains(s.holders, r.markedAt) {
			s.holders = append(s.holders, r.markedAt)
		}
	}
	for _, e := range w.commit.Mutations {
		e.MarkStands = true
	}
	shortcut.Took(shortcut.StandingMark)
	w.standing, next.standing = nil, s
}

// handOnUnusedMarks takes a write that is about to pass its latch on or to leave, and may have proposed nothing.
func (st *standingMarks) handOnUnusedMarks(w *write) {
	if w.standing == nil {
		return
	}
	if next := st.heir(w); next != nil {
		w.standing, next.standing = nil, w.standing
		return
	}
	st.abandoned = max(st.abandoned, w.standing.sequence)
	st.endStanding(w)
}

func (st *standingMarks) endStanding(w *write) {
	st.all = slices.DeleteFunc(st.all, func(s *standing) bool { return s == w.standing })
	w.standing = nil
}

// holdBack returns how far the resolved watermark may rise, if the attempts under way would let it rise to a sequence.
func (m *standingMarks) holdBack(sequence uint64) uint64 {
	for _, s := range m.all {
		sequence = min(sequence, s.sequence)
	}
	return sequence
}

func (st *standingMarks) hasAbandonedMarks() bool {
	return st.abandoned != 0 && st.abandoned >= st.leader.state.Resolved.Sequence
}

// endAbandonedMarks raises the watermark past them, if no write has done so. It proposes an attempt under no
// definition of the table, which therefore has no other effect.
func (st *standingMarks) endAbandonedMarks() {
	l := st.leader
	if !st.hasAbandonedMarks() || l.resolvable() <= st.abandoned {
		return
	}
	st.abandoned = 0
	w := &write{attempt: attempt{commit: &wire.Commit{}}}
	l.openAttempt(w)
	l.closeAttempt(w)
	l.propose(&wire.BaseCommand{Commit: w.commit}, nil)
}
