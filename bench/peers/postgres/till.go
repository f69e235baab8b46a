package postgres

import (
	"context"
	"fmt"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// A checkout is one call of a function, so it takes one round trip. That locks the item last, for the shortest time.
const checkOut = `CREATE FUNCTION check_out(purchase bigint, item bigint, buyer bigint, merchant bigint)
	RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO purchases VALUES (purchase, merchant, 1);
		INSERT INTO wallets VALUES (buyer, 1) ON CONFLICT (id) DO UPDATE SET n = wallets.n + 1;
		UPDATE stock SET n = n - 1 WHERE id = item AND n >= 1;
		IF NOT FOUND THEN RAISE 'sold out'; END IF;
	END $$`

func (s *Store) FillStock(ctx context.Context, items int64) error {
	return execute(ctx, 0,
		"CREATE TABLE stock (id bigint PRIMARY KEY, n bigint) WITH (fillfactor = 85)",
		"CREATE TABLE wallets (id bigint PRIMARY KEY, n bigint) WITH (fillfactor = 85)",
		"CREATE TABLE purchases (id bigint PRIMARY KEY, merchant_id bigint, n bigint)",
		"CREATE INDEX by_merchant ON purchases (merchant_id, id)",
		fmt.Sprintf("INSERT INTO stock SELECT generate_series(1, %d), %d", items, quillmart.FirstStock),
		checkOut)
}

func (s *Store) CheckOut(ctx context.Context, p quillmart.Purchase) error {
	return s.write(ctx, 0, "SELECT check_out($1, $2, $3, $4)", p.ID, p.Item, p.Buyer, p.Merchant)
}

func (s *Store) Totals(ctx context.Context) (t quillmart.Totals, err error) {
	err = s.read(ctx, 0, []any{&t.InStock, &t.Charged, &t.Purchases}, func() {},
		"SELECT (SELECT sum(n) FROM stock)::bigint, (SELECT sum(n) FROM wallets)::bigint, count(*) FROM purchases")
	return t, err
}
