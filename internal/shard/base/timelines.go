package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard that is restored from backups goes on from an earlier LSN, and uses its terms again.
// An index shard that has the lost changes would keep them, and might skip the new ones.
//
// So each leader's changes make a timeline, with a random id, and an index shard names what it has by
// LSN and timeline. If this shard has that change, it has all the same changes before it, as in Raft's log matching.

// A timeline is kept for as long as the change log reaches back to it, since an index shard that is away may be there.
const (
	// minTimelines are kept in any case, for an index shard that is rolled back.
	minTimelines = 256
	// maxTimelines bounds what each new leader stores again. An index shard that has slept through more cannot be checked, and is rebuilt.
	maxTimelines = 1 << 14
)

func (m *machine) loadTimelines() {
	wire.MustDecode(&m.timelines, slices.Clone(m.space.Get([]byte{timelinesPrefix})))
}

// enterTimeline puts the LSNs from the next one on into a timeline, unless that is the present one.
func (m *machine) enterTimeline(id uint64) {
	if id == m.timelineOf(m.state.Lsn) {
		return
	}
	t := &m.timelines
	dropped := max(len(t.Ids)+1-maxTimelines, 0)
	for len(t.Ids)-dropped >= minTimelines && (len(m.builds) == 0 || t.Starts[dropped+1] < m.state.Trimmed) {
		dropped++
	}
	t.Ids = append(t.Ids[dropped:], id)
	t.Starts = append(t.Starts[dropped:], m.state.Lsn)
	m.set([]byte{timelinesPrefix}, t)
}

// timelineOf returns 0 for an LSN that is older than all that are kept.
func (m *machine) timelineOf(lsn api.LSN) uint64 {
	for i, start := range slices.Backward(m.timelines.Starts) {
		if start < lsn {
			return m.timelines.Ids[i]
		}
	}
	return 0
}

func (m *machine) position() *wire.Position {
	return &wire.Position{Lsn: m.state.Lsn, Timeline: m.timelineOf(m.state.Lsn)}
}

func (m *machine) has(lsn api.LSN, timeline uint64) bool {
	return lsn == 0 || lsn <= m.state.Lsn && timeline != 0 && m.timelineOf(lsn) == timeline
}

// hasAllOf reports whether this replica has every change that an index shard has seen.
// If not, it may only be behind. After a barrier it means that the two have diverged.
func (m *machine) hasAllOf(fetch *wire.Fetch) bool {
	lacks := func(p *wire.Position) bool { return !m.has(p.Lsn, p.Timeline) }
	return m.has(fetch.Received, fetch.Timeline) && !slices.ContainsFunc(fetch.ChunksReadAt, lacks)
}

// nameTimeline has a feed say which timeline it ends in, if it begins in another. So nearly no push has to.
// An era may begin within a timeline, so those are named apart.
func (m *machine) nameTimeline(feed *wire.Feed) {
	m.nameEras(feed)
	if last := m.timelineOf(feed.Through); last != m.timelineOf(feed.After) {
		feed.Timeline = last
	}
}
