package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// healthyLagMs is the most lag that P5 calls healthy.
const healthyLagMs = 2000

func healthy(op *history.Op) bool { return op.LagMs != nil && *op.LagMs <= healthyLagMs }

// checkAudit demands that in the end everything serves, and that each index equals its table.
func (c *checker) checkAudit() {
	scans := map[string]*history.Op{}
	for _, op := range c.ops {
		switch {
		case !op.Audit:
		case !op.Answered():
			c.violate(Audit, op, "a call failed after every fault was healed")
		case op.Kind == history.KindScan:
			scans[op.Table] = op
		case op.Kind == history.KindQuery && op.Failure == "" && !healthy(op):
			c.violate(Audit, op, "the lag is not healthy after every fault was healed")
		}
	}
	for _, t := range c.tables {
		if scan := scans[t.Name]; scan != nil {
			c.checkExpired(t, scan)
		} else if c.Audited && !t.reused {
			c.lack(Audit, "the history has no final scan of %s", t.Name)
		}
	}
	for _, x := range c.indexes {
		if scan := scans[x.Table]; scan != nil && x.dropped == never {
			c.compare(x, scan)
		}
	}
}

func (c *checker) compare(x *index, scan *history.Op) {
	type place struct {
		value string
		life  *life
	}
	rows, finished := map[place]history.Record{}, map[string]bool{}
	for _, q := range x.pages {
		if !q.Audit {
			continue
		}
		value := x.value(q.Search.Match)
		finished[value] = finished[value] || q.Cursor == ""
		for _, row := range q.Rows {
			rows[place{value, x.table.life(row.Record)}] = row.Record
		}
	}
	for _, stored := range scan.Rows {
		for _, variant := range x.held(stored.Record) {
			at := place{x.value(variant), x.table.life(stored.Record)}
			if !finished[at.value] {
				c.violate(Audit, scan, "the audit did not read all of %s in %s", variant.Project(x.Partition...), x.Name)
				return
			}
			if rows[at] == nil && x.table.due(stored.Record) <= c.ops[len(c.ops)-1].Done {
				continue // It may have expired since the scan.
			}
			if row := rows[at]; !maps.Equal(row.Project(x.shown...), stored.Record.Project(x.shown...)) {
				c.violate(Audit, scan, "the table has %s, and in %s it is %s%s", stored.Record, x.Name, row, c.timeline(at.life, scan.Sent, never))
			}
			delete(rows, at)
		}
	}
	for _, row := range slices.SortedFunc(maps.Values(rows), func(a, b history.Record) int { return strings.Compare(a.String(), b.String()) }) {
		c.violate(Audit, scan, "%s has %s, and the table does not", x.Name, row)
	}
}

// checkProgress fails a run in which too little succeeded: a store that refuses
// everything, or always reports a vast lag, breaks none of the other checks.
func (c *checker) checkProgress(downtimes []history.Downtime) {
	var writes []*history.Op
	var pages, current int
	for _, op := range c.ops {
		if op.Audit || op.Kind == history.KindDrop {
			continue
		}
		if t := c.table(op.Table); t != nil && t.reused {
			c.tally(reusedName, op)
			continue
		}
		if !op.Answered() && isDown(downtimes, op.Sent, op.Done) {
			c.tally(inDowntime, op)
			continue
		}
		c.count(op)
		if c.isRandom(op) {
			continue
		}
		if op.IsWrite() {
			writes = append(writes, op)
		} else if op.Kind == history.KindQuery && op.Answered() {
			pages++
			if healthy(op) {
				current++
			}
		}
	}
	if c.MinAnswered == 0 {
		return
	}
	// These kinds are rare, and a share of so few says nothing. The audit demands a scan, a consistent page and a total.
	enough := map[string]int{"scan": 10, string(history.KindIndexScan): 30, string(history.KindCheck): 30, "consistent": 30, "total": 30}
	for _, kind := range slices.Sorted(maps.Keys(c.Calls)) {
		t, mayRefuse := c.Calls[kind], kind == "new index" || kind == reusedName || kind == inDowntime
		tooFew := float64(t.Answered) < c.MinAnswered*float64(t.Sent)
		if t.Sent < enough[kind] {
			const enoughForOne = 15
			tooFew = t.Sent >= enoughForOne && t.Answered == 0
		}
		if !mayRefuse && tooFew {
			c.lack(Progress, "only %d of %d calls of the kind %q were answered", t.Answered, t.Sent, kind)
		}
	}
	if float64(current) < c.MinAnswered*float64(pages) {
		c.lack(Progress, "only %d of %d pages reported a healthy lag", current, pages)
	}
	if share := timeWithWrites(writes, downtimes); share < c.MinAnswered {
		c.lack(Progress, "writes succeeded during only %.0f%% of the run", 100*share)
	}
}

func (c *checker) isRandom(op *history.Op) bool {
	t := c.table(op.Table)
	return t != nil && t.Random
}

func (c *checker) count(op *history.Op) {
	kind := string(op.Kind)
	switch x := c.index(op.Table, op.Index); {
	case c.isRandom(op) && (x == nil || !x.Online):
		kind = "random table"
	case op.Kind == history.KindCheck:
		c.tally(string(history.KindUpdate), op) // A short run has too few checks to judge them by themselves.
	case x == nil, op.Kind == history.KindIndexScan:
	case x.Online:
		kind = "new index" // It must refuse for a while. The audit demands its answers.
	case op.Search.Consistent:
		c.tally(kind, op) // The same goes for these two.
		kind = "consistent"
	case op.Search.Count:
		c.tally(kind, op)
		kind = "total"
	case x.Unique:
		kind = "lookup"
	case len(op.Search.Tokens) > 0:
		kind = "token query"
	}
	c.tally(kind, op)
}

// reusedName is the kind of the calls to tables that are dropped and created again.
const reusedName = "reused name"

// inDowntime is the kind of the calls that no store could have answered. Their share is up to the faults and the machine's speed.
const inDowntime = "in downtime"

// isDown reports whether a stretch of time lies wholly within a downtime.
func isDown(downtimes []history.Downtime, from, to time.Duration) bool {
	return slices.ContainsFunc(downtimes, func(d history.Downtime) bool { return d.From <= from && to <= d.To })
}

func (c *checker) tally(kind string, op *history.Op) {
	if c.Calls[kind] == nil {
		c.Calls[kind] = &Tally{Failures: map[history.Failure]int{}}
	}
	t := c.Calls[kind]
	t.Sent++
	if op.Answered() {
		t.Answered++
	}
	if op.Failure != "" {
		t.Failures[op.Failure]++
	}
}

// timeWithWrites cuts the run into slices, and returns the share in which a write
// succeeded. Counting calls alone would miss an outage, since failures are slow.
func timeWithWrites(writes []*history.Op, downtimes []history.Downtime) float64 {
	if len(writes) == 0 {
		return 0
	}
	start, end := writes[0].Sent, writes[0].Done
	for _, w := range writes {
		end = max(end, w.Done)
	}
	count := min(100, len(writes)/10+1)
	width, busy := (end-start)/time.Duration(count)+1, map[time.Duration]bool{}
	for _, w := range writes {
		if w.Failure == "" {
			busy[(w.Done-start)/width] = true
		}
	}
	for slice := range time.Duration(count) {
		if from := start + slice*width; !busy[slice] && isDown(downtimes, from, from+width) {
			count--
		}
	}
	return float64(len(busy)) / float64(max(count, 1))
}

// lack notes a violation that belongs to no one call.
func (c *checker) lack(p Promise, format string, args ...any) {
	at := c.Start
	if len(c.ops) > 0 {
		at = c.ops[len(c.ops)-1].Done
	}
	c.Violations = append(c.Violations, Violation{p, at, fmt.Sprintf(format, args...)})
}
