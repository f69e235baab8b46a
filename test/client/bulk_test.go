package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// Each record is put only if it is absent, so a write that was made twice would fail.
func TestBulkWritesTakeEffectOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	const records, keyless, large = 20_000, 7, 8
	r := newRig(t, 3, 3)
	ctx, table := t.Context(), r.client.Table("t")
	var writes []client.Write
	for id := range records {
		writes = append(writes, client.Put(client.Fields{"id": id}, client.IfAbsent()))
	}
	writes[keyless] = client.Put(client.Fields{"name": "no key"})
	writes[large] = client.Put(client.Fields{"id": large, "text": strings.Repeat("x", 200_000)})
	written := make(chan []client.WriteResult, 1)
	go func() { written <- table.WriteAll(ctx, writes...) }()
	r.await("the first record is there", func() bool { return table.GetAll(ctx, client.Fields{"id": 0})[0].Err == nil })
	r.cluster.Kill(1)
	for i, result := range <-written {
		if i == keyless && !errors.Is(result.Err, client.ErrInvalid) || i != keyless && (result.Err != nil || result.Version == 0) {
			t.Fatalf("write %d got %+v", i, result)
		}
	}
	if n, err := table.ScanCount(ctx, client.Scan{}); n != records-1 {
		t.Errorf("counted %d records (%v)", n, err)
	}
	scanned := 0
	for req := (&api.ScanRequest{Table: "t", Limit: 1000, Bulk: true}); scanned == 0 || len(req.Cursor) > 0; {
		page, err := r.client.Scan(ctx, req)
		r.must(nil, err)
		scanned, req.Cursor = scanned+len(page.Records), page.Cursor
	}
	if scanned != records-1 {
		t.Errorf("a bulk scan found %d records", scanned)
	}
	for i, result := range table.WriteAll(ctx, writes[records-2*api.MaxBatch:]...) {
		if !errors.Is(result.Err, client.ErrConditionFailed) {
			t.Fatalf("write %d got %+v the second time", i, result)
		}
	}

	stopped := make(chan struct{})
	close(stopped)
	if results := r.client.BulkWrite(ctx, []*api.WriteRequest{{Table: "t", Fields: key(-1)}}, stopped); results[0] != nil {
		t.Errorf("a bulk write that was stopped beforehand got %v", results[0])
	}
}
