package rules

import "github.com/ledgerline/ledgerline/test/outside/history"

// checkFeeds demands that each consumer gets each key's states once, in order and with no gap.
func (t table) checkFeeds(calls []history.Call) {
	consumers := map[string]map[history.Key]int{}
	inDoubt, misled := map[string]bool{}, map[string]bool{}
	for _, c := range calls {
		if c.Page == nil {
			continue
		}
		name := c.Page.Consumer
		if consumers[name] == nil {
			consumers[name] = map[history.Key]int{}
		}
		for _, change := range c.Page.Changes {
			// A consumer that has seen a lost write must be told. An expiry of that time may or may not be lost.
			misled[name] = misled[name] || t.lost.stamps[change.Record.Stamp]
			inDoubt[name] = inDoubt[name] || misled[name] || t.lost.Touch(change.Time, change.Time)
			if !inDoubt[name] {
				t.checkChange(c, change, consumers[name])
			}
		}
		if misled[name] {
			t.demand(!c.Page.CaughtUp || t.lost.Touch(c.Sent, c.Done), "lost", c, "%s goes on after lost writes", name)
		}
		if c.Page.CaughtUp && !inDoubt[name] {
			t.checkCaughtUp(c, consumers[name])
		}
	}
}

// checkChange moves a consumer on. For each key, places has the last state of its life that the consumer has got.
func (t table) checkChange(c history.Call, change history.Change, places map[history.Key]int) {
	l := t.lives[change.Key]
	place := t.places[change.Record.Stamp]
	if !change.Record.Exists() {
		place = t.places[change.Old.Stamp] + 1
	}
	isReal := place > 0 && place < len(l) && l[place].Record == change.Record && l[place].began.from <= c.Done &&
		(change.Time == 0 || l[place-1].Record == change.Old)
	last, seen := places[change.Key]
	isNext := place == last+1 || c.Page.Snapshot && !seen
	t.demand(isReal && isNext, "feed", c,
		"%s got %+v, state %d of its key, after %d", c.Page.Consumer, change, place, last)
	if isReal && change.Time != 0 {
		t.checkCommitTime(c, change, l[place].by)
	}
	places[change.Key] = place
}

func (t table) checkCaughtUp(c history.Call, places map[history.Key]int) {
	for key, l := range t.lives {
		place, seen := places[key]
		hasAll := place+1 >= len(l) || l[place+1].began.to >= c.Sent
		if c.Page.Snapshot && !seen {
			hasAll = l.during(span{c.Sent, c.Done}).find(history.Record{}) >= 0
		}
		t.demand(hasAll, "caught-up", c, "%s has %v only up to state %d", c.Page.Consumer, key, place)
	}
}
