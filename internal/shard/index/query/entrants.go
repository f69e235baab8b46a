package query

import (
	"bytes"
	"maps"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A record that leaves a spread value and returns may come to lie in another bucket. The buckets count at different
// times, so both might count it. Hence such a total has two rounds. In the first, every bucket opens a watch. In the second,
// each lets its entries settle, and counts all but the records that have entered it since it opened its watch.
//
// A record that a bucket counts was so there before its watch opened, and still there after all had opened. At the instant
// between the rounds it was in only one. One that is left out has not matched since before the lag of the first round.

const (
	// These bound the memory of the watches whose second request has not come. A total that outgrows them is tried again.
	maxWatches, maxEntrants = 4096, 1 << 16
)

// watch has the records that have entered a value at this shard since some moment.
type watch struct {
	id    uint64
	plan  *schema.Plan
	until time.Duration
	// entrants has, by the record's key, what takes each one's visible entry out of a tally.
	entrants map[string]schema.Tally
}

// watches are those that are open.
type watches struct {
	byID     map[uint64]*watch
	entrants int
}

// openWatch answers the first round.
func (s *Server) openWatch(req *shard.Request, p plan, done func(page)) {
	if s.dropLateWatches(); len(s.watches.byID) >= maxWatches {
		req.Fail(s.watchLost())
		return
	}
	w := &watch{id: s.env.Rand().Uint64() | 1, plan: p.Plan, until: req.Deadline + DeadlineSlack, entrants: map[string]schema.Tally{}}
	s.watches.byID[w.id] = w
	s.entries.NoteBasis(&req.Basis)
	done(page{watch: w.id, lag: s.entries.Lag(), behind: s.behind()})
}

// countWatched answers the second.
func (s *Server) countWatched(req *shard.Request, p plan, id uint64, done func(page)) {
	if p.watch = s.watches.byID[id]; p.watch == nil {
		req.Fail(s.watchLost())
		return
	}
	s.countBucket(req, p, done)
}

func (s *Server) watchLost() *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "shard %d lost track of a spread value's changes during its total; try again", s.state.ID)
}

// close ends a watch, and reports whether it was open until now.
func (ws *watches) close(w *watch) bool {
	if ws.byID[w.id] != w {
		return false
	}
	delete(ws.byID, w.id)
	ws.entrants -= len(w.entrants)
	return true
}

func (s *Server) dropLateWatches() {
	for w := range maps.Values(s.watches.byID) {
		if s.env.Now() > w.until {
			s.watches.close(w)
		}
	}
}

func (ws *watches) note(mutations []*wire.Mutation) {
	for _, w := range ws.byID {
		ws.entrants -= len(w.entrants)
		lost := false
		for _, change := range mutations {
			if change.ChangesEntry() && bytes.HasPrefix(change.Key, w.plan.Value) {
				w.note(change)
				lost = lost || mayEnter(change)
			}
		}
		if ws.entrants += len(w.entrants); lost {
			ws.close(w)
		}
	}
	if ws.entrants > maxEntrants {
		clear(ws.byID)
		ws.entrants = 0
	}
}

// mayEnter is true of a put that does not say whether its record has entered the value, as one from data format 5.
// The total is then tried again.
func mayEnter(change *wire.Mutation) bool {
	return change.Op == wire.Mutation_PUT && !change.Enters && !change.Remains
}

// note relies on a row that moves having its old entry deleted before its new one is put.
func (w *watch) note(change *wire.Mutation) {
	key := change.Key[change.RecordAt:]
	if _, entered := w.entrants[string(key)]; entered || change.Enters {
		var entry schema.Tally
		if change.Op == wire.Mutation_PUT {
			_ = w.plan.Tally(&entry, change.Fields, -1) // This is used only with kept sums, which no entry has two values for.
		}
		w.entrants[string(key)] = entry
	}
}

// takeOut takes the entrants out of a tally of the visible entries.
func (w *watch) takeOut(t *schema.Tally) {
	for _, entry := range w.entrants {
		t.Add(entry)
	}
}
