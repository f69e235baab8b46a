// Package rules holds a history to the promises. From the writes it works out every state of every record, and the
// span of time in which each began. An answer is wrong only if no instants within those spans explain it.
package rules

import (
	"fmt"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// Verdict says how often each rule was checked, and where it broke.
type Verdict struct {
	Checked  map[string]int
	Breaches []history.Breach
}

// Judge checks a whole history.
func Judge(calls []history.Call) Verdict {
	verdict := Verdict{Checked: map[string]int{}}
	byTable := map[string][]history.Call{}
	calls, lost := setLossesAside(calls)
	for _, c := range calls {
		if c.Breach != nil {
			verdict.demand(false, c.Breach.Rule, c, "%s", c.Breach.Detail)
		}
		if c.LostToken != "" {
			verdict.demand(c.LostToken != history.OK, "lost", c, "the token of a lost write of %v passed", c.Sent)
		}
		if c.Served != "" {
			verdict.demand(c.Served == history.OK, "serves", c, "%s", c.Served)
		}
		if c.Import != nil {
			verdict.checkImport(c)
		}
		byTable[c.Table] = append(byTable[c.Table], c)
	}
	cuts, events := map[span]span{}, newEvents()
	for _, calls := range byTable {
		t := table{Verdict: &verdict, events: events, lives: map[history.Key]life{}, places: map[int64]int{}, lost: lost}
		t.replay(calls)
		t.checkRetries(calls)
		t.checkUnique(calls)
		t.checkFeeds(calls)
		t.checkSwaps(calls)
		t.checkRefusedCursors(calls)
		t.link(calls)
		// Feeds and lag promise only what was acknowledged, so they are judged before reads narrow the spans.
		for _, c := range calls {
			if isPage(c) {
				t.checkRead(c)
			}
		}
		t.narrowByReads(calls)
		t.narrowByPages(calls)
		for _, c := range calls {
			if isCurrentRead(c) {
				t.checkRead(c)
			} else if isPage(c) {
				t.checkSwitch(c)
			} else if c.Read != nil && c.Read.Kind == history.Restore {
				t.checkRestore(c, cuts)
			}
		}
	}
	events.checkSerial(&verdict)
	return verdict
}

// table judges the calls to one table.
type table struct {
	*Verdict
	*events
	lives  map[history.Key]life
	places map[int64]int // Where in its life each stamp is.
	lost   lost
}

func (v *Verdict) demand(holds bool, rule string, c history.Call, format string, args ...any) {
	v.Checked[rule]++
	if !holds {
		detail := fmt.Sprintf("%s, done at %v (%d): %s", c.Table, c.Done, c.Done, fmt.Sprintf(format, args...))
		v.Breaches = append(v.Breaches, history.Breach{Rule: rule, Detail: detail})
	}
}
