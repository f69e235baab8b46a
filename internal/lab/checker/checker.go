// Package checker holds a history to Ledgerline's promises (docs/promises.md). It
// was written from the promises and the public API, and imports nothing of the
// store but that API.
//
// Versions put each record's writes in order, and the calls' times bound when
// each version began and ended (life.go). Keys and unique values go to Porcupine
// (keys.go, owners.go), and each page is compared with what its records may have
// been and must have been while it was read (pages.go, walks.go, scans.go). A refused cursor needs a cause (cursors.go).
// An expiry is a delete that nobody sent (expiry.go).
// A name that is dropped and created again is first split into its lifetimes (lifetimes.go). A change feed is compared with those versions (feeds.go).
// The parts of a transaction are judged as single calls, and then together (cycles.go, transactions.go).
// Wherever a history allows
// two readings, the checker takes the one that is kinder to the store.
package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Promise names what a violation broke.
type Promise string

// The design's six promises, and what a run needs for them to mean anything.
const (
	P1       Promise = "P1"       // Each key is linearizable, and a write takes effect once.
	P2       Promise = "P2"       // Ownership of each unique value is linearizable.
	P3       Promise = "P3"       // A page reflects the writes of its tokens.
	P4       Promise = "P4"       // Every row matched during the call.
	P5       Promise = "P5"       // A page is as complete as its lag says.
	P6       Promise = "P6"       // P2 to P5, for an index built under writes.
	Paging   Promise = "paging"   // Pages are in order and full, and neither skip nor repeat.
	Totals   Promise = "totals"   // A count and its sums are those of a page that keeps P3 to P5.
	Changes  Promise = "changes"  // A feed has every change once and in order, and any moment of it is a state that could have been.
	Audit    Promise = "audit"    // In the end all serves, and indexes equal tables.
	Progress Promise = "progress" // Enough succeeded.
	Contract Promise = "contract" // Replies have the shape that the API gives them.
)

// Serializable is the promise that a transaction takes effect whole or not at all, at one instant of its call.
const Serializable Promise = "serializable"

// Options say what a history must show besides breaking no promise.
type Options struct {
	// MinAnswered is the least share of each kind of call that must be answered,
	// and of the run's time in which writes must succeed. Neither counts the history's downtimes.
	MinAnswered float64
	// Audited demands an audit: a scan of each table, and for each index the
	// pages of every value in it.
	// A run that skipped its audit then fails. The gain was not measured. It is off since a history that was cut short has none. Turn it
	// on for a run that ended healed. journal/testing/checker.md treats the checker, but not this option.
	Audited bool
	// WholePages says that no page had so much to examine that it may stop early.
	// A page that stops early is then a violation. The gain was not measured. It is off since a large value's pages may rightly do so.
	// Turn it on where the data is small. journal/bugs/bug-25-rare-filter.md says why pages stop early.
	WholePages bool
	// RealBounds says that the nodes had their real bounds on a page's work, so that one of a few small records may not stop early.
	// The gain was not measured. It is off since schedules lower those bounds. Turn it on for real processes. See journal/testing/weakened-tests.md.
	RealBounds bool
	// ExactWalks demands that a walk by cursor has each record that matched throughout once, however it moved,
	// and that it fails only for a cause. The history must then have its remakes.
	// It is off since walks need data format 6 for that. Turn it on unless the run upgrades a cluster. See journal/indexes/exact-walks.md.
	ExactWalks bool
	// Timeout bounds Porcupine's search for one key or value; by default a
	// minute. A search that runs out of time is a violation.
	Timeout time.Duration
}

// Violation is one broken promise, explained for a person.
type Violation struct {
	Promise Promise
	// At is on the history's clock.
	At   time.Duration
	Text string
}

// Tally counts one kind of call.
type Tally struct {
	Sent, Answered int
	Failures       map[history.Failure]int
}

// Report is the verdict on a history.
type Report struct {
	// Violations are in order of time.
	Violations []Violation
	// Start is the time of the first call. Explanations count from it.
	Start time.Duration
	Calls map[string]*Tally
	// Keys and Values went to Porcupine. Open counts the writes whose outcome nobody ever learned.
	Keys, Values, Rows, Changes, Open int
	// Transactions counts those that were searched for cycles, transactional gets too.
	Transactions int
	// RefusedCursors counts the walks that ended in an error, and were searched for its cause.
	RefusedCursors int
}

// Err is nil if the history passed, and otherwise explains the first
// violations of each promise.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	const shown = 3
	var text strings.Builder
	counts := map[Promise]int{}
	for _, v := range r.Violations {
		if counts[v.Promise]++; counts[v.Promise] <= shown {
			fmt.Fprintf(&text, "\n%s broken at %s: %s\n", v.Promise, seconds(v.At-r.Start), v.Text)
		}
	}
	return errors.New(strings.TrimPrefix(fmt.Sprint(counts), "map") + " violations\n" + text.String())
}

// String says how much was checked.
func (r *Report) String() string {
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(r.Calls)) {
		t := r.Calls[kind]
		fmt.Fprintf(&text, "%-12s %8d sent %8d answered", kind, t.Sent, t.Answered)
		for _, failure := range slices.Sorted(maps.Keys(t.Failures)) {
			fmt.Fprintf(&text, "  %s %d", failure, t.Failures[failure])
		}
		text.WriteByte('\n')
	}
	fmt.Fprintf(&text, "checked %d keys, %d unique values, %d rows and %d changes; %d writes stayed unknown", r.Keys, r.Values, r.Rows, r.Changes, r.Open)
	if r.RefusedCursors > 0 {
		fmt.Fprintf(&text, "\nsought the causes of %d refused cursors", r.RefusedCursors)
	}
	if r.Transactions > 0 {
		fmt.Fprintf(&text, "\nsearched %d transactions for cycles", r.Transactions)
	}
	return text.String()
}

type checker struct {
	Options
	*Report
	ops     []*history.Op // by the time sent
	tables  []*table
	indexes []*index
	tokens  map[string][]tokenWrite
	reused  map[string]*history.Op // by request id
	// These two are by transaction.
	parts        map[string][]*history.Op
	firstChanges map[string]history.Change
}

// History checks every promise. It does not change the history.
func History(h *history.History, options Options) *Report {
	options.Timeout = cmp.Or(options.Timeout, time.Minute)
	c := &checker{Options: options, Report: &Report{Calls: map[string]*Tally{}}, tokens: map[string][]tokenWrite{}}
	c.parts, c.firstChanges = map[string][]*history.Op{}, map[string]history.Change{}
	c.ops = slices.SortedStableFunc(slices.Values(h.Ops), func(a, b *history.Op) int { return cmp.Compare(a.Sent, b.Sent) })
	if len(c.ops) > 0 {
		c.Start = c.ops[0].Sent
	}
	for _, t := range h.Tables {
		c.tables = append(c.tables, &table{Table: t, byKey: map[string]*life{}, began: c.Start})
	}
	for _, x := range h.Indexes {
		c.indexes = append(c.indexes, newIndex(x, c.table(x.Table)))
	}
	c.separateLifetimes()
	c.sortOut()
	for _, r := range h.Remakes {
		for _, x := range c.indexes {
			if x.Table == r.Table && (x.Name == r.Index || x.Local && r.Index == "") {
				x.remakes = append(x.remakes, r)
			}
		}
	}
	for _, t := range c.tables {
		c.checkKeys(t)
		c.checkConserved(t)
	}
	checks := []func(*checker){(*checker).checkWrittenOnce, (*checker).checkCycles, (*checker).checkOwners}
	for _, x := range c.indexes {
		for _, check := range []func(*checker, *index){(*checker).checkPages, (*checker).checkIndexScans, (*checker).checkTotals, (*checker).checkIndexable} {
			checks = append(checks, func(c *checker) { check(c, x) })
		}
	}
	c.sideBySide(checks)
	c.checkInvalid()
	for _, f := range h.FailedBuilds {
		c.checkFailure(f)
	}
	for _, f := range h.Feeds {
		c.checkFeed(f)
	}
	c.checkAudit()
	c.checkProgress(h.Downtimes)
	slices.SortStableFunc(c.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return c.Report
}

// sideBySide runs checks that change nothing but the report. That comes out as if they had run in turn.
func (c *checker) sideBySide(checks []func(*checker)) {
	const manyCalls = 20_000 // A schedule has fewer, and runs beside other schedules.
	reports := make([]Report, len(checks))
	var running sync.WaitGroup
	for i, check := range checks {
		own := *c
		own.Report, reports[i].Start = &reports[i], c.Start
		if len(c.ops) < manyCalls {
			check(&own)
		} else {
			running.Go(func() { check(&own) })
		}
	}
	running.Wait()
	for _, r := range reports {
		c.Violations = append(c.Violations, r.Violations...)
		c.Values, c.Rows, c.Transactions, c.RefusedCursors = c.Values+r.Values, c.Rows+r.Rows, c.Transactions+r.Transactions, c.RefusedCursors+r.RefusedCursors
	}
}

// sortOut hands each operation to the records and the index that it is about.
func (c *checker) sortOut() {
	c.reused = reusedIDs(c.ops)
	for _, op := range c.ops {
		t, x := c.table(op.Table), c.index(op.Table, op.Index)
		if fault := malformed(op, t, x, c.sharesID(op)); fault != "" {
			c.violate(Contract, op, "%s", fault)
			continue
		}
		if op.Transaction != "" {
			c.parts[op.Transaction] = append(c.parts[op.Transaction], op)
		}
		t.add(op)
		if x != nil {
			x.add(op)
		}
	}
}

func malformed(op *history.Op, t *table, x *index, reusedID bool) string {
	switch op.Failure {
	case "", history.Overloaded, history.Unavailable, history.Unknown, history.Cancelled:
	case history.Duplicate, history.ConditionFailed:
		if !op.IsWrite() && op.Kind != history.KindCheck {
			return "only a write can be refused so"
		}
	case history.NotCurrent:
		if op.Search == nil || len(op.Search.Tokens) == 0 && !op.Search.Consistent {
			return "only a consistent query, or one with a token, can be not current"
		}
	case history.CursorExpired:
		if op.Search == nil || op.Search.Cursor == "" || op.Search.Inexact {
			return "only the cursor of an exact walk can expire"
		}
	case history.IndexNotReady:
		if op.Kind == history.KindGet || op.Kind == history.KindScan {
			return "the call needs no index"
		}
	case history.NotFound:
		if !op.Answered() && (x == nil || !x.Online) {
			return "the table and its indexes exist"
		}
	case history.Invalid:
		drawn := t != nil && t.Random && (op.IsWrite() || op.Kind == history.KindQuery) // Left to checkInvalid.
		if !reusedID && !drawn {
			return "a valid request must not get this error"
		}
	default:
		return "a valid request must not get this error"
	}
	switch {
	case t == nil || (x == nil && (op.Search != nil || op.Kind == history.KindDrop)):
		return "the history does not define this table or index"
	case op.Failure != "":
		return ""
	case op.IsWrite() && (op.Version == 0 || op.Token == ""):
		return "a write must return a version and a token"
	case op.Kind == history.KindQuery && x.Local && (op.LagMs == nil || *op.LagMs != 0):
		return "a local index has no lag"
	case op.Kind == history.KindUpdate && len(op.Rows) == 0:
		return "an update must return its record"
	}
	whole := x == nil || x.Unique || (op.Search != nil && op.Search.Full)
	if whole && slices.ContainsFunc(op.Rows, func(r history.Row) bool { return r.Version == 0 }) {
		return "a whole record must come with its version"
	}
	return ""
}

func (c *checker) table(name string) *table {
	for _, t := range c.tables {
		if t.Name == name {
			return t
		}
	}
	return nil
}

func (c *checker) index(table, name string) *index {
	for _, x := range c.indexes {
		if x.Table == table && x.Name == name {
			return x
		}
	}
	return nil
}

// violate notes that op's answer broke a promise.
func (c *checker) violate(p Promise, op *history.Op, format string, args ...any) {
	c.Violations = append(c.Violations, Violation{p, op.Done, fmt.Sprintf(format, args...) + "\n  the call:\n    " + c.describe(op)})
}
