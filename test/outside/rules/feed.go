package rules

import "github.com/ledgerline/ledgerline/test/outside/history"

// checkFeeds demands that each consumer gets each key's states once, in order and with no gap.
func (t table) checkFeeds(calls []history.Call) {
	consumers := map[string]map[history.Key]int{}
	for _, c := range calls {
		if c.Page == nil {
			continue
		}
		if consumers[c.Page.Consumer] == nil {
			consumers[c.Page.Consumer] = map[history.Key]int{}
		}
		places := consumers[c.Page.Consumer]
		for _, change := range c.Page.Changes {
			t.checkChange(c, change, places)
		}
		if c.Page.CaughtUp {
			t.checkCaughtUp(c, places)
		}
	}
}

// checkChange moves a consumer on. For each key, places has the last state of its life that the consumer has got.
func (t table) checkChange(c history.Call, change history.Change, places map[history.Key]int) {
	l := t.lives[change.Key]
	place := l.find(change.Record)
	if !change.Record.Exists() {
		place = l.find(change.Old) + 1
	}
	isReal := place > 0 && place < len(l) && l[place].Record == change.Record && l[place].began.from <= c.Done &&
		(change.Time == 0 || l[place-1].Record == change.Old)
	last, seen := places[change.Key]
	isNext := place == last+1 || c.Page.Snapshot && !seen
	t.demand(isReal && isNext, "feed", c,
		"%s got %+v, state %d of its key, after %d", c.Page.Consumer, change, place, last)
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
