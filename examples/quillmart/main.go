// Quillmart is a small shop on Ledgerline: sign-up, login, a checkout and a merchant's page.
// It has no passwords, and is only here to be read.
//
//	ledgerline dev &
//	go run ./examples/quillmart &
//	curl localhost:8080/signup -d email=ada@example.com -d name=Ada
//	curl localhost:8080/login -d email=ADA@example.com
//	curl -c jar localhost:8080/merchants/4/orders -d total=1990
//	curl -b jar localhost:8080/merchants/4/orders
//	curl -b jar localhost:8080/merchants/4/totals
//	curl localhost:8080/merchants/4/items -d sku=pen -d price=250 -d left=1
//	curl localhost:8080/checkout -d sku=pen -d account=ID
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net/http"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/client"
)

func main() {
	cluster := flag.String("addr", "127.0.0.1:7100", "gRPC addresses of some Ledgerline nodes")
	listen := flag.String("listen", "127.0.0.1:8080", "where to serve the shop")
	flag.Parse()

	ctx := context.Background()
	db, err := client.Dial(ctx, client.Config{Addresses: strings.Split(*cluster, ",")})
	if err != nil {
		log.Fatal(err)
	}
	if err := createSchema(ctx, db); err != nil {
		log.Fatal(err)
	}
	log.Printf("Quillmart is open at http://%s", *listen)
	server := http.Server{Addr: *listen, Handler: shop{db}.handler(), ReadHeaderTimeout: 5 * time.Second}
	log.Fatal(server.ListenAndServe())
}

// createSchema may run at every start: creating what exists already succeeds.
func createSchema(ctx context.Context, db *client.Client) error {
	accounts, orders := db.Table("shop_accounts"), db.Table("shop_orders")
	byEmail, byMerchant := accounts.Index("by_email"), orders.Index("open_by_merchant")
	return errors.Join(
		accounts.Create(ctx, client.TableSpec{Key: []string{"id"}}),
		orders.Create(ctx, client.TableSpec{Key: []string{"id"}}),
		db.Table("shop_items").Create(ctx, client.TableSpec{Key: []string{"sku"}}),
		byEmail.Create(ctx, client.IndexSpec{Partition: []string{"email"}, Unique: true, CaseInsensitive: true}),
		byMerchant.Create(ctx, client.IndexSpec{
			Partition: []string{"merchant"}, Sort: []string{"created_at"},
			Where: client.Fields{"status": "open"}, Totals: []string{"total"},
		}),
		byEmail.AwaitReady(ctx, nil),
		byMerchant.AwaitReady(ctx, nil),
	)
}
