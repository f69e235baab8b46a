package ingest

import (
	"iter"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Where there are many pairs of shards, a source that has nothing to tell or to be told is quiet. It is not refreshed
// by a fetch of its own, but by the summary that it makes for all index shards (base/summary.go). Neither that nor a
// tick touches its memory here, so a shard's work follows its changes, and hardly the number of its sources.
//
// A quiet source's span keeps how far it has got, and what has been proved of it. Whoever has any other business with
// the source first stirs it, which hands those back. It turns quiet again once a refresh in full leaves it settled.

// member is what a span keeps of one of its sources.
type member struct {
	// epoch is that in which summaries stand for the source's refreshes, or 0. It outlasts a stir until the next round.
	epoch uint64
	// Every change up to this LSN is visible.
	through api.LSN
}

// active visits the sources that are not quiet.
func (in *Ingester) active() iter.Seq[*source] {
	return func(yield func(*source) bool) {
		for _, sp := range in.spans {
			for i, quiet := range sp.isQuiet {
				if !quiet && !yield(sp.sources[i]) {
					return
				}
			}
		}
	}
}

// proof returns what has been proved of a source, quiet or not.
func (s *source) proof() *proven {
	if s.quietIn != nil {
		return &s.quietIn.proven
	}
	return &s.proven
}

// visibleThrough returns the LSN up to which scans reflect a source, quiet or not.
func (s *source) visibleThrough() api.LSN {
	if sp := s.quietIn; sp != nil {
		return sp.members[s.position-sp.first].through
	}
	return s.visible
}

// stir ends a source's quiet, if it is quiet.
func (s *source) stir() {
	sp := s.quietIn
	if sp == nil {
		return
	}
	m := &sp.members[s.position-sp.first]
	s.received, s.visible, s.proven = m.through, m.through, sp.proven
	s.quietIn, sp.isQuiet[s.position-sp.first] = nil, false
	sp.quiet--
}

func (in *Ingester) stirAll() {
	for _, sp := range in.spans {
		sp.stirAll()
	}
}

func (sp *span) stirAll() {
	for i := 0; sp.quiet > 0; i++ {
		sp.sources[i].stir()
	}
}

// mayBeQuiet reports whether the shard has nothing to tell all its sources.
func (in *Ingester) mayBeQuiet(now freshness.Instant) bool {
	logMoves := now.Monotonic-in.queue.movedAt < wire.SourceLeaseTime
	return in.fullDisk == nil && logMoves && in.state.Validated() && !in.rest.isDue(now.Monotonic)
}

// settled reports whether a source has heard all that this shard has to tell, and nothing here waits for it.
func (in *Ingester) settled(s *source) bool {
	calling := s.fetching || s.refreshing || s.fetchingForToken || s.telling || s.awaitsNews || s.early != nil
	waiting := s.queued+len(s.waiters)+len(s.catchUps) > 0 || in.marks.AnyFrom(s.position)
	return s.inStep && s.seal == nil && s.told == s.proposed && !calling && !waiting
}

// quietIfSettled takes a source's answer to a refresh in full, which has been dealt with.
func (in *Ingester) quietIfSettled(sp *span, s *source, feed *wire.Feed) {
	if feed.Epoch == 0 || s.proven != sp.proven || s.visible != feed.Through || !in.settled(s) {
		return
	}
	sp.members[s.position-sp.first] = member{epoch: feed.Epoch, through: feed.Through}
	s.quietIn, sp.isQuiet[s.position-sp.first] = sp, true
	sp.quiet++
}

// takeSummaries renews the sources that were quiet when a round was asked for, and stirs those that it cannot renew.
func (in *Ingester) takeSummaries(sp *span, round asked, all *wire.Summaries) {
	lastChanges := append(in.lastChanges[:0], make([]api.LSN, len(sp.sources))...)
	for i, id := range all.GetChangedShards() {
		position, _ := in.state.Source(id)
		lastChanges[position-sp.first] = max(lastChanges[position-sp.first], all.ChangedLsns[i])
	}
	in.lastChanges = lastChanges

	for i := range sp.members {
		s, m, summary := sp.sources[i], &sp.members[i], all.At(i)
		switch {
		case m.epoch == 0:
		case summary.Epoch != m.epoch || summary.Since > m.through || lastChanges[i] > summary.Through:
			s.stir()
		case sp.isQuiet[i] && lastChanges[i] <= m.through:
			shortcut.Took(shortcut.Summary)
			m.through, in.advanced = summary.Through, in.advanced || summary.Through > m.through
		default:
			s.stir()
			round.source = s
			in.refreshed(round, &wire.Feed{
				After: max(m.through, lastChanges[i]), Through: summary.Through,
				Current: true, Lease: in.usesLeases(), HeardWidths: s.heardWidths,
			})
		}
	}
	sp.proven.current, in.overallOutdated = round.sent, true
	if in.usesLeases() {
		sp.proven.granted, sp.proven.grantedAfter = round.sent, round.catalog
	}
}
