package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard's leader may answer a warning with a floor, below which it trusts none of a value's entries
// (index/ingest/floors.go). Such an entry counts as marked at that leader, so it leaves without a message.

// takeFloor takes the floor, if any, that came with the answer to a warning. The holder is that of when the warning was sent.
// One that has been heard of since may be later than the leader that answered, and have a lease.
func (s *lease) takeFloor(floor *wire.EntryFloor, sentTo *holder) {
	h := s.holder
	if floor == nil || h == nil || h != sentTo {
		return
	}
	if h.floors == nil {
		h.floors = map[string]*wire.EntryFloor{}
	}
	if value := floor.Value(); bytes.Compare(floor.Key, h.floors[string(value)].GetKey()) > 0 {
		h.floors[string(value)] = floor.CloneVT()
	}
}

// spareWarnings takes the entries below floors out of an attempt's leaves. The writes of a busy key are left alone,
// since they share their marks (standing.go), and so is an entry that only moves, which a check must find again.
func (w *write) spareWarnings() {
	if w.guard.Before() != nil || w.standing != nil || w.repair != nil {
		return
	}
	w.leaves = slices.DeleteFunc(w.leaves, w.spare)
	if leave := w.invalidation; leave.mutation != nil {
		if spared := w.spare(leave); spared {
			leave.mutation.Invalidates, w.invalidation = false, leaving{}
		}
	}
}

// spare counts a leave as marked if it is below a floor, and reports whether it is.
func (w *write) spare(leave leaving) bool {
	e, h := leave.mutation, leave.feed.holder
	if h == nil || e.Op != wire.Mutation_DELETE || e.Reorders || !h.floors[string(e.Key[:e.SortAt])].Covers(e.Key) {
		return false
	}
	r := removal{&leave.feed.lease, h}
	r.count(1)
	w.spared = append(w.spared, r)
	return true
}
