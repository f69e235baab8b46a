package traffic

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// The parts divide the listers among them, down to so many each. Thousands at once would only time out.
const leastListers = 16

// SharedStore is a Store whose audit the parts of a run can divide among them. quillmart.Shop describes the calls.
type SharedStore interface {
	StatusStore
	EachOrderOf(ctx context.Context, share quillmart.Part, visit func(quillmart.Order)) error
	EachListedIn(ctx context.Context, merchant int64, p quillmart.Period, visit func(quillmart.Order)) error
	Account(ctx context.Context, id int64) (quillmart.Account, error)
	EachAccountOf(ctx context.Context, share quillmart.Part, visit func(quillmart.Account)) error
	EachEmailOf(ctx context.Context, share quillmart.Part, visit func(entry, before quillmart.Account)) error
}

// Tally is this part's share of an audit, which may cover the index by status. It reads only its share of the records, so
// the verdict takes the tallies of all parts. No part may be writing, and the indexes must have caught up.
//
// Every part must give the same start and length of the run, by which they divide its new orders.
func (g *Generator) Tally(ctx context.Context, start time.Time, length time.Duration, byStatus bool) (*oracle.Tally, error) {
	store, ok := g.Store.(SharedStore)
	if !ok {
		return nil, errors.New("the parts cannot share an audit of this store")
	}
	t := &tallier{Generator: g, store: store, byStatus: byStatus, total: oracle.Tally{Parts: []quillmart.Part{g.Part}}}
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	stage := func(name string, run func(context.Context) error) {
		group.Go(func() error {
			err := run(ctx)
			if err == nil && g.StageEnded != nil {
				g.StageEnded(name, time.Since(began))
			}
			return err
		})
	}
	stage(quillmart.Accounts, t.tallyAccounts)
	stage(quillmart.ByEmail, t.tallyEmails)
	stage("written accounts", t.tallyWrittenEmails)
	stage(quillmart.Orders, t.tallyTable)
	stage("written orders", func(ctx context.Context) error { return g.eachMerchant(ctx, t.tallyWritten) })
	stage(quillmart.OpenByMerchant, t.tallyListings)
	if byStatus {
		stage(quillmart.ByStatus, func(ctx context.Context) error { return t.tallyStatuses(ctx, g.periods(start, length)) })
	}
	for o := range g.Oracle.AllSettled {
		t.subtract(&t.total.Written, o.ID, o.Merchant)
	}
	err := group.Wait()
	return &t.total, err
}

type tallier struct {
	*Generator
	store    SharedStore
	byStatus bool

	mu    sync.Mutex
	total oracle.Tally
}

func (t *tallier) subtract(from *oracle.Ledger, id, value int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from.Subtract(id, value)
}

// statusValue is an order's value in the ledger ByStatus. In the other two that is its merchant.
func statusValue(o quillmart.Order) int64 {
	if o.Open {
		return 1
	}
	return 0
}

func (t *tallier) tallyTable(ctx context.Context) error {
	return t.store.EachOrderOf(ctx, t.Part, func(o quillmart.Order) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.byStatus {
			t.total.ByStatus.Add(o.ID, statusValue(o))
		}
		if o.Open {
			t.total.Written.Add(o.ID, o.Merchant)
			t.total.ByMerchant.Add(o.ID, o.Merchant)
		}
	})
}

// tallyWritten takes the table's word for an order that a write of unknown outcome may have opened or closed.
func (t *tallier) tallyWritten(ctx context.Context, merchant int64) error {
	open := t.Oracle.OpenOrders(merchant)
	for _, id := range t.Oracle.UnsureOrders(merchant) {
		o, err := t.store.Order(ctx, id)
		if err != nil {
			return err
		}
		if o.Open {
			open = append(open, id)
		}
	}
	for _, id := range open {
		t.subtract(&t.total.Written, id, merchant)
	}
	return nil
}

// tallyListings reads this part's share of the index by merchant. A large merchant is read in stretches, which go to
// the parts in turn: page after page, the largest would take one reader longer than all the rest.
func (t *tallier) tallyListings(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(listers/int(t.Part.Count), leastListers))
	cuts := map[int64]int64{}
	draws := t.Data.Orders / t.stretchOrders
	for i := range draws { // Each stands for so many orders.
		cuts[t.Data.Merchant((float64(i)+0.5)/float64(draws))]++
	}
	for merchant := int64(1); merchant <= t.Data.Merchants && ctx.Err() == nil; merchant++ {
		for i, p := range t.stretches(max(cuts[merchant], 1)) {
			if !t.Part.Owns(merchant + int64(i)) {
				continue
			}
			group.Go(func() error {
				return t.store.EachListedIn(ctx, merchant, p, func(o quillmart.Order) {
					t.checkListed(merchant, o)
					t.subtract(&t.total.ByMerchant, o.ID, merchant)
				})
			})
		}
	}
	return group.Wait()
}

// stretches divides all time into periods that have as many loaded orders each.
func (g *Generator) stretches(count int64) []quillmart.Period {
	periods := []quillmart.Period{{From: math.MinInt64, To: math.MaxInt64}}
	for i := int64(1); i < count; i++ {
		cut := g.createdAt(i * (g.Data.Orders / count))
		periods[i-1].To = cut
		periods = append(periods, quillmart.Period{From: cut, To: math.MaxInt64})
	}
	return periods
}

func (t *tallier) tallyStatuses(ctx context.Context, periods []quillmart.Period) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(stripesAtOnce)
	for i := t.Part.Index; i < int64(len(periods)); i += t.Part.Count {
		for _, status := range []string{quillmart.Open, quillmart.Closed} {
			group.Go(func() error {
				return t.store.EachWithStatus(ctx, status, periods[i], func(o quillmart.Order) {
					t.checkStatus(status, o)
					t.subtract(&t.total.ByStatus, o.ID, statusValue(o))
				})
			})
		}
	}
	return group.Wait()
}

// periods divides all time, with a period for each stripe of the loaded orders and for each second of a run.
func (g *Generator) periods(start time.Time, length time.Duration) (periods []quillmart.Period) {
	var from int64
	endAt := func(to int64) {
		if to > from {
			periods, from = append(periods, quillmart.Period{From: from, To: to}), to
		}
	}
	for id := int64(stripeIDs); id < g.Data.Orders; id += stripeIDs {
		endAt(g.createdAt(id))
	}
	for passed := time.Duration(0); passed < length; passed += time.Second {
		endAt(g.createdAt(start.Add(passed).UnixMicro()))
	}
	endAt(math.MaxInt64)
	return periods
}
