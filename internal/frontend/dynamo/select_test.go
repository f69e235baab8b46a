package dynamo

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// folding finds its one item under every spelling, as an index that ignores case does.
type folding struct{ *fake }

func (f folding) Query(context.Context, *api.QueryRequest) (*api.QueryReply, error) {
	return &api.QueryReply{Records: [][]byte{f.item}, LagMs: new(uint32)}, nil
}

func TestASelectOfTwoSpellingsOfOneValueReturnsItsRowOnce(t *testing.T) {
	backend := folding{newFake(t)}
	backend.table.Indexes[0].Definition.CaseInsensitive = true
	const request = `{"Statement": "SELECT * FROM orders.global WHERE tag IN ['t', 'T']"}`
	w := httptest.NewRecorder()
	Serve(t.Context(), backend, nil, w, newCall(t.Context(), "ExecuteStatement"), []byte(request), func() {})
	reply := w.Body.String()
	if strings.Count(reply, `"pk"`) != 1 {
		t.Errorf("got %s", reply)
	}
}

// Its values would be read in turn without looking back, so a row that moves between them could be missed.
func TestASelectCannotReadAnIndexOverAList(t *testing.T) {
	backend := newFake(t)
	backend.table.Indexes[0].Definition.Each = "tag"
	const request = `{"Statement": "SELECT * FROM orders.global WHERE tag IN ['t', 'u']"}`
	w := httptest.NewRecorder()
	Serve(t.Context(), backend, nil, w, newCall(t.Context(), "ExecuteStatement"), []byte(request), func() {})
	if reply := w.Body.String(); !strings.Contains(reply, "does not have the specified index") {
		t.Errorf("got %s", reply)
	}
}

func selectFrom(t *testing.T, backend Backend, where string) string {
	w, request := httptest.NewRecorder(), `{"Statement": "SELECT * FROM orders.global WHERE `+where+`"}`
	Serve(t.Context(), backend, nil, w, newCall(t.Context(), "ExecuteStatement"), []byte(request), func() {})
	return w.Body.String()
}

// respelled has an entry that still spells its item's value in capitals.
type respelled struct{ *fake }

func (f respelled) Query(_ context.Context, q *api.QueryRequest) (*api.QueryReply, error) {
	if q.Full {
		return &api.QueryReply{Records: [][]byte{f.item}}, nil
	}
	return &api.QueryReply{Records: [][]byte{record.Update(f.item, q.Match, nil)}}, nil
}

func TestAFilterJudgesTheCurrentSpelling(t *testing.T) {
	backend := respelled{newFake(t)}
	index := backend.table.Indexes[0].Definition
	index.CaseInsensitive, index.Unique = true, false
	if reply := selectFrom(t, backend, "tag = 'T'"); reply != `{"Items":[]}` {
		t.Errorf("got %s", reply)
	}
}

// swapping shows each query another owner of the value t. By the end the first has u, the second t, and the third none.
type swapping struct{ *fake }

func (swapping) Query(_ context.Context, q *api.QueryRequest) (*api.QueryReply, error) {
	asked, _ := record.Doc(q.Match).Get("tag")
	row := record.Doc{}.With("pk", asked).With("sk", record.Int(1)).With("tag", record.Text("t"))
	return &api.QueryReply{Records: [][]byte{row}, LagMs: new(uint32)}, nil
}

func (swapping) TransactGet(_ context.Context, req *api.TransactGetRequest) (*api.TransactGetReply, error) {
	reply := &api.TransactGetReply{}
	for i, tag := range []record.Value{record.Text("u"), record.Text("t"), record.Null()} {
		reply.Results = append(reply.Results, &api.GetResult{Reply: &api.GetReply{Record: record.Doc(req.Gets[i].Key).With("tag", tag)}})
	}
	return reply, nil
}

func TestASelectGivesNoUniqueValueTwoOwners(t *testing.T) {
	reply := selectFrom(t, swapping{newFake(t)}, "tag IN ['t', 'u', 'v']")
	if strings.Count(reply, `"pk"`) != 2 || strings.Count(reply, `"tag":{"S":"t"}`) != 1 {
		t.Errorf("got %s", reply)
	}
}

// distant takes a while over each query. Only the value t has a row.
type distant struct {
	*fake
	delay time.Duration
}

func (f distant) Query(ctx context.Context, q *api.QueryRequest) (*api.QueryReply, error) {
	time.Sleep(f.delay)
	reply := &api.QueryReply{LagMs: new(uint32)}
	if hasExactly(f.item, q.Match) {
		reply.Records = [][]byte{f.item}
	}
	return reply, ctx.Err()
}

func TestASelectOfManyValuesAdvancesHoweverSlowItsQueriesAre(t *testing.T) {
	const index = "orders.global WHERE tag"
	values := "'t'"
	for i := range maxPartitions - 1 {
		values += fmt.Sprintf(", 'a%d'", i)
	}
	for _, c := range []struct {
		from      string
		unique    bool
		delay     time.Duration
		mostPages int
	}{
		{index, true, 20 * time.Millisecond, 1}, {index, false, 20 * time.Millisecond, 1}, {index, true, 400 * time.Millisecond, 4},
		{index, false, time.Second, 100}, {"orders WHERE pk", false, 100 * time.Millisecond, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := distant{newFake(t), c.delay}
			backend.table.Indexes[0].Definition.Unique = c.unique
			backend.item = record.Update(backend.item, record.Doc{}.With("pk", record.Text("t")), nil)
			token, items := "", 0
			for range c.mostPages {
				w, request := httptest.NewRecorder(), `{"Statement": "SELECT * FROM `+c.from+` IN [`+values+`]"`+token+`}`
				Serve(t.Context(), backend, nil, w, newCall(t.Context(), "ExecuteStatement"), []byte(request), func() {})
				var reply struct {
					Items     []any
					NextToken string
				}
				if err := json.Unmarshal(w.Body.Bytes(), &reply); err != nil || reply.Items == nil {
					t.Fatalf("%+v got %s", c, w.Body)
				}
				if items += len(reply.Items); reply.NextToken == "" && items == 1 {
					return
				}
				token = fmt.Sprintf(`, "NextToken": %q`, reply.NextToken)
			}
			t.Errorf("%+v has had %d items, and has not ended", c, items)
		})
	}
}

// backlogged has an index that lacks its item, and cannot look back for it, until some time.
type backlogged struct {
	*fake
	until time.Time
}

func (f backlogged) Query(context.Context, *api.QueryRequest) (*api.QueryReply, error) {
	if time.Now().Before(f.until) {
		return &api.QueryReply{LagMs: new(uint32(5000)), ForgottenMs: 60_000}, nil
	}
	return &api.QueryReply{Records: [][]byte{f.item}, LagMs: new(uint32)}, nil
}

func (f backlogged) Scan(ctx context.Context, q *api.ScanRequest) (*api.ScanReply, error) {
	if time.Now().Before(f.until) {
		return &api.ScanReply{LagMs: new(uint32(5000)), Inexact: true}, nil
	}
	return f.fake.Scan(ctx, q)
}

func TestAReplyOfAnIndexThatCannotLookBackWaitsOrFails(t *testing.T) {
	for _, c := range [][2]string{
		{"Scan", `{"TableName": "orders", "IndexName": "global"}`},
		{"ExecuteStatement", `{"Statement": "SELECT * FROM orders.global"}`},
		{"ExecuteStatement", `{"Statement": "SELECT * FROM orders.global WHERE tag IN ['t', 'u']"}`},
	} {
		for backlog, want := range map[time.Duration]string{time.Second: `"pk"`, time.Minute: "ServiceUnavailable"} {
			synctest.Test(t, func(t *testing.T) {
				w := httptest.NewRecorder()
				Serve(t.Context(), backlogged{newFake(t), time.Now().Add(backlog)}, nil, w, newCall(t.Context(), c[0]), []byte(c[1]), func() {})
				if !strings.Contains(w.Body.String(), want) {
					t.Errorf("%s, behind for %v, got %s", c[1], backlog, w.Body)
				}
			})
		}
	}
}
