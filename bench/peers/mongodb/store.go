package mongodb

import (
	"cmp"
	"context"
	"math"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// MongoDB's indexes are local to a shard, so each collection is sharded by what it is looked up by: accounts by their
// email, and orders by their merchant. Both lookups then go to one shard, and the email can be unique. A change of
// email may move the account, in a transaction that the router runs. A call that knows only an id asks every shard.

type account struct {
	ID      int64  `bson:"_id"`
	Email   string `bson:"email"`
	Profile string `bson:"profile"`
}

type order struct {
	ID        int64  `bson:"_id"`
	Merchant  int64  `bson:"merchant_id"`
	Buyer     int64  `bson:"buyer_id"`
	CreatedAt int64  `bson:"created_at"`
	Total     int64  `bson:"total"`
	Status    string `bson:"status"`
	Note      string `bson:"note"`
}

func orderOf(o quillmart.Order) order {
	return order{o.ID, o.Merchant, o.Buyer, o.CreatedAt, o.Total, o.Status(), o.Note}
}

// listed are the fields of a page's rows. An index has them all, so that a page reads no documents.
var listed = ascending("merchant_id", "status", "created_at", "_id", "buyer_id", "total")

func ascending(fields ...string) (keys bson.D) {
	for _, field := range fields {
		keys = append(keys, bson.E{Key: field, Value: 1})
	}
	return keys
}

// Store reads from the primaries. Lookups have connections of their own, so that none waits behind a commit.
type Store struct {
	reads, writes *mongo.Database
	timeout       time.Duration
}

func connect(ctx context.Context, routers []string, cfg Config, timeout time.Duration) (*Store, error) {
	s := &Store{timeout: timeout}
	for _, database := range []**mongo.Database{&s.reads, &s.writes} {
		client, err := mongo.Connect(options.Client().SetHosts(routers).
			SetMinPoolSize(uint64(cfg.Connections)).SetMaxPoolSize(uint64(cfg.Connections)).
			SetWriteConcern(writeconcern.Majority()).SetReadConcern(readconcern.Majority()))
		if err != nil {
			return nil, err
		}
		*database = client.Database("shop")
	}
	byEmail := mongo.IndexModel{Keys: ascending("email"), Options: options.Index().SetUnique(true)}
	if err := s.shard(ctx, quillmart.Accounts, "email", byEmail); err != nil {
		return nil, err
	}
	open := options.Index().SetPartialFilterExpression(bson.M{"status": quillmart.Open})
	return s, s.shard(ctx, quillmart.Orders, "merchant_id", mongo.IndexModel{Keys: listed, Options: open})
}

func (s *Store) shard(ctx context.Context, collection, field string, index mongo.IndexModel) error {
	command := bson.D{{Key: "shardCollection", Value: "shop." + collection}, {Key: "key", Value: bson.M{field: "hashed"}}}
	if err := s.writes.Client().Database("admin").RunCommand(ctx, command).Err(); err != nil {
		return err
	}
	_, err := s.writes.Collection(collection).Indexes().CreateOne(ctx, index)
	return err
}

func (s *Store) insert(ctx context.Context, collection string, document any) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	_, err := s.writes.Collection(collection).InsertOne(ctx, document)
	return translate(err)
}

func (s *Store) set(ctx context.Context, collection string, filter bson.M, field, value string) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	result, err := s.writes.Collection(collection).UpdateOne(ctx, filter, bson.M{"$set": bson.M{field: value}})
	if err == nil && result.MatchedCount == 0 {
		return api.Errorf(api.Error_NOT_FOUND, "no such document")
	}
	return translate(err)
}

func translate(err error) error {
	if mongo.IsDuplicateKeyError(err) {
		return api.Errorf(api.Error_DUPLICATE, "%v", err)
	}
	return err
}

// unlessSentTwice is for the loader, whose records are all different, and which repeats a write that timed out.
func unlessSentTwice(err error) error {
	if quillmart.Code(err) == api.Error_DUPLICATE {
		return nil
	}
	return err
}

func find[Document any](
	ctx context.Context, from *mongo.Collection, filter bson.M, how *options.FindOptionsBuilder, visit func(Document),
) error {
	cursor, err := from.Find(ctx, filter, how)
	if err != nil {
		return err
	}
	for err == nil && cursor.Next(ctx) {
		var document Document
		if err = cursor.Decode(&document); err == nil {
			visit(document)
		}
	}
	return cmp.Or(err, cursor.Err(), cursor.Close(ctx))
}

func (s *Store) PutAccount(ctx context.Context, a quillmart.Account) error {
	return unlessSentTwice(s.SignUp(ctx, a))
}

func (s *Store) SignUp(ctx context.Context, a quillmart.Account) error {
	return s.insert(ctx, quillmart.Accounts, account(a))
}

func (s *Store) ChangeEmail(ctx context.Context, a quillmart.Account, to string) error {
	return s.set(ctx, quillmart.Accounts, bson.M{"_id": a.ID, "email": a.Email}, "email", to)
}

func (s *Store) UpdateAccount(ctx context.Context, a quillmart.Account) error {
	return s.set(ctx, quillmart.Accounts, bson.M{"_id": a.ID}, "profile", a.Profile)
}

func (s *Store) Login(ctx context.Context, email string) (found quillmart.Account, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	err = find(ctx, s.reads.Collection(quillmart.Accounts), bson.M{"email": email}, options.Find().SetLimit(1),
		func(a account) { found = quillmart.Account(a) })
	return found, err
}

func (s *Store) PutOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", unlessSentTwice(s.insert(ctx, quillmart.Orders, orderOf(o)))
}

func (s *Store) CloseOrder(ctx context.Context, o quillmart.Order) (string, error) {
	return "", s.set(ctx, quillmart.Orders, bson.M{"_id": o.ID, "merchant_id": o.Merchant}, "status", quillmart.Closed)
}

func (s *Store) Annotate(ctx context.Context, o quillmart.Order) error {
	return s.set(ctx, quillmart.Orders, bson.M{"_id": o.ID, "merchant_id": o.Merchant}, "note", o.Note)
}

func (s *Store) List(ctx context.Context, q quillmart.Query, page *quillmart.Page) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	page.Rows, page.Lag = page.Rows[:0], 0
	filter := bson.M{"merchant_id": q.Merchant, "status": quillmart.Open, "created_at": bson.M{"$lte": cmp.Or(q.Until, math.MaxInt64)}}
	newest := options.Find().SetSort(bson.M{"created_at": -1}).SetLimit(quillmart.PageRows)
	return s.orders(ctx, filter, newest, func(o quillmart.Order) { page.Rows = append(page.Rows, o) })
}

func (s *Store) EachListed(ctx context.Context, merchant int64, visit func(quillmart.Order)) error {
	return s.orders(ctx, bson.M{"merchant_id": merchant, "status": quillmart.Open}, options.Find().SetSort(ascending("created_at")), visit)
}

func (s *Store) EachOrder(ctx context.Context, visit func(quillmart.Order)) error {
	return s.orders(ctx, bson.M{}, options.Find(), visit)
}

func (s *Store) orders(ctx context.Context, filter bson.M, how *options.FindOptionsBuilder, visit func(quillmart.Order)) error {
	return find(ctx, s.reads.Collection(quillmart.Orders), filter, how.SetProjection(listed), func(o order) {
		visit(quillmart.Order{ID: o.ID, Merchant: o.Merchant, Buyer: o.Buyer, Open: o.Status == quillmart.Open, CreatedAt: o.CreatedAt, Total: o.Total})
	})
}

func (s *Store) EachAccount(ctx context.Context, visit func(quillmart.Account)) error {
	return find(ctx, s.reads.Collection(quillmart.Accounts), bson.M{}, options.Find(), func(a account) { visit(quillmart.Account(a)) })
}
