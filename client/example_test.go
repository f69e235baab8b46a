package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/ledgerline/ledgerline/client"
)

type Account struct {
	ID    int    `json:"id"`
	Email string `json:"email"`
}

type Order struct {
	ID       int    `json:"id"`
	Merchant int    `json:"merchant_id"`
	Status   string `json:"status"`
	Total    int    `json:"total"`
}

// The examples run against real nodes at this address. TestMain starts them.
var address = "127.0.0.1:7100"

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Sign-up and login through a unique index.
func Example() {
	ctx := context.Background()
	db, err := client.Dial(ctx, client.Config{Addresses: []string{address}})
	must(err)
	defer db.Close()

	accounts := db.Table("accounts")
	byEmail := accounts.Index("by_email")
	must(accounts.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 4}))
	must(byEmail.Create(ctx, client.IndexSpec{Partition: []string{"email"}, Unique: true, CaseInsensitive: true}))
	must(byEmail.AwaitReady(ctx, nil))

	_, err = accounts.Put(ctx, Account{ID: 1, Email: "ada@example.com"})
	must(err)
	_, err = accounts.Put(ctx, Account{ID: 2, Email: "Ada@Example.com"})
	fmt.Println("taken:", errors.Is(err, client.ErrDuplicate))

	var found Account
	_, err = byEmail.Lookup(ctx, client.Fields{"email": "ADA@example.com"}, &found)
	must(err)
	fmt.Println(found)
	// Output:
	// taken: true
	// {1 ada@example.com}
}

// A session's queries reflect its writes, though the index is kept asynchronously.
func ExampleSession() {
	ctx := context.Background()
	db, err := client.Dial(ctx, client.Config{Addresses: []string{address}})
	must(err)
	defer db.Close()

	orders := db.Session().Table("orders")
	open := orders.Index("open_by_merchant")
	must(orders.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 4}))
	must(open.Create(ctx, client.IndexSpec{Partition: []string{"merchant_id"}, Sort: []string{"total"}, Where: client.Fields{"status": "open"}}))
	must(open.AwaitReady(ctx, nil))

	for id := 1; id <= 4; id++ {
		_, err = orders.Put(ctx, Order{ID: id, Merchant: 7, Status: "open", Total: 100 * id})
		must(err)
	}
	_, err = orders.Update(ctx, client.Fields{"id": 3}, client.Fields{"status": "closed"})
	must(err)

	// The iterator reads page after page, here of two rows each.
	dearestFirst := client.Query{Match: client.Fields{"merchant_id": 7}, Descending: true, Limit: 2}
	for order, err := range client.As[Order](open.Query(ctx, dearestFirst)) {
		must(err)
		fmt.Println(order.ID, order.Total)
	}
	// Output:
	// 4 400
	// 2 200
	// 1 100
}

// Read, change and write back, and start again if another writer came between.
func ExampleIfVersion() {
	ctx := context.Background()
	db, err := client.Dial(ctx, client.Config{Addresses: []string{address}})
	must(err)
	defer db.Close()

	type Stock struct {
		Item string `json:"item"`
		Left int    `json:"left"`
	}
	stock := db.Table("stock")
	must(stock.Create(ctx, client.TableSpec{Key: []string{"item"}, Shards: 1}))
	_, err = stock.Put(ctx, Stock{Item: "quill", Left: 10})
	must(err)

	for {
		var s Stock
		version, err := stock.Get(ctx, client.Fields{"item": "quill"}, &s)
		must(err)
		s.Left--
		if _, err = stock.Put(ctx, s, client.IfVersion(version)); !errors.Is(err, client.ErrConditionFailed) {
			must(err)
			fmt.Println(s.Left, "left")
			break
		}
	}
	// Output: 9 left
}
