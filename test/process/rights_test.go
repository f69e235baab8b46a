package process

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// These are parts of TestSecurity, and share its cluster.

func (s *secured) withKey(key, call, body string) (int, string) {
	return s.http(s.anonymous, 0, call, body, "Authorization", "Bearer "+key)
}

func (s *secured) keyForMetrics(t *testing.T) {
	key := s.cli(t, "api-key", "create", "scraper", "*:metrics")
	code, text := s.withKey(key, "GET /metrics", "")
	for _, series := range []string{`expiry_timestamp_seconds{certificate="node"}`, `expiry_timestamp_seconds{certificate="ca"}`, "access_refusals_total"} {
		if code != http.StatusOK || !strings.Contains(text, series) {
			t.Errorf("scraping gives %d, and should show %s", code, series)
		}
	}
	for _, call := range []string{"POST /v1/tables/orders/scan", "GET /v1/tables", "GET /v1/status", "GET /", "GET /debug/pprof/heap", "GET /metrics/"} {
		if code, text := s.withKey(key, call, "{}"); code != http.StatusForbidden {
			t.Errorf("%s: got %d: %.200s", call, code, text)
		}
	}
	want(t, "a framed connection", s.handshake(t, s.anonymous, key), client.ErrForbidden)
}

func (s *secured) otherTablesAreHidden(t *testing.T) {
	ctx, key := t.Context(), s.keys["orders:admin"]
	owner, admin := s.client(t, key), connect(t, s.Cluster)
	fill(t, admin, "payroll", 1) // The owner hears of this one by a delta, and of accounts in a whole copy.
	whole, err := owner.Catalog(ctx)
	must(t, err)
	shown := whole.String()
	for _, call := range []string{"GET /v1/tables", "GET /v1/status", "GET /metrics", "GET /", "GET /readyz/cluster"} {
		_, text := s.withKey(key, call, "")
		shown += text
	}
	if strings.Contains(shown, "payroll") || strings.Contains(shown, "accounts") || !strings.Contains(shown, "orders") {
		t.Errorf("a key for orders is shown:\n%s", shown)
	}
	for _, call := range []string{"GET /v1/tables/%s", "GET /v1/tables/%s/indexes", "GET /v1/tables/%s/indexes/by_email", "DELETE /v1/tables/%s"} {
		code, present := s.withKey(key, fmt.Sprintf(call, "accounts"), "")
		_, absent := s.withKey(key, fmt.Sprintf(call, "absent"), "")
		if code != http.StatusForbidden || strings.ReplaceAll(present, "accounts", "absent") != absent {
			t.Errorf("%s tells whether a table exists: %d, %s and %s", call, code, present, absent)
		}
	}
	whole, err = admin.Catalog(ctx)
	must(t, err)
	if len(whole.ApiKeys) == 0 || slices.ContainsFunc(whole.ApiKeys, func(k *api.APIKey) bool { return k.Hash != nil }) {
		t.Errorf("the admin sees the keys as %v", whole.ApiKeys)
	}
}

func (s *secured) dataOperations(t *testing.T) {
	for _, c := range []struct{ key, call, body string }{
		{"orders:read", "orders/batch_write", `{"writes": [{"delete": {"key": {"id": 1}}}]}`},
		{"orders:write", "orders/expiry", `{"field": "until"}`},
		{"orders:write", "orders/labels", `{"set": {"a": "b"}}`},
		{"orders:admin", "accounts/batch_get", `{"keys": [{"id": 1}]}`},
		{"orders:admin", "accounts/query", `{"match": {"id": 1}}`},
		{"orders:admin", "accounts/indexes/by_email/scan", `{}`},
		{"orders:admin", "accounts/expiry", `{"field": "until"}`},
	} {
		if _, text := s.withKey(s.keys[c.key], "POST /v1/tables/"+c.call, c.body); !strings.Contains(text, `"forbidden"`) {
			t.Errorf("%s with %s: got %s", c.call, c.key, text)
		}
	}
}

func (s *secured) transactions(t *testing.T) {
	key := s.keys["orders:write"]
	for call, body := range map[string]string{
		"transact": `{"writes": [{"table": "orders", "put": {"record": {"id": -1}}},
			{"table": "accounts", "check": {"key": {"id": -1}, "if_absent": true}}]}`,
		"transact_get": `{"gets": [{"table": "orders", "key": {"id": 1}}, {"table": "accounts", "key": {"id": 1}}]}`,
	} {
		code, text := s.withKey(key, "POST /v1/"+call, body)
		if code != http.StatusForbidden || !strings.Contains(text, `"item":1`) {
			t.Errorf("%s got %d %s", call, code, text)
		}
	}
	put := client.Put(client.Fields{"id": -1})
	absent := client.Check(client.Fields{"id": -2}, client.IfAbsent()).In("orders")
	reader := s.client(t, s.keys["orders:read"])
	_, err := reader.Atomically(t.Context(), absent)
	must(t, err)
	_, err = reader.Atomically(t.Context(), absent, put.In("orders"))
	want(t, "a reader's transaction", err, client.ErrForbidden)
	_, err = s.client(t, key).Atomically(t.Context(), put.In("orders"), put.In("accounts"))
	want(t, "a transaction on another table", err, client.ErrForbidden)
	if part, _ := client.FailedPart(err); part != 1 {
		t.Errorf("%v names part %d", err, part)
	}
}

func (s *secured) expiry(t *testing.T) {
	lasting := s.client(t, s.cli(t, "api-key", "create", "lasting", "orders:read", "--expires", "1d"))
	brief := s.cli(t, "api-key", "create", "fleeting", "orders:read", "--expires", "1s")
	eventually(t, "the key to expire", func() bool {
		code, text := s.withKey(brief, "GET /v1/tables", "")
		return code == http.StatusUnauthorized && strings.Contains(text, "expired")
	})
	want(t, "a framed connection", s.handshake(t, s.anonymous, brief), client.ErrUnauthenticated)
	check(t, lasting, "orders", 1)
	if listed := s.cli(t, "api-key", "list"); strings.Count(listed, "(expired)") != 1 {
		t.Errorf("the keys are:\n%s", listed)
	}
}

// audited reports whether `ledgerline audit` has an entry that holds all of some texts.
func (s *secured) audited(t *testing.T, refusals bool, texts ...string) bool {
	// The entries follow any note about nodes that are down.
	output := s.cli(t, "audit", "--json", "--limit=1000", fmt.Sprintf("--refusals=%v", refusals))
	var reply api.AuditReply
	must(t, json.Unmarshal([]byte(output[strings.Index(output, "{"):]), &reply))
	if strings.Contains(output, "llk_") {
		t.Errorf("the audit log shows a secret:\n%s", output)
	}
	return slices.ContainsFunc(reply.Entries, func(e *api.AuditEntry) bool {
		line := strings.Join([]string{e.Caller, e.From, e.Action, e.Detail, e.Outcome}, " ")
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) })
	})
}

func (s *secured) audit(t *testing.T) {
	operator := s.client(t, s.keys["*:admin"])
	_, err := operator.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: "n1"}})
	want(t, "draining one node of three", err, client.ErrInvalid)
	_, err = operator.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"nobody"}})
	want(t, "giving up no node", err, client.ErrNotFound)
	for _, texts := range [][]string{
		{"key orders-admin", "127.0.0.1:", "create_index", "by_a", "done"},
		{"key all-admin", "create_table", "more"},
		{"admin certificate admin", "create_api_key", "brief", "orders:read", "done"},
		{"admin certificate admin", "revoke_api_key brief"},
		{"key all-admin", "drain_node n1", "add a node first"},
		{"key all-admin", "give_up", "nobody"},
		{"node certificate", "start_node"},
	} {
		if !s.audited(t, false, texts...) {
			t.Errorf("no change is recorded with %q", texts)
		}
	}
	for _, texts := range [][]string{{"no credentials", "127.0.0.1:", "/v1/tables/orders/get"}, {"unknown key"}, {"key orders-read", "orders:write"}} {
		if !s.audited(t, true, texts...) {
			t.Errorf("no refusal is recorded with %q", texts)
		}
	}
	_, err = s.client(t, s.keys["*:read"]).Audit(t.Context(), &api.AuditRequest{})
	want(t, "reading the audit log without the admin right", err, client.ErrForbidden)
}

func TestMakingAKeyWithoutTLSSaysThatItProtectsNothing(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	output := run(t, localtest.Binary(t), "api-key", "create", "shop", "orders:read", "--addr", cluster.Addresses()[0], "--timeout", "1m").succeeds(t)
	if !strings.Contains(output, "protects nothing") {
		t.Errorf("it says only:\n%s", output)
	}
}
