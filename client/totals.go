package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// Totals are the number of a query's rows, and the sums of some of their fields.
type Totals struct {
	Count uint64
	// Sums are exact, by field. They may have more digits than an int64 or a float64 holds.
	Sums map[string]json.Number
	// Lag is as in a [Page].
	Lag      time.Duration
	LagKnown bool
}

// Totals is [Index.Count], and also adds up the numbers in some fields. Any other value counts as 0. It reads no row
// if the query is of a whole value and the index keeps those sums (see [IndexSpec]).
func (x Index) Totals(ctx context.Context, q Query, sum ...string) (Totals, error) {
	q.Limit, q.sum = min(q.Limit, 0), sum // Pages of a given size would not add up, since rows move between them.
	totals := Totals{Sums: map[string]json.Number{}, LagKnown: true}
	var sums schema.Tally
	var err error
	totals.Count, err = counted(ctx, q.Cursor, func(cursor string) (Page, error) {
		q.Cursor = cursor
		page, err := x.page(ctx, q, true)
		if q.After = nil; err != nil {
			return page, err
		}
		totals.Lag, totals.LagKnown = max(totals.Lag, page.Lag), totals.LagKnown && page.LagKnown
		part, err := schema.ParseTally(0, page.sums)
		sums.Add(part)
		return page, err
	})
	if err != nil {
		return Totals{Count: totals.Count}, err
	}
	for i, text := range sums.Sums(len(sum)) {
		totals.Sums[sum[i]] = json.Number(text)
	}
	return totals, nil
}

// Totals is [Index.Totals] for one partition of the table.
func (t Table) Totals(ctx context.Context, q Query, sum ...string) (Totals, error) {
	return t.Index("").Totals(ctx, q, sum...)
}
