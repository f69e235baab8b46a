package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

func (r *rig) jsonDoc(format string, args ...any) record.Doc {
	doc, err := record.FromJSON(fmt.Appendf(nil, "{"+format+"}", args...))
	if err != nil {
		r.Error(err)
	}
	return doc
}

// keepDoing repeats some work until the test ends.
func keepDoing(t *testing.T, work func(*rand.Rand) error) {
	var running sync.WaitGroup
	running.Go(func() {
		for rng := rand.New(rand.NewPCG(1, 2)); t.Context().Err() == nil; {
			if err := work(rng); err != nil {
				t.Error(err)
				return
			}
		}
	})
	t.Cleanup(running.Wait)
}

func TestRepliesAmidMovingRows(t *testing.T) {
	const rows = 2200
	r, ctx := newRig(t, 1, 1), context.Background()
	orders := r.client.Table("orders")
	if err := orders.Create(ctx, client.TableSpec{Key: []string{"shop", "id"}, Partition: []string{"shop"}, Shards: 2, Indexes: map[string]client.IndexSpec{
		"global":   {Partition: []string{"shop"}, Sort: []string{"due"}},
		"local":    {Partition: []string{"shop"}, Sort: []string{"due"}, Local: true},
		"by_email": {Partition: []string{"email"}, Sort: []string{"due"}, CheckOnRead: true},
	}}); err != nil {
		t.Fatal(err)
	}
	put := func(id, due, email int) *api.WriteRequest {
		return &api.WriteRequest{Table: "orders", Fields: r.jsonDoc(`"shop":1,"id":%d,"due":%d,"email":%d`, id, due, email)}
	}
	// Only the last two records share an email.
	emailOf := func(id int) int { return min(id, rows-2) }
	for first := 0; first < rows; first += 100 {
		var writes []*api.WriteRequest
		for id := first; id < first+100; id++ {
			writes = append(writes, put(id, id, emailOf(id)))
		}
		if _, err := r.client.Transact(ctx, &api.TransactRequest{Writes: writes}); err != nil {
			t.Fatal(err)
		}
	}
	for _, index := range []string{"global", "by_email"} {
		r.await("the index has all rows", func() bool {
			n := 0
			for range orders.Index(index).ScanFor(ctx, client.Scan{Limit: 1000}) {
				n++
			}
			return n == rows
		})
	}
	emails := []int{0, 1, 2, 3}
	keepDoing(t, func(rng *rand.Rand) error {
		rng.Shuffle(len(emails), func(i, j int) { emails[i], emails[j] = emails[j], emails[i] })
		var writes []*api.WriteRequest
		for id, email := range emails {
			writes = append(writes, put(id, rng.IntN(rows), email))
		}
		for _, n := range rng.Perm(rows - len(emails))[:10] {
			writes = append(writes, put(n+len(emails), rng.IntN(rows), emailOf(n+len(emails))))
		}
		_, err := r.client.Transact(ctx, &api.TransactRequest{Writes: writes})
		return err
	})

	shop, few := map[string]int{"shop": 1}, []client.Condition{{Field: "id", Op: client.Less, Value: 700}}
	for range 5 {
		for _, name := range []string{"global", "local"} {
			for want, filter := range map[uint64][]client.Condition{rows: nil, 700: few} {
				if n, err := orders.Index(name).Count(ctx, client.Query{Match: shop, Filter: filter, Limit: 500}); n != want || err != nil {
					t.Errorf("a query of the %s index counts %d, want %d: %v", name, n, want, err)
				}
				if n, err := orders.Index(name).ScanCount(ctx, client.Scan{Filter: filter}); n != want || err != nil {
					t.Errorf("a scan of the %s index counts %d, want %d: %v", name, n, want, err)
				}
			}
		}
		for _, name := range []string{"global", "local"} {
			req, n := &api.ScanRequest{Table: "orders", Index: name, Count: true, Inexact: true, After: r.jsonDoc(`"shop":1,"due":-1,"id":0`)}, uint64(0)
			for more := true; more; more = len(req.Cursor) > 0 {
				page, err := r.client.Scan(ctx, req)
				if err != nil {
					t.Fatal(err)
				}
				req.Cursor, n = page.Cursor, n+page.Count
			}
			if n != rows {
				t.Errorf("a scan of the %s index counts %d after a place before all rows", name, n)
			}
		}
		var listed []int
		for req, more := (&api.ScanRequest{Table: "orders", Index: "by_email", Duplicates: true}), true; more; more = len(req.Cursor) > 0 {
			page, err := r.client.Scan(ctx, req)
			if err != nil {
				t.Fatal(err)
			}
			for _, d := range page.Duplicates {
				listed = append(listed, len(d.Keys))
			}
			req.Cursor = page.Cursor
		}
		if !slices.Equal(listed, []int{2}) {
			t.Errorf("the duplicates have %v keys, want one value with two", listed)
		}
	}

	t.Run("a cursor ends with its index's definition", func(t *testing.T) {
		index := orders.Index("global")
		page, err := index.ScanPage(ctx, client.Scan{Limit: 10})
		if err := errors.Join(err, index.Drop(ctx), index.Create(ctx, client.IndexSpec{Partition: []string{"due"}})); err != nil {
			t.Fatal(err)
		}
		r.await("the index is ready", func() bool {
			_, err = index.ScanPage(ctx, client.Scan{Cursor: page.Cursor})
			return !errors.Is(err, client.ErrIndexNotReady)
		})
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("the old cursor got %v", err)
		}
	})
}

func TestScansOfAnIndexOverAList(t *testing.T) {
	const records = 12
	r, ctx := newRig(t, 1, 1), context.Background()
	table := r.client.Table("tagged")
	if err := table.Create(ctx, client.TableSpec{Key: []string{"id", "n"}, Partition: []string{"id"}, Shards: 3, Indexes: map[string]client.IndexSpec{
		"each":  {Partition: []string{"status", "tags"}, Each: "tags", Shards: 3},
		"local": {Partition: []string{"id"}, Sort: []string{"status"}, Local: true},
	}}); err != nil {
		t.Fatal(err)
	}
	put := func(id, status int) error {
		_, err := table.Put(ctx, client.Fields{"id": id, "n": 0, "status": status, "tags": []string{"x", "y"}})
		return err
	}
	for id := range records {
		if err := put(id, 0); err != nil {
			t.Fatal(err)
		}
	}
	scan := func(req *api.ScanRequest) *api.ScanReply {
		req.Table = "tagged"
		page, err := r.client.Scan(ctx, req)
		if err != nil {
			t.Fatal(err)
		}
		return page
	}
	r.await("the index has all rows", func() bool { return len(scan(&api.ScanRequest{Index: "each", Limit: 1000}).Records) == 2*records })
	for index, rows := range map[string]int{"each": 2 * records, "local": records} {
		for limit := 1; limit < rows; limit++ {
			page := scan(&api.ScanRequest{Index: index, Limit: uint32(limit)})
			n := len(page.Records)
			for len(page.Cursor) > 0 {
				page = scan(&api.ScanRequest{Index: index, Count: true, Cursor: page.Cursor})
				n += int(page.Count)
			}
			if n != rows {
				t.Errorf("index %s: a page of %d and a count of the rest make %d rows", index, limit, n)
			}
		}
	}
	keepDoing(t, func(rng *rand.Rand) error { return put(rng.IntN(records), rng.IntN(5)) })
	for range 100 {
		page := scan(&api.ScanRequest{Index: "each", Limit: 1000})
		if healthy := page.LagMs != nil && *page.LagMs <= 2000; healthy && len(page.Cursor) == 0 && len(page.Records) != 2*records {
			t.Fatalf("a whole scan has %d rows while statuses change", len(page.Records))
		}
	}
}
