package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A history is strictly serializable only if its dependencies have no cycle. This is how Elle looks for anomalies,
// but versions give each record's order directly. One event must come before another if
//
//   - the other replaced a version that it wrote,
//   - the other read a version that it wrote,
//   - the other replaced a version that it read, or
//   - it was answered before the other was sent.
//
// Versions that nobody saw only leave edges out. Records that no transaction names can be in no cycle
// unless they break P1.

// event is what must happen at one instant: a transaction, a single write, or a read of one record.
// An event without a call is a version whose writer is not known, or an instant of real time.
type event struct {
	calls      []*history.Op
	sent, done time.Duration
	later      []dependency

	// The search has followed so many of later, or is finished with the event.
	followed         int
	onPath, finished bool
}

type dependency struct {
	to *event
	// why is empty for real time.
	why     string
	life    *life
	version api.LSN
}

type dependencies struct {
	events        []*event
	byTransaction map[string]*event
}

func (c *checker) checkCycles() {
	g := &dependencies{byTransaction: map[string]*event{}}
	for _, t := range c.tables {
		for _, l := range t.lives {
			if l.inTransaction() {
				g.addRecord(l)
			}
		}
	}
	c.Transactions = len(g.byTransaction)
	g.addRealTime()
	if cycle := g.findCycle(); cycle != nil {
		c.reportCycle(cycle)
	}
}

func (l *life) inTransaction() bool {
	return slices.ContainsFunc(l.tries, func(op *history.Op) bool { return op.Transaction != "" }) ||
		slices.ContainsFunc(l.reads, func(r read) bool { return r.op.Transaction != "" })
}

// eventOf takes nil for the unknown writer of a version.
func (g *dependencies) eventOf(op *history.Op) *event {
	e := &event{sent: dawn, done: never}
	if op == nil || g.byTransaction[op.Transaction] == nil {
		g.events = append(g.events, e)
	}
	if op == nil {
		return e
	}
	if op.Transaction != "" {
		e = cmp.Or(g.byTransaction[op.Transaction], e)
		g.byTransaction[op.Transaction] = e
	}
	if e.calls, e.sent = append(e.calls, op), op.Sent; op.Failure != history.Unknown {
		e.done = op.Done
	}
	return e
}

func (g *dependencies) addRecord(l *life) {
	link := func(from, to *event, why string, version api.LSN) {
		if from != to {
			from.later = append(from.later, dependency{to, why, l, version})
		}
	}
	writers := make([]*event, len(l.states))
	for i, s := range l.states {
		if writers[i] = g.eventOf(s.write); i > 0 {
			link(writers[i-1], writers[i], "wrote what the next replaced", l.states[i-1].Version)
		}
	}
	// An absent record is known to be the first state only if nothing can have removed it.
	stays := l.table.Expiry == nil &&
		!slices.ContainsFunc(l.tries, func(op *history.Op) bool { return op.Kind == history.KindDelete })
	addRead := func(op *history.Op, version api.LSN) {
		at := sort.Search(len(l.states), func(i int) bool { return l.states[i].Version >= version })
		if at == len(l.states) || l.states[at].Version != version || version == 0 && !stays {
			return
		}
		reader := g.eventOf(op)
		if link(writers[at], reader, "wrote what the next read", version); at+1 < len(writers) {
			link(reader, writers[at+1], "read what the next replaced", version)
		}
	}
	for _, r := range l.reads {
		addRead(r.op, r.Version)
	}
	for _, check := range l.passed {
		if check.IfVersion != nil {
			addRead(check, *check.IfVersion)
		} else if check.IfAbsent {
			addRead(check, 0)
		}
	}
}

// addRealTime links the events through a chain of instants, one for each answer, which takes few edges.
func (g *dependencies) addRealTime() {
	events := slices.Clone(g.events)
	slices.SortStableFunc(events, func(a, b *event) int { return cmp.Compare(a.done, b.done) })
	instants := make([]event, len(events))
	for i, e := range events {
		e.later = append(e.later, dependency{to: &instants[i]})
		if before := sort.Search(len(events), func(j int) bool { return events[j].done >= e.sent }); before > 0 {
			instants[before-1].later = append(instants[before-1].later, dependency{to: e})
		}
	}
	for i := 1; i < len(instants); i++ {
		instants[i-1].later = append(instants[i-1].later, dependency{to: &instants[i]})
	}
}

// findCycle returns a short cycle, or nil if there is none at all.
func (g *dependencies) findCycle() []dependency {
	for _, root := range g.events {
		for path := []*event{root}; len(path) > 0; {
			e := path[len(path)-1]
			if e.onPath = e.followed < len(e.later); !e.onPath {
				e.finished, path = true, path[:len(path)-1]
				continue
			}
			next := e.later[e.followed].to
			if e.followed++; next.onPath {
				return shortestCycle(next)
			} else if !next.finished {
				path = append(path, next)
			}
		}
	}
	return nil
}

// shortestCycle searches breadth first from an event that is known to lie on a cycle.
func shortestCycle(start *event) (cycle []dependency) {
	type arrival struct {
		from *event
		by   dependency
	}
	arrivals := map[*event]arrival{}
	for queue := []*event{start}; arrivals[start].from == nil; queue = queue[1:] {
		for _, d := range queue[0].later {
			if arrivals[d.to].from == nil {
				arrivals[d.to], queue = arrival{queue[0], d}, append(queue, d.to)
			}
		}
	}
	for e := start; len(cycle) == 0 || e != start; e = arrivals[e].from {
		cycle = append(cycle, arrivals[e].by)
	}
	slices.Reverse(cycle)
	return cycle
}

func (c *checker) reportCycle(cycle []dependency) {
	var text strings.Builder
	text.WriteString("no order of these calls is possible, since each must precede the next, and the last the first:")
	at, from := c.Start, cycle[len(cycle)-1].to
	for _, d := range cycle {
		text.WriteString(c.list(from.calls))
		switch {
		case d.why != "":
			fmt.Fprintf(&text, "\n  %s: version %d of %s", d.why, d.version, d.life.key)
		case len(from.calls) > 0:
			text.WriteString("\n  was answered before the next was sent")
		}
		at, from = max(at, from.sent), d.to
	}
	c.Violations = append(c.Violations, Violation{Serializable, at, text.String()})
}
