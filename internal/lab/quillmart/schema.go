package quillmart

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// The names of the tables and indexes.
const (
	Accounts       = "accounts"
	Orders         = "orders"
	ByEmail        = "by_email"
	OpenByMerchant = "open_by_merchant"
	ByStatus       = "by_status"
)

const pollInterval = 20 * time.Millisecond

// Layout says how the tables and indexes are sharded and kept.
type Layout struct {
	AccountShards  uint32 `json:"account_shards"`
	OrderShards    uint32 `json:"order_shards"`
	EmailShards    uint32 `json:"email_shards"`
	MerchantShards uint32 `json:"merchant_shards"`
	StatusShards   uint32 `json:"status_shards"`
	// These two go into the definitions of the orders' indexes.
	// They are off by default. See their flags in internal/lab/bench/cluster.go, and journal/indexes/marks-or-checks.md and journal/indexes/hot-values.md.
	CheckOnRead bool `json:"check_on_read"`
	NoSpreading bool `json:"no_spreading"`
}

// FullLayout is Quillmart's own, which benchmarks use at every size.
var FullLayout = Layout{AccountShards: 30, OrderShards: 270, EmailShards: 16, MerchantShards: 64, StatusShards: 32}

// EmailIndex defines the index that logins use.
func (l Layout) EmailIndex() *api.CreateIndex {
	return &api.CreateIndex{
		Name:       &api.IndexName{Table: Accounts, Index: ByEmail},
		Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true, Shards: l.EmailShards},
	}
}

// MerchantIndex defines the index of each merchant's open orders.
func (l Layout) MerchantIndex() *api.CreateIndex {
	index := l.ordersBy(OpenByMerchant, "merchant_id", l.MerchantShards)
	index.Definition.Where = statusDoc(Open)
	index.Definition.Include = []string{"buyer_id", "total"}
	return index
}

// StatusIndex defines an index with two values, one of them very hot.
func (l Layout) StatusIndex() *api.CreateIndex { return l.ordersBy(ByStatus, "status", l.StatusShards) }

// BuyerIndex defines one of any number of alike indexes, which only a new order changes.
func (l Layout) BuyerIndex(number int) *api.CreateIndex {
	return l.ordersBy(fmt.Sprint("by_buyer", number), "buyer_id", l.StatusShards)
}

// ReceiptIndex defines a unique index of the orders, whose values come in no order.
func (l Layout) ReceiptIndex() *api.CreateIndex {
	return &api.CreateIndex{
		Name: &api.IndexName{Table: Orders, Index: "by_receipt"},
		Definition: &api.IndexDefinition{
			Partition: []string{"buyer_id", "created_at"}, Unique: true, Shards: l.StatusShards,
		},
	}
}

func (l Layout) tables() (accounts, orders *api.CreateTable) {
	return &api.CreateTable{Name: Accounts, Key: []string{"id"}, Shards: l.AccountShards},
		&api.CreateTable{Name: Orders, Key: []string{"id"}, Shards: l.OrderShards}
}

func (l Layout) ordersBy(name, field string, shards uint32) *api.CreateIndex {
	return &api.CreateIndex{
		Name: &api.IndexName{Table: Orders, Index: name},
		Definition: &api.IndexDefinition{
			Partition: []string{field}, Sort: []string{"created_at"}, Shards: shards,
			CheckOnRead: l.CheckOnRead, NoSpreading: l.NoSpreading,
		},
	}
}

// Create makes both tables and the indexes by email and by merchant, unless
// they exist, and returns once they are ready.
func (s Shop) Create(ctx context.Context, l Layout) error {
	accounts, orders := l.tables()
	for _, table := range []*api.CreateTable{accounts, orders} {
		if err := s.CreateTable(ctx, table); err != nil {
			return err
		}
	}
	if err := s.Build(ctx, l.EmailIndex()); err != nil {
		return err
	}
	return s.Build(ctx, l.MerchantIndex())
}

// CreateTable makes a table, unless it exists.
func (s Shop) CreateTable(ctx context.Context, table *api.CreateTable) error {
	err := s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}})
	if err != nil {
		return fmt.Errorf("creating table %s: %w", table.Name, err)
	}
	return nil
}

// Build makes an index, unless it exists, and returns once it is ready.
func (s Shop) Build(ctx context.Context, index *api.CreateIndex) error {
	err := s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: index}})
	// Each look asks every shard of the index and its table, so a long build is looked at less often.
	for began := time.Now(); err == nil; time.Sleep(min(pollInterval+time.Since(began)/100, time.Second)) {
		var status *api.IndexStatusReply
		err = Persist(ctx, func() (err error) {
			status, err = s.Cluster.IndexStatus(ctx, index.Name)
			return err
		})
		switch status.GetIndex().GetState() {
		case api.Index_READY:
			return nil
		case api.Index_FAILED:
			err = fmt.Errorf("the build failed: %s", status.Index.Failure)
		}
	}
	return fmt.Errorf("building index %s: %w", index.Name.Index, err)
}

// Drop removes an index, if there is one.
func (s Shop) Drop(ctx context.Context, name *api.IndexName) error {
	err := s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}})
	for ; err == nil; time.Sleep(pollInterval) {
		_, err = s.Cluster.IndexStatus(ctx, name)
	}
	if Code(err) == api.Error_NOT_FOUND {
		return nil
	}
	return fmt.Errorf("dropping index %s: %w", name.Index, err)
}

func (s Shop) alter(ctx context.Context, req *api.AlterRequest) error {
	return Persist(ctx, func() error {
		_, err := s.Cluster.Alter(ctx, req)
		return err
	})
}

// The documents below start with room for what they will hold, so that each costs one allocation.

// Doc returns the account as a record.
func (a Account) Doc() record.Doc {
	return a.appendTo(make(record.Doc, 0, 64+len(a.Email)+len(a.Profile)))
}

func (a Account) appendTo(doc record.Doc) record.Doc {
	return withText(withText(doc.With("id", record.Int(a.ID)), "email", a.Email), "profile", a.Profile)
}

// Doc returns the order as a record.
func (o Order) Doc() record.Doc { return o.appendTo(make(record.Doc, 0, 184+len(o.Note))) }

func (o Order) appendTo(doc record.Doc) record.Doc {
	doc = withKey(doc, o.ID, o.UUID).With("merchant_id", record.Int(o.Merchant)).With("buyer_id", record.Int(o.Buyer))
	doc = withText(doc, "status", o.Status()).With("created_at", record.Int(o.CreatedAt)).With("total", record.Int(o.Total))
	return withText(doc, "note", o.Note)
}

// withKey adds a record's id.
func withKey(doc record.Doc, id int64, uuid bool) record.Doc {
	if uuid {
		return doc.With("id", orderKey(id, true))
	}
	return doc.With("id", record.Int(id))
}

// textTag begins a value that is text.
var textTag = record.Text("")[0]

// withText is doc.With(name, record.Text(text)), but allocates nothing for a short text.
func withText(doc record.Doc, name, text string) record.Doc {
	value := binary.AppendUvarint(append(make([]byte, 0, 256), textTag), uint64(len(text)))
	return doc.With(name, append(value, text...))
}

func intDoc(name string, n int64) record.Doc {
	return make(record.Doc, 0, 32).With(name, record.Int(n))
}

func textDoc(name, text string) record.Doc {
	return make(record.Doc, 0, 16+len(name)+len(text)).With(name, record.Text(text))
}

func statusDoc(status string) record.Doc { return textDoc("status", status) }

// parseAccount leaves out the profile, as parseOrder does the note. No check reads them.
func parseAccount(doc record.Doc) (a Account) {
	for name, value := range doc.All() {
		switch string(name) {
		case "id":
			a.ID, _ = value.Int()
		case "email":
			a.Email, _ = value.Text()
		}
	}
	return a
}

func parseOrder(doc record.Doc) (o Order) {
	for name, value := range doc.All() {
		switch string(name) {
		case "id":
			o.ID, o.UUID = orderID(value)
		case "merchant_id":
			o.Merchant, _ = value.Int()
		case "buyer_id":
			o.Buyer, _ = value.Int()
		case "status":
			o.Open = string(value.Raw()) == Open
		case "created_at":
			o.CreatedAt, _ = value.Int()
		case "total":
			o.Total, _ = value.Int()
		}
	}
	return o
}
