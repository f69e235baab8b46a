package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Each page is judged by itself in pages.go, which settles the records that stand still. Here the pages that follow one
// another's cursors are judged together: a record that matched throughout is in exactly one, however it has moved.

// move is a record's change of place within a value, at some time between two.
type move struct {
	life             *life
	earliest, latest time.Duration
}

// walks links the pages of one index.
type walks struct {
	moves map[string][]move // by value
	// gave has the page that last gave a cursor to a client, by walkKey.
	gave map[string]*page
	// givers has all that did, also of the cursors that turn a walk round.
	givers map[string][]*page
}

func newWalks(stays map[string][]*stay) *walks {
	w := &walks{moves: map[string][]move{}, gave: map[string]*page{}, givers: map[string][]*page{}}
	for value, list := range stays {
		for _, s := range list {
			if s.movedFrom != nil {
				w.moves[value] = append(w.moves[value], move{s.life, s.movedFrom.until, s.from})
			}
		}
	}
	return w
}

// walkKey names a cursor of a client's query, whichever way that goes.
func walkKey(op *history.Op, cursor string) string {
	s := op.Search
	return fmt.Sprintln(op.Client, cursor, s.Match, s.Lower, s.Upper, s.Filter)
}

func (p *page) walkKey(cursor string) string {
	return fmt.Sprint(walkKey(p.Op, cursor), p.Search.Descending)
}

// add takes the pages in the order in which they were sent.
func (w *walks) add(p *page) {
	if !p.c.ExactWalks || p.Search.Inexact {
		return
	}
	if before := w.gave[p.walkKey(p.Search.Cursor)]; before != nil && before.Done <= p.Sent {
		p.previous = before
		p.checkWalk(w.moves[p.x.value(p.Search.Match)])
	}
	if p.Cursor != "" {
		w.gave[p.walkKey(p.Cursor)] = p
	}
	for _, cursor := range []string{p.Cursor, p.Back} {
		if cursor != "" {
			key := walkKey(p.Op, cursor)
			w.givers[key] = append(w.givers[key], p)
		}
	}
}

// checkWalk judges the walk that has led up to a page.
func (p *page) checkWalk(moves []move) {
	first, since := p, p.since
	for first.previous != nil {
		first, since = first.previous, min(since, first.previous.since)
	}
	matches := func(r history.Record) bool { _, ok := p.x.match(p.Op, r); return ok }
	var judged []*life
	for _, m := range moves {
		if m.latest < since || m.earliest > p.Done || slices.Contains(judged, m.life) {
			continue
		}
		judged = append(judged, m.life)
		times := p.timesMet(m.life)
		if times != 1 && m.life.must(since, p.Done, matches) && (times > 1 || p.hasPassed(first, m.life)) {
			p.c.violate(Paging, p.Op, "the walk has had %s %d times, though it has matched since before %s%s",
				m.life.key, times, seconds(since-p.c.Start), p.c.timeline(m.life, since, p.Done))
		}
	}
}

func (p *page) timesMet(l *life) (times int) {
	for ; p != nil; p = p.previous {
		if p.rows[l] != nil {
			times++
		}
	}
	return times
}

// hasPassed reports whether a record lay ahead of a walk during its first page, and behind it during this one.
func (p *page) hasPassed(first *page, l *life) bool {
	ahead := func(r history.Record) bool { return !first.nearCursor(encode(r, p.x.order)) }
	behind := func(r history.Record) bool {
		return p.Cursor == "" || p.last != "" && !p.before(p.last, encode(r, p.x.order))
	}
	return l.must(first.since, first.Done, ahead) && l.must(p.since, p.Done, behind)
}
