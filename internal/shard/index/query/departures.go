package query

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A record that changes its value leaves one shard and enters another, and the two hear of that at different times.
// A reply that is made of both their pages could so lack it. Hence a leader remembers the entries that have left for
// other values, and a page that looks back checks their records too. Package lookback says how far it must look.

const (
	// maxDepartureBytes bounds what a leader remembers. The longest keys fill that within an ordinary lag,
	// so it may be passed a few times over for those that have left lately.
	maxDepartureBytes, maxLateBytes = 1 << 20, 4 << 20
	lately                          = 3 * time.Second
)

type departures struct {
	all   []departure // the oldest first
	bytes int
	// since is the time after which none is missing.
	since time.Duration
}

type departure struct {
	key      []byte
	recordAt int
	at       time.Duration
}

func (d *departures) note(change *wire.Mutation, now time.Duration) {
	d.all = append(d.all, departure{bytes.Clone(change.Key), int(change.RecordAt), now})
	d.bytes += len(change.Key) + candidateBytes/2
	d.trim(now)
}

func (d *departures) trim(now time.Duration) {
	for len(d.all) > 0 {
		if age := now - d.all[0].at; d.bytes <= maxDepartureBytes && age <= schema.MaxLookBack || d.bytes <= maxLateBytes && age <= lately {
			return
		}
		oldest := fifo.Pop(&d.all)
		d.bytes, d.since = d.bytes-len(oldest.key)-candidateBytes/2, oldest.at
	}
}

// addDeparted makes the entries pending that have lately left [lo, hi), as far as the last reading went.
func (sc *scan) addDeparted(lo, hi []byte) {
	p, d := sc.plan.Plan, &sc.server.departures
	from := sc.server.env.Now() - p.LookBack
	sc.forgotten = max(sc.forgotten, d.since-from)
	for _, left := range slices.Backward(d.all) {
		if left.at < from {
			break
		}
		e := state.Entry{Key: left.key, RecordAt: left.recordAt}
		if state.Within(e.Key, lo, hi) && !before(p, sc.readTo, e.Key) && p.Spans(e.Key) && !sc.hasMet(e) {
			sc.pending = append(sc.pending, candidateOf(e))
		}
	}
	// One check finds a record wherever it is, however often it has moved.
	slices.SortFunc(sc.pending, func(a, b candidate) int { return order(p, a.Key, b.Key) })
	seen := make(map[string]bool, len(sc.pending))
	sc.pending = slices.DeleteFunc(sc.pending, func(c candidate) (again bool) {
		id := string(p.RowID(c.Key, c.RecordAt))
		again, seen[id] = seen[id], true
		return again
	})
}

// forgottenMs rounds up.
func (pg page) forgottenMs() uint32 {
	return uint32((pg.forgotten + time.Millisecond - 1).Milliseconds())
}
