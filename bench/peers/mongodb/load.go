package mongodb

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	batchSize = 1000
	loaders   = 12
)

// BulkLoad inserts the first data in unordered batches. It waits for all three replicas, and then has the shards
// flush, so that the first measured run does not pay for the load.
func (s *Store) BulkLoad(ctx context.Context, data *quillmart.Data) error {
	err := s.insertAll(ctx, quillmart.Accounts, data.Accounts, func(id int64) any { return account(data.Account(id)) })
	if err != nil {
		return err
	}
	err = s.insertAll(ctx, quillmart.Orders, data.Orders, func(id int64) any { return orderOf(data.Order(id)) })
	if err != nil {
		return err
	}
	return s.writes.Client().Database("admin").RunCommand(ctx, bson.D{{Key: "fsync", Value: 1}}).Err()
}

// insertAll inserts the documents with the ids from 1 to last.
func (s *Store) insertAll(ctx context.Context, collection string, last int64, document func(id int64) any) error {
	into := s.writes.Collection(collection, options.Collection().SetWriteConcern(&writeconcern.WriteConcern{W: 3}))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for first := int64(1); first <= last; first += batchSize {
		group.Go(func() error {
			var batch []any
			for id := first; id < first+batchSize && id <= last; id++ {
				batch = append(batch, document(id))
			}
			_, err := into.InsertMany(ctx, batch, options.InsertMany().SetOrdered(false))
			return err
		})
	}
	return group.Wait()
}
