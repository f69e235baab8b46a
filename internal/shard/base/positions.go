package base

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard that is rolled back to old disks uses its commit times again. A reader from the lost history would then keep
// changes that are gone, or skip new ones. So a position names the leader's timeline (timelines.go) beside its time,
// and the shard notes at which time each timeline ended. A power cut that loses nothing only ends a timeline, as an
// election does, and expires no position.
//
// An era alone would not do. A restore can make good a commit that the lost history had abandoned, and the two
// histories then part before the new era begins.

// maxEndedTimelines bounds what the state holds for any hash. A reader that has slept through more elections than this
// cannot be checked, and is refused. A merged shard may so have more, up to maxInheritedTimelines.
const maxEndedTimelines, maxInheritedTimelines = 4096, 16 * 4096

// newTimeline returns the leader's timeline until a command has begun it, and then 0.
func (l *leader) newTimeline() uint64 {
	if l.state.Captured.GetTimeline() == l.capturedTimelineOf(l.timeline) {
		return 0
	}
	return l.timeline
}

// capturedTimelineOf gives a leader's timeline another id each time that the shard begins to keep changes. A feed may
// be switched off and on again under one leader, and the positions from before must not pass for later ones.
func (m *machine) capturedTimelineOf(leader uint64) uint64 {
	if leader == 0 {
		return 0
	}
	return leader + 2*uint64(m.state.Captured.GetSinceUs()) // It stays odd, and so is never 0.
}

// enterCapturedTimeline is to commit times what enterTimeline is to LSNs. These timelines go into a child.
func (m *machine) enterCapturedTimeline(id uint64) {
	s := m.state.Captured
	if id == 0 || id == s.Timeline {
		return
	}
	s.Ended, s.Timeline = append(s.Ended, endOfTimeline(s)), id
	m.forgetEndedTimelines()
}

func endOfTimeline(s *wire.Captured) *wire.EndedTimeline {
	return &wire.EndedTimeline{Id: s.Timeline, EndUs: s.TimeUs, Bare: s.Bare}
}

// timelineOfDefinition names the timeline that a definition begins by having changes kept. Every replica must give it
// the same id, and a history with other records must not, so the id is a hash of where the shard stands.
func (m *machine) timelineOfDefinition() uint64 {
	at := m.position()
	return xxhash.Sum64(fmt.Appendf(nil, "%d %d %d %d", m.id, m.table.Version, at.Lsn, at.Timeline)) | 1
}

func (m *machine) forgetEndedTimelines() {
	s := m.state.Captured
	oldestUs := captured.OldestPosition(s)
	s.Ended = slices.DeleteFunc(s.Ended, func(t *wire.EndedTimeline) bool { return t.EndUs < oldestUs })
	if len(s.Ended) > maxEndedTimelines {
		s.Ended = latestOfEachSpan(s.Ended[max(len(s.Ended)-maxInheritedTimelines, 0):])
	}
}

// latestOfEachSpan drops a timeline once maxEndedTimelines have followed that had its own span, or all hashes. The
// elections of one parent so cost the readers of another nothing. No timeline has a span before data format 5.
func latestOfEachSpan(ended []*wire.EndedTimeline) (kept []*wire.EndedTimeline) {
	ofAll, ofSpan := 0, map[[2]uint64]int{}
	for _, t := range slices.Backward(ended) {
		own := 0
		if t.Span == nil {
			ofAll++
		} else {
			span := [2]uint64{t.Span.First, t.Span.Last}
			ofSpan[span]++
			own = ofSpan[span]
		}
		if ofAll+own <= maxEndedTimelines {
			kept = append(kept, t)
		}
	}
	slices.Reverse(kept)
	return kept
}

// trimmed returns a rank after which the shard lacks none of a feed's changes of some hashes.
func (m *machine) trimmed(span *api.HashSpan) *api.ChangeRank {
	s := m.state.Captured
	return changefeed.Higher(captured.TrimmedOf(s, span), changefeed.LastRankAt(s.SinceUs))
}

// goesOnFrom reports whether a position is from this shard's own past, and the shard has kept changes for its kind of
// reader ever since.
func (m *machine) goesOnFrom(p *api.FeedPosition, backup bool) bool {
	has := func(t *wire.EndedTimeline) bool {
		return t.Id == p.Timeline && max(p.TimeUs, p.SkippedUs) <= t.EndUs && (backup || !t.Bare)
	}
	return has(endOfTimeline(m.state.Captured)) || captured.InPastOf(changefeed.Span(p), m.state.Captured.Ended, has)
}
