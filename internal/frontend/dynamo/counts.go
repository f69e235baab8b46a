package dynamo

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/tablesize"
)

// A table's shards keep count of their records, but an index's do not. So the indexes of a small table are counted for each
// description. A figure that is not known is left out, since 0 would say that there are no items.

const (
	// maxCountAge is how old DynamoDB's own counts may be. So it too shows a younger table as empty.
	maxCountAge = 6 * time.Hour
	// These bound the counting of a table's indexes.
	maxCountedItems, countTimeout = 10_000, 500 * time.Millisecond
)

func (c *call) addCounts(shown *description, t table, created time.Time) {
	var unknown *uint64
	if c.backend.ClusterTime().Sub(created) < maxCountAge {
		unknown = new(uint64)
	}
	size := c.backend.Size(t.Table)
	if shown.ItemCount, shown.TableSizeBytes = unknown, unknown; size != nil {
		shown.ItemCount, shown.TableSizeBytes = &size.Records, &size.Bytes
	}
	ctx, cancel := context.WithTimeout(c.ctx, countTimeout)
	defer cancel()
	for _, indexes := range [][]indexDescription{shown.LocalSecondaryIndexes, shown.GlobalSecondaryIndexes} {
		for i := range indexes {
			x := &indexes[i]
			x.ItemCount, x.IndexSizeBytes = unknown, unknown
			if part := c.sizeOfIndex(ctx, t, x.IndexName, size); part != nil {
				x.ItemCount, x.IndexSizeBytes = &part.Records, &part.Bytes
			}
		}
	}
}

// sizeOfIndex gives an index the bytes that so many of its table's items take.
func (c *call) sizeOfIndex(ctx context.Context, t table, index string, whole *tablesize.Size) *tablesize.Size {
	switch {
	case whole == nil || whole.Records > maxCountedItems:
		return nil
	case whole.Records == 0:
		return &tablesize.Size{}
	}
	var count uint64
	for cursor := []byte(nil); ctx.Err() == nil; {
		reply, err := c.backend.Scan(ctx, &api.ScanRequest{Table: t.Name, Index: index, Count: true, Cursor: cursor})
		if err != nil {
			break
		}
		if count, cursor = count+reply.Count, reply.Cursor; len(cursor) == 0 {
			return &tablesize.Size{Records: count, Bytes: whole.Bytes * count / whole.Records}
		}
	}
	return nil
}
