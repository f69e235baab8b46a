package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A new leader does not know when its predecessor last granted a source lease, so it assumes that this was just before
// its own election. Beside an index shard that is away, every leader would then hold writes up for a whole lease.
//
// So a leader whose marks fail logs a lapse, which says how soon that index shard's leases will have run out. The next
// leader was elected after that was proposed, and need wait only so long. This is safe because no leader grants the index
// shard anything while the lapse is in the log or on its way there. A shard that may have lost the end of its log may have
// lost the end of a lapse, and so trusts none. model/lapse.pml checks this.

// lapses is the leader's side of that.
type lapses struct {
	// feeds are those of the index shards that should have a lapse in the log.
	feeds []*feed
	// proposed is the list that is on its way to the log, or nil.
	proposed *wire.Lapses
	dueAt    time.Duration
}

// inheritLapses must be called at the election, before any change is hidden again.
func (ls *lessor) inheritLapses() {
	l := ls.leader
	logged := l.state.Lapses
	if logged == nil || l.state.EraDue || l.term.MayHaveForgotten(l.state.LoggedVector) {
		return
	}
	for i, id := range logged.Shards {
		for _, b := range l.builds {
			if topology.Has(b.Ranges, id) {
				f := l.feeder.feedOf(b, id)
				f.markUntil, f.lapsed = l.electedAt+time.Duration(logged.WithinMs[i])*time.Millisecond, true
				ls.lapses.feeds = append(ls.lapses.feeds, f)
			}
		}
	}
}

// stopGranting is called when a mark has failed, so that the index shard's lease runs out.
func (ls *lessor) stopGranting(f *feed) {
	l := ls.leader
	f.noGrantUntil = l.term.Now() + noGrantTime
	if f.epoch == l.summarizer.epoch {
		l.summarizer.epoch = nil
	}
	if !slices.Contains(ls.lapses.feeds, f) {
		ls.lapses.feeds = append(ls.lapses.feeds, f)
	}
}

// resumeGranting is called when an index shard is back. It gets a lease once the end of its lapse has been applied.
func (ls *lessor) resumeGranting(f *feed) {
	f.noGrantUntil = 0
	if at := slices.Index(ls.lapses.feeds, f); at >= 0 {
		ls.lapses.feeds, ls.lapses.dueAt = slices.Delete(ls.lapses.feeds, at, at+1), 0
		ls.logLapses(ls.leader.term.Now())
	}
}

// hasLapse reports whether a later leader may find a lapse of an index shard in the log.
func (ls *lessor) hasLapse(f *feed) bool {
	return slices.Contains(ls.leader.state.Lapses.GetShards(), f.shard) ||
		slices.Contains(ls.lapses.proposed.GetShards(), f.shard)
}

// logLapses brings the log up to date. One command has all the lapses, and follows the last by as long as a mark
// takes to fail. So a node that is overloaded, and whose marks fail for that reason, gets little more to do.
func (ls *lessor) logLapses(now time.Duration) {
	l := ls.leader
	s := &ls.lapses
	if len(s.feeds) == 0 && l.state.Lapses == nil {
		return
	}
	if s.proposed != nil || now < s.dueAt {
		return
	}
	s.dueAt = now + markTimeout
	s.feeds = slices.DeleteFunc(s.feeds, func(f *feed) bool { return l.build(f.build) == nil })
	next := &wire.Lapses{}
	for _, f := range s.feeds {
		if f.marksUntil() == forever {
			continue
		}
		next.Shards = append(next.Shards, f.shard)
		next.WithinMs = append(next.WithinMs, uint32(max(f.marksUntil()-now+time.Millisecond, 0).Milliseconds()))
	}
	if slices.Equal(next.Shards, l.state.Lapses.GetShards()) && slices.Equal(next.WithinMs, l.state.Lapses.GetWithinMs()) {
		return
	}
	s.proposed = next
	l.propose(&wire.BaseCommand{Lapses: next}, func(any) { s.proposed = nil })
}

func (m *machine) setLapses(all *wire.Lapses) {
	if m.state.Lapses = nil; len(all.Shards) > 0 {
		m.state.Lapses = all.CloneVT()
	}
}
