package checker

import (
	"maps"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// checkIndexScans holds each scan of a whole index to what a page promises: every row had its entry during the call, and a
// record that was in the index all along is listed once, however its indexed fields changed.
func (c *checker) checkIndexScans(x *index) {
	for _, op := range x.scans {
		since, rows := completeSince(op), map[*life]bool{}
		for _, row := range op.Rows {
			l := x.table.life(row.Record)
			if rows[l] {
				c.violate(Paging, op, "the scan of the index has %s twice", l.key)
			}
			rows[l] = true
			own, _ := x.entry(row.Record, x.value(row.Record))
			hasEntry := func(r history.Record) bool { e, ok := x.entry(r, own.value); return ok && e == own }
			shows := func(r history.Record) bool {
				return maps.Equal(row.Record, r) || maps.Equal(row.Record, r.Project(x.shown...))
			}
			if !l.may(op.Sent, op.Done, hasEntry) {
				c.violate(x.blame(P4), op, "row %s was not in the index at any instant of its scan%s", row.Record, c.timeline(l, op.Sent, op.Done))
			} else if !l.may(since, op.Done, shows) {
				c.violate(x.blame(P5), op, "row %s of the index's scan has fields that are older than the lag%s", row.Record, c.timeline(l, since, op.Done))
			}
		}
		for _, l := range x.table.lives {
			if !rows[l] && l.must(since, op.Done, func(r history.Record) bool { return len(x.held(r)) > 0 }) {
				c.violate(x.blame(P5), op, "the scan of the index lacks %s, which has been in it since before %s%s",
					l.key, seconds(since-c.Start), c.timeline(l, since, op.Done))
			}
		}
		c.Rows += len(op.Rows)
	}
}
