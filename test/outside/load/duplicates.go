package load

import (
	"context"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// ListDuplicates keeps listing the teams that several records share. After Fill that is every team, so the keys
// under each are recorded as a query of that team, and held to the same rules.
func (t *Table) ListDuplicates(ctx context.Context) {
	for Rest(ctx, time.Second) {
		sent := history.Now()
		if err := t.listDuplicates(ctx); err != nil && !t.isExcused(err, sent) {
			t.Log.Breachf("errors", "the duplicates of %s: %v", t.Name, err)
		}
	}
}

func (t *Table) listDuplicates(ctx context.Context) error {
	sent, rows, lag := history.Now(), map[string][]history.Record{}, history.Time(0)
	for body := (object{"limit": pick(7, 50, 1000)}); body["cursor"] != ""; {
		var page struct {
			Duplicates []struct {
				Match struct{ Team string }
				Keys  []history.Key
			}
			Cursor string
			Lag    *float64 `json:"lag_ms"`
		}
		if err := t.ask(ctx, http.MethodPost, "/indexes/by_team/duplicates", body, &page); err != nil {
			return err
		}
		for _, d := range page.Duplicates {
			for _, key := range d.Keys {
				rows[d.Match.Team] = append(rows[d.Match.Team], history.Record{Key: key, Team: d.Match.Team})
			}
		}
		body["cursor"], lag = page.Cursor, max(lag, lagOf(page.Lag))
	}
	for i := range 2 * teams { // Half of these teams have only records that never change.
		t.Log.Add(history.Call{Sent: sent, Table: t.Name, Read: &history.Read{
			Kind: history.Global, Via: "duplicates", Scope: history.Scope{Team: team(i)},
			Partial: true, Rows: rows[team(i)], Lag: lag,
		}})
	}
	return nil
}
