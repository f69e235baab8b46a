package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// A give-up, or a restore of the nodes' directories, can undo lines that were acknowledged. A shard refuses the token of a
// write that it has lost, and if it has a write it has all before it. So an import keeps the last token of each shard and
// era, and shows them to their shards before it goes on from a position, and before it reports success.

// ErrUndone says that lines which the import counts as written may be missing.
var ErrUndone = errors.New("the cluster has lost some of the lines that were written, as by a give-up or a restore")

// Witness is a write's token, and the partition of its record. That finds the shard through splits and merges.
type Witness struct {
	Token     string `json:"token"`
	Partition []byte `json:"partition"`
}

// witnesses keeps the last for each position without its LSN.
type witnesses struct {
	mu   sync.Mutex
	last map[token.Position]witnessAt
}

type witnessAt struct {
	Witness
	lsn api.LSN
}

// add asks for the partition only if it keeps the token.
func (w *witnesses) add(text string, partition func() []byte) {
	t, _ := token.Parse(text)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, at := range t.Positions {
		if era := eraOf(at); at.LSN > w.last[era].lsn {
			w.last[era] = witnessAt{Witness{text, partition()}, at.LSN}
		}
	}
}

func (w *witnesses) list() (all []Witness) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, era := range slices.SortedFunc(maps.Keys(w.last), token.Compare) {
		all = append(all, w.last[era].Witness)
	}
	return all
}

func fieldsOf(doc record.Doc, names []string) (fields record.Doc) {
	for _, name := range names {
		value, _ := doc.Get(name)
		fields = fields.With(name, value)
	}
	return fields
}

// anyField is all that Verify asks for of a record, which need not have it. Whole records could time out on a slow link.
const anyField = "witness"

// Verify returns ErrUndone unless the table still has the writes that a position counts.
func (im Import) Verify(ctx context.Context, at Position) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReaders)
	for _, w := range at.Witnesses {
		group.Go(func() error {
			return persist(ctx, func() error {
				if topology.Offline(im.Table) {
					return im.Loader.CheckLoaded(ctx, im.Table.Id, w.Partition, w.Token)
				}
				_, err := im.Cluster.Query(ctx, &api.QueryRequest{
					Table: im.Table.Name, Match: w.Partition, Limit: 1, Tokens: []string{w.Token}, Project: []string{anyField},
				})
				return err
			})
		})
	}
	err := group.Wait()
	if errors.Is(err, client.ErrInvalid) {
		return fmt.Errorf("%w (%w)", ErrUndone, err)
	}
	return err
}
