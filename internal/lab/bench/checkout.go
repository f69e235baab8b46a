package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Till is a store that makes checkouts. quillmart.Till explains the calls.
type Till interface {
	FillStock(ctx context.Context, items int64) error
	CheckOut(context.Context, quillmart.Purchase) error
	Totals(context.Context) (quillmart.Totals, error)
}

// Stock says what there is to check out. Bind explains it.
type Stock struct {
	Items        int64
	Skew         float64
	OneItemRates []float64
}

// Bind makes flags, and sets the defaults.
func (s *Stock) Bind(f *pflag.FlagSet) {
	f.Int64Var(&s.Items, "items", 100_000, "how many items there are")
	f.Float64Var(&s.Skew, "item-skew", 0.9, "the Zipf exponent of items; 0 is uniform")
	f.Float64SliceVar(&s.OneItemRates, "one-item-rates", []float64{500}, "further runs, in which all want the same item")
}

// Checkout runs Checkouts on tables of so many shards.
func (c *Cluster) Checkout(ctx context.Context, stock Stock, shards int) (*report.Result, error) {
	return c.Checkouts(ctx, quillmart.Till{Clients: c.others, Shards: shards}, stock, func(ctx context.Context) error {
		c.calm(ctx)
		return nil
	})
}

// Checkouts fills a till's stock and lets it settle. It then sends checkouts at each rate, whether or not earlier
// ones have been answered. In the end the stock, the money and the purchases must agree.
func (r *Runner) Checkouts(
	ctx context.Context, till Till, stock Stock, settle func(context.Context) error,
) (*report.Result, error) {
	rates := r.Rates
	if r.Rate > 0 {
		rates = []float64{r.Rate}
	}
	all := slices.Concat(rates, stock.OneItemRates)
	if stock.Items < 1 || slices.ContainsFunc(all, func(rate float64) bool { return rate < 1 }) {
		return nil, errors.New("--items and all rates must be 1 or more")
	}
	if err := errors.Join(till.FillStock(ctx, stock.Items), settle(ctx), r.keepToOwnCPUs()); err != nil {
		return nil, err
	}
	c := &checkouts{Runner: r, till: till}
	c.result = &report.Result{Scenario: "checkout", ErrorsByCode: map[string]int64{}, ErrorExamples: map[string]string{}}
	for i, rate := range all {
		name, items := "skewed", stock.Items
		if i >= len(rates) {
			name, items = "one_item", 1
		}
		if err := c.measure(ctx, fmt.Sprintf("%s_%.0f", name, rate), rate, quillmart.NewZipf(items, stock.Skew)); err != nil {
			return nil, err
		}
	}
	return c.result, c.audit(ctx, stock.Items)
}

// checkouts is all the runs on one till.
type checkouts struct {
	*Runner
	till Till

	sent, inFlight, committed, unknown atomic.Int64

	mu     sync.Mutex
	result *report.Result
}

func (c *checkouts) measure(ctx context.Context, name string, rate float64, items quillmart.Zipf) error {
	warmup, start := int(rate*c.Warmup.Seconds()), time.Now().Add(c.Warmup)
	waits := make([]time.Duration, warmup+int(rate*c.Duration.Seconds()))
	var running sync.WaitGroup
	var unprofiled error
	var cpu float64
	running.Go(func() { unprofiled = c.profile(ctx, start, c.Duration, trial{name: name}) })
	running.Go(func() {
		sleepUntil(ctx, start)
		before := c.Meter.Read()
		sleepUntil(ctx, start.Add(c.Duration))
		cpu = c.Meter.Read().CPU - before.CPU
	})
	for i := 0; i < len(waits) && ctx.Err() == nil; i++ {
		due := start.Add(time.Duration(float64(i-warmup) / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		running.Go(func() {
			if waits[i] = report.Failed; c.checkOut(ctx, items.Rank(rand.Float64())) {
				waits[i] = time.Since(due)
			}
		})
	}
	running.Wait()

	waits = waits[warmup:]
	slices.Sort(waits)
	answered, _ := slices.BinarySearch(waits, report.Failed)
	ms := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1000 }
	c.result.AtLeast(name+"_per_s", float64(answered)/c.Duration.Seconds(), 0.999*rate)
	c.result.AtMost(name+"_p99_ms", ms(0.99), 25)
	c.logf("checkout %s: %d failed; p50 %.1f, p99 %.1f, max %.0f ms; %.0f us of CPU",
		name, len(waits)-answered, ms(0.5), ms(0.99), ms(1), cpu*1e6/float64(max(answered, 1)))
	return errors.Join(unprofiled, ctx.Err())
}

// checkOut reports whether the checkout has committed.
func (c *checkouts) checkOut(ctx context.Context, item int64) bool {
	var err error = errTooManyCheckouts
	if c.inFlight.Add(1) <= int64(c.MaxInFlight) {
		buyer, merchant := rand.Int64N(c.Size.Accounts), item%c.Size.Merchants
		err = c.till.CheckOut(ctx, quillmart.Purchase{ID: c.sent.Add(1), Item: item, Buyer: buyer, Merchant: merchant})
	}
	c.inFlight.Add(-1)
	code := quillmart.Code(err)
	switch code {
	case api.Error_UNSPECIFIED:
		c.committed.Add(1)
		return true
	case api.Error_OUTCOME_UNKNOWN:
		c.unknown.Add(1)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.result.ErrorsByCode[code.String()]++
	c.result.ErrorExamples[code.String()] = err.Error()
	return false
}

var errTooManyCheckouts = api.Errorf(api.Error_OVERLOADED, "the generator has --max-in-flight checkouts under way")

// audit wants as many items gone, charged and purchased as there were checkouts.
func (c *checkouts) audit(ctx context.Context, items int64) error {
	totals, err := c.till.Totals(ctx)
	if err != nil {
		return err
	}
	gone, committed := items*quillmart.FirstStock-totals.InStock, c.committed.Load()
	if gone != totals.Charged || gone != totals.Purchases || gone < committed || gone > committed+c.unknown.Load() {
		text := fmt.Sprintf("%d checkouts took %d items, charged %d and made %d purchases",
			committed, gone, totals.Charged, totals.Purchases)
		c.result.AddWrong(map[string]int64{"checkout": 1}, []string{text})
	}
	c.result.Audited = true
	return nil
}
