package load

import (
	"context"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// unknownLag is longer than any run, so a page that reports no lag is held to none.
const unknownLag = 1e6 * history.Second

// lagOf rounds a page's lag up, since the reply has whole milliseconds.
func lagOf(ms *float64) history.Time {
	if ms == nil {
		return unknownLag
	}
	return history.Time(*ms+1) * history.Millisecond
}

// read makes a read and records it. A page that fails is asked for again, so cursors cross faults and splits.
func (t *Table) read(ctx context.Context, r *history.Read, tokens ...string) error {
	sent := history.Now()
	err := t.fetch(ctx, r, tokens)
	if err == nil {
		t.Log.Add(history.Call{Sent: sent, Table: t.Name, Read: r})
	} else if !t.isExcused(err, sent) {
		t.Log.Breachf("errors", "a %s of %s %+v: %v", r.Kind, t.Name, r.Scope, err)
	}
	return err
}

// isExcused reports whether a fault, or the rebuild of an index after a loss, explains a read's error.
func (t *Table) isExcused(err error, sent history.Time) bool {
	return isPassing(err) || hasCode(err, history.NotReady) && t.Log.MendingSince(sent)
}

func (t *Table) fetch(ctx context.Context, r *history.Read, tokens []string) error {
	if r.Via == dynamoDB {
		return t.dynamoPages(ctx, r)
	}
	r.Scope.Email, r.Scope.Team = anyElement(r.Scope.Email), anyElement(r.Scope.Team)
	if r.Kind == history.Global {
		r.Index = t.teamIndex()
	}
	if t.usesGRPC() && suitsGRPC(r) {
		r.Via = gRPC
		return t.grpcRead(ctx, r, tokens)
	}
	byOwner := object{"match": object{"owner": r.Scope.Owner}, "limit": pick(3, 100)}
	switch r.Kind {
	case history.Get:
		return persist(ctx, func() error { return t.get(ctx, r) })
	case history.Partition:
		return t.pages(ctx, "/query", byOwner, r)
	case history.Local:
		if r.Count != nil {
			delete(byOwner, "limit") // Only then do the pages add up.
		}
		return t.pages(ctx, "/indexes/by_n/query", byOwner, r)
	case history.Login:
		return t.pages(ctx, "/indexes/by_email/query", object{"match": object{"email": r.Scope.Email}}, r)
	case history.Global:
		body := object{"match": object{"team": r.Scope.Team}, "limit": pick(10, 200), "full": !r.Partial}
		body["tokens"] = tokens
		return t.pages(ctx, "/indexes/"+r.Index+"/query", body, r)
	}
	if !t.isModern.Load() {
		return t.pages(ctx, "/scan", object{"limit": 200}, r)
	}
	segments := pick(1, 2, 5)
	for segment := range segments {
		body := object{"limit": pick(40, 300), "segments": segments, "segment": segment}
		if r.Scope.Team != "" {
			body["filter"] = object{"field": "team", "op": "eq", "value": r.Scope.Team}
		}
		if err := t.pages(ctx, "/scan", body, r); err != nil {
			return err
		}
	}
	return nil
}

// pages reads to the last page. A backward read keeps only that one, and then reads the others again from there.
func (t *Table) pages(ctx context.Context, path string, body object, r *history.Read) error {
	if r.Count != nil {
		body["count"] = true
	}
	for goesBack, lastSent := false, history.Time(0); ; {
		var page struct {
			Rows     []struct{ Record history.Record }
			Count    int
			Cursor   string
			Previous string   `json:"previous_cursor"`
			Lag      *float64 `json:"lag_ms"`
		}
		sent := history.Now()
		err := t.ask(ctx, http.MethodPost, path, body, &page)
		// Only the local index sorts by a field that changes. Its walk goes on as the error advises, and the refusal is judged too.
		if r.Kind == history.Local && hasCode(err, "cursor_expired") && body["inexact"] == nil {
			body["inexact"], r.Refused = true, &history.Refusal{Since: lastSent, At: history.Now()}
			continue
		}
		if err != nil {
			return err
		}
		r.Pages, lastSent = r.Pages+1, sent
		var rows []history.Record
		for _, row := range page.Rows {
			rows = append(rows, row.Record)
		}
		if r.Backward && !goesBack && page.Cursor == "" {
			goesBack, r.Rows = true, nil
		}
		if goesBack {
			r.Rows, page.Cursor = append(rows, r.Rows...), page.Previous
		} else {
			r.Rows = append(r.Rows, rows...)
		}
		if r.Count != nil {
			*r.Count += page.Count
		}
		if r.Kind == history.Global {
			r.Lag = max(r.Lag, lagOf(page.Lag))
		}
		if page.Cursor == "" {
			return nil
		}
		body["cursor"] = page.Cursor
		if r.Kind == history.Scan {
			Rest(ctx, 200*time.Millisecond) // A slow scan meets more splits.
		}
	}
}

// getOne makes a single get, and records it.
func (t *Table) getOne(ctx context.Context, key history.Key) (history.Record, error) {
	r := history.Read{Kind: history.Get, Scope: history.Scope{Keys: []history.Key{key}}}
	if err := t.read(ctx, &r); err != nil || r.Rows == nil {
		return history.Record{}, err
	}
	return r.Rows[0], nil
}

// result is the answer to one get.
type result struct {
	Record history.Record
	Error  *refusal
}

// addTo adds the record to the read's rows, if there is one.
func (got result) addTo(r *history.Read) error {
	if got.Error != nil && outcomeOf(got.Error) != history.NotFound {
		return got.Error
	}
	if got.Record.Exists() {
		r.Rows = append(r.Rows, got.Record)
	}
	return nil
}

// get tries a batch of gets, or a single one.
func (t *Table) get(ctx context.Context, r *history.Read) error {
	reply := struct{ Results []result }{make([]result, 1)}
	var err error
	if keys := r.Scope.Keys; len(keys) == 1 {
		err = t.call(ctx, http.MethodPost, "/get", object{"key": keys[0]}, &reply.Results[0])
	} else {
		err = t.call(ctx, http.MethodPost, "/batch_get", object{"keys": keys}, &reply)
	}
	if err != nil && outcomeOf(err) != history.NotFound {
		return err
	}
	r.Rows = nil
	for _, got := range reply.Results {
		if err := got.addTo(r); err != nil {
			return err
		}
	}
	return nil
}

// Rows returns all the table's records, and records no call.
func (t *Table) Rows(ctx context.Context) ([]history.Record, error) {
	var r history.Read
	err := t.pages(ctx, "/scan", object{"limit": 1000}, &r)
	return r.Rows, err
}

// Probe asks every shard of the table and of its unique index, until they answer or the context ends.
func (t *Table) Probe(ctx context.Context) error {
	err := t.read(ctx, &history.Read{Kind: history.Scan})
	for i := 0; i < emails && err == nil; i++ {
		err = t.read(ctx, &history.Read{Kind: history.Login, Scope: history.Scope{Email: email(i)}})
	}
	return err
}
