package traffic

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// The index by status has every order under one of two values, and to page through those from end to end would take
// too long. So its audit divides the orders into stripes of neighbouring ids, which are also neighbours in time.
// Each part takes every nth stripe, whoever wrote its orders, and lists several at once.

const (
	// stripeIDs is how many ids a stripe has.
	stripeIDs = 1 << 17
	// Each of their pages is gathered from many shards, so only a few stripes are listed at once.
	stripesAtOnce = 4
)

// StatusStore is a Store that has the index by status. quillmart.Shop describes the calls.
type StatusStore interface {
	EachWithStatus(ctx context.Context, status string, p quillmart.Period, visit func(quillmart.Order)) error
	Order(ctx context.Context, id int64) (quillmart.Order, error)
}

// stripes has every stripe in which the table has an order, by its number. Those of other parts are left empty.
type stripes map[int64]*stripe

type stripe struct{ open, closed []int64 }

func (all stripes) add(o quillmart.Order, part quillmart.Part) {
	number := o.ID / stripeIDs
	s := all[number]
	if s == nil {
		s = &stripe{}
		all[number] = s
	}
	switch {
	case !part.Owns(number):
	case o.Open:
		s.open = append(s.open, o.ID)
	default:
		s.closed = append(s.closed, o.ID)
	}
}

// auditStatuses lists each stripe up to the next one's beginning, so that the parts together see all of the index.
func (g *Generator) auditStatuses(ctx context.Context, table stripes) error {
	store, ok := g.Store.(StatusStore)
	if !ok {
		return errors.New("this store has no index by status")
	}
	numbers := slices.Sorted(maps.Keys(table))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(stripesAtOnce)
	from := int64(0)
	for i, number := range numbers {
		period := quillmart.Period{From: from, To: math.MaxInt64}
		if i+1 < len(numbers) {
			period.To = g.createdAt(numbers[i+1] * stripeIDs)
		}
		from = period.To
		if s := table[number]; g.Part.Owns(number) {
			group.Go(func() error { return g.auditStripe(ctx, store, quillmart.Open, period, s.open) })
			group.Go(func() error { return g.auditStripe(ctx, store, quillmart.Closed, period, s.closed) })
		}
	}
	return group.Wait()
}

func (g *Generator) createdAt(id int64) int64 {
	return g.Data.NewOrder(id, quillmart.AnyMerchant).CreatedAt
}

func (g *Generator) auditStripe(
	ctx context.Context, store StatusStore, status string, period quillmart.Period, table []int64,
) error {
	slices.Sort(table)
	return g.awaitAgreement("that are "+status, func() ([]int64, error) {
		var listed []int64
		err := store.EachWithStatus(ctx, status, period, func(o quillmart.Order) {
			listed = append(listed, o.ID)
			g.checkStatus(status, o)
		})
		if err != nil {
			return nil, err
		}
		// An order may have changed since the scan, by another part's last writes or by one of unknown outcome.
		// That excuses a difference, if the table has indeed changed.
		ids := oracle.Difference(table, listed)
		for ; len(ids) > 0; ids = ids[1:] {
			now, err := store.Order(ctx, ids[0])
			_, scanned := slices.BinarySearch(table, ids[0])
			if err != nil || scanned == (now.ID != 0 && now.Status() == status) {
				return ids, err
			}
		}
		return nil, nil
	})
}

// checkStatus checks the fields of a row of the index by status.
func (g *Generator) checkStatus(status string, o quillmart.Order) {
	if o.Status() != status || o.CreatedAt != g.createdAt(o.ID) {
		g.Oracle.Wrong(oracle.IndexDiverged, "the status %s lists %+v", status, o)
	}
}
