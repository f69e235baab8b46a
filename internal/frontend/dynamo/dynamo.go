// Package dynamo serves DynamoDB's protocol, so that AWS's SDKs and tools work unchanged. docs/dynamodb.md is its guide.
//
// It only translates. A request is checked as DynamoDB would check it, and becomes calls of the Backend, which routes and
// retries. Whatever depends on a stored record is decided by the shard, in the same step as the write. What it
// cannot do as DynamoDB documents it, it refuses.
//
//	dynamo.go    a call, from its body to its reply
//	errors.go    our errors in DynamoDB's words
//	request.go   decoding, and the checks that need no table
//	table.go     a table as DynamoDB sees it, and the checks of keys
//	items.go     GetItem, PutItem, UpdateItem and DeleteItem
//	retries.go   how a write that is sent again takes effect once
//	batches.go   BatchGetItem and BatchWriteItem
//	transact.go  TransactWriteItems and TransactGetItems
//	pages.go     Query and Scan
//	keyrange.go  key conditions
//	legacy.go    the parameters from before expressions
//	capacity.go  what DynamoDB would have charged
//	create.go    CreateTable
//	tables.go    the other calls on tables
//	alter.go     how a change reaches the table that was checked, and no other
//	describe.go  descriptions of tables, with counts.go
//	tags.go      tags, and time to live
//	reply.go     lists and tokens in replies
//	streams.go   reading streams, which streamspec.go switches on and off
//	statement.go PartiQL's ExecuteStatement, with select.go; statements.go has its batches and transactions
package dynamo

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/tablesize"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/sys/deadline"
	"github.com/ledgerline/ledgerline/internal/sys/task"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// Service is the name under which requests are signed.
	Service = "dynamodb"
	// MaxBodyBytes is DynamoDB's own limit.
	MaxBodyBytes = 16 << 20

	targetHeader = "X-Amz-Target"
	targetPrefix = "DynamoDB_20120810."
	tokenHeader  = "Ledgerline-Token"
	lagHeader    = "Ledgerline-Lag-Ms"

	// Some SDKs give up on a reply after a minute.
	dataTimeout, alterTimeout = 5 * time.Second, 50 * time.Second
	usualReplyBytes           = 16 << 10
)

// Backend carries out requests, and checks the caller's rights. Its errors are *api.Error.
type Backend interface {
	stream.Feed
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	Get(context.Context, *api.GetRequest) (*api.GetReply, error)
	// These three give their answer to a function. For a call that is on a loop, they do so in a later step of its task.
	WriteThen(context.Context, *api.WriteRequest, func(*api.WriteReply, error))
	GetThen(context.Context, *api.GetRequest, func(*api.GetReply, error))
	QueryThen(context.Context, *api.QueryRequest, func(*api.QueryReply, error))

	// BatchWrite cuts no result, since this protocol has no way to say so.
	BatchWrite(context.Context, *api.BatchWriteRequest) (*api.BatchWriteReply, error)
	BatchGet(context.Context, *api.BatchGetRequest) (*api.BatchGetReply, error)
	Transact(context.Context, *api.TransactRequest) (*api.TransactReply, error)
	TransactGet(context.Context, *api.TransactGetRequest) (*api.TransactGetReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	// ConsistentScan is the Scan of an index that reflects every write which was acknowledged before the call.
	ConsistentScan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Query(context.Context, *api.QueryRequest) (*api.QueryReply, error)
	Alter(context.Context, *api.AlterRequest) (*api.AlterReply, error)
	// Catalog returns the catalog as it is now, or else an error and the last copy.
	Catalog(context.Context) (*api.Delta, error)
	// Table returns a table from the node's copy of the catalog, or nil. With fresh, that first gets every earlier change.
	Table(ctx context.Context, name string, fresh bool) (*api.Table, error)
	// Size returns how large a table that Table has returned lately was, or nil if that is unknown.
	Size(*api.Table) *tablesize.Size
	Cluster() uint64
	// CatalogVersion is that of the copy which Table reads.
	CatalogVersion() uint64
	// Format is the data format that the cluster is at, by that copy.
	Format() uint32
	ClusterTime() time.Time
	// RequestRetention is how long shards keep the results of writes, or 0 for the default.
	RequestRetention() time.Duration
}

type operation struct {
	serve   func(*call) error
	timeout time.Duration
	writes  bool
}

var operations = map[string]operation{
	"GetItem":        {decoded((*call).getItem), dataTimeout, false},
	"PutItem":        {decoded(written[*putItemRequest]), dataTimeout, true},
	"UpdateItem":     {decoded(written[*updateItemRequest]), dataTimeout, true},
	"DeleteItem":     {decoded(written[*deleteItemRequest]), dataTimeout, true},
	"BatchGetItem":   {decoded((*call).batchGetItem), dataTimeout, false},
	"BatchWriteItem": {decoded((*call).batchWriteItem), dataTimeout, true},
	"Query":          {decoded((*call).query), dataTimeout, false},
	"Scan":           {decoded((*call).scan), dataTimeout, false},

	"TransactWriteItems": {reworded((*call).transactWriteItems), dataTimeout, true},
	"TransactGetItems":   {decoded((*call).transactGetItems), dataTimeout, false},

	"ExecuteStatement":      {decoded((*call).executeStatement), dataTimeout, true},
	"BatchExecuteStatement": {decoded((*call).batchExecuteStatement), dataTimeout, true},
	"ExecuteTransaction":    {reworded((*call).executeTransaction), dataTimeout, true},

	streamsPrefix + "ListStreams":      {decoded((*call).listStreams), dataTimeout, false},
	streamsPrefix + "DescribeStream":   {decoded((*call).describeStream), dataTimeout, false},
	streamsPrefix + "GetShardIterator": {decoded((*call).getShardIterator), dataTimeout, false},
	streamsPrefix + "GetRecords":       {decoded((*call).getRecords), dataTimeout, false},

	"CreateTable":               {decoded((*call).createTable), alterTimeout, false},
	"UpdateTable":               {changing((*call).updateTable), alterTimeout, false},
	"DeleteTable":               {changing((*call).deleteTable), alterTimeout, false},
	"DescribeTable":             {decoded((*call).describeTable), dataTimeout, false},
	"ListTables":                {decoded((*call).listTables), dataTimeout, false},
	"TagResource":               {changing((*call).tagResource), alterTimeout, false},
	"UntagResource":             {changing((*call).untagResource), alterTimeout, false},
	"ListTagsOfResource":        {decoded((*call).listTags), dataTimeout, false},
	"UpdateTimeToLive":          {changing((*call).updateTimeToLive), alterTimeout, false},
	"DescribeTimeToLive":        {decoded((*call).describeTimeToLive), dataTimeout, false},
	"DescribeContinuousBackups": {decoded((*call).describeContinuousBackups), dataTimeout, false},
}

// IsCall reports whether a request is in this protocol.
func IsCall(r *http.Request) bool {
	return r.URL.Path == "/" && r.Method == http.MethodPost && len(r.Header[targetHeader]) > 0
}

// Operation returns the name of a call's operation. One of the streams' service keeps its prefix.
func Operation(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get(targetHeader), targetPrefix)
}

// IsWrite reports whether a call writes records.
func IsWrite(r *http.Request) bool { return operations[Operation(r)].writes }

// IsShort reports whether a call is answered without a wait for the catalog.
func IsShort(r *http.Request) bool { return operations[Operation(r)].timeout == dataTimeout }

// IsQuick reports whether a call waits only by the rules of package task, and so may run on a loop.
func IsQuick(r *http.Request) bool {
	switch Operation(r) {
	case "GetItem", "PutItem", "UpdateItem", "DeleteItem", "Query":
		return true
	}
	return false
}

// call is one request, and its reply in the making.
type call struct {
	ctx     context.Context
	backend Backend
	turns   limits.Turns
	request *http.Request
	body    []byte
	writes  bool
	// requestID is for the call's writes, if it has any.
	requestID []byte
	// token is the call's ClientRequestToken, and tokenCall is as in api.TransactRequest.
	token     string
	tokenCall uint64
	// repeats says that an earlier try may have been made. excused says that a check has been waived for that (retries.go).
	repeats, excused bool
	// subject is the table that the call changes, as it was read. changed says that one of its changes has been made.
	subject *api.Table
	changed bool

	header http.Header
	// lagMs is the greatest that a standby has given any of the call's gets.
	lagMs uint32
	// reply is a JSON object that has not been closed.
	reply []byte
	// overdrawn says that the reply has outgrown its caller's memory, and so lacks some items.
	overdrawn bool
	// failure is the error of an operation's later steps, which may run after it has returned.
	failure error
}

// Serve answers a call whose caller has been let in, and whose body has been read.
// If the call was bad in itself, it then calls penalize, which may wait.
func Serve(
	ctx context.Context, backend Backend, turns limits.Turns, w http.ResponseWriter, r *http.Request, body []byte,
	penalize func(),
) {
	t := task.Of(ctx)
	op, known := operations[Operation(r)]
	if !known || strings.Count(r.Header.Get(targetHeader), ".") != 1 { // A target has exactly one prefix.
		Refuse(w, unknownOperation(r.Header.Get(targetHeader)))
		t.Block(penalize)
		return
	}
	limited := deadline.After(ctx, op.timeout)
	buffer := bufpool.Pool.Get(usualReplyBytes)
	c := &call{ctx: limited, backend: backend, turns: turns, request: r, body: body, writes: op.writes, header: w.Header()}
	c.reply = append((*buffer)[:0], '{')
	var err error
	if op.writes {
		c.requestID, err = stamp(r, backend.ClusterTime(), backend.RequestRetention())
		c.repeats = c.requestID != nil && IsRetry(r)
	}
	if err == nil {
		err = op.serve(c)
	}
	t.Then(func() {
		limited.Cancel()
		bad := c.end(w, first(err, c.failure))
		if bufpool.Pool.Put(buffer); bad {
			t.Block(penalize)
		}
	})
}

// end sends the reply, or else an error. It reports whether the call was bad in itself.
func (c *call) end(w http.ResponseWriter, err error) (bad bool) {
	if err == nil && c.overdrawn {
		err = limits.NoMemory()
	}
	if err != nil {
		refuse(w, c.turns, OfTry(c.request, err))
		name := translate(err).name
		return name == "ValidationException" || name == "SerializationException"
	}
	send(w, http.StatusOK, append(c.reply, '}'))
	return false
}

var contentType = []string{"application/x-amz-json-1.0"}

func send(w http.ResponseWriter, status int, body []byte) {
	header := w.Header()
	header["Content-Type"] = contentType
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	header["X-Amz-Crc32"] = []string{strconv.FormatUint(uint64(crc32.ChecksumIEEE(body)), 10)}
	header["X-Amzn-Requestid"] = []string{strconv.FormatUint(rand.Uint64(), 36)}
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

// member begins a member of the reply's innermost open object.
func (c *call) member(name string) {
	c.reply = append(attribute.AppendString(attribute.Separate(c.reply), name), ':')
}

func (c *call) answerItem(name string, doc record.Doc) {
	c.member(name)
	c.turns.Do(len(doc), func() { c.appendItem(doc) })
}

// appendItem reports whether the caller has room for more. The charge for a record allows for JSON of twice its size,
// but this protocol's can take six times as much.
func (c *call) appendItem(doc record.Doc) bool {
	start := len(c.reply)
	c.reply = attribute.AppendItem(c.reply, doc)
	excess := len(c.reply) - start - (limits.Copies-1)*len(doc)
	return excess <= 0 || len(c.reply) <= usualReplyBytes || limits.ReservationOf(c.ctx).Overdraw(excess)
}

// answerItems is only for reads, since it fails the call if the caller runs out of room. The projection may be nil.
func (c *call) answerItems(name string, docs []record.Doc, projection *expression.Projection) {
	c.member(name)
	c.reply = append(c.reply, '[')
	c.turns.Do(sizeOf(docs), func() {
		for i := 0; i < len(docs) && !c.overdrawn; i++ {
			c.reply = attribute.Separate(c.reply)
			c.overdrawn = !c.appendItem(projection.Apply(docs[i]))
		}
	})
	c.reply = append(c.reply, ']')
}

func sizeOf[Doc ~[]byte](docs []Doc) (size int) {
	for _, doc := range docs {
		size += len(doc)
	}
	return size
}

func (c *call) answerNumber(name string, n int) {
	c.member(name)
	c.reply = strconv.AppendInt(c.reply, int64(n), 10)
}

// answer is for what is not worth writing by hand.
func (c *call) answer(name string, value any) error {
	text, err := json.Marshal(value, json.Deterministic(true))
	c.member(name)
	c.reply = append(c.reply, text...)
	return err
}
