package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fatih/color"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	shownAccount = 42
	shownOrders  = 4
)

type account struct {
	ID    int64  `json:"id"`
	Email string `json:"email"`
}

type order struct {
	ID    int64 `json:"id"`
	Buyer int64 `json:"buyer_id"`
	Total int64 `json:"total"`
}

// logIn finds a loaded account by its email.
func (t *tour) logIn(ctx context.Context, id int64) error {
	var found account
	_, err := t.client.Table(quillmart.Accounts).Index(quillmart.ByEmail).Lookup(ctx, client.Fields{"email": quillmart.Email(id)}, &found)
	if err == nil && found.ID != id {
		return fmt.Errorf("the email of account %d led to account %d", id, found.ID)
	}
	return err
}

func (t *tour) login(ctx context.Context) error {
	began := time.Now()
	if err := t.logIn(ctx, shownAccount); err != nil {
		return err
	}
	t.good("%s is account %d, found in %s", quillmart.Email(shownAccount), shownAccount, took(time.Since(began)))
	return nil
}

func (t *tour) duplicate(ctx context.Context) error {
	late := account{ID: t.data.Accounts + 1, Email: quillmart.Email(shownAccount)}
	_, err := untilTaken(func() error {
		_, err := t.client.Table(quillmart.Accounts).Put(ctx, late)
		return err
	})
	if !errors.Is(err, client.ErrDuplicate) {
		return errors.Join(errors.New("a second account with the same email was not refused as a duplicate"), err)
	}
	t.say("%s", color.YellowString("%v", err))
	t.good("Refused, whichever shards the two accounts are on")
	return nil
}

func (t *tour) merchantPage(ctx context.Context) error {
	// The session carries each write's token to the next query.
	orders := t.client.Session().Table(quillmart.Orders)
	fresh := t.data.NewOrder(time.Now().UnixMicro(), merchant)
	_, err := untilTaken(func() error {
		_, err := orders.Put(ctx, fresh.Doc())
		return err
	})
	if err != nil {
		return err
	}
	began := time.Now()
	rows, err := newestOrders(ctx, orders)
	if err != nil {
		return err
	}
	elapsed := time.Since(began)
	if len(rows) == 0 || rows[0].ID != fresh.ID {
		return errors.New("the page lacks the order that was just placed")
	}
	t.say("%16s  %6s  %9s", "order", "buyer", "total")
	remark := color.GreenString("  ← placed a moment ago")
	for _, o := range rows[:min(len(rows), shownOrders)] {
		t.say("%16d  %6d  %9.2f%s", o.ID, o.Buyer, float64(o.Total)/100, remark)
		remark = ""
	}
	t.good("%d orders of merchant %d in %s, from one index shard instead of %d table shards", len(rows), merchant, took(elapsed), layout.OrderShards)

	// No token this time: a row that has stopped matching is never shown.
	_, err = untilTaken(func() error {
		_, err := t.client.Table(quillmart.Orders).Update(ctx, client.Fields{"id": fresh.ID}, client.Fields{"status": quillmart.Closed})
		return err
	})
	if err != nil {
		return err
	}
	if rows, err = newestOrders(ctx, t.client.Table(quillmart.Orders)); err != nil {
		return err
	}
	if len(rows) > 0 && rows[0].ID == fresh.ID {
		return errors.New("the page shows an order that was closed")
	}
	t.good("Closed that order, and the very next page is without it")
	return nil
}

func newestOrders(ctx context.Context, orders client.Table) ([]order, error) {
	page, err := orders.Index(quillmart.OpenByMerchant).Page(ctx, client.Query{
		Match: client.Fields{"merchant_id": merchant}, Descending: true, Limit: quillmart.PageRows,
	})
	if err != nil {
		return nil, err
	}
	return client.Decode[order](page.Rows)
}
