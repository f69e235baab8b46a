package dynamo

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/tablesize"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

const createOrders = `{"TableName":"orders","BillingMode":"PAY_PER_REQUEST","Tags":[{"Key":"ledgerline:unique","Value":"global"}],
"AttributeDefinitions":[{"AttributeName":"pk","AttributeType":"S"},{"AttributeName":"sk","AttributeType":"N"},{"AttributeName":"tag","AttributeType":"S"}],
"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"},{"AttributeName":"sk","KeyType":"RANGE"}],
"LocalSecondaryIndexes":[{"IndexName":"local","KeySchema":[{"AttributeName":"pk","KeyType":"HASH"},{"AttributeName":"tag","KeyType":"RANGE"}],"Projection":{"ProjectionType":"ALL"}}],
"GlobalSecondaryIndexes":[{"IndexName":"global","KeySchema":[{"AttributeName":"tag","KeyType":"HASH"}],"Projection":{"ProjectionType":"KEYS_ONLY"}}]}`

// fake has one table, whose every key has the same record. It makes the checks that a shard would.
type fake struct {
	table *api.Table
	item  record.Doc
	// failures has, by sort key, what a write or a get fails with.
	failures map[int64]api.Error_Code
}

func newFake(t testing.TB) *fake {
	var r createTableRequest
	if err := json.Unmarshal([]byte(createOrders), &r); err != nil {
		t.Fatal(err)
	}
	c, err := r.table(0, version.Format5)
	if err = first(err, schema.CheckTable(c)); err != nil {
		t.Fatal(err)
	}
	index := func(x *api.CreateIndex) []*api.Index {
		return []*api.Index{{Name: x.Name.Index, Definition: x.Definition, State: api.Index_READY}}
	}
	item, _ := record.FromJSON([]byte(`{"pk":"a","sk":1,"tag":"t","l":[1,{"x":2}]}`))
	return &fake{item: item, table: &api.Table{
		Name: c.Name, Key: c.Key, PartitionFields: c.PartitionFields, Types: c.Types, Labels: c.Labels, LocalIndexes: index(c.Indexes[0]), Indexes: index(c.Indexes[1]),
		Ranges: []*api.Range{{Shard: 2}},
	}}
}

func (f *fake) failure(key record.Doc) *api.Error {
	v, _ := key.Get("sk")
	if n, _ := v.Int(); f.failures[n] != 0 {
		return api.Errorf(f.failures[n], "it failed")
	}
	return nil
}

func (f *fake) Write(_ context.Context, w *api.WriteRequest) (*api.WriteReply, error) {
	_, err := schema.WriteKey(f.table, w)
	return &api.WriteReply{Old: f.item, Record: f.item}, err
}

func (f *fake) Get(_ context.Context, get *api.GetRequest) (*api.GetReply, error) {
	_, err := schema.ExactKey(f.table, get.Key)
	return &api.GetReply{Record: f.item}, err
}

func (f *fake) BatchWrite(_ context.Context, batch *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	reply := &api.BatchWriteReply{}
	for _, w := range batch.Writes {
		reply.Results = append(reply.Results, &api.WriteResult{Error: f.failure(append(w.Key, w.Fields...))})
	}
	return reply, nil
}

func (f *fake) BatchGet(_ context.Context, batch *api.BatchGetRequest) (*api.BatchGetReply, error) {
	reply := &api.BatchGetReply{}
	for _, get := range batch.Gets {
		result := &api.GetResult{Error: f.failure(get.Key)}
		if result.Error == nil {
			result.Reply = &api.GetReply{Record: get.Key}
		}
		reply.Results = append(reply.Results, result)
	}
	return reply, nil
}

func (f *fake) tables(string) (*api.Table, *api.Error) { return f.table, nil }

func (f *fake) Transact(_ context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	if _, refusal := schema.PlaceWrites(f.tables, req); refusal != nil {
		return nil, refusal
	}
	reply := &api.TransactReply{}
	for i, w := range req.Writes {
		if refusal := f.failure(append(w.Key, w.Fields...)); refusal != nil {
			return nil, refusal.OfPart(i)
		}
		reply.Results = append(reply.Results, &api.WriteReply{})
	}
	return reply, nil
}

func (f *fake) TransactGet(ctx context.Context, req *api.TransactGetRequest) (*api.TransactGetReply, error) {
	if _, refusal := schema.PlaceGets(f.tables, req); refusal != nil {
		return nil, refusal
	}
	reply, err := f.BatchGet(ctx, &api.BatchGetRequest{Gets: req.Gets})
	return &api.TransactGetReply{Results: reply.Results}, err
}

func (f *fake) ConsistentScan(ctx context.Context, q *api.ScanRequest) (*api.ScanReply, error) {
	return f.Scan(ctx, q)
}

func (f *fake) Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error) {
	return &api.ScanReply{Records: [][]byte{f.item}}, nil
}

func (f *fake) Query(_ context.Context, q *api.QueryRequest) (*api.QueryReply, error) {
	order := schema.Primary(f.table)
	if q.Index != "" {
		order = schema.NewIndex(f.table, table{f.table}.index(q.Index).Definition)
	}
	_, err := order.Plan(q)
	return &api.QueryReply{Records: [][]byte{f.item}}, err
}

func (f *fake) Changes(context.Context, *api.ChangesRequest) (*api.ChangesReply, error) {
	return nil, invalid("the table has no feed")
}

func (f *fake) Cut(context.Context, *api.ChangesRequest, int64) (string, error) {
	return "", invalid("the table has no feed")
}

func (f *fake) Alter(context.Context, *api.AlterRequest) (*api.AlterReply, error) { return nil, nil }

func (f *fake) Catalog(context.Context) (*api.Delta, error) {
	return &api.Delta{Tables: []*api.Table{f.table}}, nil
}

func (f *fake) Table(_ context.Context, name string, _ bool) (*api.Table, error) {
	return map[string]*api.Table{f.table.Name: f.table}[name], nil
}

func (f *fake) Size(*api.Table) *tablesize.Size { return &tablesize.Size{Records: 1} }

func (f *fake) Cluster() uint64        { return 1 }
func (f *fake) ClusterTime() time.Time { return time.Now() }

func (f *fake) CatalogVersion() uint64 { return 7 }

func (f *fake) Format() uint32 { return version.Format5 }

func (f *fake) RequestRetention() time.Duration { return 0 }

func (f *fake) call(operation, body string) (status int, reply string) {
	r, w := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
	r.Header.Set(targetHeader, targetPrefix+operation)
	Serve(r.Context(), f, nil, w, r, []byte(body), func() {})
	return w.Code, w.Body.String()
}

func key(sk string) string { return `{"pk":{"S":"a"},"sk":{"N":"` + sk + `"}}` }

func batchOf(sks ...string) string {
	for i, sk := range sks {
		sks[i] = `{"DeleteRequest":{"Key":` + key(sk) + `}}`
	}
	return `{"RequestItems":{"orders":[` + strings.Join(sks, ",") + `]}}`
}

func transactionOf(action string, sks ...string) string {
	for i, sk := range sks {
		sks[i] = `{"` + action + `":{"TableName":"orders","Key":` + key(sk) + `}}`
	}
	return `{"ReturnConsumedCapacity":"TOTAL","TransactItems":[` + strings.Join(sks, ",") + `]}`
}

func deletions(member string, sks ...string) string {
	for i, sk := range sks {
		sks[i] = `{"Statement":"DELETE FROM orders WHERE pk = 'a' AND sk = ` + sk + `"}`
	}
	return `{"` + member + `":[` + strings.Join(sks, ",") + `]}`
}

// Each answer is a part of the reply.
var calls = []struct{ operation, body, answer string }{
	{"CreateTable", createOrders, `"TableStatus":"ACTIVE"`},
	{"CreateTable", strings.Replace(createOrders, `"Value":"global"`, `"Value":"globl"`, 1), "does not have"},
	{"UpdateTable", `{"TableName":"orders","GlobalSecondaryIndexUpdates":[{"Delete":{"IndexName":"local"}}]}`, "ResourceNotFoundException"},
	{"UntagResource", `{"ResourceArn":"arn:aws:dynamodb:a:1:table/orders","TagKeys":["ledgerline:unique"]}`, "cannot change"},
	{"UpdateTimeToLive", `{"TableName":"orders","TimeToLiveSpecification":{"AttributeName":"at","Enabled":false}}`, "already disabled"},
	{"ListTables", `{"Limit":1}`, `{"TableNames":["orders"]}`},
	{"CreateGlobalTable", `{}`, "does not support"},
	{"ExecuteStatement", `{"Statement":"SELECT l[1].x FROM orders WHERE pk = 'a'"}`, `{"Items":[{"x":{"N":"2"}}]}`},
	{"ExecuteStatement", `{"Statement":"SELECT * FROM orders","NextToken":"e30"}`, "ValidationException"},
	{"ExecuteTransaction", deletions("TransactStatements", "1", "4"), "[None, ConditionalCheckFailed]"},
	{"BatchExecuteStatement", deletions("Statements", "5", "2"),
		`"orders"},{"TableName":"orders","Error":{"Code":"ThrottlingError"`},
	{"BatchExecuteStatement", deletions("Statements", "1", "3"), "#InternalServerError"},
	{"BatchExecuteStatement", deletions("Statements", "1", "1"), "contains duplicates"},
	{"TransactWriteItems", `{}`, "must not be null"},
	{"GetItem", `{"TableName":1}`, "SerializationException"},
	{"GetItem", `{"TableName":"orders","AttributesToGet":[` + strings.Repeat(`"",`, maxValues) + `""]}`, "more than 10000"},
	{"GetItem", `{"TableName":"arn:aws:dynamodb:a:1:table/orders","Key":` + key("1") + `,"ProjectionExpression":"l[1].x"}`, `{"Item":{"l":{"L":[{"M":{"x":{"N":"2"}}}]}}}`},
	{"PutItem", `{"TableName":"orders","Item":` + key("1") + `,"Expected":{"a":{"Exists":false}},"ReturnConsumedCapacity":"INDEXES"}`, `"CapacityUnits":3,`},
	{"UpdateItem", `{"TableName":"orders","Key":` + key("1") + `,"AttributeUpdates":{"l":{"Action":"ADD","Value":{"L":[]}}},"ReturnValues":"UPDATED_NEW"}`, `{"Attributes":{"l":`},
	{"UpdateItem", `{"TableName":"orders","Key":` + key("1") + `,"UpdateExpression":"SET tag = :n","ExpressionAttributeValues":{":n":{"N":"1"}}}`, "Type mismatch for Index Key tag"},
	{"Query", `{"TableName":"orders","IndexName":"global","Limit":1,"KeyConditionExpression":"tag = :t","ExpressionAttributeValues":{":t":{"S":"t"},":ledgerline_token":{"S":"x"}}}`,
		`"Items":[{"pk":{"S":"a"},"sk":{"N":"1"},"tag":{"S":"t"}}],"LastEvaluatedKey":{"tag"`},
	{"Query", `{"TableName":"orders","ExclusiveStartKey":` + key("1") + `,"KeyConditionExpression":"pk = :a AND :n < sk","ExpressionAttributeValues":{":a":{"S":"a"},":n":{"N":"1"}}}`, "range key predicate"},
	{"Query", `{"TableName":"orders","ProjectionExpression":"sk","KeyConditions":{"pk":{"ComparisonOperator":"EQ","AttributeValueList":[{"S":"a"}]}}}`, `"Items":[{"sk":{"N":"1"}}]`},
	{"Scan", `{"TableName":"orders","FilterExpression":"` + strings.Repeat("(", 148) + "sk<l" + strings.Repeat(" OR sk<l)", 148) + ` OR sk<l"}`, `{"Count":0,`},
	{"Scan", `{"TableName":"orders","FilterExpression":"sk<l` + strings.Repeat(" OR sk<l", 150) + `"}`, "operator count: 301"},
	{"Scan", `{"TableName":"orders","AttributesToGet":["sk",""]}`, "Empty attribute name"},
	{"TagResource", `{"ResourceArn":"arn:aws:dynamodb:a:1:table/orders","Tags":[{"Key":"a","Value":"b!c"}]}`, "only letters"},
	{"Scan", `{"TableName":"orders","Segment":0,"TotalSegments":2,"ScanFilter":{"gone":{"ComparisonOperator":"NOT_CONTAINS","AttributeValueList":[{"S":"a"}]}}}`, `{"Count":0,"ScannedCount":1,`},

	{"TransactWriteItems", transactionOf("Delete", "1", "6"), `"CapacityUnits":4,"WriteCapacityUnits":4}`},
	{"TransactWriteItems", transactionOf("Delete", "1", "1"), "multiple operations on one item"},
	{"TransactWriteItems", transactionOf("Delete", "1", "2"), "ThrottlingException"},
	{"TransactWriteItems", transactionOf("Delete", "1", "3"), "InternalServerError"},
	{"TransactWriteItems", transactionOf("Delete", "1", "4"), `:[{"Code":"None"},{"Code":"ConditionalCheckFailed",`},
	{"TransactWriteItems", transactionOf("ConditionCheck", "1"), "'conditionExpression' failed"},
	{"TransactWriteItems", transactionOf("Get", "1"), "can only contain one of"},
	{"TransactGetItems", transactionOf("Get", "5", "1"), `{"Responses":[{},{"Item":` + key("1") + `}],`},
	{"TransactGetItems", `{"TransactItems":[{"Get":{"TableName":"orders","Key":{}}}]}`, "reasons [ValidationError]"},

	// What did nothing comes back to be sent again. What is in doubt must not, for the caller's next batch has another id.
	{"BatchWriteItem", batchOf("1", "2", "5"), `{"UnprocessedItems":{"orders":[{"DeleteRequest":{"Key":` + key("2") + `}}]}}`},
	{"BatchWriteItem", batchOf("2"), "ThrottlingException"},
	{"BatchWriteItem", batchOf("1", "2", "4", "3"), "InternalServerError"},
	{"BatchWriteItem", batchOf("1", "4"), `{"UnprocessedItems":{"orders":[{"DeleteRequest":{"Key":` + key("4") + `}}]}}`},
	{"BatchWriteItem", batchOf("2", "4", "5"), "ConditionalCheckFailedException"},
	{"BatchGetItem", `{"RequestItems":{"orders":{"ConsistentRead":true,"Keys":[` + key("1") + `,` + key("2") + `,` + key("5") + `]}}}`,
		`{"Responses":{"orders":[` + key("1") + `]},"UnprocessedKeys":{"orders":{"Keys":[` + key("2") + `],"ConsistentRead":true}}}`},
}

func TestCalls(t *testing.T) {
	f := newFake(t)
	f.failures = map[int64]api.Error_Code{2: api.Error_OVERLOADED, 3: api.Error_OUTCOME_UNKNOWN, 4: api.Error_DUPLICATE, 5: api.Error_NOT_FOUND}
	for _, c := range calls {
		if _, reply := f.call(c.operation, c.body); !strings.Contains(reply, c.answer) {
			t.Errorf("%s %.200s\n got %s\nwant %s", c.operation, c.body, reply, c.answer)
		}
	}
}

func TestATryIsTakenOnlyNearTheTimeOfItsSigning(t *testing.T) {
	for retention, within := range map[time.Duration]time.Duration{0: 2 * time.Minute, time.Hour: 2 * time.Minute, 20 * time.Second: 4 * time.Second} {
		t.Run(retention.String(), func(t *testing.T) { takenOnlyWithin(t, retention, within) })
	}
}

func takenOnlyWithin(t *testing.T, retention, within time.Duration) {
	signed := time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	try := func(attempt string, late time.Duration) (id []byte, refusal string) {
		id, err := stamp(&http.Request{Header: http.Header{
			"Amz-Sdk-Invocation-Id": {"3f2b8c1e-9d4a-4f6b-8a57-0c1d2e3f4a5b"}, "Amz-Sdk-Request": {"attempt=" + attempt}, "X-Amz-Date": {"20300131T120000Z"},
		}}, signed.Add(late), retention)
		if err != nil {
			return nil, translate(err).name
		}
		return id, ""
	}
	early, _ := try("1", -within)
	late, _ := try("2", within-1)
	if _, err := schema.ParseRequestID(late); err != nil || string(early) != string(late) {
		t.Errorf("two tries have the ids %x and %x: %v", early, late, err)
	}
	for _, off := range []time.Duration{-within - 1, within + 1, time.Hour} {
		for attempt, want := range map[string]string{"1": "InvalidSignatureException", "2": "InternalServerError"} {
			if _, got := try(attempt, off); got != want {
				t.Errorf("try %s, %v after its signing, got %q", attempt, off, got)
			}
		}
	}
}

func FuzzCall(f *testing.F) {
	for _, c := range calls {
		f.Add(c.operation, c.body[:min(len(c.body), 1000)])
	}
	backend := newFake(f)
	f.Fuzz(func(t *testing.T, operation, body string) {
		if status, reply := backend.call(operation, body); status >= http.StatusInternalServerError || !jsontext.Value(reply).IsValid() {
			t.Fatalf("%s %s got %d %s", operation, body, status, reply)
		}
	})
}

func TestAnIndexThatIgnoresCaseTakesAStartingKeyInAnyCase(t *testing.T) {
	f := newFake(t)
	f.table.Indexes[0].Definition.CaseInsensitive = true
	for tag, want := range map[string]int{"T": http.StatusOK, "u": http.StatusBadRequest} {
		status, reply := f.call("Query", `{"TableName":"orders","IndexName":"global","KeyConditionExpression":"tag=:t",
			"ExpressionAttributeValues":{":t":{"S":"t"}},
			"ExclusiveStartKey":{"pk":{"S":"a"},"sk":{"N":"1"},"tag":{"S":"`+tag+`"}}}`)
		if status != want {
			t.Errorf("after %q: got %d %s", tag, status, reply)
		}
	}
}

func (f *fake) WriteThen(ctx context.Context, req *api.WriteRequest, then func(*api.WriteReply, error)) {
	then(f.Write(ctx, req))
}

func (f *fake) GetThen(ctx context.Context, req *api.GetRequest, then func(*api.GetReply, error)) {
	then(f.Get(ctx, req))
}

func (f *fake) QueryThen(ctx context.Context, req *api.QueryRequest, then func(*api.QueryReply, error)) {
	then(f.Query(ctx, req))
}
