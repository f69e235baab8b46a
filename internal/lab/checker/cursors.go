package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A walk has each record once or fails, so a store that failed every walk would break no other check. Hence each such
// failure needs one of the causes that docs/api.md names, between the page that gave the cursor and the page that was refused.

// manyMoves is fewer than a page looks through, and than a shard remembers even of the longest keys.
const manyMoves = 2048

// refusesCursor reports whether a query failed because a row may have crossed its cursor.
func refusesCursor(op *history.Op) bool {
	return op.Failure == history.CursorExpired || op.Failure == history.NotCurrent && strings.Contains(op.Message, "moved across the cursor")
}

// checkRefusals must follow the index's pages.
func (w *walks) checkRefusals(c *checker, x *index) {
	for _, op := range x.refusedCursors {
		givers := w.givers[walkKey(op, op.Search.Cursor)]
		givers = slices.DeleteFunc(slices.Clone(givers), func(p *page) bool { return p.Done > op.Sent })
		if len(givers) == 0 {
			continue // The cursor was given to another client, or for another query.
		}
		c.RefusedCursors++
		before := givers[len(givers)-1]
		if !x.wasRemade(before.Sent, op.Done) && !w.mayHaveCrossed(x, op, before) {
			c.violate(Paging, op, "the cursor was refused, though no row can have moved across it since %s, and the index was not made again\n  the page that gave it:\n    %s",
				seconds(before.since-c.Start), c.describe(before.Op))
		}
	}
}

func (x *index) wasRemade(from, to time.Duration) bool {
	return slices.ContainsFunc(x.remakes, func(r history.Remake) bool { return r.From <= to && r.To >= from })
}

// mayHaveCrossed goes by the query's range and not by its filter, of which an index's moves know nothing.
func (w *walks) mayHaveCrossed(x *index, op *history.Op, before *page) bool {
	cursor, since := cursorPosition(op.Search.Cursor), before.since
	crosses := func(l *life, until time.Duration) bool {
		var least, most string
		l.may(since, until, func(r history.Record) bool {
			if e, ok := x.inRange(op.Search, r); ok && least == "" {
				least, most = e.position, e.position
			} else if ok {
				least, most = min(least, e.position), max(most, e.position)
			}
			return false
		})
		return least < most && (cursor == "" || least <= cursor && cursor <= most)
	}
	meanwhile := func(m move) bool { return m.latest >= since && m.earliest <= op.Done }
	moved := false
	for _, m := range w.moves[x.value(op.Search.Match)] {
		if moved = moved || meanwhile(m); meanwhile(m) && crosses(m.life, op.Done) {
			return true
		}
	}
	// An open write may have made a move that nobody saw.
	if slices.ContainsFunc(x.table.lives, func(l *life) bool { return len(l.open) > 0 && crosses(l, op.Done) }) {
		return true
	}
	// A check on read during either call may have found a row across the cursor from its entry. It cannot tell that the row was away in between.
	present := func(r history.Record) bool { _, ok := x.inRange(op.Search, r); return ok }
	for _, call := range []*history.Op{before.Op, op} {
		if slices.ContainsFunc(x.table.lives, func(l *life) bool { return l.may(call.Sent, call.Done, present) && crosses(l, call.Done) }) {
			return true
		}
	}
	count := 0
	for _, moves := range w.moves {
		for _, m := range moves {
			if meanwhile(m) {
				count++
			}
		}
	}
	return moved && count > manyMoves
}
