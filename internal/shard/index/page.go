package index

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A page ends with the row that passes this size.
	maxPageBytes = 2 << 20
	// At most so many rows are being checked at a time.
	maxChecks    = 128
	maxArrivals  = 2048
	maxSpareRows = 256
	// A reading first takes the records that it checks to be of this size, on average.
	usualRecordBytes = 2 << 10
)

// page is rows in the query's order. A row's fields are the whole record, and
// its version the record's, if the plan asks for that.
type page struct {
	rows []entry
	more bool // if so, there is at least one row
	lag  lag
}

// cut ends the page at its limit, at its size, or at the last key that is known
// to have nothing unseen before it. A nil horizon is the end of the range.
func (pg *page) cut(p *schema.Plan, horizon []byte) {
	n, size := 0, 0
	for n < len(pg.rows) && n < p.Limit && size < maxPageBytes && (horizon == nil || order(p, pg.rows[n].key, horizon) <= 0) {
		size += len(pg.rows[n].fields)
		n++
	}
	pg.more = horizon != nil || n < len(pg.rows)
	pg.rows = pg.rows[:n]
}

func (pg page) full(p *schema.Plan) bool {
	return len(pg.rows) == p.Limit || sizeOf(pg.rows) >= maxPageBytes
}

func sizeOf(rows []entry) (size int) {
	for _, row := range rows {
		size += len(row.fields)
	}
	return size
}

// reading is one bucket's page in the making. It goes in rounds: take the next
// entries, check at the base shards those that might have stopped matching, and
// go on until the page is full or the range ends.
//
// It reserves memory for the records of a round before it asks for them, and a source sends
// no more than that. If they prove larger, a new reading takes its place, with fewer in a round.
type reading struct {
	*leader
	req    *shard.Request
	plan   plan
	done   func(page)
	lo, hi []byte // what is left of the range
	// horizon is the last entry taken, or nil once the range has ended.
	horizon []byte
	// Rows known to match. One that has moved may lie beyond the horizon.
	found    []entry
	lag      lag
	checking int // calls under way
	checked  bool
	checks   int // rows in the last round
	spare    int // rows taken in the last round beyond those that the page lacked
	// Entries that came into the part already read, while checks were under way.
	arrivals []entry
	// recordBytes is the room for each record that is checked, and needed what a source has asked for instead.
	recordBytes, needed int
}

func (l *leader) readPage(req *shard.Request, p plan, done func(page)) {
	l.startReading(req, p, usualRecordBytes, done)
}

func (l *leader) startReading(req *shard.Request, p plan, recordBytes int, done func(page)) {
	r := &reading{leader: l, req: req, plan: p, done: done, lo: p.Lo, hi: p.Hi, found: l.spareRows, recordBytes: recordBytes}
	l.spareRows = nil
	r.round(p.Limit)
	if r.checking > 0 && len(p.positions) > 0 {
		l.readings = append(l.readings, r)
	}
}

// recycle keeps the list of a page that has been made into a reply, for the next reading.
func (l *leader) recycle(pg page) {
	if rows := pg.rows[:cap(pg.rows)]; len(rows) <= maxSpareRows {
		clear(rows)
		l.spareRows = rows[:0]
	}
}

// noteArrivals keeps P3 across rounds. A token's record may move from ahead of
// a reading to behind it, and would then be in no round though it always matched.
func (l *leader) noteArrivals(source uint32, mutations []*wire.Mutation) {
	l.readings = slices.DeleteFunc(l.readings, func(r *reading) bool { return r.checking == 0 || r.req.Answered() })
	for _, r := range l.readings {
		if !slices.ContainsFunc(r.plan.positions, func(at token.Position) bool { return at.Shard == source }) {
			continue
		}
		for _, e := range mutations {
			if e.Op == wire.Mutation_PUT && within(e.Key, r.plan.Lo, r.plan.Hi) && !within(e.Key, r.lo, r.hi) {
				r.arrivals = append(r.arrivals, entry{key: e.Key, recordAt: int(e.RecordAt)})
			}
		}
		if len(r.arrivals) > maxArrivals {
			r.req.Fail(shard.Overloaded(l.term.Rand(), "index %q changed too fast for this page to be checked", l.index.Name))
		}
	}
}

func within(key, lo, hi []byte) bool {
	return bytes.Compare(key, lo) >= 0 && bytes.Compare(key, hi) < 0
}

// round runs without a break, so entries, intents and lag are of one moment.
func (r *reading) round(want int) {
	if err := r.refusal(r.term.View()); err != nil {
		r.req.Fail(err)
		return
	}
	r.lag = max(r.lag, r.indexer.lag())
	var doubtful []entry
	var last []byte
	size, held := 0, sizeOf(r.found)
	r.horizon = nil
	// An entry's included fields may trail its record, so they satisfy no filter.
	trusted, needsRecord := r.indexer.trust(), r.plan.Whole || r.plan.Filtered()
	r.scanPlan(r.plan.Plan, r.lo, r.hi, func(e entry) bool {
		if want == 0 || len(doubtful) == maxChecks || max(size, len(doubtful)*r.recordBytes) >= maxPageBytes {
			r.horizon = last
			return false
		}
		want, last, size = want-1, e.key, size+len(e.fields)
		if !needsRecord && trusted(e) {
			r.found = append(r.found, e)
		} else {
			doubtful = append(doubtful, e)
			r.recordBytes = max(r.recordBytes, len(e.fields)+usualRecordBytes/2) // A record has all that its entry has.
		}
		return true
	})
	if r.plan.Descending {
		r.hi = last
	} else {
		r.lo = append(last[:len(last):len(last)], 0)
	}

	doubtful, r.arrivals = append(doubtful, r.arrivals...), nil
	if !r.req.Reserve(r.term.Rand(), held+size+len(doubtful)*r.recordBytes) {
		return
	}
	r.checking, r.checks = 1, len(doubtful)
	for len(doubtful) > 0 {
		source := r.sourceOf(doubtful[0].recordKey())
		var keys [][]byte
		others := doubtful[:0]
		for _, e := range doubtful {
			if r.sourceOf(e.recordKey()) == source {
				keys = append(keys, e.recordKey())
			} else {
				others = append(others, e)
			}
		}
		doubtful = others
		r.check(source, keys)
	}
	r.checkEnded()
}

// check reads records, and keeps those that match now, wherever in the range that puts them.
func (r *reading) check(source int, keys [][]byte) {
	r.checking++
	r.checked = true
	r.readRecords(r.term, r.req, source, &wire.Read{Keys: keys, RecordBytes: uint32(r.recordBytes)}, func(read *wire.ReadReply) {
		r.needed = max(r.needed, int(read.RecordBytes))
		for i, doc := range read.Records {
			now, ok := r.entryOf(doc, read.Versions[i], keys[i])
			if !ok || !within(now.Key, r.plan.Lo, r.plan.Hi) || !r.plan.Accepts(doc) {
				continue
			}
			if !r.plan.Whole {
				doc = now.Fields
			}
			r.found = append(r.found, entry{key: now.Key, recordAt: now.RecordAt, version: read.Versions[i], fields: doc})
		}
		if rest := keys[len(read.Records):]; len(rest) > 0 && r.needed == 0 {
			r.check(source, rest)
		}
		r.checkEnded()
	})
}

func (r *reading) checkEnded() {
	if r.checking--; r.checking > 0 {
		return
	}
	if r.needed > 0 {
		r.readAgain(largePage{r.req, r.plan, max(r.needed, 2*r.recordBytes), r.done}, r.checks)
		return
	}
	if r.checked {
		r.found = arrange(r.plan.Plan, r.found)
	}
	pg := page{rows: r.found, lag: r.lag}
	pg.cut(r.plan.Plan, r.horizon)
	switch missing := r.plan.Limit - len(pg.rows); {
	case r.horizon == nil || pg.full(r.plan.Plan):
		r.done(pg)
	case r.plan.Filtered():
		r.round(maxChecks)
	default:
		// Each refill takes twice as many spare rows, so a long run of stale ones costs few rounds.
		r.spare = min(max(missing/4, 2*r.spare, 1), maxChecks)
		r.round(missing + r.spare)
	}
}

func (pg page) asAnswer(p *schema.Plan, relays uint32) *wire.Reply {
	reply := &api.QueryReply{Relays: relays, LagMs: pg.lag.milliseconds(), Records: make([][]byte, len(pg.rows))}
	for i, row := range pg.rows {
		if reply.Records[i] = row.fields; p.Whole {
			reply.Versions = append(reply.Versions, row.version)
		}
	}
	if pg.more {
		reply.Cursor = p.Cursor(pg.rows[len(pg.rows)-1].key)
	}
	return &wire.Reply{Result: &wire.Reply_Query{Query: reply}}
}

func (pg page) asBucket() *wire.Reply {
	b := &wire.BucketReply{More: pg.more, LagMs: pg.lag.milliseconds()}
	for _, row := range pg.rows {
		b.Keys, b.RecordAts = append(b.Keys, row.key), append(b.RecordAts, uint32(row.recordAt))
		b.Records, b.Versions = append(b.Records, row.fields), append(b.Versions, row.version)
	}
	return &wire.Reply{Result: &wire.Reply_Bucket{Bucket: b}}
}

func pageOf(b *wire.BucketReply) page {
	pg := page{more: b.More, lag: lagOf(b.LagMs), rows: make([]entry, len(b.Keys))}
	for i, key := range b.Keys {
		pg.rows[i] = entry{key: key, recordAt: int(b.RecordAts[i]), version: b.Versions[i], fields: b.Records[i]}
	}
	return pg
}
