package base

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// While a table has a change feed or a backup, each commit also leaves a row with the whole change: it is captured.
// The row carries its record's hash, so a child inherits it like any other row, and no parent has to outlive its step.
//
// The rows are in the order of their commit times, which come from a hybrid logical clock. A change gets a later time than
//
//   - the last of its shard, and of that shard's parents. So a reader's position is a time, and outlasts splits and merges.
//   - any change that let go of a unique value that it claims, since the claim's answer brings that time back.
//     So the changes up to any one time, over all shards, never give a value two owners.
//
// Otherwise it is the leader's clock. A wrong clock can only mislabel a change. journal/change-feed.md has the alternatives.

const (
	capturedKeyBytes = 1 + 8 + 8
	// A shard that takes no writes still moves its time on, so that its readers' positions stay above any floor that a merge may bring.
	minTendInterval, maxTendInterval = 250 * time.Millisecond, 10 * time.Second
	// One step drops at most so many bytes of changes.
	maxDropBytes = 4 << 20
	// A reader that has slept through more timelines than this cannot be checked, and is refused.
	maxEndedTimelines = 256
)

func capturedKey(dst []byte, timeUs int64, hash uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(dst, capturedPrefix), uint64(timeUs)), hash)
}

func timeOfRow(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) }

func (m *machine) capturing() bool { return m.state.Captured.GetOn() }

// latestCaptured returns the shard's time, or 0 if it captures nothing.
func (m *machine) latestCaptured() int64 {
	if !m.capturing() {
		return 0
	}
	return m.state.Captured.TimeUs
}

// keepChanges starts or stops capturing. Either raises the floor past every position that was given out, since what is missed in between leaves no trace.
func (m *machine) keepChanges(keep bool) {
	if keep == m.capturing() {
		return
	}
	if !keep {
		m.space.DeleteRange([]byte{capturedPrefix}, []byte{capturedPrefix + 1})
	}
	next := m.state.Captured.GetTimeUs() + 1
	m.state.Captured = &wire.Captured{On: keep, FloorUs: next, TimeUs: next}
}

// addCapture takes a commit whose rows have been chosen, with its whole records.
func (l *leader) addCapture(c *wire.Commit, old, whole []byte) {
	change := &wire.StoredChange{Old: old}
	if len(old) > 0 && len(whole) > 0 {
		if back := patch.Between(whole, old); len(back) < len(old) {
			change.Old, change.Patched = back, true
		}
	}
	if c.Op == wire.Commit_PATCH {
		change.Record = whole
	}
	c.Capture = &wire.Capture{TimeUs: l.term.ClusterTime().UnixMicro(), Change: change.CloneVT()}
}

// newTimeline returns the leader's timeline until a command has begun it, and then 0.
func (l *leader) newTimeline() uint64 {
	if l.state.Captured.GetTimeline() == l.timeline {
		return 0
	}
	return l.timeline
}

func (m *machine) capture(c *wire.Commit) {
	s := m.state.Captured
	m.enterCapturedTimeline(c.Capture.Timeline)
	s.TimeUs = max(s.TimeUs+1, c.Capture.TimeUs)
	for _, e := range c.Mutations {
		if e.Op == wire.Mutation_DELETE {
			e.TimeUs = s.TimeUs
		}
	}
	change := cmp.Or(c.Capture.Change, &wire.StoredChange{})
	change.Key, change.Version = c.Key, m.state.Lsn
	if c.Op != wire.Commit_PATCH {
		change.Record = c.Record
	}
	m.key = capturedKey(m.key[:0], s.TimeUs, schema.RecordHash(m.table, c.Key))
	m.set(m.key, change)
	s.Bytes += uint64(capturedKeyBytes + len(m.value))
}

// enterCapturedTimeline is to commit times what enterTimeline is to LSNs. These timelines go with the changes into a child.
func (m *machine) enterCapturedTimeline(id uint64) {
	s := m.state.Captured
	if id == 0 || id == s.Timeline {
		return
	}
	s.Ended, s.Timeline = append(s.Ended, &wire.EndedTimeline{Id: s.Timeline, EndUs: s.TimeUs}), id
	m.forgetEndedTimelines()
}

func (m *machine) forgetEndedTimelines() {
	s := m.state.Captured
	s.Ended = slices.DeleteFunc(s.Ended, func(t *wire.EndedTimeline) bool { return t.EndUs < s.FloorUs })
	s.Ended = s.Ended[max(len(s.Ended)-maxEndedTimelines, 0):]
}

// hasSeen reports whether a position is from this shard's own past, and not from one that it has lost.
func (m *machine) hasSeen(p *api.FeedPosition) bool {
	s := m.state.Captured
	return p.Timeline == s.Timeline && p.TimeUs <= s.TimeUs ||
		slices.ContainsFunc(s.Ended, func(t *wire.EndedTimeline) bool { return t.Id == p.Timeline && p.TimeUs <= t.EndUs })
}

// advance does nothing behind a fence, for the children may have begun from the time as it was.
func (m *machine) advance(a *wire.Advance) {
	if !m.capturing() || m.fenced {
		return
	}
	s := m.state.Captured
	m.enterCapturedTimeline(a.Timeline)
	s.TimeUs = max(s.TimeUs, a.TimeUs)
	if a.DropThroughUs != 0 {
		m.space.DeleteRange(capturedKey(nil, a.DropFromUs, 0), capturedKey(nil, a.DropThroughUs+1, 0))
		s.FloorUs, s.Bytes = max(s.FloorUs, a.DropThroughUs), s.Bytes-min(s.Bytes, a.DroppedBytes)
		m.forgetEndedTimelines()
	}
}

// tendChanges drops the changes that are too old or too many, whoever has yet to read them, and moves the time on.
func (l *leader) tendChanges(now time.Duration) {
	if len(l.watchers) > 0 {
		l.watchers = slices.DeleteFunc(l.watchers, (*watcher).ended)
	}
	if !l.capturing() || l.tending || l.fencing || l.table.Dropping {
		return
	}
	s, retention := l.state.Captured, changefeed.Retention(l.table)
	if now < l.tendAt && s.Bytes <= retention.MaxShardBytes {
		return
	}
	keep := time.Duration(retention.KeepS) * time.Second
	interval := min(max(keep/8, minTendInterval), maxTendInterval)
	// Changes outlive their time a little, so that a reader who starts at the oldest does not fall off before its second call.
	d := &drop{throughUs: max(l.term.AgreedTime().Add(-keep-keep/8-2*interval).UnixMicro(), s.FloorUs), limitUs: s.TimeUs}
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
	space.Scan([]byte{capturedPrefix}, capturedKey(nil, d.limitUs+1, 0), false, func(key, value []byte) bool {
		at := timeOfRow(key)
		if at != d.DropThroughUs && (d.DroppedBytes >= maxDropBytes || at > d.throughUs && d.DroppedBytes >= d.excess) {
			return false
		}
		d.DropFromUs, d.DropThroughUs = cmp.Or(d.DropFromUs, at), at
		d.DroppedBytes += uint64(len(key) + len(value))
		return true
	})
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

// inheritChanges has a child go on from the latest of its parents' times, and vouch only for what all of them did.
// It may hold rows that a parent has dropped since, which are below the floor. Its definition then says whether it is to go on capturing.
func (m *machine) inheritChanges(finals []*wire.Final, timeline uint64) {
	s := &wire.Captured{On: true, Timeline: timeline, Bytes: m.state.Captured.GetBytes()}
	for _, f := range finals {
		if parent := f.Captured; parent != nil {
			s.TimeUs, s.FloorUs = max(s.TimeUs, parent.TimeUs), max(s.FloorUs, parent.FloorUs)
			s.Ended = append(append(s.Ended, parent.Ended...), &wire.EndedTimeline{Id: parent.Timeline, EndUs: parent.TimeUs})
		}
	}
	if s.TimeUs == 0 {
		return
	}
	slices.SortFunc(s.Ended, func(a, b *wire.EndedTimeline) int {
		return cmp.Or(cmp.Compare(a.EndUs, b.EndUs), cmp.Compare(a.Id, b.Id))
	})
	s.Ended = slices.CompactFunc(s.Ended, (*wire.EndedTimeline).EqualVT)
	m.state.Captured = s
	m.forgetEndedTimelines()
}
