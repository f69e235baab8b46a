package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// Every order keeps its worth and stays in its shop, so each total is known exactly, however the rows move.
func TestTotalsAmidMovingRowsSpreadsAndResharding(t *testing.T) {
	t.Parallel()
	const rows = 2500
	r, ctx := newRig(t, 1, 1), context.Background()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	orders, shop, due := r.client.Table("orders"), []string{"shop"}, []string{"due"}
	must(orders.Create(ctx, client.TableSpec{Key: []string{"shop", "id"}, Partition: shop, Shards: 2, Indexes: map[string]client.IndexSpec{
		"read":  {Partition: shop, Sort: due, Include: []string{"price.net"}, Shards: 3},
		"bare":  {Partition: shop, Sort: due, Totals: []string{}},
		"local": {Partition: shop, Sort: due, Local: true},
	}}))
	put := func(id, due int) *api.WriteRequest {
		return &api.WriteRequest{Table: "orders", Fields: r.jsonDoc(`"shop":1,"id":%d,"due":%d,"price":{"net":0.01}`, id, due)}
	}
	var tokens []string
	for first := 0; first < rows; first += 100 {
		var writes []*api.WriteRequest
		for id := first; id < first+100; id++ {
			writes = append(writes, put(id, id))
		}
		reply, err := r.client.Transact(ctx, &api.TransactRequest{Writes: writes})
		must(err)
		for _, written := range reply.Results {
			tokens = append(tokens[:0], written.Token) // All have one shard.
		}
	}
	keepDoing(t, func(rng *rand.Rand) error {
		_, err := r.client.Write(ctx, put(rng.IntN(rows), rng.IntN(rows)))
		return err
	})
	kept := orders.Index("kept")
	must(kept.Create(ctx, client.IndexSpec{Partition: shop, Sort: due, Totals: []string{"id", "price.net"}, Shards: 3}))
	must(kept.AwaitReady(ctx, nil))
	check := func(indexes ...string) {
		t.Helper()
		for _, index := range indexes {
			got, err := orders.Index(index).Totals(ctx, client.Query{Match: client.Fields{"shop": 1}, Tokens: tokens}, "price.net", "id")
			if must(err); got.Count != rows || got.Sums["price.net"] != "25" || got.Sums["id"].String() != fmt.Sprint(rows*(rows-1)/2) {
				t.Errorf("index %q has the totals %+v", index, got)
			}
		}
	}
	check("kept", "read", "bare", "local", "")
	for _, index := range []string{"kept", "read"} {
		spread := &api.DeclareSpread{Name: &api.IndexName{Table: "orders", Index: index}, Match: r.jsonDoc(`"shop":1`), Width: 3}
		_, err := r.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: spread}})
		must(err)
	}
	check("kept", "read")
	must(kept.Reshard(ctx, 5))
	r.await("the index is resharded", func() bool {
		check("kept")
		status, err := kept.Status(ctx)
		return err == nil && len(status.Index.Ranges) == 5
	})
	check("kept")
}
