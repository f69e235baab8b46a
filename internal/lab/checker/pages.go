package checker

import (
	"cmp"
	"encoding/base64"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// stay is a stretch of time for which a record kept one entry, as far as anyone saw.
type stay struct {
	entry
	life        *life
	from, until time.Duration
	// movedFrom is the stay under the same value that this one follows directly, if any.
	movedFrom *stay
}

// mark is how far a walk from page to page has come.
type mark struct {
	// position is that of the last row returned, or of the cursor if the page stopped early. It is empty before the first.
	position string
	// The cursor is opaque, and may lie beyond that row. A record in between is
	// skipped wrongly only if it has stood still since this time.
	since time.Duration
}

// page is one answer of an index that is not unique.
type page struct {
	*history.Op
	c *checker
	x *index
	// since is the time as of which the page claims to be complete.
	since time.Duration
	after mark
	rows  map[*life]history.Record
	// first and last are the positions of its rows, or empty if it has none. If it stopped early, last is its cursor's.
	first, last string
	// previous is the page whose cursor this one follows, if both are of an exact walk.
	previous *page
}

func (c *checker) checkPages(x *index) {
	if x.Unique || x.table == nil {
		return
	}
	stays := findStays(x)
	walks := newWalks(stays)
	byValue := map[string]valueStays{}
	for value, all := range stays {
		byValue[value] = newValueStays(all)
	}
	marks := map[[2]string]mark{} // by client and cursor
	for _, op := range x.pages {
		p := &page{Op: op, c: c, x: x, since: completeSince(op), rows: map[*life]history.Record{}}
		p.after = mark{since: p.since}
		if op.Search.Cursor != "" {
			var known bool
			if p.after, known = marks[[2]string{op.Client, op.Search.Cursor}]; !known {
				p.after.since = dawn
			}
		}
		p.checkShape()
		p.checkEarlyStop(stays[x.value(op.Search.Match)])
		p.checkRows()
		p.checkComplete(byValue[x.value(op.Search.Match)])
		p.checkTokens()
		walks.add(p)
		next := mark{p.last, p.since}
		if p.last == "" {
			next = mark{p.after.position, min(p.since, p.after.since)}
		}
		marks[[2]string{op.Client, op.Cursor}] = next
		c.Rows += len(op.Rows)
	}
	walks.checkRefusals(c, x)
}

// completeSince returns the time as of which the answer to a query claims to be complete.
func completeSince(op *history.Op) time.Duration {
	if op.Search.Consistent {
		return op.Sent
	}
	if op.LagMs == nil {
		return dawn
	}
	return op.Sent - time.Duration(*op.LagMs)*time.Millisecond
}

// findStays returns each value's stays, by position.
func findStays(x *index) map[string][]*stay {
	stays := map[string][]*stay{}
	for _, l := range x.table.lives {
		var current []*stay
		for _, s := range l.states {
			ended := map[string]*stay{}
			current = slices.DeleteFunc(current, func(c *stay) bool {
				if e, _ := x.entry(s.Record, c.value); e == c.entry {
					return false
				}
				c.until, ended[c.value] = s.from, c
				return true
			})
			for _, variant := range x.held(s.Record) {
				e := entry{x.value(variant), encode(s.Record, x.order)}
				if !slices.ContainsFunc(current, func(c *stay) bool { return c.entry == e }) {
					begun := &stay{e, l, s.sure, never, ended[e.value]}
					current, stays[e.value] = append(current, begun), append(stays[e.value], begun)
				}
			}
		}
	}
	for _, list := range stays {
		slices.SortStableFunc(list, func(a, b *stay) int { return strings.Compare(a.position, b.position) })
	}
	return stays
}

// before compares positions in the page's direction.
func (p *page) before(a, b string) bool {
	if p.Search.Descending {
		return a > b
	}
	return a < b
}

// covers reports whether a position is past the last page and not left to the next.
func (p *page) covers(position string) bool {
	return (p.after.position == "" || p.before(p.after.position, position)) &&
		(p.Cursor == "" || (p.last != "" && !p.before(p.last, position)))
}

// nearCursor reports whether a position may have been passed by the cursor already.
func (p *page) nearCursor(position string) bool {
	return p.Search.Cursor != "" && (p.first == "" || p.before(position, p.first))
}

func (p *page) checkShape() {
	const defaultLimit = 100
	if limit := cmp.Or(p.Search.Limit, defaultLimit); len(p.Rows) > limit || (len(p.Rows) < limit && p.Cursor != "") != p.StoppedEarly {
		p.c.violate(Paging, p.Op, "the page has %d rows, but its limit is %d and only the last page may be short, or one that says that it stopped early", len(p.Rows), limit)
	}
	previous := p.after.position
	for _, row := range p.Rows {
		l, position := p.x.table.life(row.Record), encode(row.Record, p.x.order)
		if p.rows[l] != nil {
			p.c.violate(Paging, p.Op, "the page has %s twice", l.key)
		} else if previous != "" && !p.before(previous, position) {
			p.c.violate(Paging, p.Op, "row %s does not come after the row before it, on this page or the last", row.Record)
		}
		p.rows[l], previous = row.Record, position
		p.first, p.last = cmp.Or(p.first, position), position
	}
	if p.StoppedEarly {
		// It answers for every row up to its cursor, which must have got further.
		end := cursorPosition(p.Cursor)
		if end == "" || previous != "" && !p.before(previous, end) && end != p.last {
			p.c.violate(Paging, p.Op, "the page stopped early, and its cursor is behind one of its rows, or no further than the last")
		}
		p.last = end
	}
}

func (p *page) checkEarlyStop(stays []*stay) {
	if p.StoppedEarly && (p.c.WholePages || p.c.RealBounds && isSmall(stays)) {
		p.c.violate(Paging, p.Op, "the page stopped early, though it had little to examine")
	}
}

// isSmall reports whether all the records that ever had a value are far within a page's bounds. The least of those are
// 128 rounds of checks, for a page that is slow, and 2 MiB.
func isSmall(stays []*stay) bool {
	const fewRecords, smallRecordBytes = 64, 1 << 10
	records := map[*life]bool{}
	isLarge := func(s *state) bool { return len(s.Record.String()) > smallRecordBytes }
	for _, s := range stays {
		if !records[s.life] && (len(records) == fewRecords || slices.ContainsFunc(s.life.states, isLarge)) {
			return false
		}
		records[s.life] = true
	}
	return true
}

// cursorPosition returns the position that a cursor names, or "". A cursor is a byte, perhaps a stamp,
// the ordering fields as a key, and a checksum.
func cursorPosition(cursor string) string {
	const checksumBytes = 4
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(raw) <= 1+checksumBytes {
		return ""
	}
	_, key, _ := schema.CutStamp(raw[1 : len(raw)-checksumBytes])
	values, _ := keys.Decode(key)
	var position []byte
	for _, v := range values {
		position = appendValue(position, history.Decode(record.Doc{}.With("v", v))["v"])
	}
	return string(position)
}

// checkRows is P4. Only a row's included fields may trail, and only by the lag.
func (p *page) checkRows() {
	for _, row := range p.Rows {
		l, position := p.x.table.life(row.Record), encode(row.Record, p.x.order)
		matches := func(r history.Record) bool {
			e, ok := p.x.mayMatch(p.Op, r)
			return ok && e.position == position
		}
		if !l.may(p.Sent, p.Done, matches) || (p.Search.Full && !matches(row.Record)) {
			p.c.violate(p.x.blame(P4), p.Op, "row %s did not match at any instant of the call%s", row.Record, p.c.timeline(l, p.Sent, p.Done))
		} else if !l.may(p.since, p.Done, p.shows(row.Record)) {
			p.c.violate(p.x.blame(P5), p.Op, "row %s has fields that are older than the lag, or that the record never had%s", row.Record, p.c.timeline(l, p.since, p.Done))
		}
	}
}

// shows tests whether a row is a picture of a record.
func (p *page) shows(row history.Record) func(history.Record) bool {
	return func(r history.Record) bool {
		return maps.Equal(r, row) || (!p.Search.Full && maps.Equal(row, r.Project(p.x.shown...)))
	}
}

// checkComplete is P5, and the rule that paging skips nothing. A record is demanded if it had some place in the page
// all along, even one that changed.
func (p *page) checkComplete(stays valueStays) {
	low, high := p.after.position, p.last
	if p.Cursor == "" {
		high = ""
	}
	if p.Search.Descending {
		low, high = high, low
	}
	low = max(low, p.x.prefix(p.Search.Lower))
	moved, judged := map[*life]bool{}, map[*life]bool{}
	for s := range stays.lasting(sort.Search(len(stays.all), func(i int) bool { return stays.all[i].position >= low }), p.since) {
		if (high != "" && s.position > high) || !p.x.within(p.Search.Upper, s.entry, -1) {
			break
		}
		since, promise := p.since, p.x.blame(P5)
		if p.nearCursor(s.position) {
			since, promise = min(since, p.after.since), Paging
		}
		if judged[s.life] || p.rows[s.life] != nil || !p.covers(s.position) {
			continue
		}
		if s.from > since || s.until < p.Done {
			if s.from <= p.since && !p.nearCursor(s.position) && !moved[s.life] {
				moved[s.life] = true
				judged[s.life] = p.checkMoved(s)
			}
			continue
		}
		stood := func(r history.Record) bool { e, ok := p.x.entry(r, s.value); return ok && e == s.entry }
		matches := func(r history.Record) bool { _, ok := p.x.match(p.Op, r); return ok }
		if s.life.must(p.Sent, p.Done, matches) && s.life.must(since, p.Done, stood) {
			p.c.violate(promise, p.Op, "the page lacks %s, which has had its place in it since before %s%s",
				s.life.key, seconds(since-p.c.Start), p.c.timeline(s.life, since, p.Done))
		}
	}
}

// checkMoved judges the absence of a record that once had a place in the page, and reports whether that is wrong.
func (p *page) checkMoved(s *stay) bool {
	belongs := func(r history.Record) bool {
		e, ok := p.x.match(p.Op, r)
		return ok && p.covers(e.position) && !p.nearCursor(e.position)
	}
	wrong := s.life.must(p.since, p.Done, belongs)
	if wrong {
		p.c.violate(p.x.blame(P5), p.Op, "the page lacks %s, which has moved only within it since before %s%s",
			s.life.key, seconds(p.since-p.c.Start), p.c.timeline(s.life, p.since, p.Done))
	}
	return wrong
}

// checkTokens is P3.
func (p *page) checkTokens() {
	outside := func(r history.Record) bool {
		e, ok := p.x.match(p.Op, r)
		return !ok || !p.covers(e.position) || p.nearCursor(e.position)
	}
	var writes []tokenWrite
	for _, token := range p.Search.Tokens {
		writes = append(writes, p.c.tokens[token]...)
	}
	for _, w := range writes {
		if w.life.states[w.state].write.Table != p.Table {
			continue
		}
		written, row := w.life.states[w.state], p.rows[w.life]
		if row == nil && !w.life.maySince(w.state, p.Done, outside) {
			p.c.violate(p.x.blame(P3), p.Op, "the page lacks %s, though it has the token of version %d%s", w.life.key, written.Version, p.c.timeline(w.life, written.from, p.Done))
		} else if row != nil && !w.life.maySince(w.state, p.Done, p.shows(row)) {
			p.c.violate(p.x.blame(P3), p.Op, "row %s is older than version %d, whose token the query has%s", row, written.Version, p.c.timeline(w.life, written.from, p.Done))
		}
	}
}
