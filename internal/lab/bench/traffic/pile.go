package traffic

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Pile gives a merchant new orders, and then closes them unless they are to stay open.
// Each write begins at least a gap after the last.
func (g *Generator) Pile(ctx context.Context, merchant, count int64, open bool, gap time.Duration) error {
	each := func(do func(context.Context, int64) error) error {
		start := time.Now()
		return quillmart.Each(ctx, count, func(ctx context.Context, i int64) error {
			time.Sleep(time.Until(start.Add(time.Duration(i) * gap)))
			return do(ctx, i)
		}, nil)
	}
	orders := make([]quillmart.Order, count)
	for i := range orders {
		orders[i] = g.Oracle.BeginCreate(merchant, !open, g.now())
	}
	err := each(func(ctx context.Context, i int64) error {
		_, err := g.Store.PutOrder(ctx, orders[i])
		if err == nil {
			g.Oracle.EndCreate(orders[i], oracle.Written, g.now())
		}
		return err
	})
	if err != nil || open {
		return err
	}
	return each(func(ctx context.Context, i int64) error {
		g.Oracle.BeginCloseHeld(orders[i], g.now())
		_, err := g.Store.CloseOrder(ctx, orders[i])
		if err == nil {
			g.Oracle.EndClose(orders[i], oracle.Written, g.now())
		}
		return err
	})
}

// TimePage asks for a merchant's page again and again for some whole seconds, one call at a time.
func (g *Generator) TimePage(merchant int64, length time.Duration) report.Waits {
	seconds := int(length / time.Second)
	recorder, start := report.NewRecorder(seconds), g.now()
	for g.now().Sub(start) < length {
		l := oracle.Listing{Query: quillmart.Query{Merchant: merchant}}
		sent := g.now()
		_, replied, err := g.list(background, g.Store, l, 0)
		recorder.Record(report.List, sent.Sub(start), replied.Sub(start), err != nil)
	}
	var series report.Series
	for i := range seconds {
		series = append(series, recorder.Pack(i))
	}
	return series.Waits(report.List)
}
