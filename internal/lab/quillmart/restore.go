package quillmart

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/parallel"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// So many blocks of records are loaded at once.
	restorers = 4
	// A block has about so many bytes for each shard, and at most so many in all.
	blockBytesPerShard, maxBlockBytes = 480 << 10, 64 << 20
	// A record has about so many bytes besides its filler.
	fieldBytes = 140
)

// Loader takes the records of a table that is being restored.
type Loader interface {
	Catalog(context.Context) (*api.Delta, error)
	Load(context.Context, client.Load) (left [][]byte, _ error)
}

// Restore does what Create and Load do, in the way that a backup is restored: it loads each table in large
// batches, and then builds its index. The tables must not be in use yet.
func (s Shop) Restore(ctx context.Context, loader Loader, l Layout, data *Data) error {
	r := restorer{Shop: s, loader: loader, data: data}
	accounts, orders := l.tables()
	account := func(id int64) record.Doc { return data.Account(id).Doc() }
	order := func(id int64) record.Doc { return data.Order(id).Doc() }
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return r.restore(ctx, accounts, l.EmailIndex(), data.Accounts, account) })
	both.Go(func() error { return r.restore(ctx, orders, l.MerchantIndex(), data.Orders, order) })
	if err := both.Wait(); err != nil {
		return fmt.Errorf("loading the shop: %w", err)
	}
	return nil
}

type restorer struct {
	Shop
	loader Loader
	data   *Data
}

func (r restorer) restore(
	ctx context.Context, table *api.CreateTable, index *api.CreateIndex, rows int64, doc func(id int64) record.Doc,
) error {
	from := fmt.Sprint("the seed ", r.data.Seed)
	table.Origin, index.RestoredFrom = &api.Origin{From: from}, from
	if err := r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}); err != nil {
		return err
	}
	catalog, err := r.loader.Catalog(ctx)
	if err != nil {
		return err
	}
	made := new(topology.View).Apply(catalog).TableNamed(table.Name)
	block := max(min(int64(table.Shards)*blockBytesPerShard, maxBlockBytes)/int64(r.data.RecordBytes+fieldBytes), 1)
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(restorers)
	for first := int64(1); first <= rows && loading.Err() == nil; first += block {
		group.Go(func() error {
			req := client.Load{Table: made.GetId(), Records: make([][]byte, min(block, rows-first+1))}
			parallel.For(len(req.Records), func(i int) { req.Records[i] = doc(first + int64(i)) })
			return Persist(loading, func() (err error) {
				req.Records, err = r.loader.Load(loading, req)
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := r.Build(ctx, index); err != nil {
		return err
	}
	finish := &api.FinishRestore{Table: table.Name, From: from, MinShards: table.Shards, CreatedShards: table.Shards}
	return r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}})
}
