package quillmart

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

// FirstStock is how many there are of each item, which no run uses up.
const FirstStock = 1_000_000_000

// Purchase is what a checkout adds. In the same transaction it takes one of the item from stock, if there is one,
// and charges the buyer's wallet 1. An index lists the purchases by merchant.
type Purchase struct{ ID, Item, Buyer, Merchant int64 }

// Totals are the sums of the three tables.
type Totals struct{ InStock, Charged, Purchases int64 }

const stockTable, walletTable, purchaseTable = "checkout_stock", "checkout_wallets", "checkout_purchases"

// Till makes checkouts on Ledgerline. The first of its clients also loads and counts.
type Till struct {
	Clients []*client.Client
	// Shards is how many each table has.
	Shards int
}

// FillStock begins with new tables, and items that are numbered from 1.
func (t Till) FillStock(ctx context.Context, items int64) error {
	db := t.Clients[0]
	for _, name := range []string{stockTable, walletTable, purchaseTable} {
		if err := db.Table(name).Drop(ctx); err != nil && !errors.Is(err, client.ErrNoTable) {
			return err
		}
		if err := db.Table(name).Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: t.Shards}); err != nil {
			return err
		}
	}
	index := db.Table(purchaseTable).Index("by_merchant")
	spec := client.IndexSpec{Partition: []string{"merchant"}, Shards: max(t.Shards/2, 1)}
	if err := errors.Join(index.Create(ctx, spec), index.AwaitReady(ctx, nil)); err != nil {
		return err
	}
	return Each(ctx, items, func(ctx context.Context, n int64) error {
		_, err := db.Table(stockTable).Put(ctx, client.Fields{"id": n + 1, "n": FirstStock})
		return err
	}, nil)
}

var (
	inStock         = &api.Condition{Op: api.Condition_GE, Field: "n", Value: record.Int(1)}
	takeOne, addOne = addToCount(-1), addToCount(1)
)

func addToCount(n int64) []*api.Action {
	return []*api.Action{{Op: api.Action_ADD, Path: &api.Path{Dotted: "n"}, Operand: &api.Operand{Value: record.Int(n)}}}
}

// CheckOut names the item last, so that the client has to find out which record is the busiest.
func (t Till) CheckOut(ctx context.Context, p Purchase) error {
	purchase := intDoc("id", p.ID).With("merchant", record.Int(p.Merchant)).With("n", record.Int(1))
	_, err := t.Clients[int(p.ID)%len(t.Clients)].Transact(ctx, &api.TransactRequest{Writes: []*api.WriteRequest{
		{Table: purchaseTable, Fields: purchase, IfAbsent: true},
		{Table: walletTable, Op: api.WriteRequest_UPDATE, Key: intDoc("id", p.Buyer), Actions: addOne, Upsert: true},
		{Table: stockTable, Op: api.WriteRequest_UPDATE, Key: intDoc("id", p.Item), Actions: takeOne, Condition: inStock},
	}})
	return err
}

// Totals scans the tables.
func (t Till) Totals(ctx context.Context) (Totals, error) {
	sums := map[string]int64{}
	for _, table := range []string{stockTable, walletTable, purchaseTable} {
		whole := func(doc record.Doc) []byte { return doc }
		err := scan(ctx, t.Clients[0], &api.ScanRequest{Table: table, Segments: scanners}, Whole, whole, func(doc, _ []byte) {
			value, _ := record.Doc(doc).Get("n")
			n, _ := value.Int()
			sums[table] += n
		})
		if err != nil {
			return Totals{}, err
		}
	}
	return Totals{sums[stockTable], sums[walletTable], sums[purchaseTable]}, nil
}
