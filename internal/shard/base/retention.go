package base

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A shard that takes no writes still moves its time on, so that its readers' positions stay above any floor that a
	// merge may bring.
	minTendInterval, maxTendInterval = 250 * time.Millisecond, 10 * time.Second
)

// advance does nothing behind a seal, for the children may have begun from the time as it was.
func (m *machine) advance(a *wire.Advance) {
	if !m.capturing() || m.sealed {
		return
	}
	s := m.state.Captured
	m.enterCapturedTimeline(m.capturedTimelineOf(a.Timeline))
	s.TimeUs = max(s.TimeUs, a.TimeUs)
	if a.DropThroughUs != 0 {
		m.space.DeleteRange(captured.KeyAt(a.DropFromUs), captured.KeyAt(a.DropThroughUs+1))
		s.FloorUs, s.Bytes = max(s.FloorUs, a.DropThroughUs), s.Bytes-min(s.Bytes, a.DroppedBytes)
		s.LowerFloors, s.Trimmed = a.LowerFloors, a.Trimmed
		m.forgetEndedTimelines()
	}
}

// retainer holds the captured changes to their table's retention, one step at a time.
type retainer struct {
	leader *leader
	busy   bool // A step is being read or logged.
	dueAt  time.Duration
}

// tick drops the changes that are too old or too many, whoever has yet to read them, and moves the time on.
func (r *retainer) tick(now time.Duration) {
	l := r.leader
	if !l.capturing() || r.busy || l.closed() {
		return
	}
	s, retention := l.state.Captured, changefeed.Retention(l.table)
	if l.state.Dirty != nil { // A merge may be near.
		r.dueAt = min(r.dueAt, now+minTendInterval)
	}
	if now < r.dueAt && s.Bytes <= retention.MaxShardBytes {
		return
	}
	keep := time.Duration(retention.KeepS) * time.Second
	interval := min(max(keep/8, minTendInterval), maxTendInterval)
	// Changes outlive their time a little, so that a reader who starts at the oldest does not fall off before its
	// second call.
	throughUs := max(l.term.AgreedTime().Add(-keep-keep/8-2*interval).UnixMicro(), captured.LowestFloor(s))
	d := &captured.Drop{ThroughUs: throughUs, LimitUs: l.horizon(), Table: l.table}
	var segments uint32
	if l.mayUse(version.CursorIdentities) {
		d.Trimmed, segments = captured.Trimmed(s), schema.StreamShards(l.table)
	}
	d.LowerFloors = captured.Divided(s, schema.SpanOf(l.table, l.id), segments)
	if s.Bytes > retention.MaxShardBytes {
		d.Excess = s.Bytes - retention.MaxShardBytes + min(retention.MaxShardBytes/8, captured.MaxDropBytes)
	}
	r.busy = true
	l.term.ReadAside(d.Read, func() {
		if l.state.Captured != s { // Capturing has stopped meanwhile.
			r.busy = false
			return
		}
		reached, _ := l.term.SureTime() // Without one, the shard's time stays as it is.
		d.TimeUs, d.Timeline = reached.UnixMicro(), l.newTimeline()
		l.propose(&wire.BaseCommand{Advance: &d.Advance}, func(any) {
			r.busy, r.dueAt = false, now
			if d.DroppedBytes < captured.MaxDropBytes {
				r.dueAt += interval/2 + time.Duration(l.term.Rand().Int64N(int64(interval/2)))
			}
		})
	})
}
