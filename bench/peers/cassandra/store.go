package cassandra

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Cassandra reports no lag, so its pages may lack as much as a healthy Ledgerline's.
const allowedLag = 2 * time.Second

const tuning = " compression = {'enabled': false} AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'L10'}"

// A view's key may have one column that its table's key lacks. That is status, so
// merchant_id and created_at join the table's key, and a writer must know them.
var schema = []string{
	"CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
	"CREATE TABLE shop.accounts (id bigint PRIMARY KEY, email text, profile text) WITH" + tuning,
	"CREATE TABLE shop.emails (email text PRIMARY KEY, id bigint) WITH" + tuning,
	`CREATE TABLE shop.orders (id bigint, merchant_id bigint, created_at bigint, buyer_id bigint, total bigint,
		status text, note text, PRIMARY KEY (id, merchant_id, created_at)) WITH` + tuning,
	`CREATE MATERIALIZED VIEW shop.by_merchant AS SELECT merchant_id, status, created_at, id, buyer_id, total FROM shop.orders
		WHERE merchant_id IS NOT NULL AND status IS NOT NULL AND created_at IS NOT NULL AND id IS NOT NULL
		PRIMARY KEY ((merchant_id, status), created_at, id) WITH CLUSTERING ORDER BY (created_at DESC, id DESC) AND` + tuning,
}

const (
	putEmail   = "INSERT INTO shop.emails (email, id) VALUES (?, ?)"
	putAccount = "INSERT INTO shop.accounts (id, email, profile) VALUES (?, ?, ?)"
	orderKey   = " WHERE id = ? AND merchant_id = ? AND created_at = ?"
	openOrders = "SELECT id, buyer_id, created_at, total FROM shop.by_merchant WHERE merchant_id = ? AND status = 'open'"
)

// Store sends each request straight to a replica of its key.
type Store struct{ session *gocql.Session }

func connect(ctx context.Context, addresses []string, timeout time.Duration) (*Store, error) {
	open := func(keyspace string, timeout time.Duration) (*gocql.Session, error) {
		c := gocql.NewCluster(addresses...)
		c.Keyspace, c.Consistency, c.Timeout, c.NumConns = keyspace, gocql.Quorum, timeout, 4
		c.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(gocql.RoundRobinHostPolicy(), gocql.ShuffleReplicas())
		c.WriteCoalesceWaitTime = 0 // its timer would add up to a millisecond
		return c.CreateSession()
	}
	admin, err := open("", time.Minute)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	for _, statement := range schema {
		if err := admin.Query(statement).ExecContext(ctx); err != nil {
			return nil, err
		}
	}
	session, err := open("shop", timeout)
	return &Store{session}, err
}

func (s *Store) write(ctx context.Context, cql string, args ...any) error {
	return s.session.Query(cql, args...).ExecContext(ctx)
}

func (s *Store) read(ctx context.Context, into []any, each func(), cql string, args ...any) error {
	rows := s.session.Query(cql, args...).IterContext(ctx)
	for rows.Scan(into...) {
		each()
	}
	return rows.Close()
}

func (s *Store) claim(ctx context.Context, email string, id int64) error {
	won, err := s.session.Query(putEmail+" IF NOT EXISTS", email, id).MapScanCASContext(ctx, map[string]any{})
	if err == nil && !won {
		return api.Errorf(api.Error_DUPLICATE, "the email is taken")
	}
	return err
}

func (s *Store) PutAccount(ctx context.Context, a quillmart.Account) error {
	return errors.Join(s.write(ctx, putEmail, a.Email, a.ID), s.write(ctx, putAccount, a.ID, a.Email, a.Profile))
}

func (s *Store) SignUp(ctx context.Context, a quillmart.Account) error {
	if err := s.claim(ctx, a.Email, a.ID); err != nil {
		return err
	}
	return s.write(ctx, putAccount, a.ID, a.Email, a.Profile)
}

// ChangeEmail does not wait for the old email's release, which ends by its timeout at the latest.
func (s *Store) ChangeEmail(ctx context.Context, a quillmart.Account, to string) error {
	err := s.claim(ctx, to, a.ID)
	if err == nil {
		err = s.write(ctx, "UPDATE shop.accounts SET email = ? WHERE id = ?", to, a.ID)
	}
	if err == nil {
		go s.write(ctx, "DELETE FROM shop.emails WHERE email = ? IF id = ?", a.Email, a.ID)
	}
	return err
}

func (s *Store) UpdateAccount(ctx context.Context, a quillmart.Account) error {
	return s.write(ctx, "UPDATE shop.accounts SET profile = ? WHERE id = ?", a.Profile, a.ID)
}

func (s *Store) Login(ctx context.Context, email string) (a quillmart.Account, err error) {
	err = s.read(ctx, []any{&a.ID}, func() {}, "SELECT id FROM shop.emails WHERE email = ?", email)
	if err == nil && a.ID != 0 {
		err = s.read(ctx, []any{&a.Email, &a.Profile}, func() {}, "SELECT email, profile FROM shop.accounts WHERE id = ?", a.ID)
	}
	if a.Email != email { // claimed and not yet used, or not yet released
		a = quillmart.Account{}
	}
	return a, err
}

func (s *Store) PutOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.write(ctx, "INSERT INTO shop.orders (id, merchant_id, created_at, buyer_id, total, status, note) VALUES (?, ?, ?, ?, ?, ?, ?)",
		o.ID, o.Merchant, o.CreatedAt, o.Buyer, o.Total, o.Status(), o.Note)
}

func (s *Store) CloseOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.write(ctx, "UPDATE shop.orders SET status = 'closed'"+orderKey, o.ID, o.Merchant, o.CreatedAt)
}

func (s *Store) Annotate(ctx context.Context, o quillmart.Order) error {
	return s.write(ctx, "UPDATE shop.orders SET note = ?"+orderKey, o.Note, o.ID, o.Merchant, o.CreatedAt)
}

func (s *Store) List(ctx context.Context, q quillmart.Query, page *quillmart.Page) error {
	page.Rows, page.Lag = page.Rows[:0], allowedLag
	return s.list(ctx, q.Merchant, func(o quillmart.Order) { page.Rows = append(page.Rows, o) },
		openOrders+" AND created_at <= ? LIMIT 50", q.Merchant, cmp.Or(q.Until, math.MaxInt64))
}

func (s *Store) EachListed(ctx context.Context, merchant int64, visit func(quillmart.Order)) error {
	return s.list(ctx, merchant, visit, openOrders+" ORDER BY created_at ASC", merchant)
}

func (s *Store) list(ctx context.Context, merchant int64, visit func(quillmart.Order), cql string, args ...any) error {
	o := quillmart.Order{Merchant: merchant, Open: true}
	return s.read(ctx, []any{&o.ID, &o.Buyer, &o.CreatedAt, &o.Total}, func() { visit(o) }, cql, args...)
}

func (s *Store) EachAccount(ctx context.Context, visit func(quillmart.Account)) error {
	var a quillmart.Account
	return s.read(ctx, []any{&a.ID, &a.Email}, func() { visit(a) }, "SELECT id, email FROM shop.accounts")
}

func (s *Store) EachOrder(ctx context.Context, visit func(quillmart.Order)) error {
	var o quillmart.Order
	var status string
	each := func() {
		o.Open = status == quillmart.Open
		visit(o)
	}
	return s.read(ctx, []any{&o.ID, &o.Merchant, &status}, each, "SELECT id, merchant_id, status FROM shop.orders")
}
