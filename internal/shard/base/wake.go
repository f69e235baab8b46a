package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard that nobody uses stops refreshing (index/ingest/rest.go), and one whose source has a new leader
// finds that out only at its next refresh. So a leader that has logged changes wakes each index shard that it has not
// lately heard from, which then fetches. It also wakes those that the changes are not for, since the change log cannot
// be trimmed until their checkpoints have moved on.
//
// No promise depends on this. A shard that has rested fetches before it answers a page.

// wakeInterval is how long an index shard must have been silent, and how often the call is repeated.
const wakeInterval = subscriptionTime

// wakes makes those calls for one leader.
type wakes struct {
	leader *leader
	// logEnd is the bytes ever logged, as of the last look for silent index shards. The next is not before dueAt.
	logEnd uint64
	dueAt  time.Duration
	// staggered says that the next look has already been put off by a random time.
	staggered bool
	// refused has the index shards that have asked for a lease in vain, for a reason that soon passes.
	refused []*feed
}

func (s *wakes) tick(now time.Duration) {
	l := s.leader
	s.refused = slices.DeleteFunc(s.refused, func(f *feed) bool {
		mayGrant := now >= f.noGrantUntil && l.lessor.lapses.proposed == nil
		if mayGrant {
			s.wake(f)
		}
		return mayGrant
	})
	if s.logEnd == l.state.LogEnd || now < s.dueAt {
		return
	}
	// After a rest, every source of a large table would call every index shard at once. One call wakes a shard for all.
	epoch := l.summarizer.epoch
	if s.staggered = epoch != nil && now-epoch.renewedAt >= wakeInterval && !s.staggered; s.staggered {
		s.dueAt = now + wakeInterval/4 + time.Duration(l.term.Rand().Int64N(int64(wakeInterval)))
		return
	}
	s.logEnd, s.dueAt = l.state.LogEnd, now+wakeInterval
	for _, b := range l.builds {
		for _, r := range b.Ranges {
			if f := l.feeder.feedOf(b, r.Shard); f.heardAt == 0 || now-max(f.heardAt, f.summarizedAt()) >= wakeInterval {
				s.wake(f)
			}
		}
	}
}

// refuseForNow has an index shard ask again as soon as it may get a lease. Until then its pages check this shard's rows.
func (s *wakes) refuseForNow(f *feed) {
	if !slices.Contains(s.refused, f) {
		s.refused = append(s.refused, f)
	}
}

func (s *wakes) wake(f *feed) {
	s.leader.term.Call(f.shard, &wire.Request{Op: &wire.Request_Wake{Wake: true}}, wakeInterval, func(*wire.Reply) {})
}
