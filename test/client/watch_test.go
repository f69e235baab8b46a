package client_test

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

func TestAWatchWithASlowCallerGetsItsChanges(t *testing.T) {
	r := newRig(t, 1, 2)
	table := r.client.Table("t")
	r.check(table.KeepChanges(r.Context(), client.Retention{Age: time.Hour}))
	const writes = 10
	pages, got := 0, 0
	for page, err := range table.Watch(r.Context(), client.Watch{Start: client.FromNow}) {
		r.check(err)
		if pages++; pages == 1 {
			for id := range int64(writes) {
				_, err := table.Put(r.Context(), client.Fields{"id": id})
				r.check(err)
			}
			time.Sleep(changefeed.WatchWait + time.Second/2)
		} else if got += len(page.Changes); !page.More {
			break
		}
	}
	if got != writes {
		t.Errorf("the watch says that it has caught up after %d of %d changes", got, writes)
	}
}

// A cut stands in for a fast clock at one of the shards.
func TestANewStreamHasTheFirstWritesOfAShardWhoseTimeWasBehind(t *testing.T) {
	r := newRig(t, 1, 2)
	ctx, table, feed := r.Context(), r.client.Table("t"), stream.Privileged(r.client.Changes)
	r.check(table.KeepChanges(ctx, client.Retention{Age: time.Hour}))
	half, err := feed(ctx, &api.ChangesRequest{Table: "t", Start: client.FromNow, Segments: 2})
	r.check(err)
	_, err = feed.Cut(ctx, &api.ChangesRequest{Table: "t", Cursor: half.Cursor}, time.Now().Add(time.Hour).UnixMicro())
	r.check(err)
	_, err = r.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: "t"}}})
	r.check(err)
	r.check(table.KeepChanges(ctx, client.Retention{Age: time.Hour}))

	const writes = 20
	for id := range int64(writes) {
		_, err := table.Put(ctx, client.Fields{"id": id})
		r.check(err)
	}
	shard := stream.Shard{Feed: feed, Table: &api.Table{Name: "t", Key: []string{"id"}}}
	place, err := shard.Oldest(ctx)
	r.check(err)
	got := 0
	for range writes {
		var records []stream.Record
		records, place, err = shard.Read(ctx, place, 100)
		r.check(err)
		got += len(records)
	}
	if got != writes {
		t.Errorf("the stream has %d of %d writes", got, writes)
	}
}
