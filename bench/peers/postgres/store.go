package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const uniqueViolation = "23505"

// Spare room in each page lets an update of the note leave the indexes alone.
var schema = []string{
	`CREATE TABLE accounts (id bigint PRIMARY KEY, email text NOT NULL CONSTRAINT by_email UNIQUE, profile text)
		WITH (fillfactor = 85)`,
	`CREATE TABLE orders (id bigint PRIMARY KEY, merchant_id bigint, buyer_id bigint, created_at bigint, total bigint,
		status text, note text) WITH (fillfactor = 85, autovacuum_vacuum_scale_factor = 0.05)`,
	`CREATE INDEX open_by_merchant ON orders (merchant_id, created_at) INCLUDE (id, buyer_id, total) WHERE status = 'open'`,
}

const openOrders = "SELECT id, buyer_id, created_at, total FROM orders WHERE merchant_id = $1 AND status = 'open'"

// Store sends everything to the primary, whose answers are never stale. Lookups
// have connections of their own, so that none waits behind a commit.
type Store struct {
	reads, writes *pgxpool.Pool
	timeout       time.Duration
	segments      int
}

func connect(ctx context.Context, cfg Config, timeout time.Duration) (s *Store, err error) {
	pool := func(size int) (*pgxpool.Pool, error) {
		config, err := pgxpool.ParseConfig(fmt.Sprintf("%s&pool_min_conns=%d&pool_max_conns=%[2]d", url(0), size))
		if err != nil {
			return nil, err
		}
		config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
		return pgxpool.NewWithConfig(ctx, config)
	}
	s = &Store{timeout: timeout, segments: cfg.Segments}
	if s.reads, err = pool(cfg.Readers); err == nil {
		s.writes, err = pool(cfg.Writers)
	}
	return s, err
}

// acquire is the only step that times out. To cut a statement short would cost its connection.
func (s *Store) acquire(ctx context.Context, pool *pgxpool.Pool) (*pgxpool.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	conn, err := pool.Acquire(ctx)
	if err != nil {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "no connection: %v", err)
	}
	return conn, nil
}

func (s *Store) write(ctx context.Context, sql string, args ...any) error {
	conn, err := s.acquire(ctx, s.writes)
	if err != nil {
		return err
	}
	defer conn.Release()
	tag, err := conn.Exec(context.Background(), sql, args...)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == uniqueViolation {
		if e.ConstraintName == "by_email" {
			return api.Errorf(api.Error_DUPLICATE, "the email is taken")
		}
		return nil // the loader has sent a record twice
	}
	if err == nil && tag.RowsAffected() == 0 {
		return api.Errorf(api.Error_NOT_FOUND, "no such row")
	}
	return err
}

func (s *Store) read(ctx context.Context, into []any, each func(), sql string, args ...any) error {
	conn, err := s.acquire(ctx, s.reads)
	if err != nil {
		return err
	}
	defer conn.Release()
	rows, _ := conn.Query(context.Background(), sql, args...) // the rows carry its error
	_, err = pgx.ForEachRow(rows, into, func() error { each(); return nil })
	return err
}

func (s *Store) PutAccount(ctx context.Context, a quillmart.Account) error {
	return s.write(ctx, "INSERT INTO accounts VALUES ($1, $2, $3)", a.ID, a.Email, a.Profile)
}

func (s *Store) SignUp(ctx context.Context, a quillmart.Account) error { return s.PutAccount(ctx, a) }

func (s *Store) ChangeEmail(ctx context.Context, a quillmart.Account, to string) error {
	return s.write(ctx, "UPDATE accounts SET email = $2 WHERE id = $1", a.ID, to)
}

func (s *Store) UpdateAccount(ctx context.Context, a quillmart.Account) error {
	return s.write(ctx, "UPDATE accounts SET profile = $2 WHERE id = $1", a.ID, a.Profile)
}

func (s *Store) Login(ctx context.Context, email string) (a quillmart.Account, err error) {
	err = s.read(ctx, []any{&a.ID, &a.Email, &a.Profile}, func() {}, "SELECT id, email, profile FROM accounts WHERE email = $1", email)
	return a, err
}

func (s *Store) PutOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.write(ctx, "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, $6, $7)",
		o.ID, o.Merchant, o.Buyer, o.CreatedAt, o.Total, o.Status(), o.Note)
}

func (s *Store) CloseOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.write(ctx, "UPDATE orders SET status = 'closed' WHERE id = $1", o.ID)
}

func (s *Store) Annotate(ctx context.Context, o quillmart.Order) error {
	return s.write(ctx, "UPDATE orders SET note = $2 WHERE id = $1", o.ID, o.Note)
}

func (s *Store) List(ctx context.Context, q quillmart.Query, page *quillmart.Page) error {
	page.Rows, page.Lag = page.Rows[:0], 0
	return s.list(ctx, q.Merchant, func(o quillmart.Order) { page.Rows = append(page.Rows, o) },
		openOrders+" AND created_at <= $2 ORDER BY created_at DESC LIMIT 50", q.Merchant, cmp.Or(q.Until, math.MaxInt64))
}

func (s *Store) EachListed(ctx context.Context, merchant int64, visit func(quillmart.Order)) error {
	return s.list(ctx, merchant, visit, openOrders+" ORDER BY created_at", merchant)
}

func (s *Store) list(ctx context.Context, merchant int64, visit func(quillmart.Order), sql string, args ...any) error {
	o := quillmart.Order{Merchant: merchant, Open: true}
	return s.read(ctx, []any{&o.ID, &o.Buyer, &o.CreatedAt, &o.Total}, func() { visit(o) }, sql, args...)
}

func (s *Store) EachAccount(ctx context.Context, visit func(quillmart.Account)) error {
	var a quillmart.Account
	return s.read(ctx, []any{&a.ID, &a.Email}, func() { visit(a) }, "SELECT id, email FROM accounts")
}

func (s *Store) EachOrder(ctx context.Context, visit func(quillmart.Order)) error {
	var o quillmart.Order
	return s.read(ctx, []any{&o.ID, &o.Merchant, &o.Open}, func() { visit(o) }, "SELECT id, merchant_id, status = 'open' FROM orders")
}
