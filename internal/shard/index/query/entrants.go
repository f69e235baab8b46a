package query

import (
	"bytes"
	"maps"
	"slices"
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

// While one bucket is down, each try of a total leaves a watch at the others until its deadline. So the watches of a value
// share one record of its entrants, and a change costs the same however many there are.

// These bound their memory. The oldest watches of the value that has most give way, and their totals are tried again.
const maxWatches, maxEntrants = 4096, 1 << 16

// watch stands for the records that have entered a value at this shard since some moment.
type watch struct {
	id    uint64
	until time.Duration
	// of is nil once it is closed. So many had entered there when it opened.
	of    *watched
	after uint64
	// entrants is set by take. It has, by the record's key, what takes each one's visible entry out of a tally.
	entrants map[string]schema.Tally
}

// watched is what the watches share that have one value and the same sums.
type watched struct {
	plan *schema.Plan
	// open is in the order of their opening, and never empty.
	open []*watch
	// entered counts the records that have. Entrants may still hold some from before every open watch.
	entered  uint64
	entrants map[string]entrant
}

type entrant struct {
	// number is that of its last entering.
	number uint64
	entry  schema.Tally
}

// watches are those that are open.
type watches struct {
	byID     map[uint64]*watch
	values   []*watched
	entrants int
}

// openWatch answers the first round.
func (s *Server) openWatch(req *shard.Request, p plan, done func(page)) {
	w := &watch{id: s.env.Rand().Uint64() | 1, until: req.Deadline + DeadlineSlack}
	s.watches.open(w, p.Plan)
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

func (ws *watches) open(w *watch, p *schema.Plan) {
	if len(ws.byID) >= maxWatches {
		ws.close(slices.MaxFunc(ws.values, func(a, b *watched) int { return len(a.open) - len(b.open) }).open[0])
	}
	at := slices.IndexFunc(ws.values, func(v *watched) bool { return bytes.Equal(v.plan.Value, p.Value) && slices.Equal(v.plan.Sum, p.Sum) })
	if at < 0 {
		at, ws.values = len(ws.values), append(ws.values, &watched{plan: p, entrants: map[string]entrant{}})
	}
	v := ws.values[at]
	w.of, w.after, ws.byID[w.id], v.open = v, v.entered, w, append(v.open, w)
}

// take closes a watch and gives it its entrants. It reports whether the watch was open until now.
func (ws *watches) take(w *watch) bool {
	v := w.of
	if v == nil {
		return false
	}
	ws.prune(v)
	w.entrants = map[string]schema.Tally{}
	for key, e := range v.entrants {
		if e.number > w.after {
			w.entrants[key] = e.entry
		}
	}
	ws.close(w)
	return true
}

func (ws *watches) close(w *watch) {
	v := w.of
	at := slices.Index(v.open, w)
	w.of, v.open = nil, slices.Delete(v.open, at, at+1)
	if delete(ws.byID, w.id); len(v.open) == 0 {
		ws.entrants -= len(v.entrants)
		ws.values = slices.DeleteFunc(ws.values, func(other *watched) bool { return other == v })
	}
}

func (ws *watches) closeOldest(v *watched, count int) {
	for range count {
		ws.close(v.open[0])
	}
}

// prune forgets the entrants that no open watch needs.
func (ws *watches) prune(v *watched) {
	ws.entrants -= len(v.entrants)
	maps.DeleteFunc(v.entrants, func(_ string, e entrant) bool { return e.number <= v.open[0].after })
	ws.entrants += len(v.entrants)
}

func (s *Server) dropLateWatches() {
	now := s.env.Now()
	for _, w := range s.watches.byID {
		if now > w.until {
			s.watches.close(w)
		}
	}
}

func (ws *watches) note(mutations []*wire.Mutation) {
	for _, v := range slices.Backward(ws.values) { // One that is closed moves only those after it.
		ws.entrants -= len(v.entrants)
		lost := false
		for _, change := range mutations {
			if change.ChangesEntry() && bytes.HasPrefix(change.Key, v.plan.Value) {
				v.note(change)
				lost = lost || mayEnter(change)
			}
		}
		if ws.entrants += len(v.entrants); lost {
			ws.closeOldest(v, len(v.open))
		}
	}
	if ws.entrants > maxEntrants {
		ws.makeRoom()
	}
}

// makeRoom leaves a quarter free, so that it is seldom needed.
func (ws *watches) makeRoom() {
	for _, v := range ws.values {
		ws.prune(v)
	}
	for ws.entrants > maxEntrants*3/4 {
		v := slices.MaxFunc(ws.values, func(a, b *watched) int { return len(a.entrants) - len(b.entrants) })
		if ws.closeOldest(v, (len(v.open)+1)/2); len(v.open) > 0 {
			ws.prune(v)
		}
	}
}

// mayEnter is true of a put that does not say whether its record has entered the value, as one from data format 5.
// The total is then tried again.
func mayEnter(change *wire.Mutation) bool {
	return change.Op == wire.Mutation_PUT && !change.Enters && !change.Remains
}

// note relies on a row that moves having its old entry deleted before its new one is put.
func (v *watched) note(change *wire.Mutation) {
	key := change.Key[change.RecordAt:]
	e, entered := v.entrants[string(key)]
	if change.Enters {
		v.entered++
		e.number = v.entered
	} else if !entered {
		return
	}
	if e.entry = (schema.Tally{}); change.Op == wire.Mutation_PUT {
		_ = v.plan.Tally(&e.entry, change.Fields, -1) // This is used only with kept sums, which no entry has two values for.
	}
	v.entrants[string(key)] = e
}

// takeOut takes the entrants out of a tally of the visible entries.
func (w *watch) takeOut(t *schema.Tally) {
	for _, entry := range w.entrants {
		t.Add(entry)
	}
}
