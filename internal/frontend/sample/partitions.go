package sample

import (
	"bytes"
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A partition's records are in the order of their keys, which is often that of their age. A scan that spent its budget in
// one would meet only the oldest. So it leaves off after a part of the budget, reads as much from the other end, and goes on behind that.

func (t *tally) partitioned() bool {
	return t.table.PartitionFields > 0 && int(t.table.PartitionFields) < len(t.table.Key)
}

func (t *tally) pageLimit() uint32 {
	if t.partitioned() {
		return uint32(min(pageRecords, t.perEnd))
	}
	return pageRecords
}

func (t *tally) partitionOf(key []byte) []byte { return keys.Prefix(key, int(t.table.PartitionFields)) }

func (t *tally) notePlace(key []byte) {
	if !t.partitioned() {
		return
	}
	if t.last == nil || !bytes.Equal(t.partitionOf(t.last), t.partitionOf(key)) {
		t.inPartition = 0
	}
	t.last = key
	t.inPartition++
}

// readBack reads the last record's partition from its end. It returns that end's key, and whether it has met what had been read.
func (t *tally) readBack(ctx context.Context, from Source, spent func() bool) (end []byte, met bool, _ error) {
	reached, match := t.last, keys.Document(t.table.Key[:t.table.PartitionFields], t.partitionOf(t.last))
	req := &api.QueryRequest{Table: t.table.Name, Match: match, Descending: true, Limit: t.pageLimit()}
	end = reached
	// The first page is read whatever has been spent, or the newest records might never be.
	for until := t.sample.Records + t.perEnd; req.Cursor == "" || t.sample.Records < until && !spent(); {
		pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := from.Query(pageCtx, req)
		cancel()
		if err != nil {
			return nil, false, err
		}
		for _, doc := range page.Records {
			key, err := schema.Key(t.table, doc)
			if err != nil || bytes.Compare(key, reached) <= 0 {
				return end, true, err
			}
			if bytes.Compare(key, end) > 0 {
				end = key
			}
			if err := t.add(doc); err != nil {
				return nil, false, err
			}
		}
		if req.Cursor = page.Cursor; req.Cursor == "" {
			return end, true, nil
		}
	}
	return end, false, nil
}
