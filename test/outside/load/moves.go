package load

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// ReadAllTeams keeps reading or counting all of the index by team, while the writers move records between its shards.
// An index over a list has a record once for each element, and is left out.
func (t *Table) ReadAllTeams(ctx context.Context) {
	for !t.Listed && Rest(ctx, 200*time.Millisecond) {
		r := &history.Read{Kind: history.Global, Index: t.teamIndex(), Partial: true, Scope: history.Scope{AnyTeam: true}}
		sent, body := history.Now(), object{"limit": 1000}
		if oneIn(4) {
			r.Count, body = new(int), object{}
		}
		switch err := t.pages(ctx, "/indexes/"+r.Index+"/scan", body, r); {
		case err != nil && !t.isExcused(err, sent):
			t.Log.Breachf("errors", "a scan of %s of %s: %v", r.Index, t.Name, err)
		case err == nil && (r.Pages == 1 || r.Count != nil): // A row may move from one page to another.
			t.Log.Add(history.Call{Sent: sent, Table: t.Name, Read: r})
		}
	}
}
