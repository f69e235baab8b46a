package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Far enough from the limits that adding a lag cannot overflow.
const (
	dawn  = time.Duration(math.MinInt64 / 2)
	never = time.Duration(math.MaxInt64 / 2)
)

type table struct {
	history.Table
	lives []*life
	byKey map[string]*life
	scans []*history.Op
	// reused says that this is one lifetime of a name. It is meant to refuse much, and may not last until the audit.
	reused bool
	// began is the time of the history's first call.
	began time.Duration
}

// life is all that the history says about one key.
type life struct {
	table *table
	key   string // the key fields, as JSON
	tries []*history.Op
	reads []read

	// The rest is worked out by reconstruct.
	states  []*state      // the versions that somebody saw, in order, after the absent state 0
	acked   []*history.Op // tries of one write count as one here, and below
	refused []*history.Op
	passed  []*history.Op // checks in transactions that committed
	open    []*history.Op // writes that nobody saw, which may take effect at any time or never
}

// read is a call that saw a whole record, or that there was none.
type read struct {
	op *history.Op
	history.Row
}

// state is one version of a record. With its true start and end,
//
//	from <= start <= sure    and    seen <= end <= until
type state struct {
	history.Row
	// write is nil if several unknown writes could have made this version.
	write                   *history.Op
	from, sure, seen, until time.Duration
}

// tokenWrite is the state that a token stands for.
type tokenWrite struct {
	life  *life
	state int
}

func (t *table) life(fields history.Record) *life {
	id := encode(fields, t.Key)
	l := t.byKey[id]
	if l == nil {
		l = &life{table: t, key: t.Name + fields.Pick(t.Key...).String()}
		t.byKey[id] = l
		t.lives = append(t.lives, l)
	}
	return l
}

func (t *table) add(op *history.Op) {
	switch {
	case op.Kind == history.KindPut:
		l := t.life(op.Fields)
		l.tries = append(l.tries, op)
	case op.IsWrite(), op.Kind == history.KindCheck:
		l := t.life(op.Key)
		l.tries = append(l.tries, op)
	case op.Kind == history.KindGet && op.Answered():
		l, r := t.life(op.Key), read{op: op}
		if len(op.Rows) > 0 {
			r.Row = op.Rows[0]
		}
		l.reads = append(l.reads, r)
	default:
		for _, row := range op.Rows {
			if l := t.life(row.Record); row.Version != 0 {
				l.reads = append(l.reads, read{op, row})
			}
		}
		if op.Kind == history.KindScan && op.Answered() {
			t.scans = append(t.scans, op)
		}
	}
}

// outcome is the record that a write leaves if it takes effect. Only a put
// or an upsert takes effect on an absent record.
func (how reading) outcome(write *history.Op, old history.Record) (history.Record, bool) {
	switch {
	case write.IfAbsent && old != nil, !how.passes(write.Condition, old):
		return nil, false
	case write.Kind == history.KindPut:
		return write.Fields, true
	case write.Kind == history.KindDelete || old == nil && !write.Upsert:
		return nil, old != nil
	case old == nil:
		old = write.Key
	}
	record, err := how.updated(write, old)
	return record, err == nil
}

// outcomes returns the records that a write may leave if it takes effect. There are two only while the data format rises.
func outcomes(write *history.Op, old history.Record) (records []history.Record) {
	for _, how := range write.Readings() {
		if r, ok := reading(how).outcome(write, old); ok {
			records = append(records, r)
		}
	}
	return records
}

// content is the same for the tries of one write. A different write under the same
// request id is no try of it, and must not get its answer.
func content(write *history.Op) string {
	return fmt.Sprint(write.Kind, write.Fields, write.Remove, write.Upsert, describeTrees(write))
}

// reusedIDs returns the request ids under which different writes were sent, each with the first try of the second write.
func reusedIDs(ops []*history.Op) map[string]*history.Op {
	first, reused := map[string]*history.Op{}, map[string]*history.Op{}
	for _, op := range ops {
		switch earlier := first[op.RequestID]; {
		case op.RequestID == "":
		case earlier == nil:
			first[op.RequestID] = op
		case reused[op.RequestID] == nil && content(earlier) != content(op):
			reused[op.RequestID] = op
		}
	}
	return reused
}

// sharesID reports whether two different writes had been sent under a try's request id by its end.
func (c *checker) sharesID(try *history.Op) bool {
	second := c.reused[try.RequestID]
	return second != nil && second.Sent <= try.Done
}

// joinTries makes one write of the tries under each request id. It began with
// the first try that may have taken effect, and ended with the first final answer.
func (c *checker) joinTries(l *life) {
	var writes []*history.Op
	byID := map[string]*history.Op{}
	for _, try := range l.tries {
		if !try.Retry && try.Failure != "" && try.Failure != history.Unknown {
			l.refused = append(l.refused, try) // It speaks only of itself.
			continue
		}
		id := try.RequestID + " " + content(try)
		w := byID[id]
		switch {
		case w == nil || try.RequestID == "":
			first := *try
			byID[id] = &first
			writes = append(writes, &first)
		case try.Failure == history.Unknown:
		case w.Failure == history.Unknown:
			sent := w.Sent
			*w = *try
			w.Sent = sent
		case w.Version != try.Version || !sameToken(w.Token, try.Token) || fmt.Sprint(w.Rows, w.Old) != fmt.Sprint(try.Rows, try.Old):
			c.violate(P1, try, "two tries of one write got different final answers\n  the other:\n    %s", c.describe(w))
		default:
			w.Done = min(w.Done, try.Done)
		}
	}
	for _, w := range writes {
		switch isCheck := w.Kind == history.KindCheck; {
		case w.Failure == "" && isCheck:
			l.passed = append(l.passed, w)
		case w.Failure == "":
			l.acked = append(l.acked, w)
		case w.Failure != history.Unknown:
			l.refused = append(l.refused, w)
		case !isCheck:
			l.open = append(l.open, w)
		}
	}
}

// reconstruct works out a record's states. It returns false if somebody saw a
// version that no write can have made.
func (c *checker) reconstruct(l *life) bool {
	c.joinTries(l)
	byVersion := map[api.LSN]*state{0: {from: dawn, sure: dawn, seen: dawn}}
	for _, w := range l.acked {
		byVersion[w.Version] = &state{Row: acknowledged(w), write: w, from: w.Sent, sure: w.Done, seen: w.Sent}
	}
	explained := true
	for _, r := range l.reads {
		if r.Version == 0 {
			continue
		}
		s := byVersion[r.Version]
		if s == nil {
			s = &state{Row: r.Row, sure: never, seen: dawn}
			byVersion[r.Version] = s
			explained = c.attribute(l, s, r.op) && explained
		}
		s.sure, s.seen = min(s.sure, r.op.Done), max(s.seen, r.op.Sent)
	}
	l.states = slices.SortedFunc(maps.Values(byVersion), func(a, b *state) int { return cmp.Compare(a.Version, b.Version) })
	l.tighten()
	for i, s := range l.states {
		if s.write != nil && s.write.Token != "" {
			if s.write.Transaction == "" { // Only the parts of a transaction share a token.
				delete(c.tokens, s.write.Token)
			}
			c.tokens[s.write.Token] = append(c.tokens[s.write.Token], tokenWrite{l, i})
		}
	}
	c.Open += len(l.open)
	return explained
}

// attribute finds the unknown write behind a version that was read but never acknowledged.
func (c *checker) attribute(l *life, s *state, reader *history.Op) bool {
	fits := func(w *history.Op) bool { return w.Kind != history.KindDelete && shows(s.Record, w.Fields) }
	first := slices.IndexFunc(l.open, fits)
	if first < 0 {
		s.from = dawn
		c.violate(P1, reader, "%s was read as version %d, %s, which no write can have made. A refused write took effect, or a write did twice.\n  writes with these fields:%s",
			l.key, s.Version, s.Record, c.list(slices.DeleteFunc(slices.Clone(l.tries), func(w *history.Op) bool { return !fits(w) })))
		return false
	}
	s.from = l.open[first].Sent
	if !slices.ContainsFunc(l.open[first+1:], fits) {
		s.write = l.open[first]
		l.open = slices.Delete(l.open, first, first+1)
	}
	return true
}

// shows reports whether a record has the given values at their dotted paths.
func shows(r, fields history.Record) bool {
	for path, v := range fields {
		if !slices.Contains(r.At(path), v) {
			return false
		}
	}
	return true
}

// tighten passes each state's bounds on to its neighbours.
func (l *life) tighten() {
	for i := 1; i < len(l.states); i++ {
		s := l.states[i]
		s.from = max(s.from, l.states[i-1].seen)
		s.seen = max(s.seen, s.from)
	}
	until := never
	for _, s := range slices.Backward(l.states) {
		s.until, s.sure = until, min(s.sure, until)
		until = s.sure
	}
}

// may reports whether the record may have been such at some instant from `from` to `to`.
func (l *life) may(from, to time.Duration, such func(history.Record) bool) bool {
	first := sort.Search(len(l.states), func(i int) bool { return l.states[i].until >= from })
	return l.maySince(first, to, such)
}

// maySince is may from the start of a state.
func (l *life) maySince(first int, to time.Duration, such func(history.Record) bool) bool {
	states := l.states[first:]
	states = states[:sort.Search(len(states), func(i int) bool { return states[i].from > to })]
	for _, s := range states {
		if such(s.Record) {
			return true
		}
	}
	for _, s := range states {
		if s.seen <= to && slices.ContainsFunc(l.unseen(s, to), such) {
			return true
		}
	}
	return false
}

// must reports whether the record was such at every instant from `from` to `to`.
func (l *life) must(from, to time.Duration, such func(history.Record) bool) bool {
	return !l.may(from, to, func(r history.Record) bool { return !such(r) })
}

// maxUnseen bounds the search of unseen, since n open appends to a list have n! orders. Those of the fewest writes come
// first. To leave a record out only takes away an excuse, so it can raise a false alarm, but cannot hide a violation.
const maxUnseen = 4096

// unseen returns what expiry and the open writes, in any order, can have made of a state
// by the time `to` and before the next state replaced it.
func (l *life) unseen(s *state, to time.Duration) []history.Record {
	if len(l.open) == 0 && l.table.due(s.Record) > never {
		return nil
	}
	records, known := []history.Record{s.Record}, map[string]bool{s.Record.String(): true}
	// A write with actions may change a record again and again, so each record has a list of those that it took.
	took := [][]int{nil}
	for i := 0; i < len(records) && len(records) < maxUnseen; i++ {
		if gone := fmt.Sprint("expired", took[i]); l.table.due(records[i]) <= min(to, s.until) && !known[gone] {
			known[gone] = true
			records, took = append(records, nil), append(took, took[i])
		}
		for n, w := range l.open {
			if w.Sent > min(to, s.until) || (w.IfVersion != nil && (i > 0 || *w.IfVersion != s.Version)) || slices.Contains(took[i], n) {
				continue
			}
			spent := took[i]
			if len(w.Actions) > 0 {
				spent = slices.Sorted(slices.Values(append(slices.Clip(spent), n)))
			}
			for _, r := range outcomes(w, records[i]) {
				id := r.String()
				if len(spent) > 0 {
					id += fmt.Sprint(spent)
				}
				if !known[id] {
					known[id] = true
					records, took = append(records, r), append(took, spent)
				}
			}
		}
	}
	return records[1:]
}
