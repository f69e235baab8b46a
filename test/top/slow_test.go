package top_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// gather joins what a function reads of each node.
func (s stage) gather(read func(i int, node local.Node) ([]byte, error)) string {
	var all []byte
	for i, node := range s.cluster.Nodes() {
		text, err := read(i, node)
		s.must(err)
		all = append(all, text...)
	}
	return string(all)
}

func logOf(i int, node local.Node) ([]byte, error) {
	return os.ReadFile(filepath.Join(node.Dir, "..", "logs", fmt.Sprintf("n%d.log", i+1)))
}

func (s stage) metricsOf(_ int, node local.Node) ([]byte, error) {
	req, err := http.NewRequestWithContext(s.Context(), http.MethodGet, s.cluster.URL(node)+"/metrics", nil)
	s.must(err)
	resp, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: s.cluster.TLS()}).RoundTrip(req)
	s.must(err)
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

func TestSlowCallsAreLoggedWithTheirWaitsAndWithoutTheirData(t *testing.T) {
	s := newStage(t, local.Config{TLS: true, Args: func(int) []string { return []string{"--log-slow", "1us"} }})
	began := time.Now()
	s.run("index", "create", "orders", "by_email", "--partition", "email", "--unique", "--shards", "1")
	s.run("index", "create", "orders", "by_merchant", "--partition", "merchant_id", "--shards", "1")
	shop := s.newKey("shop", "*:write")
	s.repeat(5*time.Millisecond, func(i int) {
		_, _ = shop.post(i%3, "/v1/tables/orders/put", fmt.Sprintf(`{"record": {"id": "secret%d", "email": "secret%[1]d", "merchant_id": "secret"}}`, i))
		_, _ = shop.post(i%3, "/v1/tables/orders/indexes/by_merchant/query", `{"match": {"merchant_id": "secret"}, "limit": 2, "full": true}`)
	})
	s.await(func() error {
		seen := s.gather(logOf) + s.gather(s.metricsOf)
		for _, want := range []string{
			`"slow call" took=\S+ op=write table=orders shard=\d+ caller=shop .*stage.index=\S+ stage.replicas=\S+ .*slow_calls=[1-9]`,
			`"slow call" took=\S+ op=query table=orders index=by_merchant shard=\d+ caller=shop .*stage.shards=`,
			`ledgerline_table_request_duration_seconds_bucket{op="query",table="orders",le="\+Inf"} [1-9]\d`,
			`ledgerline_table_request_stage_seconds_total{op="write",stage="replicas",table="orders"} `,
		} {
			if !regexp.MustCompile(want).MatchString(seen) {
				return fmt.Errorf("no node shows %s", want)
			}
		}
		return nil
	})
	logs := s.gather(logOf)
	t.Log(regexp.MustCompile(`.*slow call.*`).FindAllString(logs, 3))
	if lines := strings.Count(logs, "slow call"); lines > 4*int(time.Since(began).Seconds()+1) || strings.Contains(logs, "secret") {
		t.Errorf("the logs have too many lines, or a record's data:\n%s", logs)
	}
}
