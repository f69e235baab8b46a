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

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/record"
)

// A checkout is a transaction of three records. It takes one item from stock if there is one, charges a
// wallet, and adds a purchase, which a global index lists by its merchant.
const (
	stockTable, walletTable, purchaseTable = "checkout_stock", "checkout_wallets", "checkout_purchases"

	firstStock = 1_000_000_000
)

// Stock says what there is to check out.
type Stock struct {
	Items int64
	// Skew is the Zipf exponent by which checkouts choose among them.
	Skew   float64
	Shards int
}

// Checkout sends checkouts at a rate, whether or not earlier ones have been answered, and then counts the stock,
// the money and the purchases.
func (c *Cluster) Checkout(ctx context.Context, stock Stock) (*report.Result, error) {
	if c.Rate < 1 || stock.Items < 1 {
		return nil, errors.New("--rate and --items must be 1 or more")
	}
	if err := c.fillStock(ctx, stock); err != nil {
		return nil, err
	}
	c.calm(ctx)
	run := &checkouts{Cluster: c, items: quillmart.NewZipf(stock.Items, stock.Skew)}
	run.result = &report.Result{Scenario: "checkout", ErrorsByCode: map[string]int64{}, ErrorExamples: map[string]string{}}
	if err := run.measure(ctx); err != nil {
		return nil, err
	}
	return run.result, run.audit(ctx, stock.Items)
}

// fillStock begins with new tables, since the audit counts all that they have.
func (c *Cluster) fillStock(ctx context.Context, stock Stock) error {
	for _, name := range []string{stockTable, walletTable, purchaseTable} {
		table := c.client.Table(name)
		if err := table.Drop(ctx); err != nil && !errors.Is(err, client.ErrNoTable) {
			return err
		}
		if err := table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: stock.Shards}); err != nil {
			return err
		}
	}
	index := c.client.Table(purchaseTable).Index("by_merchant")
	spec := client.IndexSpec{Partition: []string{"merchant"}, Shards: max(stock.Shards/2, 1)}
	if err := errors.Join(index.Create(ctx, spec), index.AwaitReady(ctx, nil)); err != nil {
		return err
	}
	return quillmart.Each(ctx, stock.Items+1, func(ctx context.Context, item int64) error {
		_, err := c.client.Table(stockTable).Put(ctx, client.Fields{"id": item, "n": firstStock})
		return err
	}, nil)
}

// checkouts is one run.
type checkouts struct {
	*Cluster
	items quillmart.Zipf

	inFlight, committed, unknown atomic.Int64

	mu     sync.Mutex
	result *report.Result
}

func (r *checkouts) measure(ctx context.Context) error {
	warmup, start := int(r.Rate*r.Warmup.Seconds()), time.Now().Add(r.Warmup)
	waits := make([]time.Duration, warmup+int(r.Rate*r.Duration.Seconds()))
	var running sync.WaitGroup
	var unprofiled error
	var cpu float64
	running.Go(func() { unprofiled = r.profile(ctx, start, r.Duration, trial{scenario: "checkout"}) })
	running.Go(func() {
		sleepUntil(ctx, start)
		before := r.Meter.Read()
		sleepUntil(ctx, start.Add(r.Duration))
		cpu = r.Meter.Read().CPU - before.CPU
	})
	for i := 0; i < len(waits) && ctx.Err() == nil; i++ {
		due := start.Add(time.Duration(float64(i-warmup) / r.Rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		running.Go(func() {
			if waits[i] = report.Failed; r.checkOut(ctx, int64(i)) {
				waits[i] = time.Since(due)
			}
		})
	}
	running.Wait()

	waits = waits[warmup:]
	slices.Sort(waits)
	answered, _ := slices.BinarySearch(waits, report.Failed)
	ms := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1000 }
	r.result.AtLeast("checkouts_per_s", float64(answered)/r.Duration.Seconds(), 0.999*r.Rate)
	r.result.Note("checkout_p50_ms", ms(0.5))
	r.result.AtMost("checkout_p99_ms", ms(0.99), 25)
	r.result.Note("checkout_max_ms", ms(1))
	r.result.Note("server_cpu_us_per_checkout", cpu*1e6/float64(max(answered, 1)))
	return errors.Join(unprofiled, ctx.Err())
}

// checkOut reports whether the checkout of some number has committed.
func (r *checkouts) checkOut(ctx context.Context, number int64) bool {
	var err error = api.Errorf(api.Error_OVERLOADED, "the generator has --max-in-flight checkouts under way")
	if r.inFlight.Add(1) <= int64(r.MaxInFlight) {
		_, err = r.others[int(number)%len(r.others)].Transact(ctx, r.request(number))
	}
	if r.inFlight.Add(-1); err == nil {
		r.committed.Add(1)
		return true
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		r.unknown.Add(1)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	code := quillmart.Code(err).String()
	r.result.ErrorsByCode[code]++
	r.result.ErrorExamples[code] = err.Error()
	return false
}

var (
	inStock         = &api.Condition{Op: api.Condition_GE, Field: "n", Value: record.Int(1)}
	takeOne, addOne = addToCount(-1), addToCount(1)
)

func addToCount(n int64) []*api.Action {
	return []*api.Action{{Op: api.Action_ADD, Path: &api.Path{Dotted: "n"}, Operand: &api.Operand{Value: record.Int(n)}}}
}

// request names the item last, so that the client has to find out which record is the busiest.
func (r *checkouts) request(number int64) *api.TransactRequest {
	id := func(n int64) record.Doc { return record.Doc{}.With("id", record.Int(n)) }
	item, buyer := r.items.Rank(rand.Float64()), rand.Int64N(r.Size.Accounts)
	purchase := id(number).With("merchant", record.Int(item%r.Size.Merchants)).With("n", record.Int(1))
	return &api.TransactRequest{Writes: []*api.WriteRequest{
		{Table: purchaseTable, Fields: purchase, IfAbsent: true},
		{Table: walletTable, Op: api.WriteRequest_UPDATE, Key: id(buyer), Actions: addOne, Upsert: true},
		{Table: stockTable, Op: api.WriteRequest_UPDATE, Key: id(item), Actions: takeOne, Condition: inStock},
	}}
}

// audit wants as many items gone, charged and purchased as there were checkouts.
func (r *checkouts) audit(ctx context.Context, items int64) error {
	sums := map[string]int64{}
	for _, table := range []string{stockTable, walletTable, purchaseTable} {
		for req, more := (&api.ScanRequest{Table: table, Limit: 1000}), true; more; more = len(req.Cursor) > 0 {
			page, err := r.client.Scan(ctx, req)
			if err != nil {
				return err
			}
			for _, doc := range page.Records {
				value, _ := record.Doc(doc).Get("n")
				n, _ := value.Int()
				sums[table] += n
			}
			req.Cursor = page.Cursor
		}
	}
	gone, committed := (items+1)*firstStock-sums[stockTable], r.committed.Load()
	if gone != sums[walletTable] || gone != sums[purchaseTable] || gone < committed || gone > committed+r.unknown.Load() {
		text := fmt.Sprintf("%d checkouts took %d items, charged %d and made %d purchases",
			committed, gone, sums[walletTable], sums[purchaseTable])
		r.result.AddWrong(map[string]int64{"checkout": 1}, []string{text})
	}
	return nil
}
