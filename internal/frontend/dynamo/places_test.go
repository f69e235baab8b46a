package dynamo

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

type pageReply struct {
	Items                       []jsontext.Value
	LastEvaluatedKey, NextToken jsontext.Value
}

// pageAfter makes a request, which lacks its closing brace, from where another page ended.
func pageAfter(t *testing.T, backend Backend, operation, request string, last pageReply) (next pageReply) {
	t.Helper()
	if last.LastEvaluatedKey != nil {
		request += `,"ExclusiveStartKey":` + string(last.LastEvaluatedKey)
	} else if last.NextToken != nil {
		request += `,"NextToken":` + string(last.NextToken)
	}
	ctx, cancel := context.WithTimeout(t.Context(), dataTimeout)
	defer cancel()
	w := httptest.NewRecorder()
	Serve(ctx, backend, nil, w, newCall(ctx, operation), []byte(request+"}"), func() {})
	if err := json.Unmarshal(w.Body.Bytes(), &next); err != nil || w.Code != 200 {
		t.Fatalf("%.200s: got %s", request, w.Body)
	}
	return next
}

// placing checks the place of a scan of its global index, as a shard would.
type placing struct{ *fake }

func (p placing) Scan(ctx context.Context, q *api.ScanRequest) (*api.ScanReply, error) {
	if len(q.After) == 0 {
		return p.fake.Scan(ctx, q)
	}
	_, err := schema.NewIndex(p.table, p.table.Indexes[0].Definition).KeyOf(q.After)
	return &api.ScanReply{}, err
}

func TestEveryLastEvaluatedKeyIsTakenAsAStart(t *testing.T) {
	for name, value := range map[string]string{"empty": `""`, "huge": "1e200", "tiny": "1e-200", "long": `"` + strings.Repeat("x", 1100) + `"`, "typed": `"x"`} {
		t.Run(name, func(t *testing.T) {
			backend := placing{newFake(t)}
			backend.item, _ = record.FromJSON([]byte(`{"pk":"a","sk":1,"tag":"t","u":{"v":` + value + `}}`))
			def := backend.table.Indexes[0].Definition
			if def.Sort, def.Unique = []string{"u.v"}, name == "typed"; !def.Unique {
				def.Types = nil
			}
			for operation, request := range map[string]string{
				"Scan": `{"TableName":"orders","IndexName":"global","Limit":1`, "ExecuteStatement": `{"Statement":"SELECT * FROM orders.global","Limit":1`,
			} {
				if second := pageAfter(t, backend, operation, request, pageAfter(t, backend, operation, request, pageReply{})); len(second.Items) > 0 {
					t.Errorf("%s began again", operation)
				}
			}
		})
	}
}

func TestANextTokenGoesByWhatItsParametersMean(t *testing.T) {
	request := func(members string) string {
		return `{"Statement":"SELECT * FROM orders WHERE m <> ?","Limit":1,"Parameters":[{"M":{` + members + `}}]`
	}
	backend := newFake(t)
	page := pageAfter(t, backend, "ExecuteStatement", request(`"a":{"N":"1"},"b":{"N":"2"}`), pageReply{})
	pageAfter(t, backend, "ExecuteStatement", request(`"b":{"N":"2"},"a":{"N":"1"}`), page)
	other := request(`"a":{"N":"2"},"b":{"N":"1"}`) + `,"NextToken":` + string(page.NextToken) + "}"
	if got := replyOf(t, backend, "ExecuteStatement", other); !strings.Contains(got, "Invalid NextToken") {
		t.Errorf("with other parameters: got %s", got)
	}
}

// sparse takes a second for each step of a scan, and has its one item after twenty.
type sparse struct{ *fake }

func (s sparse) Scan(ctx context.Context, q *api.ScanRequest) (*api.ScanReply, error) {
	switch time.Sleep(time.Second); {
	case ctx.Err() != nil || len(q.After) > 0:
		return nil, api.Errorf(api.Error_UNAVAILABLE, "no answer")
	case len(q.Cursor) < 20:
		return &api.ScanReply{Cursor: append([]byte{0}, q.Cursor...)}, nil
	}
	return s.fake.Scan(ctx, q)
}

func TestAScanThatFindsNoRowInItsTimeKeepsItsProgress(t *testing.T) {
	for operation, request := range map[string]string{"Scan": `{"TableName":"orders"`, "ExecuteStatement": `{"Statement":"SELECT * FROM orders"`} {
		synctest.Test(t, func(t *testing.T) {
			var page pageReply
			for range 20 {
				if page = pageAfter(t, sparse{newFake(t)}, operation, request, page); len(page.Items) == 1 {
					return
				}
			}
			t.Errorf("%s never came to the item", operation)
		})
	}
}
