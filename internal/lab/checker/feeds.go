package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func sameRecord(a, b history.Record) bool {
	return (a == nil) == (b == nil) && maps.EqualFunc(a, b, equal)
}

func (c *checker) violateFeed(f *history.Feed, change history.Change, format string, args ...any) {
	text := fmt.Sprintf("the feed of %s, as %s read it, ", f.Table, f.Reader) + fmt.Sprintf(format, args...)
	c.Violations = append(c.Violations, Violation{Changes, cmp.Or(change.Received, f.Ended), text})
}

// FeedOrder checks only that each change follows from the one before, which must hold even where writes were lost.
func FeedOrder(f *history.Feed, t history.Table) error {
	c := &checker{Report: &Report{}}
	c.checkFeedOrder(f, &table{Table: t, byKey: map[string]*life{}})
	return c.Err()
}

func (c *checker) checkFeed(f *history.Feed) {
	t := c.table(f.Table)
	c.Changes += len(f.Changes)
	byLife := c.checkFeedOrder(f, t)
	for _, l := range t.lives {
		c.checkFeedOf(f, l, byLife[l])
	}
	for _, scan := range t.scans {
		if scan.Audit && scan.Done <= f.Ended {
			c.checkReplay(f, t, byLife, scan)
		}
	}
	if t.Conserved != "" && f.FromEmpty() && f.Ended != 0 {
		c.checkConservedCuts(f, t)
	}
	for _, x := range c.indexes {
		if x.table == t && x.Unique && !x.Online && x.dropped == never && f.FromEmpty() && f.Ended != 0 {
			c.checkCuts(f, x)
		}
	}
}

// checkFeedOrder returns each key's changes.
func (c *checker) checkFeedOrder(f *history.Feed, t *table) map[*life][]history.Change {
	byLife := map[*life][]history.Change{}
	for i, next := range f.Changes {
		if f.Stream && i > 0 && next.TimeUs < f.Changes[i-1].TimeUs {
			c.violateFeed(f, next, "goes back in time: %v has %d, after %d", next.Key, next.TimeUs, f.Changes[i-1].TimeUs)
		}
		l, last := t.life(next.Key), history.Change{}
		if n := len(byLife[l]); n > 0 {
			last = byLife[l][n-1]
		}
		switch first := last.Version == 0; {
		case next.TimeUs == 0 && (!first || !f.Snapshot), next.Version <= last.Version, !first && next.TimeUs <= last.TimeUs:
			c.violateFeed(f, next, "is out of order: %s has version %d at time %d after version %d at time %d", l.key, next.Version, next.TimeUs, last.Version, last.TimeUs)
		case !sameRecord(next.Old, last.Record) && (!first || f.FromEmpty()):
			c.violateFeed(f, next, "has a gap: version %d of %s replaces %v, but version %d left %v", next.Version, l.key, next.Old, last.Version, last.Record)
		}
		byLife[l] = append(byLife[l], next)
	}
	return byLife
}

// checkFeedOf wants each version that a client saw, and takes any other only from a write whose outcome nobody learned.
func (c *checker) checkFeedOf(f *history.Feed, l *life, changes []history.Change) {
	unseen := map[api.LSN]history.Change{}
	for _, change := range changes {
		unseen[change.Version] = change
	}
	for _, s := range l.states {
		change, has := unseen[s.Version]
		delete(unseen, s.Version)
		switch {
		case has && !sameRecord(change.Record, s.Record):
			c.violateFeed(f, change, "is wrong: version %d of %s is %v, and not %v", s.Version, l.key, s.Record, change.Record)
		case has:
			c.checkChangeOf(s.write, f, change)
		case f.Stream && sameRecord(recordBefore(changes, s.Version), s.Record):
		case !has && s.Version != 0 && f.Ended != 0 && s.sure < f.Ended && (f.FromEmpty() || s.from > f.Started):
			c.violateFeed(f, change, "has a gap: it lacks version %d of %s", s.Version, l.key)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(unseen)) {
		change := unseen[version]
		if !slices.ContainsFunc(l.open, func(w *history.Op) bool {
			made := func(record history.Record) bool { return sameRecord(record, change.Record) }
			return w.Sent <= change.Received && (slices.ContainsFunc(outcomes(w, change.Old), made) || change.TimeUs == 0)
		}) {
			c.violateFeed(f, change, "is wrong: no write made version %d of %s, which is %v", version, l.key, change.Record)
		}
	}
}

// recordBefore returns what one key's changes before some version leave.
func recordBefore(changes []history.Change, version api.LSN) (record history.Record) {
	for _, change := range changes {
		if change.Version < version {
			record = change.Record
		}
	}
	return record
}

func (c *checker) checkReplay(f *history.Feed, t *table, byLife map[*life][]history.Change, scan *history.Op) {
	rows := map[*life]history.Record{}
	for _, row := range scan.Rows {
		rows[t.life(row.Record)] = row.Record
	}
	for _, l := range t.lives {
		var last history.Change
		if changes := byLife[l]; len(changes) > 0 {
			last = changes[len(changes)-1]
		} else if f.Late {
			continue
		}
		if !sameRecord(last.Record, rows[l]) {
			c.violateFeed(f, last, "does not give the table: it leaves %s as %v, and the audit has %v", l.key, last.Record, rows[l])
		}
	}
}

// checkCuts replays the changes in the order of their commit times, as a restore to any moment would.
func (c *checker) checkCuts(f *history.Feed, x *index) {
	changes := slices.SortedStableFunc(slices.Values(f.Changes), func(a, b history.Change) int { return cmp.Compare(a.TimeUs, b.TimeUs) })
	owners := map[string]int{}
	isShared := func(r history.Record) bool { return owners[x.value(r)] > 1 }
	for at, first := 0, 0; at < len(changes); at++ {
		for _, old := range x.held(changes[at].Old) {
			owners[x.value(old)]--
		}
		for _, record := range x.held(changes[at].Record) {
			owners[x.value(record)]++
		}
		if at+1 < len(changes) && changes[at+1].TimeUs == changes[at].TimeUs {
			continue
		}
		for _, change := range changes[first : at+1] {
			if slices.ContainsFunc(x.held(change.Record), isShared) {
				c.violateFeed(f, change, "gives a value of %s two owners at commit time %d, of which one is %v", x.Name, change.TimeUs, change.Record)
			}
		}
		first = at + 1
	}
}
