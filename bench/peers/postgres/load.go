package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// The batches are small and taken in the order of their ids, so the rows lie much as single inserts would leave them.
const (
	batchSize = 5000
	loaders   = 12
)

// BulkLoad copies the first data into the tables, whose indexes exist already.
func (s *Store) BulkLoad(ctx context.Context, data *quillmart.Data) error {
	err := s.copyAll(ctx, "accounts", []string{"id", "email", "profile"}, data.Accounts, func(id int64) []any {
		a := data.Account(id)
		return []any{a.ID, a.Email, a.Profile}
	})
	if err != nil {
		return err
	}
	columns := []string{"id", "merchant_id", "buyer_id", "created_at", "total", "status", "note"}
	return s.copyAll(ctx, "orders", columns, data.Orders, func(id int64) []any {
		o := data.Order(id)
		return []any{o.ID, o.Merchant, o.Buyer, o.CreatedAt, o.Total, o.Status(), o.Note}
	})
}

// copyAll copies the rows with the ids from 1 to last. Citus passes each on to the primary that has its shard.
func (s *Store) copyAll(ctx context.Context, table string, columns []string, last int64, row func(id int64) []any) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for batch := int64(0); batch*batchSize < last; batch++ {
		group.Go(func() error {
			first := batch*batchSize + 1
			rows := pgx.CopyFromSlice(int(min(batchSize, last-first+1)), func(i int) ([]any, error) { return row(first + int64(i)), nil })
			_, err := s.writes[int(batch)%len(s.writes)].CopyFrom(ctx, pgx.Identifier{table}, columns, rows)
			return err
		})
	}
	return group.Wait()
}
