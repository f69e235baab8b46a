package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const openOrders = "SELECT id, buyer_id, created_at, total FROM orders WHERE merchant_id = $1 AND status = 'open'"

// Store sends everything to the primaries, whose answers are never stale. Lookups
// have connections of their own, so that none waits behind a commit.
type Store struct {
	layout Layout
	// reads and writes have a pool for each primary.
	reads, writes    []*pgxpool.Pool
	accounts, orders shardMap
	timeout          time.Duration
	segments         int
}

func connect(ctx context.Context, cfg Config, timeout time.Duration) (s *Store, err error) {
	s = &Store{layout: cfg.Layout, timeout: timeout, segments: cfg.share(cfg.Segments)}
	for primary := range s.layout.primaries {
		reads, readsErr := openPool(ctx, primary, cfg.share(cfg.Readers))
		writes, writesErr := openPool(ctx, primary, cfg.share(cfg.Writers))
		if err := errors.Join(readsErr, writesErr); err != nil {
			return nil, err
		}
		s.reads, s.writes = append(s.reads, reads), append(s.writes, writes)
	}
	if !s.layout.sharded() {
		return s, nil
	}
	if s.accounts, err = s.readShardMap(ctx, "accounts"); err != nil {
		return nil, err
	}
	if s.orders, err = s.readShardMap(ctx, "orders"); err != nil {
		return nil, err
	}
	return s, checkHashes(ctx)
}

func openPool(ctx context.Context, server, size int) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(fmt.Sprintf("%s&pool_min_conns=%d&pool_max_conns=%[2]d", url(server), size))
	if err != nil {
		return nil, err
	}
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	return pgxpool.NewWithConfig(ctx, config)
}

func (s *Store) primaryOfEmail(email string) int {
	return s.accounts.primaryOf(hashBytes([]byte(email)))
}
func (s *Store) primaryOfMerchant(id int64) int { return s.orders.primaryOf(hashID(id)) }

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

func (s *Store) write(ctx context.Context, primary int, sql string, args ...any) error {
	conn, err := s.acquire(ctx, s.writes[primary])
	if err != nil {
		return err
	}
	defer conn.Release()
	tag, err := conn.Exec(context.Background(), sql, args...)
	// Citus adds a shard's number to the constraint's name, and keeps only the message when an account moves.
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && strings.HasPrefix(e.Message, "duplicate key") {
		if strings.Contains(e.Message, "by_email") {
			return api.Errorf(api.Error_DUPLICATE, "the email is taken")
		}
		return nil // the loader has sent a record twice
	}
	if err == nil && tag.RowsAffected() == 0 {
		return api.Errorf(api.Error_NOT_FOUND, "no such row")
	}
	return err
}

// update runs one of the layout's statements.
func (s *Store) update(ctx context.Context, primary int, sql string, id int64, value string, shardedBy any) error {
	if s.layout.sharded() {
		return s.write(ctx, primary, sql, id, value, shardedBy)
	}
	return s.write(ctx, primary, sql, id, value)
}

func (s *Store) read(ctx context.Context, primary int, into []any, each func(), sql string, args ...any) error {
	conn, err := s.acquire(ctx, s.reads[primary])
	if err != nil {
		return err
	}
	defer conn.Release()
	rows, _ := conn.Query(context.Background(), sql, args...) // the rows carry its error
	_, err = pgx.ForEachRow(rows, into, func() error { each(); return nil })
	return err
}

func (s *Store) PutAccount(ctx context.Context, a quillmart.Account) error {
	return s.write(ctx, s.primaryOfEmail(a.Email), "INSERT INTO accounts VALUES ($1, $2, $3)", a.ID, a.Email, a.Profile)
}

func (s *Store) SignUp(ctx context.Context, a quillmart.Account) error { return s.PutAccount(ctx, a) }

func (s *Store) ChangeEmail(ctx context.Context, a quillmart.Account, to string) error {
	return s.update(ctx, s.primaryOfEmail(a.Email), s.layout.changeEmail, a.ID, to, a.Email)
}

func (s *Store) UpdateAccount(ctx context.Context, a quillmart.Account) error {
	return s.update(ctx, s.primaryOfEmail(a.Email), s.layout.setProfile, a.ID, a.Profile, a.Email)
}

func (s *Store) Login(ctx context.Context, email string) (a quillmart.Account, err error) {
	err = s.read(ctx, s.primaryOfEmail(email), []any{&a.ID, &a.Email, &a.Profile}, func() {},
		"SELECT id, email, profile FROM accounts WHERE email = $1", email)
	return a, err
}

func (s *Store) PutOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.write(ctx, s.primaryOfMerchant(o.Merchant), "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, $6, $7)",
		o.ID, o.Merchant, o.Buyer, o.CreatedAt, o.Total, o.Status(), o.Note)
}

func (s *Store) CloseOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.update(ctx, s.primaryOfMerchant(o.Merchant), s.layout.setStatus, o.ID, "closed", o.Merchant)
}

func (s *Store) Annotate(ctx context.Context, o quillmart.Order) error {
	return s.update(ctx, s.primaryOfMerchant(o.Merchant), s.layout.setNote, o.ID, o.Note, o.Merchant)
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
	return s.read(ctx, s.primaryOfMerchant(merchant), []any{&o.ID, &o.Buyer, &o.CreatedAt, &o.Total}, func() { visit(o) }, sql, args...)
}

func (s *Store) EachAccount(ctx context.Context, visit func(quillmart.Account)) error {
	var a quillmart.Account
	return s.read(ctx, 0, []any{&a.ID, &a.Email}, func() { visit(a) }, "SELECT id, email FROM accounts")
}

func (s *Store) EachOrder(ctx context.Context, visit func(quillmart.Order)) error {
	var o quillmart.Order
	return s.read(ctx, 0, []any{&o.ID, &o.Merchant, &o.Open}, func() { visit(o) }, "SELECT id, merchant_id, status = 'open' FROM orders")
}
