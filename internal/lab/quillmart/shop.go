package quillmart

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// PageRows is how many orders a merchant sees at once.
	PageRows = 50
	// AnyMerchant asks for all open orders, from the index by status.
	AnyMerchant = 0
	// UnknownLag is the lag of a page that promises nothing about what it lacks.
	UnknownLag time.Duration = -1
)

// Query asks for the newest open orders of a merchant.
type Query struct {
	Merchant int64
	// Until, unless 0, leaves out orders created later.
	Until int64
	// Token, unless empty, names a write that the page must reflect.
	Token string
}

// Page answers a Query, newest first. Its rows have what the index holds.
type Page struct {
	Rows []Order
	Lag  time.Duration
}

// Cluster is what a Shop needs of a Ledgerline client.
type Cluster interface {
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Query(context.Context, *api.QueryRequest) (*api.QueryReply, error)
	Alter(context.Context, *api.AlterRequest) (*api.AlterReply, error)
	IndexStatus(context.Context, *api.IndexName) (*api.IndexStatusReply, error)
}

// Shop is Quillmart's application, written for Ledgerline.
type Shop struct {
	// UUIDs is that of the shop's Size.
	UUIDs   bool
	Cluster Cluster
	// Opened, unless zero, is a time whose writes EachListed must see. It reads a page again that may be older.
	Opened time.Time
}

// PutAccount writes an account. It fails with DUPLICATE if another has the email.
func (s Shop) PutAccount(ctx context.Context, a Account) error {
	m := takeScratch()
	defer m.release()
	m.write = api.WriteRequest{Table: Accounts, Fields: a.appendTo(m.fields)}
	_, err := s.Cluster.Write(ctx, &m.write)
	return err
}

// SignUp is PutAccount: Ledgerline has no cheaper way for data that is known to be unique.
func (s Shop) SignUp(ctx context.Context, a Account) error { return s.PutAccount(ctx, a) }

// ChangeEmail gives an account another email. It fails with DUPLICATE if that is taken.
func (s Shop) ChangeEmail(ctx context.Context, a Account, to string) error {
	_, err := s.update(ctx, Accounts, a.ID, false, "email", to)
	return err
}

// UpdateAccount stores an account's profile, which no index uses.
func (s Shop) UpdateAccount(ctx context.Context, a Account) error {
	_, err := s.update(ctx, Accounts, a.ID, false, "profile", a.Profile)
	return err
}

// Login returns the account that has an email, or one with id 0.
func (s Shop) Login(ctx context.Context, email string) (Account, error) {
	m := takeScratch()
	defer m.release()
	m.query = api.QueryRequest{Table: Accounts, Index: ByEmail, Match: withText(m.key, "email", email)}
	reply, err := s.Cluster.Query(ctx, &m.query)
	if err != nil || len(reply.Records) == 0 {
		return Account{}, err
	}
	return parseAccount(reply.Records[0]), nil
}

// PutOrder writes an order.
func (s Shop) PutOrder(ctx context.Context, o Order) (token string, err error) {
	m := takeScratch()
	defer m.release()
	m.write = api.WriteRequest{Table: Orders, Fields: o.appendTo(m.fields)}
	reply, err := s.Cluster.Write(ctx, &m.write)
	return reply.GetToken(), err
}

// CloseOrder closes an order.
func (s Shop) CloseOrder(ctx context.Context, o Order) (token string, err error) {
	return s.update(ctx, Orders, o.ID, o.UUID, "status", Closed)
}

// Annotate stores an order's note, which no index uses.
func (s Shop) Annotate(ctx context.Context, o Order) error {
	_, err := s.update(ctx, Orders, o.ID, o.UUID, "note", o.Note)
	return err
}

func (s Shop) update(ctx context.Context, table string, id int64, uuid bool, field, text string) (token string, err error) {
	m := takeScratch()
	defer m.release()
	m.write = api.WriteRequest{
		Table: table, Op: api.WriteRequest_UPDATE,
		Key: withKey(m.key, id, uuid), Fields: withText(m.fields, field, text),
	}
	reply, err := s.Cluster.Write(ctx, &m.write)
	return reply.GetToken(), err
}

// List fills in a page, and reuses its rows.
func (s Shop) List(ctx context.Context, q Query, page *Page) error {
	m := takeScratch()
	defer m.release()
	req := m.openOrders(q.Merchant)
	req.Descending, req.Limit = true, PageRows
	if q.Until != 0 {
		req.Upper = &api.Bound{Fields: intDoc("created_at", q.Until)}
	}
	if q.Token != "" {
		req.Tokens = []string{q.Token}
	}
	reply, err := s.Cluster.Query(ctx, req)
	if err != nil {
		return err
	}
	page.Rows, page.Lag = page.Rows[:0], UnknownLag
	for _, doc := range reply.Records {
		page.Rows = append(page.Rows, parseOrder(doc))
	}
	if reply.LagMs != nil {
		page.Lag = time.Duration(*reply.LagMs) * time.Millisecond
	}
	return nil
}

func openOrders(merchant int64) *api.QueryRequest { return new(scratch).openOrders(merchant) }

func (m *scratch) openOrders(merchant int64) *api.QueryRequest {
	m.query = api.QueryRequest{Table: Orders}
	if merchant == AnyMerchant {
		m.query.Index, m.query.Match = ByStatus, statusDoc(Open)
	} else {
		m.query.Index, m.query.Match = OpenByMerchant, m.key.With("merchant_id", record.Int(merchant))
	}
	return &m.query
}
