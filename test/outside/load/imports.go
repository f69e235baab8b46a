package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// importedLines is enough for several batches.
const importedLines = 10000

// Import writes a file, and has it imported into this empty table while another index is built. It records the
// lines beside what the table, its feed and that index then hold.
func (t *Table) Import(ctx context.Context, path string, runImport func() error) error {
	sent, result := history.Now(), &history.Import{Lines: drawLines()}
	var file bytes.Buffer
	for _, line := range result.Lines {
		if err := json.NewEncoder(&file).Encode(fields(line)); err != nil {
			return err
		}
	}
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		return err
	}
	imported := make(chan error, 1)
	go func() { imported <- runImport() }()
	Rest(ctx, 2*time.Second)
	err := t.createIndex(ctx, "late", object{"partition": []string{"n"}, "include_all": true, "shards": 2})
	if err = errors.Join(err, <-imported); err != nil {
		return err
	}
	ended := history.Now()
	if result.Rows, err = t.Rows(ctx); err != nil {
		return err
	}
	if result.Puts, err = t.puts(ctx); err != nil {
		return err
	}
	if result.Indexed, err = t.indexedAsOf(ctx, ended); err != nil {
		return err
	}
	t.Log.Add(history.Call{Sent: sent, Table: t.Name, Import: result})
	return nil
}

// drawLines draws records of which some share a key, and some others an email.
func drawLines() []history.Record {
	lines := make([]history.Record, importedLines)
	for i := range lines {
		lines[i] = history.Record{Key: history.Key{Owner: "once", ID: i}, Stamp: int64(i + 1), Team: team(i % teams)}
		if oneIn(5) {
			lines[i].Key = history.Key{Owner: "often", ID: rand.N(importedLines / 10)}
		} else if oneIn(10) {
			lines[i].Email = email(rand.N(importedLines / 10))
		}
	}
	return lines
}

// puts returns the records in the whole change feed.
func (t *Table) puts(ctx context.Context) (records []history.Record, _ error) {
	for body := (object{"start": "oldest", "limit": 1000}); ; {
		var page struct {
			Changes []history.Change
			Cursor  string
			More    bool
		}
		err := t.ask(ctx, http.MethodPost, "/changes", body, &page)
		if err != nil || len(page.Changes) == 0 && !page.More {
			return records, err
		}
		for _, change := range page.Changes {
			records = append(records, change.Record)
		}
		body = object{"cursor": page.Cursor, "limit": 1000}
	}
}

// indexedAsOf reads the late index until its lag says that it has every write up to the given time.
func (t *Table) indexedAsOf(ctx context.Context, at history.Time) ([]history.Record, error) {
	for Rest(ctx, time.Second) {
		sent, r := history.Now(), history.Read{Kind: history.Global}
		err := t.pages(ctx, "/indexes/late/query", object{"match": object{"n": 0}, "limit": 1000}, &r)
		if err != nil || sent-r.Lag > at {
			return r.Rows, err
		}
	}
	return nil, ctx.Err()
}
