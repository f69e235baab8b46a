package process

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// startOfCensus returns the cursor of a count that is too large for one reading of its index, and so reads the table.
func startOfCensus(t *testing.T, admin *client.Client) string {
	catalog, err := admin.Catalog(t.Context())
	must(t, err)
	table := new(topology.View).Apply(catalog).TableNamed("people")
	query := &api.QueryRequest{Match: record.Doc{}.With("email", record.Text("secret-email")), Count: true}
	p, err := schema.NewIndex(table, topology.IndexNamed(table, "by_email").Definition).Plan(query)
	must(t, err)
	return p.CensusCursor(schema.CensusPlace{})
}

func TestNarrowGrantsAndTheRecordOfExports(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	ctx, admin := t.Context(), connect(t, s.Cluster)
	people := admin.Table("people")
	must(t, people.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 2, Changes: client.Retention{Age: time.Hour}}))
	for _, id := range []string{"secret-a", "secret-b"} {
		_, err := people.Put(ctx, client.Fields{"id": id, "email": "secret-email"})
		must(t, err)
	}
	must(t, people.Index("by_email").Create(ctx, client.IndexSpec{Partition: []string{"email"}, Shards: 2}))
	must(t, people.Index("by_email").AwaitReady(ctx, nil))
	s.cli(t, "index", "spread", "people", "by_email", "email=secret-email", "--width", "2")
	must(t, people.Index("once").Create(ctx, client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 1}))
	want(t, "the build", people.Index("once").AwaitReady(ctx, nil), client.ErrIndexNotReady)

	begun, err := admin.Changes(ctx, &api.ChangesRequest{Table: "people", Start: api.ChangesRequest_SNAPSHOT, Limit: 1})
	must(t, err)
	calls := map[string]string{
		"indexes/by_email/query?timeout_ms=20000": fmt.Sprintf(`{"match": {"email": "secret-email"}, "count": true, "cursor": %q}`, startOfCensus(t, admin)),
		"get": `{"key": {"id": "secret-a"}}`, "indexes/by_email/query": `{"match": {"email": "secret-email"}}`,
		"scan": `{}`, "indexes/by_email/scan": `{}`, "indexes/by_email/duplicates": `{}`, "indexes/x/sample": `{"partition": ["email"]}`,
		"changes": `{"start": "oldest"}`,
	}
	scans := []string{"scan", "indexes/by_email/scan", "indexes/by_email/duplicates", "indexes/x/sample", "indexes/by_email/query?timeout_ms=20000"}
	for name, c := range map[string]struct {
		grant     string
		forbidden []string
	}{
		"whole": {"people:read", nil}, "feeder": {"people:read:no-scans", scans}, "scanner": {"*:write:no-feeds", []string{"changes"}},
		"watcher": {"*:status", append([]string{"get", "indexes/by_email/query", "changes"}, scans...)},
	} {
		key := s.cli(t, "api-key", "create", name, c.grant)
		for call, body := range calls {
			if code, text := s.withKey(key, "POST /v1/tables/people/"+call, body); (code == http.StatusForbidden) != slices.Contains(c.forbidden, call) {
				t.Errorf("%s with %s: got %d %s", call, c.grant, code, text)
			}
		}
		// The Go client goes straight to the shards.
		own := s.client(t, key)
		_, scanned := own.Scan(ctx, &api.ScanRequest{Table: "people"})
		_, fed := own.Changes(ctx, &api.ChangesRequest{Table: "people"})
		if (scanned != nil) != slices.Contains(c.forbidden, "scan") || (fed != nil) != slices.Contains(c.forbidden, "changes") {
			t.Errorf("with %s, the Go client's scan has %v, and its feed %v", c.grant, scanned, fed)
		}
		for _, req := range []*api.ChangesRequest{{Table: "people", Start: api.ChangesRequest_SNAPSHOT}, {Table: "people", Cursor: begun.Cursor}} {
			_, err := own.Changes(ctx, req)
			body := fmt.Sprintf(`{"start": %q, "cursor": %q}`, strings.ToLower(req.Start.String()), req.Cursor)
			code, _ := s.withKey(key, "POST /v1/tables/people/changes", body)
			if allowed := name == "whole"; (err == nil) != allowed || (code == http.StatusOK) != allowed {
				t.Errorf("with %s, a snapshot by %v got %v and %d", c.grant, req, err, code)
			}
		}
		if name != "watcher" {
			continue
		}
		for _, call := range []string{"/v1/status", "/v1/tables", "/v1/tables/people/indexes", "/v1/tables/people/indexes/once", "/metrics", "/"} {
			if code, text := s.withKey(key, "GET "+call, ""); code != http.StatusOK || strings.Contains(text, "secret-") {
				t.Errorf("%s for the status alone: got %d %s", call, code, text)
			}
		}
		if _, text := s.withKey(key, "POST /v1/top", `{"by": "key"}`); strings.Contains(text, "secret-") {
			t.Errorf("top shows %s", text)
		}
	}
	if text := s.cli(t, "status", "--json"); !strings.Contains(text, "secret-a") {
		t.Errorf("the status quotes no key even to the admin, so this test shows nothing: %s", text)
	}

	for range 50 {
		_, err := admin.Scan(ctx, &api.ScanRequest{Table: "people"})
		must(t, err)
	}
	noted, err := admin.Audit(ctx, &api.AuditRequest{Exports: true})
	must(t, err)
	times := map[string]int{}
	for _, e := range noted.Entries {
		if times[e.Caller+" "+e.Action+" "+e.Detail]++; times[e.Caller+" "+e.Action+" "+e.Detail] > len(s.Nodes()) {
			t.Errorf("more than once for each node: %v", e)
		}
	}
	for entry, expected := range map[string]bool{
		"whole scan": true, "whole changes": true, "feeder scan": false, "feeder changes": true, "scanner scan": true, "watcher scan": false,
	} {
		if (times["key "+entry+" people"] > 0) != expected {
			t.Errorf("%s: the log has %v", entry, times)
		}
	}
}
