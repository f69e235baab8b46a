package base

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A shard that takes no writes still moves its time on, so that its readers' positions stay above any floor that a
	// merge may bring.
	minTendInterval, maxTendInterval = 250 * time.Millisecond, 10 * time.Second
	// One step drops at most so many bytes of changes.
	maxDropBytes = 4 << 20
)

// advance does nothing behind a fence, for the children may have begun from the time as it was.
func (m *machine) advance(a *wire.Advance) {
	if !m.capturing() || m.fenced {
		return
	}
	s := m.state.Captured
	m.enterCapturedTimeline(m.capturedTimelineOf(a.Timeline))
	s.TimeUs = max(s.TimeUs, a.TimeUs)
	if a.DropThroughUs != 0 {
		m.space.DeleteRange(capturedAt(a.DropFromUs), capturedAt(a.DropThroughUs+1))
		s.FloorUs, s.Bytes = max(s.FloorUs, a.DropThroughUs), s.Bytes-min(s.Bytes, a.DroppedBytes)
		m.forgetEndedTimelines()
	}
}

// tendChanges drops the changes that are too old or too many, whoever has yet to read them, and moves the time on.
func (l *leader) tendChanges(now time.Duration) {
	if len(l.watchers) > 0 {
		l.watchers = slices.DeleteFunc(l.watchers, (*watcher).ended)
	}
	if now-l.changesReadAt > tailTimeout {
		l.tail = nil
	}
	if !l.capturing() || l.tending || l.closed() {
		return
	}
	s, retention := l.state.Captured, changefeed.Retention(l.table)
	if l.state.Dirty != nil { // A merge may be near.
		l.tendAt = min(l.tendAt, now+minTendInterval)
	}
	if now < l.tendAt && s.Bytes <= retention.MaxShardBytes {
		return
	}
	keep := time.Duration(retention.KeepS) * time.Second
	interval := min(max(keep/8, minTendInterval), maxTendInterval)
	// Changes outlive their time a little, so that a reader who starts at the oldest does not fall off before its
	// second call.
	d := &drop{throughUs: max(l.term.AgreedTime().Add(-keep-keep/8-2*interval).UnixMicro(),
		s.FloorUs), limitUs: l.horizon()}
	if s.Bytes > retention.MaxShardBytes {
		d.excess = s.Bytes - retention.MaxShardBytes + min(retention.MaxShardBytes/8, maxDropBytes)
	}
	l.tending = true
	l.term.ReadAside(d.read, func() {
		if l.state.Captured != s { // Capturing has stopped meanwhile.
			l.tending = false
			return
		}
		d.TimeUs, d.Timeline = l.term.ClusterTime().UnixMicro(), l.newTimeline()
		l.propose(&wire.BaseCommand{Advance: &d.Advance}, func(any) {
			l.tending, l.tendAt = false, now
			if d.DroppedBytes < maxDropBytes {
				l.tendAt += interval/2 + time.Duration(l.term.Rand().Int64N(int64(interval/2)))
			}
		})
	})
}

// drop finds the oldest changes, off the lane: those up to a time, and further ones until it has an excess of bytes.
type drop struct {
	throughUs, limitUs int64
	excess             uint64
	wire.Advance
}

func (d *drop) read(space kv.Reader) {
	space.Scan([]byte{capturedPrefix}, capturedAt(d.limitUs+1), false, func(key, value []byte) bool {
		at := timeOfRow(key)
		if at != d.DropThroughUs && (d.DroppedBytes >= maxDropBytes || at > d.throughUs && d.DroppedBytes >= d.excess) {
			return false
		}
		d.DropFromUs, d.DropThroughUs = cmp.Or(d.DropFromUs, at), at
		d.DroppedBytes += uint64(len(key) + len(value))
		return true
	})
}
