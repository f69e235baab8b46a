package quillmart

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/parallel"
	"github.com/ledgerline/ledgerline/record"
)

// Several machines can share a restore. Each takes the records of one span of hashes, and so has whole shards to itself,
// which get their keys in rising order and in large batches. The parts do not talk to each other: each waits until the
// shards count every record, and then all ask for the index, and for the table to serve. One that has died can be run again.

const (
	// A part loads so many of the largest blocks at once, or more of smaller ones. Each block waits for its slowest shard.
	restorers, mostRestorers = 4, 12
	// A block has about so many bytes for each shard, and at most so many in all.
	blockBytesPerShard, maxBlockBytes = 480 << 10, 64 << 20
	// A record has about so many bytes besides its filler.
	fieldBytes = 140
	// A part hashes so many ids in one step, to find its own.
	idsInStep    = 16
	stepInterval = 10 * time.Second
)

// Loader takes the records of a table that is being restored.
type Loader interface {
	Catalog(context.Context) (*api.Delta, error)
	Status(context.Context, *api.StatusRequest) (*api.StatusReply, error)
	Load(context.Context, client.Load) (left [][]byte, _ error)
}

// Restore does what Create and Load do, in the way that a backup is restored: it loads each table in large batches, and
// then builds its index. The tables must not be in use yet. It returns once all parts have ended. Calls of log may overlap.
func (s Shop) Restore(ctx context.Context, loader Loader, l Layout, data *Data, part Part, log func(step string)) error {
	r := restorer{Shop: s, loader: loader, data: data, part: part, log: log}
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
	part   Part
	log    func(step string)
}

func (r restorer) restore(
	ctx context.Context, create *api.CreateTable, index *api.CreateIndex, rows int64, doc func(id int64) record.Doc,
) error {
	from := fmt.Sprintf("the seed %d, with %d records", r.data.Seed, rows)
	create.Origin, index.RestoredFrom = &api.Origin{From: from}, from
	refusal := r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	table, err := r.find(ctx, create.Name)
	switch {
	case table.GetOrigin().GetFrom() != from:
		return cmp.Or(refusal, err, fmt.Errorf("table %s has been dropped", create.Name))
	case !table.Restoring: // An earlier run has done it all.
		return nil
	case len(table.Indexes) == 0:
		// A part that is run again may find that the others have meanwhile gone on, since it had loaded everything.
		if err := r.load(ctx, table, rows, doc); err != nil && Code(err) != api.Error_CONDITION_FAILED {
			return err
		}
	}
	if err := r.awaitRows(ctx, create.Name, rows); err != nil {
		return err
	}
	r.log("building " + index.Name.Index)
	if err := r.Build(ctx, index); err != nil {
		return err
	}
	finish := &api.FinishRestore{Table: create.Name, From: from, MinShards: create.Shards, CreatedShards: create.Shards}
	return r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}})
}

func (r restorer) find(ctx context.Context, name string) (table *api.Table, _ error) {
	err := Persist(ctx, func() error {
		catalog, err := r.loader.Catalog(ctx)
		if err == nil {
			table = new(topology.View).Apply(catalog).TableNamed(name)
		}
		return err
	})
	return table, err
}

func (r restorer) load(ctx context.Context, table *api.Table, rows int64, doc func(id int64) record.Doc) error {
	bytes := min(int64(len(table.Ranges))*blockBytesPerShard, r.part.Count*maxBlockBytes) // of all parts
	block := max(bytes/int64(r.data.RecordBytes+fieldBytes), 1)
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(int(min(restorers*r.part.Count*maxBlockBytes/bytes, mostRestorers)))
	logged := time.Now()
	for first := int64(1); first <= rows && loading.Err() == nil; first += block {
		if time.Since(logged) > stepInterval {
			logged = time.Now()
			r.log(fmt.Sprintf("%d%% of this part's %s are loaded", 100*first/rows, table.Name))
		}
		group.Go(func() error {
			req := client.Load{Table: table.Id, Records: r.ownRecords(table, first, min(first+block, rows+1), doc)}
			for {
				left := len(req.Records)
				err := Persist(loading, func() (err error) {
					req.Records, err = r.loader.Load(loading, req)
					return err
				})
				if err == nil || len(req.Records) == left {
					return err
				}
			}
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// ownRecords makes those of some ids that are this part's to load.
func (r restorer) ownRecords(table *api.Table, from, to int64, doc func(id int64) record.Doc) [][]byte {
	span := schema.Segment(uint32(r.part.Index), uint32(r.part.Count))
	steps := make([][][]byte, (to-from+idsInStep-1)/idsInStep)
	parallel.For(len(steps), func(step int) {
		fields, first := make(record.Doc, 0, 32), from+int64(step)*idsInStep
		for id := first; id < min(first+idsInStep, to); id++ {
			key, _ := schema.Key(table, fields.With("id", orderKey(id, r.data.UUIDs && table.Name == Orders))) // Any integer or text is a key.
			if hash := schema.RecordHash(table, key); span.First <= hash && hash <= span.Last {
				steps[step] = append(steps[step], doc(id))
			}
		}
	})
	return slices.Concat(steps...)
}

// awaitRows returns once a table's shards count so many records. It waits for ever for a part that has died.
func (r restorer) awaitRows(ctx context.Context, name string, rows int64) error {
	counts := map[api.ShardID]int64{} // Among hundreds of shards, some are always between leaders, and have no count.
	for began, logged := time.Now(), time.Now(); ; time.Sleep(min(pollInterval+time.Since(began)/10, 2*time.Second)) {
		table, err := r.find(ctx, name)
		if err != nil || !table.GetRestoring() {
			return err
		}
		var count int64
		status, _ := r.loader.Status(ctx, &api.StatusRequest{}) // It is asked again.
		for _, s := range status.GetShards() {
			if s.Shard.Table == table.Id && topology.Has(table.Ranges, s.Shard.Id) {
				counts[s.Shard.Id] = max(counts[s.Shard.Id], int64(s.Rows))
				count += counts[s.Shard.Id]
			}
		}
		if count == rows {
			return nil
		} else if time.Since(logged) > stepInterval {
			logged = time.Now()
			r.log(fmt.Sprintf("waiting for the other parts, with %d of %d %s loaded", count, rows, name))
		}
	}
}
