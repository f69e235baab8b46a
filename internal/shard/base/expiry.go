package base

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A record expires by an ordinary delete, which the leader sends to itself on the condition that the record's time
// has passed. So indexes and unique values need know nothing of expiry, and a write that comes first saves the record.
//
// Nothing is stored for it. The leader reads its shard in the background, and keeps a timer for each of the records
// that expire soonest. Writes add to those. When they have all run out, it reads the shard again.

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
)

// expiry is a leader's timers for one field. Times are in seconds since 1970.
type expiry struct {
	field  string
	timers timers
	weight int // of the timers
	// Each record that expires before the horizon has a timer that is no later than
	// that, or is being looked at, or is still ahead of the scan.
	horizon  int64
	scanning bool
	cursor   []byte
	busy     bool
}

type timer struct {
	at  int64
	key []byte
}

func (t timer) weight() int { return 1 + len(t.key)/timerBytes }

// timers is a heap.
type timers []timer

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }
func (h timers) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timers) Push(t any)        { *h = append(*h, t.(timer)) }
func (h *timers) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

func (e *expiry) due(now int64) bool { return len(e.timers) > 0 && e.timers[0].at <= now }

// setTimer keeps the key. Once there are twice too many, it drops the later half and draws the horizon in.
func (l *leader) setTimer(e *expiry, t timer) {
	if t.at >= e.horizon {
		return
	}
	heap.Push(&e.timers, t)
	e.weight += t.weight()
	most := min(max(int(l.state.Rows/rowsPerTimer), cmp.Or(l.options.Timers, minTimers)), maxTimers)
	most = min(most, l.options.CacheBytes.Bytes()/timersShare/(2*timerBytes))
	if e.weight <= 2*most {
		return
	}
	slices.SortStableFunc(e.timers, func(a, b timer) int { return cmp.Compare(a.at, b.at) }) // Sorted, it is still a heap.
	for e.weight > most && len(e.timers) > 1 {
		dropped := e.timers.Pop().(timer)
		e.weight, e.horizon = e.weight-dropped.weight(), min(e.horizon, dropped.at)
	}
}

// expiresSooner returns the time of a record's new version if that needs a timer, and otherwise 0.
// A later time does not: the old one's timer finds it. So to keep a session alive costs nothing here.
func (l *leader) expiresSooner(old, written []byte) int64 {
	if l.table.Expires == "" {
		return 0
	}
	now := l.term.AgreedTime().Unix()
	if at := schema.Expiry(l.table.Expires, written, now); at < schema.Expiry(l.table.Expires, old, now) {
		return at
	}
	return 0
}

// noteExpiry is told of a write that has just been applied.
func (l *leader) noteExpiry(w *write) {
	if w.expires != 0 && l.expiry != nil {
		l.setTimer(l.expiry, timer{w.expires, bytes.Clone(w.key)})
	}
}

// noteExpiryOf is told of a record that a transaction has just written, perhaps as an earlier leader had worked it out.
func (l *leader) noteExpiryOf(key []byte) {
	if l.expiry == nil {
		return
	}
	if at := l.expiresSooner(nil, l.read(key).Record); at != 0 {
		l.setTimer(l.expiry, timer{at, bytes.Clone(key)})
	}
}

// expireRecords starts the next step, if there is one and none is under way. A shard that is fencing leaves its records to its children.
func (l *leader) expireRecords() {
	e, now := l.expiry, l.term.AgreedTime().Unix()
	if e == nil && l.table.GetExpires() != "" {
		e = &expiry{field: l.table.Expires}
		l.expiry = e
	}
	if e == nil || e.busy || l.table.Dropping || l.table.Restoring || l.fencing || now <= 0 {
		return
	}
	step := l.scanForTimers
	switch {
	case e.due(now):
		step = l.fireTimers
	case e.scanning:
	case e.horizon <= now:
		*e = expiry{field: e.field, horizon: schema.Never, scanning: true}
	default:
		return
	}
	e.busy = true
	l.term.Background(func(finish func()) {
		finished := false
		release := func() {
			if !finished {
				finished = true
				finish()
			}
		}
		l.term.After(expiryHold, release)
		step(e, now, func(pause time.Duration) {
			release()
			l.term.After(pause, func() {
				e.busy = false
				l.expireRecords()
			})
		})
	})
}

// followExpiry must be called as each definition is applied. Timers for another field mean nothing.
func (l *leader) followExpiry() {
	if l.expiry != nil && l.expiry.field != l.table.Expires {
		l.expiry = nil
	}
}

// scanForTimers reads the next slice of the shard.
func (l *leader) scanForTimers(e *expiry, now int64, done func(pause time.Duration)) {
	var (
		found []timer
		next  []byte
	)
	from, horizon := e.cursor, e.horizon
	l.term.ReadAside(func(space kv.Reader) {
		rows, size := 0, 0
		layout.ReaderOf(space).Scan(from, nil, func(key []byte, stored *wire.Stored) bool {
			if rows, size = rows+1, size+len(stored.Record); rows > layout.SliceRows || rows > 1 && size > maxChunkBytes {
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
			l.setTimer(e, t)
		}
		e.cursor, e.scanning = next, next != nil
		done(0)
	})
}

// fireTimers deletes some records that are due. It reads them first, off the lane, since most may have been given more time.
func (l *leader) fireTimers(e *expiry, now int64, done func(pause time.Duration)) {
	var fired []timer
	for e.due(now) && len(fired) < expiryBatch {
		t := heap.Pop(&e.timers).(timer)
		e.weight, fired = e.weight-t.weight(), append(fired, t)
	}
	l.term.ReadAside(func(space kv.Reader) {
		var stored wire.Stored
		for i, t := range fired {
			layout.ReaderOf(space).Decode(&stored, t.key, space.Get(append([]byte{recordPrefix}, t.key...)))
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
			if t.at > now || l.expiry != e {
				l.setTimer(e, t)
				continue
			}
			left++
			l.deleteExpired(e.field, t.key, now, func(reply *wire.Reply) {
				if code := reply.Error.GetCode(); reply.Error != nil && code != api.Error_NOT_FOUND {
					l.setTimer(e, t)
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

// deleteExpired makes a request that the host does not know of. It has no deadline, and ends with the term if not before.
func (l *leader) deleteExpired(field string, key []byte, now int64, done func(*wire.Reply)) {
	at := expr.At(&api.Path{Steps: []*api.Step{{Name: field}}})
	op := &api.WriteRequest{
		Op: api.WriteRequest_DELETE, Key: keys.Document(l.table.Key, key),
		Condition: expr.Test(api.Condition_BETWEEN, at, expr.Value(record.Int(now-schema.MaxOverdue)), expr.Value(record.Int(now))),
	}
	req := shard.NewRequest(&wire.Request{Op: &wire.Request_Write{Write: op}}, shard.Address{}, math.MaxInt64/2, done)
	w := newWrite(req, op)
	w.key, w.expiredBy = key, field
	l.latch(w)
}
