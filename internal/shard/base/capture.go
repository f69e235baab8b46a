package base

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// While a table has a change feed or a backup, each commit also leaves a row with the whole change: it is captured.
// The row carries its record's hash, so a child inherits it like any other row, and no parent has to outlive its step.
//
// The rows are in the order of their commit times, which come from a hybrid logical clock. A change gets a later time
// than
//
//   - the last of its shard, and of that shard's parents. So a reader's position is a time, and outlasts splits and merges.
//   - any change that let go of a unique value that it claims, since the claim's answer brings that time back.
//     So the changes up to any one time, over all shards, never give a value two owners.
//
// Otherwise it is the sure time of the leader's node (package clustertime), without which the leader commits no change.
// journal/features/change-feed.md has the alternatives.

func (m *machine) capturing() bool { return m.state.Captured.GetOn() }

// capturesOldRecords reports whether the table has a feed. A backup needs only the new records.
func (m *machine) capturesOldRecords() bool { return m.capturing() && !m.state.Captured.Bare }

// latestCaptured returns the shard's time, or 0 if it captures nothing.
func (m *machine) latestCaptured() int64 {
	if !m.capturing() {
		return 0
	}
	return m.state.Captured.TimeUs
}

// keepChanges follows the table's definition. Whatever is not kept for a while leaves no trace, so the timelines from
// before then are forgotten, or are left to backups.
func (m *machine) keepChanges() {
	s, keep, bare := m.state.Captured, changefeed.Retention(m.table) != nil, m.table.Changes == nil
	switch {
	case !keep && m.capturing():
		m.space.DeleteRange([]byte{capturedPrefix}, []byte{capturedPrefix + 1})
		m.state.Captured, m.tail = &wire.Captured{TimeUs: s.TimeUs}, nil
	case keep && !m.capturing():
		now := s.GetTimeUs() + 1
		m.state.Captured = &wire.Captured{
			On: true, Bare: bare, SinceUs: now, TimeUs: now, Timeline: m.timelineOfDefinition(), Version: m.state.Lsn,
		}
	case keep && bare:
		s.Bare = true
		for _, t := range s.Ended {
			t.Bare = true
		}
	case keep && s.Bare:
		m.enterCapturedTimeline(m.timelineOfDefinition())
		s.Bare, s.SinceUs = false, s.TimeUs
	}
}

// addCapture takes a commit whose rows have been chosen, with its whole records.
func (l *leader) addCapture(w *write, old, whole []byte, timeUs int64) {
	if l.state.Captured.Bare {
		old = nil
	}
	c, capture, arena := w.commit, w.slot.parts.AddCapture(), &w.slot.arena
	capture.TimeUs = timeUs
	change := capture.Change
	change.Old = old
	if len(old) > 0 && len(whole) > 0 {
		if back := arena.keep(patch.AppendBetween(*arena, whole, old)); len(back) < len(old) {
			change.Old, change.Patched = back, true
		}
	}
	if c.Op == wire.Commit_PATCH {
		change.Record = whole
	}
}

func (m *machine) capture(c *wire.Commit) {
	timeUs := max(m.state.Captured.TimeUs+1, c.Capture.TimeUs)
	m.reachTime(timeUs, c.Capture.Timeline, c.Mutations)
	m.keepChange(c, timeUs)
}

// reachTime moves the shard's time on to that of a change, and has the change's mutations tell it to the index shards.
func (m *machine) reachTime(timeUs int64, timeline uint64, mutations []*wire.Mutation) {
	m.enterCapturedTimeline(m.capturedTimelineOf(timeline))
	m.state.Captured.TimeUs = max(m.state.Captured.TimeUs, timeUs)
	for _, e := range mutations {
		if e.Op == wire.Mutation_DELETE {
			e.TimeUs = timeUs
		}
	}
}

func (m *machine) keepChange(c *wire.Commit, timeUs int64) {
	s := m.state.Captured
	change := cmp.Or(c.Capture.Change, &wire.StoredChange{})
	change.Version, s.Version = m.state.Lsn, m.state.Lsn
	if c.Op != wire.Commit_PATCH {
		change.Record = c.Record
	}
	m.key = captured.AppendKey(m.key[:0], timeUs, c.Key, schema.RecordHash(m.table, c.Key))
	m.set(m.key, change)
	s.Bytes += uint64(len(m.key) + len(m.value))
	m.tail = m.tail.With(m.key, m.value)
}

// countCaptured is called before a child stores a row of a change, or deletes one that its parent has dropped.
func (m *machine) countCaptured(row *wire.Row, existed bool) {
	m.state.Captured = cmp.Or(m.state.Captured, &wire.Captured{})
	if existed {
		m.state.Captured.Bytes -= uint64(len(row.Key) + len(m.space.Get(row.Key)))
	}
	if len(row.Value) > 0 {
		m.state.Captured.Bytes += uint64(len(row.Key) + len(row.Value))
	}
}

// inheritChanges has a child go on from the latest of its parents' times, and take the positions that they took.
// It may hold rows that a parent has dropped since, which no reader can reach. Its definition then says whether it is
// to go on capturing.
func (m *machine) inheritChanges(step *api.ReshardStep, finals []*wire.Final, timeline uint64) {
	s := &wire.Captured{On: true, Timeline: timeline, Bytes: m.state.Captured.GetBytes(), Version: m.state.Lsn}
	apart := slices.ContainsFunc(finals, (*wire.Final).GetCapturedApart)
	own := spanIn(step, step.Children, topology.Position(step.Children, m.id))
	for i, f := range finals {
		parent := cmp.Or(f.Captured.CloneVT(), &wire.Captured{})
		s.TimeUs = max(s.TimeUs, parent.GetTimeUs())
		s.FloorUs, s.SinceUs = max(s.FloorUs, parent.GetFloorUs()), max(s.SinceUs, parent.GetSinceUs())
		s.Bare = s.Bare || !parent.GetOn() || parent.Bare
		if parent.GetOn() {
			parent.Ended = append(parent.Ended, endOfTimeline(parent))
		}
		if apart {
			inherited := captured.Overlap(own, spanIn(step, step.Parents, i))
			captured.Narrow(parent, inherited)
			s.LowerFloors = append(s.LowerFloors, parent.LowerFloors...)
			s.Trimmed = changefeed.Higher(s.Trimmed, captured.TrimmedOf(parent, inherited))
		}
		s.Ended = append(s.Ended, parent.Ended...)
	}
	if s.TimeUs == 0 {
		return
	}
	captured.Tidy(s)
	m.state.Captured = s
	m.forgetEndedTimelines()
}
