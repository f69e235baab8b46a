package main

import (
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerline/ledgerline/client"
)

type item struct {
	SKU      string `json:"sku"`
	Merchant string `json:"merchant"`
	Price    int    `json:"price"`
	Left     int    `json:"left"`
}

var errSoldOut = errors.New("that item is sold out, or its price has changed")

func offerItem(db *client.Session, r *http.Request) (any, error) {
	price, badPrice := strconv.Atoi(r.FormValue("price"))
	left, badLeft := strconv.Atoi(r.FormValue("left"))
	if badPrice != nil || badLeft != nil {
		return nil, errors.Join(client.ErrInvalid, errors.New("price and left must be whole numbers"))
	}
	it := item{SKU: r.FormValue("sku"), Merchant: r.PathValue("merchant"), Price: price, Left: left}
	_, err := db.Table("shop_items").Put(r.Context(), it)
	return it, err
}

// checkOut takes an item from stock, charges the buyer and places the order, all or none.
// So the last one is sold once, however many want it, and a crash leaves nobody charged for nothing.
func checkOut(db *client.Session, r *http.Request) (any, error) {
	var it item
	sku, buyer := client.Fields{"sku": r.FormValue("sku")}, client.Fields{"id": r.FormValue("account")}
	if _, err := db.Table("shop_items").Get(r.Context(), sku, &it); err != nil {
		return nil, err
	}
	o := order{ID: rand.Text(), Merchant: it.Merchant, Status: "open", CreatedAt: time.Now(), Total: it.Price}
	onOffer := client.If(
		client.Condition{Field: "left", Op: client.Greater, Value: 0},
		client.Condition{Field: "price", Op: client.Equal, Value: it.Price},
	)
	_, err := db.Atomically(r.Context(),
		client.Update(sku, nil, client.Add("left", -1), onOffer).In("shop_items"),
		client.Update(buyer, nil, client.Add("owes", it.Price)).In("shop_accounts"),
		client.Put(o).In("shop_orders"),
	)
	if errors.Is(err, client.ErrConditionFailed) {
		return nil, errSoldOut
	}
	return o, err
}
