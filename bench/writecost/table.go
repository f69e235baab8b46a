package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// Every table's records have so many fields that could be indexed, each with so many values, and some filler.
	fields, values, fillerBytes = 16, 10_000, 100
	// drainTime lets the indexes and the feed's reader catch up, within the turn that is charged for them.
	drainTime = 300 * time.Millisecond
)

type table struct {
	name               string
	indexes            int
	hasFeed, isWatched bool

	costs  []float64       // of an insert in each turn, in µs
	delays []time.Duration // from each change's commit time to its reader
	failed atomic.Int64
}

func fieldName(i int) string { return string(rune('a' + i)) }

func (t *table) create(ctx context.Context, db *client.Client) error {
	create := &api.CreateTable{Name: t.name, Key: []string{"id"}, Shards: uint32(*tableShards)}
	if t.hasFeed {
		create.Changes = &api.ChangeRetention{KeepS: 3600}
	}
	for i := range t.indexes {
		create.Indexes = append(create.Indexes, &api.CreateIndex{
			Name:       &api.IndexName{Index: "by_" + fieldName(i)},
			Definition: &api.IndexDefinition{Partition: []string{fieldName(i)}, Shards: uint32(*indexShards)},
		})
	}
	_, err := db.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	return err
}

// takeTurn returns how many inserts were acknowledged.
func (t *table) takeTurn(ctx context.Context, db *client.Client, length time.Duration) (int64, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var reader errgroup.Group
	if t.isWatched {
		reader.Go(func() error { return t.watch(ctx, db) })
	}
	open := make(chan struct{}, *maxOpen)
	ended := func(_ *api.WriteReply, err error) {
		if err != nil {
			t.failed.Add(1)
		}
		<-open
	}
	sent, failedBefore := int64(0), t.failed.Load()
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Millisecond) {
		for due := int64(time.Since(began).Seconds() * *rate); sent < due && time.Since(began) < length; sent++ {
			open <- struct{}{}
			if err := db.StartWrite(&api.WriteRequest{Table: t.name, Fields: anyRecord()}, 0, ended); err != nil {
				ended(nil, err)
			}
		}
	}
	for range *maxOpen {
		open <- struct{}{}
	}
	time.Sleep(drainTime)
	stop()
	return sent - (t.failed.Load() - failedBefore), reader.Wait()
}

// bodies are records without their keys. They are made beforehand, so that the generator is not the limit.
var bodies = func() (all [1 << 15]record.Doc) {
	for n := range all {
		for i := range fields {
			all[n] = all[n].With(fieldName(i), record.Int(rand.Int64N(values)))
		}
		all[n] = all[n].With("text", record.Bytes(make([]byte, fillerBytes)))
	}
	return all
}()

func anyRecord() record.Doc {
	return bodies[rand.IntN(len(bodies))].With("id", record.Int(rand.Int64N(1<<50)))
}

func (t *table) watch(ctx context.Context, db *client.Client) error {
	for page, err := range db.Table(t.name).Watch(ctx, client.Watch{Start: client.FromNow}) {
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			return err
		}
		for _, c := range page.Changes {
			t.delays = append(t.delays, time.Since(c.Time))
		}
	}
	return nil
}

func (t *table) report(bare *table) {
	cost, base := percentile(t.costs, 50), percentile(bare.costs, 50)
	fmt.Printf("%-10s %.0f µs an insert; the median adds %.2f", t.name, t.costs, cost/base-1)
	if t.indexes > 0 {
		each := (cost - base) / float64(t.indexes)
		fmt.Printf(", or %.1f µs and %.2f for each index", each, each/base)
	}
	if len(t.delays) > 0 {
		fmt.Printf("; %d changes delivered, p99 %v", len(t.delays), percentile(t.delays, 99).Round(time.Millisecond))
	}
	fmt.Printf("; %d failed\n", t.failed.Load())
}

func percentile[T cmp.Ordered](all []T, percent int) T {
	return slices.Sorted(slices.Values(all))[len(all)*percent/100]
}
