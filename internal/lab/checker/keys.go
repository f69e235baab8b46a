package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// register is the model of one key (P1).
type register struct {
	history.Row
	// unseen says that an open write has raised the version by an unknown amount.
	unseen bool
	// turn counts the steps so far that name a version. They can happen in only
	// one order, and saying so spares Porcupine all the others.
	turn int
	// notBefore, counted from the history's first call, is when the last record that expired was due.
	notBefore time.Duration
}

func (r register) equal(o register) bool {
	return r.turn == o.turn && r.notBefore == o.notBefore && r.Version == o.Version && r.unseen == o.unseen && maps.Equal(r.Record, o.Record)
}

func (r register) holds(w *history.Op) bool {
	return w.IfVersion == nil || (r.Record != nil && !r.unseen && *w.IfVersion == r.Version)
}

func (r register) write(w *history.Op, made history.Row) (register, bool) {
	ok := slices.ContainsFunc(outcomes(w, r.Record), func(record history.Record) bool { return maps.Equal(record, made.Record) })
	ok = ok && (!w.ReturnOld || w.Failure == history.Unknown || maps.Equal(w.Old, r.Record))
	return register{Row: made, turn: r.turn}, ok && r.holds(w) && made.Version > r.Version
}

func (r register) read(row history.Row) (register, bool) {
	fresh := (!r.unseen && row.Version == r.Version) || (r.unseen && row.Version > r.Version)
	return register{Row: row, turn: r.turn}, fresh && maps.Equal(row.Record, r.Record)
}

// maybe lets an open write take effect. One that never did goes last.
func (r register) maybe(w *history.Op, how reading) (register, bool) {
	if record, ok := how.outcome(w, r.Record); ok && r.holds(w) {
		r.Record, r.unseen = record, true
	}
	return r, true
}

func (c *checker) checkKeys(t *table) {
	for _, scan := range t.scans {
		c.addAbsences(t, scan)
	}
	for _, l := range t.lives {
		c.Keys++
		if !c.reconstruct(l) {
			continue
		}
		s := search[register]{promise: P1, subject: l.key, equal: register.equal, seen: t.withExpiry(append(versionedSteps(l), otherSteps(l)...))}
		if len(l.open) > 0 {
			if c.guessOrder(l, s.seen) {
				continue
			}
			s.all = func() []step[register] { return slices.Concat(s.seen, openSteps(l)) }
		}
		s.run(c)
	}
}

// addAbsences takes a scan as a read of every key that it did not return.
func (c *checker) addAbsences(t *table, scan *history.Op) {
	found := map[*life]bool{}
	for _, row := range scan.Rows {
		l := t.life(row.Record)
		if found[l] {
			c.violate(Paging, scan, "the scan returned %s twice", l.key)
		}
		found[l] = true
	}
	for _, l := range t.lives {
		if !found[l] && len(l.tries) > 0 && l.tries[0].Sent <= scan.Done {
			l.reads = append(l.reads, read{op: scan})
		}
	}
}

// versionedSteps returns each write, followed by the reads of its version in
// the order of their sending. If any order of those reads is possible, that one is.
func versionedSteps(l *life) []step[register] {
	type versioned struct {
		history.Row
		step[register]
	}
	var all []versioned
	write := func(w *history.Op, made history.Row, done time.Duration) {
		all = append(all, versioned{made, change(w.Sent, done,
			func(r register) (register, bool) { return r.write(w, made) }, fmt.Sprint("becomes version ", made.Version), w)})
	}
	for _, w := range l.acked {
		write(w, acknowledged(w), w.Done)
	}
	for _, s := range l.states {
		if s.write != nil && s.write.Failure == history.Unknown {
			write(s.write, s.Row, never)
		}
	}
	for _, rd := range l.reads {
		if rd.Version != 0 {
			all = append(all, versioned{rd.Row, change(rd.op.Sent, rd.op.Done,
				func(r register) (register, bool) { return r.read(rd.Row) }, fmt.Sprint("is read as version ", rd.Version), rd.op)})
		}
	}
	slices.SortStableFunc(all, func(a, b versioned) int { return cmp.Compare(a.Version, b.Version) })
	steps := make([]step[register], len(all))
	for turn, v := range all {
		steps[turn] = v.step
		if turn == 0 || v.Version != all[turn-1].Version {
			steps[turn].makes, steps[turn].shows = true, v.Record
		}
		steps[turn].inTurn = func(r register) bool { return r.turn == turn }
		steps[turn].apply = func(r register) (register, bool) {
			if r.turn != turn {
				return r, false
			}
			r.turn++
			return v.apply(r)
		}
	}
	return steps
}

// acknowledged is the record and version that a successful write left.
func acknowledged(w *history.Op) history.Row {
	switch {
	case len(w.Rows) > 0:
		return w.Rows[0]
	case w.Kind == history.KindPut:
		return history.Row{Record: w.Fields, Version: w.Version}
	}
	return history.Row{Version: w.Version}
}

// otherSteps returns the answers that say something of a key but name no version.
func otherSteps(l *life) []step[register] {
	var steps []step[register]
	absent := func(op *history.Op) {
		steps = append(steps, observation(op, "is absent", func(r register) bool { return r.Record == nil }))
	}
	for _, rd := range l.reads {
		if rd.Version == 0 {
			absent(rd.op)
		}
	}
	for _, w := range l.passed {
		holds := func(r register) (register, bool) {
			return r, r.holds(w) && (!w.IfAbsent || r.Record == nil) && mayPass(w, w.Condition, r.Record)
		}
		steps = append(steps, change(w.Sent, w.Done, holds, "passes a check", w))
	}
	for _, w := range l.refused {
		switch w.Failure {
		case history.NotFound:
			if w.Upsert || !mayPass(w, w.Condition, nil) {
				steps = append(steps, observation(w, "cannot be not found", func(register) bool { return false }))
			}
			absent(w)
		case history.ConditionFailed:
			fails := func(r register) (register, bool) {
				failed := !r.holds(w) || (w.IfAbsent && r.Record != nil) || mayFail(w, w.Condition, r.Record)
				return r, failed && (!w.ReturnOnFailure || maps.Equal(w.Old, r.Record))
			}
			steps = append(steps, change(w.Sent, w.Done, fails, "fails a condition", w))
		}
	}
	return steps
}

func openSteps(l *life) []step[register] {
	var steps []step[register]
	for _, w := range l.open {
		for _, how := range w.Readings() {
			steps = append(steps, change(w.Sent, never, func(r register) (register, bool) { return r.maybe(w, reading(how)) }, "may be written", w))
		}
		if l.table.Expiry != nil {
			steps = append(steps, l.table.expiryBefore(w))
		}
	}
	return steps
}
