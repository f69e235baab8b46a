package dispatch

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// loadBytes is what one command adds to a shard. It is applied in one go, so it is small enough not to hold up a lane.
const loadBytes = 128 << 10

// loadBatch is records for one shard, and the hashes that they lie between.
type loadBatch struct {
	span    *api.HashSpan
	records [][]byte
	bytes   int
}

// Load gives records to a table that is being restored, one shard at a time. With an error it returns
// those that may not have arrived. They may be sent again, whatever became of them.
func (d *Dispatcher) Load(ctx context.Context, req *api.LoadRequest) (left [][]byte, _ error) {
	source := func(view *topology.View) (*api.Table, error) {
		if table := view.Table(req.Table); table != nil && !table.Dropping {
			return table, nil
		}
		return nil, &api.Error{Code: api.Error_NOT_FOUND, Reason: api.Error_NO_TABLE, Message: "the table has been dropped"}
	}
	var table *api.Table
	if err := d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) (err error) {
		table, err = source(view)
		return err
	}); err != nil {
		return req.Records, WithCause(ctx, err)
	}
	batches, err := batchByShard(table, req.Records)
	if err != nil {
		return req.Records, err
	}
	for _, b := range batches {
		if err == nil {
			err = d.loads.Do(ctx, func(ctx context.Context) error {
				k := d.newCall()
				k.request.Load = &api.LoadRequest{Table: req.Table, Records: b.records}
				_, err := k.doAtSpan(ctx, b.span, source)
				return err
			})
			if errors.Is(err, errResharded) {
				b.records, err = d.Load(ctx, &api.LoadRequest{Table: req.Table, Records: b.records})
			}
		}
		if err != nil {
			left = append(left, b.records...)
		}
	}
	return left, err
}

func batchByShard(table *api.Table, records [][]byte) (batches []*loadBatch, _ error) {
	const maxRecords = 4096 // A node refuses a message with many more fields.
	open := map[int]*loadBatch{}
	for _, doc := range records {
		key, err := schema.Key(table, doc)
		if err != nil {
			return nil, err
		}
		hash := schema.RecordHash(table, key)
		at := topology.Locate(table.Ranges, hash)
		b := open[at]
		if b == nil || b.bytes >= loadBytes || len(b.records) == maxRecords {
			b = &loadBatch{span: &api.HashSpan{First: math.MaxUint64}}
			open[at], batches = b, append(batches, b)
		}
		b.span.First, b.span.Last = min(b.span.First, hash), max(b.span.Last, hash)
		b.records, b.bytes = append(b.records, doc), b.bytes+len(doc)
	}
	return batches, nil
}
