// Package expiry deletes the records of a base shard whose time has passed.
//
// A record expires by an ordinary delete, which the leader sends to itself on the condition that the record's time
// has passed. So indexes and unique values need know nothing of expiry, and a write that comes first saves the record.
//
// Nothing is stored for it. The leader reads its shard in the background, and keeps a timer for each of the records
// that expire soonest. Writes add to those. When they have all run out, it reads the shard again.
package expiry

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A leader keeps timers for one record in so many, which is then how many it reads for each that it deletes.
	rowsPerTimer         = 16
	minTimers, maxTimers = 1 << 10, 1 << 17
	// timerBytes is about what a timer takes. One with a longer key counts as several.
	timerBytes = 64
	// Whatever the shard's size, its timers take at most the room of its cache, divided by this.
	// That room shrinks as a node gets more replicas, so all timers together fit the node's memory.
	timersShare = 2
	// expiryBatch is how many deletes a shard has under way at most.
	expiryBatch = 128
	// Deletes that take longer than this wait for some other shard, and let the lane's other background work go on.
	expiryHold  = 100 * time.Millisecond
	expiryRetry = time.Second
	// A slice of the scan ends at this size, however few records it has.
	sliceBytes = 1 << 20
)

// Shard is what an Expirer needs of its leader.
type Shard interface {
	// Table returns the definition that the shard has logged, or nil.
	Table() *api.Table
	// Rows returns how many records the shard has.
	Rows() uint64
	// TakesWrites is false while the table is being restored or dropped, on a standby, and once the records belong to children.
	TakesWrites() bool
	// DeleteExpired deletes a record on the condition that the time in its field is still no later than now.
	// It fails with RECORD_BUSY rather than wait long for an undecided transaction.
	DeleteExpired(field string, key []byte, now int64, done func(*wire.Reply))
}

// Expirer deletes expired records for one term of a leader.
type Expirer struct {
	term       shard.Term
	shard      Shard
	minTimers  int
	cacheBytes cache.Size
	schedule   *schedule // nil unless the table's records expire
}

// New makes an Expirer. It keeps at least so many timers, or a default for 0, if the shard's cache has the room.
func New(term shard.Term, s Shard, leastTimers int, cacheBytes cache.Size) Expirer {
	return Expirer{term: term, shard: s, minTimers: cmp.Or(leastTimers, minTimers), cacheBytes: cacheBytes}
}

// Sooner returns the time of a record's new version if that needs a timer, and otherwise 0.
// A later time does not: the old one's timer finds it. So to keep a session alive costs nothing here.
func (x *Expirer) Sooner(old, written []byte) int64 {
	field := x.shard.Table().Expires
	if field == "" {
		return 0
	}
	now := x.term.AgreedTime().Unix()
	if at := schema.Expiry(field, written, now); at < schema.Expiry(field, old, now) {
		return at
	}
	return 0
}

// On reports whether timers are being kept.
func (x *Expirer) On() bool { return x.schedule != nil }

// Written is told of each write once it has been applied, with what Sooner has said of it.
func (x *Expirer) Written(key []byte, at int64) {
	if at != 0 && x.On() {
		x.setTimer(x.schedule, timer{at, bytes.Clone(key)})
	}
}

// Defined must be called as each definition of the table is applied. Timers for another field mean nothing.
func (x *Expirer) Defined() {
	if x.On() && x.schedule.field != x.shard.Table().Expires {
		x.schedule = nil
	}
}

// notice is longer than a replica sleeps, so a leader is awake when a record's time comes.
const notice = 2 * time.Minute

// Idle reports whether the leader may sleep without missing a record's time.
func (x *Expirer) Idle() bool {
	e := x.schedule
	if e == nil {
		return true
	}
	soon := x.term.AgreedTime().Add(notice).Unix()
	return !e.busy && !e.scanning && !e.due(soon) && e.horizon > soon
}

// Tick starts the next step, if there is one and none is under way.
func (x *Expirer) Tick() {
	e, now := x.schedule, x.term.AgreedTime().Unix()
	if field := x.shard.Table().GetExpires(); e == nil && field != "" {
		e = &schedule{field: field}
		x.schedule = e
	}
	if e == nil || e.busy || !x.shard.TakesWrites() || now <= 0 {
		return
	}
	step := x.scanForTimers
	switch {
	case e.due(now):
		step = x.fireTimers
	case e.scanning:
	case e.horizon <= now:
		*e = schedule{field: e.field, horizon: schema.Never, scanning: true}
	default:
		return
	}
	e.busy = true
	x.term.Schedule(cause.Maintenance, nil, func(finish func()) {
		leaveLane := shard.FinishWithin(x.term, expiryHold, finish)
		step(e, now, func(pause time.Duration) {
			leaveLane()
			x.term.After(pause, func() {
				e.busy = false
				x.Tick()
			})
		})
	})
}

// setTimer keeps the key. Once there are twice too many, it drops the later half and draws the horizon in.
func (x *Expirer) setTimer(e *schedule, t timer) {
	if t.at >= e.horizon {
		return
	}
	heap.Push(&e.timers, t)
	e.weight += t.weight()
	most := min(max(int(x.shard.Rows()/rowsPerTimer), x.minTimers), maxTimers)
	most = min(most, x.cacheBytes.Bytes()/timersShare/(2*timerBytes))
	if e.weight <= 2*most {
		return
	}
	slices.SortStableFunc(e.timers, func(a, b timer) int { return cmp.Compare(a.at, b.at) }) // Sorted, it is still a heap.
	for e.weight > most && len(e.timers) > 1 {
		dropped := e.timers.Pop().(timer)
		e.weight, e.horizon = e.weight-dropped.weight(), min(e.horizon, dropped.at)
	}
}

// scanForTimers reads the next slice of the shard.
func (x *Expirer) scanForTimers(e *schedule, now int64, done func(pause time.Duration)) {
	var (
		found []timer
		next  []byte
	)
	from, horizon := e.cursor, e.horizon
	x.term.ReadAside(func(space kv.Reader) {
		rows, size := 0, 0
		layout.ReaderOf(space).Scan(from, nil, func(key []byte, stored *wire.Stored) bool {
			if rows, size = rows+1, size+len(stored.Record); rows > layout.SliceRows || rows > 1 && size > sliceBytes {
				next = bytes.Clone(key)
				return false
			}
			if at := schema.Expiry(e.field, stored.Record, now); at < horizon {
				found = append(found, timer{at, bytes.Clone(key)})
			}
			return true
		})
	}, func() {
		for _, t := range found {
			x.setTimer(e, t)
		}
		e.cursor, e.scanning = next, next != nil
		done(0)
	})
}

// fireTimers deletes some records that are due. It reads them first, off the lane, since most may have been given more time.
func (x *Expirer) fireTimers(e *schedule, now int64, done func(pause time.Duration)) {
	var fired []timer
	for e.due(now) && len(fired) < expiryBatch {
		t := heap.Pop(&e.timers).(timer)
		e.weight, fired = e.weight-t.weight(), append(fired, t)
	}
	x.term.ReadAside(func(space kv.Reader) {
		var stored wire.Stored
		for i, t := range fired {
			row := space.Get(append([]byte{layout.RecordPrefix}, t.key...))
			layout.ReaderOf(space).Decode(&stored, t.key, row)
			fired[i].at = schema.Expiry(e.field, stored.Record, now)
		}
	}, func() {
		left, pause := 1, time.Duration(0)
		ended := func() {
			if left--; left == 0 {
				done(pause)
			}
		}
		for _, t := range fired {
			if t.at > now || x.schedule != e {
				x.setTimer(e, t)
				continue
			}
			left++
			x.shard.DeleteExpired(e.field, t.key, now, func(reply *wire.Reply) {
				if code := reply.Error.GetCode(); reply.Error.GetReason() == api.Error_RECORD_BUSY {
					// Only this record has to wait, so its timer goes behind all that are due.
					x.setTimer(e, timer{x.term.AgreedTime().Add(expiryRetry).Unix(), t.key})
				} else if reply.Error != nil && code != api.Error_NOT_FOUND {
					x.setTimer(e, t)
					if code != api.Error_CONDITION_FAILED {
						pause = expiryRetry
					}
				}
				ended()
			})
		}
		ended()
	})
}
