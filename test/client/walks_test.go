package client_test

import (
	"errors"
	"iter"
	"reflect"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

func TestAScanOutlastsAMoveThatEndsTheWalkOfALocalIndex(t *testing.T) {
	const records = 12
	r, ctx := newRig(t, 1, 1), t.Context()
	table := r.client.Table("orders")
	r.must(nil, table.Create(ctx, client.TableSpec{Key: []string{"m", "id"}, Partition: []string{"m"}, Indexes: map[string]client.IndexSpec{
		"global": {Partition: []string{"at"}, Shards: 2},
		"local":  {Partition: []string{"m"}, Sort: []string{"at"}, Local: true},
	}}))
	// walk moves the first row that it meets beyond all others.
	walk := func(rows iter.Seq2[client.Row, error]) (met int, _ error) {
		for id := range records {
			r.must(table.Put(ctx, client.Fields{"m": 1, "id": id, "at": id}))
		}
		r.await("the global index has every row", func() bool {
			page, _ := table.Index("global").ScanPage(ctx, client.Scan{Inexact: true})
			return len(page.Rows) == records
		})
		for _, err := range rows {
			if err != nil {
				return met, err
			}
			met++
			r.must(table.Put(ctx, client.Fields{"m": 1, "id": 0, "at": records}))
		}
		return met, nil
	}
	for _, name := range []string{"global", "local"} {
		if met, err := walk(table.Index(name).ScanFor(ctx, client.Scan{Limit: 2})); met != records || err != nil {
			t.Errorf("the scan of %s has %d rows, and %v", name, met, err)
		}
	}
	q := client.Query{Match: client.Fields{"m": 1}, Limit: 2}
	if _, err := walk(table.Index("local").Query(ctx, q)); !errors.Is(err, client.ErrCursorExpired) {
		t.Errorf("the exact walk got %v", err)
	}
	q.Inexact = true
	if met, err := walk(table.Index("local").Query(ctx, q)); met != records+1 || err != nil {
		t.Errorf("the inexact walk has %d rows, and %v", met, err)
	}
}

func TestAScanOfASmallIndexGoesOnAfterAnyOfItsRows(t *testing.T) {
	const records = 40
	r, ctx := newRig(t, 1, 1), t.Context()
	table := r.client.Table("orders")
	r.must(nil, table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 3, Indexes: map[string]client.IndexSpec{
		"by_merchant": {Partition: []string{"m"}, Sort: []string{"at"}, Shards: 2},
	}}))
	for id := range records {
		r.must(table.Put(ctx, client.Fields{"id": id, "m": id % 5, "at": -id}))
	}
	index := table.Index("by_merchant")
	r.await("the index has every row", func() bool {
		page, _ := index.ScanPage(ctx, client.Scan{Inexact: true})
		return len(page.Rows) == records
	})
	rowsAfter := func(after []byte) (rows [][]byte) {
		req := &api.ScanRequest{Table: "orders", Index: "by_merchant", After: after}
		for more := true; more; more = len(req.Cursor) > 0 {
			page, err := r.client.Scan(ctx, req)
			r.must(nil, err)
			rows, req.After, req.Cursor = append(rows, page.Records...), nil, page.Cursor
		}
		return rows
	}
	whole := rowsAfter(nil)
	if len(whole) != records {
		t.Fatalf("the scan has %d rows", len(whole))
	}
	for i, row := range whole[:records-1] {
		if rest := rowsAfter(row); !reflect.DeepEqual(rest, whole[i+1:]) {
			t.Fatalf("after row %d come %d others, which are not the rest of the scan", i, len(rest))
		}
	}
}
