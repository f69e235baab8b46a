package top_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// awaitRows waits until a ranking has a row for each pattern, which is held against "name|table/index|operation|caller".
func (c caller) awaitRows(by string, patterns ...string) {
	c.Helper()
	c.await(func() error {
		var lines []string
		for _, r := range c.top(by).Rows {
			lines = append(lines, fmt.Sprintf("%s|%s/%s|%s|%s", r.Name, r.Table, r.Index, r.Operation, r.Caller))
		}
		for _, pattern := range patterns {
			if !slices.ContainsFunc(lines, regexp.MustCompile("^"+strings.ReplaceAll(pattern, "|", `\|`)+"$").MatchString) {
				return fmt.Errorf("no row by %s is %s: %q", by, pattern, lines)
			}
		}
		return nil
	})
}

func TestTopFindsWhoTakesTheTimeByEveryProtocol(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	admin := s.newCaller("")
	t.Run("a few counts outrank the many lookups that wait behind them", func(t *testing.T) { countsAmongLookups(stage{t, s.cluster, true}) })

	calls := map[string]func(c caller) func(int){
		"by-native": func(c caller) func(int) {
			return func(int) {
				_, _ = c.native.Get(t.Context(), &api.GetRequest{Table: "stock", Key: doc(`{"sku": "native"}`)})
			}
		},
		"by-bulk": func(c caller) func(int) {
			return func(int) {
				c.native.BulkWrite(t.Context(), []*api.WriteRequest{{Table: "stock", Fields: doc(`{"sku": "bulk"}`)}}, nil)
			}
		},
		"by-grpc": func(c caller) func(int) {
			ctx, records := c.grpc(1)
			return func(int) { _, _ = records.Get(ctx, &api.GetRequest{Table: "stock", Key: doc(`{"sku": "grpc"}`)}) }
		},
		"by-http":     posting("/v1/tables/stock/put", `{"record": {"sku": "http"}}`),
		"by-dynamo":   posting("GetItem", `{"TableName": "stock", "Key": {"sku": {"S": "dynamo"}}}`),
		"by-batch":    posting("/v1/tables/stock/batch_get", `{"keys": [{"sku": "batch"}]}`),
		"by-scan":     posting("/v1/tables/orders/scan", `{"limit": 5}`),
		"by-transact": posting("/v1/transact", `{"writes": [{"table": "orders", "put": {"record": {"id": -1}}}, {"table": "stock", "put": {"record": {"sku": "transact"}}}]}`),
	}
	for name, c := range s.newKeys(slices.Collect(maps.Keys(calls)), "*:write") {
		s.repeat(50*time.Millisecond, calls[name](c))
	}
	s.repeat(50*time.Millisecond, func(int) { _, _ = admin.post(2, "/v1/tables/stock/get", `{"key": {"sku": "\u001b[2J\u009b"}}`) })
	admin.awaitRows("caller", "by-native|stock/|get|", "by-bulk|stock/|.*write|", "by-grpc|stock/|get|", "by-http|stock/|write|", "by-dynamo|stock/|get|",
		"by-batch|stock/|get|", "by-scan|orders/|scan|", "by-transact|.*|transact|", "admin certificate .* at 127.0.0.1|stock/|get|")
	for _, way := range []string{"native", "bulk", "grpc", "http", "dynamo", "batch", "transact"} {
		admin.awaitRows("key", fmt.Sprintf("sku=%s|stock/||by-%[1]s", way))
	}
	if shown := s.run("top", "--by", "key", "--table", "stock"); !strings.Contains(shown, "[2J") || strings.ContainsAny(shown, "\x1b\u009b") || strings.Contains(shown, "orders") {
		t.Errorf("the terminal got %q", shown)
	}

	reader := s.newKey("reader", "orders:read")
	s.repeat(50*time.Millisecond, posting("/v1/tables/orders/get", `{"key": {"id": 5}}`)(reader))
	reader.awaitRows("caller", "reader|orders/|get|", `\(others.*|orders/.*`)
	reader.awaitRows("key", "id=5|orders/||reader", "id=-1|orders/||")
	for _, by := range []string{"caller", "key", "value"} {
		if shown := fmt.Sprint(reader.top(by)); regexp.MustCompile("stock|sku|by-|certificate|report|shop").MatchString(shown) {
			t.Errorf("a key for orders alone sees %s", shown)
		}
	}
	for body, want := range map[string]string{`{"by": "key", "table": "stock"}`: "403", `{"by": "shard"}`: "400", `{"by": "key", "limit": 101}`: "400"} {
		if _, err := reader.post(0, "/v1/top", body); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%s got %v", body, err)
		}
	}
	if _, err := reader.native.Top(t.Context(), &api.TopRequest{By: 9}); !strings.Contains(fmt.Sprint(err), "invalid") {
		t.Errorf("an unknown ranking got %v", err)
	}
}

// posting goes round the nodes, so most calls pass through a gateway.
func posting(to, body string) func(caller) func(int) {
	return func(c caller) func(int) { return func(i int) { _, _ = c.post(i%3, to, body) } }
}

func countsAmongLookups(s stage) {
	admin := s.newCaller("")
	var writes []*api.WriteRequest
	for id := range 5000 {
		writes = append(writes, &api.WriteRequest{Table: "orders", Fields: doc(`{"id": %d, "merchant_id": 7}`, id)})
	}
	for _, result := range admin.native.BulkWrite(s.Context(), writes, nil) {
		if result.Error != nil {
			s.Fatal(result.Error)
		}
	}
	s.run("index", "create", "orders", "by_merchant", "--partition", "merchant_id", "--shards", "1")
	report, shop := s.newKey("report", "orders:read"), s.newKey("shop", "orders:read")
	s.repeat(50*time.Millisecond, posting("/v1/tables/orders/indexes/by_merchant/query", `{"match": {"merchant_id": 7}, "count": true}`)(report))
	s.repeat(10*time.Millisecond, func(int) {
		_, _ = shop.native.Query(s.Context(), &api.QueryRequest{Table: "orders", Index: "by_merchant", Match: doc(`{"merchant_id": 8}`)})
	})
	s.await(func() error {
		var values describe.Top
		s.must(json.Unmarshal([]byte(s.run("top", "--by", "value", "--json")), &values))
		rows, callers := values.Rows, admin.top("caller").Rows
		if len(rows) != 2 || rows[0].Name != "merchant_id=7" || rows[0].Index != "by_merchant" || rows[0].Caller != "report" ||
			rows[0].Share < 0.5 || rows[0].CallsPerSecond >= rows[1].CallsPerSecond || callers[0].Name != "report" {
			return fmt.Errorf("values %+v, callers %+v", rows, callers)
		}
		s.Logf("%+v", rows)
		return nil
	})
}

func TestTopNamesCallersByAddressAndSaysWhichNodesAreMissing(t *testing.T) {
	s := newStage(t, local.Config{})
	operator := s.newCaller("")
	far := operator.from("127.0.0.77")
	s.repeat(20*time.Millisecond, func(i int) { _, _ = far.post(1, "/v1/tables/orders/get", fmt.Sprintf(`{"key": {"id": %d}}`, i)) })
	operator.awaitRows("caller", "127.0.0.77|orders/|get|")
	if missing := operator.top("caller").Unreached; len(missing) > 0 {
		t.Errorf("%q did not answer", missing)
	}
	s.cluster.Freeze(2)
	s.await(func() error {
		if top := operator.top("caller"); !slices.Equal(top.Unreached, []string{"n3"}) || len(top.Rows) == 0 {
			return fmt.Errorf("%+v", top)
		}
		return nil
	})
	if shown := s.run("top"); !strings.Contains(shown, "The work of n3 is missing") || !strings.Contains(shown, "127.0.0.77") {
		t.Error(shown)
	}
}
