package rules

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// event is something that must have happened at one instant of its span: a write, a transaction, an expiry or a get.
type event struct {
	span
	what string   // It is empty for a mere instant, by which checkSerial orders events in real time.
	txn  string   // The id of a transaction, or of a transactional get.
	next []*event // These must have happened later.

	isOnPath, isVisited bool
}

// events is what the judges of all tables share.
type events struct {
	all          []*event
	transactions map[string]*event
	commitTimes  map[*event]history.Time
	isRestored   map[restored]bool
}

func newEvents() *events {
	return &events{
		transactions: map[string]*event{}, commitTimes: map[*event]history.Time{}, isRestored: map[restored]bool{},
	}
}

// eventOf returns the event of a call's transaction, or else a new one.
func (es *events) eventOf(c history.Call) *event {
	e := &event{span: span{c.Sent, c.Done}}
	if w := c.Write; w != nil {
		e.txn, e.what = w.Txn, fmt.Sprint("the ", w.Op, " of stamp ", w.Args.Stamp)
		if w.Outcome == history.Unknown {
			e.to = never
		}
	} else {
		e.txn, e.what = c.Read.Txn, "a "+c.Read.Kind
	}
	if known := es.transactions[e.txn]; known != nil {
		return known
	}
	if e.txn != "" {
		es.transactions[e.txn] = e
	}
	es.all = append(es.all, e)
	return e
}

func (e *event) precedes(later *event) {
	if e != nil && e != later {
		e.next = append(e.next, later)
	}
}

// link orders each key's writes, and puts each get and check between the write that it has seen and the next.
func (t table) link(calls []history.Call) {
	for _, l := range t.lives {
		for i := 1; i < len(l); i++ {
			l[i-1].by.precedes(l[i].by)
		}
	}
	for _, c := range calls {
		if w := c.Write; w != nil && w.Op == history.Check && w.Outcome == history.OK {
			t.demand(t.linkRead(c, w.Args.Key, w.Old), "conditions", c, "%+v passed, though its record had changed", *w)
		}
		if r := c.Read; r != nil && (r.Kind == history.Get || r.Kind == history.Snapshot) {
			for _, key := range r.Scope.Keys {
				t.linkRead(c, key, rowOf(r, key)) // If the key was never so, checkRead says that.
			}
		}
	}
}

func (t table) linkRead(c history.Call, key history.Key, seen history.Record) (found bool) {
	l := t.lives[key]
	first, last, found := l.shown(seen, span{c.Sent, c.Done})
	if found {
		e := t.eventOf(c)
		l[first].by.precedes(e)
		if last+1 < len(l) {
			e.precedes(l[last+1].by)
		}
	}
	return found
}

func rowOf(r *history.Read, key history.Key) history.Record {
	if i := slices.IndexFunc(r.Rows, func(row history.Record) bool { return row.Key == key }); i >= 0 {
		return r.Rows[i]
	}
	return history.Record{}
}

// checkSerial demands one order of all events, which agrees with their links and with real time.
func (es *events) checkSerial(v *Verdict) {
	// An event precedes all that began after its end. A chain of the ends says so with few links.
	slices.SortFunc(es.all, func(a, b *event) int { return cmp.Compare(a.to, b.to) })
	ends := make([]event, len(es.all))
	for i, e := range es.all {
		e.precedes(&ends[i])
		if i > 0 {
			ends[i-1].precedes(&ends[i])
		}
		if earlier := sort.Search(i, func(j int) bool { return es.all[j].to >= e.from }); earlier > 0 {
			ends[earlier-1].precedes(e)
		}
	}
	for _, e := range slices.Backward(es.all) {
		cycle := e.findCycle(nil)
		v.demand(cycle == nil, "serial", history.Call{Done: e.to}, "each precedes the next, in a circle: %q", cycle)
	}
}

// findCycle searches depth first among the events that no earlier search has visited.
func (e *event) findCycle(path []*event) (cycle []string) {
	if e.isOnPath {
		for _, step := range path[slices.Index(path, e):] {
			if step.what != "" {
				cycle = append(cycle, fmt.Sprintf("%s %s (%d to %d)", step.what, step.txn, step.from, step.to))
			}
		}
	}
	if e.isVisited {
		return cycle
	}
	e.isVisited, e.isOnPath, path = true, true, append(path, e)
	for i := 0; i < len(e.next) && cycle == nil; i++ {
		cycle = e.next[i].findCycle(path)
	}
	e.isOnPath = false
	return cycle
}
