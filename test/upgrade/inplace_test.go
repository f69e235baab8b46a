package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// items is more than one page of a count holds.
const items = 1500

func TestAClusterUpgradesFromFormat4UnderLoadAndCanGoBack(t *testing.T) {
	t.Parallel()
	upgradeUnderLoadAndGoBack(t, version.Format4)
}

func TestAClusterUpgradesFromFormat5UnderLoadAndCanGoBack(t *testing.T) {
	t.Parallel()
	upgradeUnderLoadAndGoBack(t, version.Format5)
}

func TestAClusterUpgradesFromFormat6UnderLoadAndCanGoBack(t *testing.T) {
	t.Parallel()
	upgradeUnderLoadAndGoBack(t, version.Format6)
}

func upgradeUnderLoadAndGoBack(t *testing.T, format uint32) {
	old, this := oldRelease(t, format), thisRelease(t)
	f := startFleet(t, old, local.Config{})
	past := makePast(f, old.format)
	feed := fillItems(f.gateway(0))
	load := startLoad(t, f.client)
	install := func(node int, r release) {
		f.install(node, r)
		load.goOn()
		past.check(f.gateway(node))
		feed.check(f.gateway(node))
	}

	if format < version.Format6 {
		checkTheGoClientRefuses(t, f.client)
	}
	install(1, this)
	if format < version.Format6 {
		checkNewCallsAreRefused(f.gateway(1))
	} else {
		for node := range f.Nodes() {
			checkNewCallsWork(f.gateway(node))
		}
	}
	checkMeanings(f.gateway(1), format >= version.Format5)
	f.checkCursorsCross()
	reshard(t, f.client, "items", 8)
	install(0, this) // The first node is the one that the catalog prefers as its leader.
	f.changeSchema(0, "beside_two")
	reshard(t, f.client, "items", 5)
	f.checkProbesBesideADeadNode()
	backup := filepath.Join(t.TempDir(), "backup")
	run(t, this.program, f.Cluster, "backup", "--to", backup)
	run(t, old.program, f.Cluster, "replicas", "verify")

	install(0, old)
	install(1, old)
	awaitFormat(t, f.client, old.format)

	for node := range f.Nodes() {
		install(node, this)
	}
	awaitFormat(t, f.client, this.format)
	reshard(t, f.client, "items", 3)
	load.goOn()
	load.stop()
	past.check(f.gateway(0))
	feed.check(f.gateway(0))
	checkMeanings(f.gateway(2), true)
	checkNewCallsWork(f.gateway(2))
	run(t, this.program, f.Cluster, "restore", "--from", backup, "--table", "chat", "--as", "restored")
	g := f.gateway(1)
	g.wantRows("a restored table", g.rest("POST restored/scan", `"limit": 50`, ""), g.rest("POST chat/scan", `"limit": 50`, ""))
	run(t, this.program, f.Cluster, "replicas", "verify")
	run(t, this.program, f.Cluster, "index", "verify", "accounts", "by_email")
	f.exportAll(old.program)
}

// feed is a consumer of the table "items", whose cursor passes from release to release.
type feed struct{ cursor string }

func fillItems(g gateway) *feed {
	g.do("PUT items", `{"key": ["id"], "shards": 6, "changes": {"keep_s": 3600}, "indexes": [
		{"name": "by_kind", "partition": ["kind"], "shards": 3}, {"name": "by_code", "partition": ["code"], "shards": 3}]}`)
	const batch = 100
	for first := 0; first < items; first += batch {
		var puts []string
		for id := first; id < first+batch; id++ {
			puts = append(puts, fmt.Sprintf(`{"put": {"record": {"id": %d, "kind": 1, "code": %d, "tags": {"$set": []}}}}`, id, id%(items-10)))
		}
		eventually(g.t, "a whole batch", func() bool {
			return !strings.Contains(g.do("POST items/batch_write", `{"writes": [%s]}`, strings.Join(puts, ",")).text, `"error"`)
		})
	}
	for _, index := range []string{"by_kind", "by_code"} {
		eventually(g.t, index, func() bool { return len(g.rest("POST items/indexes/"+index+"/scan", `"limit": 1000`, "")) == items })
	}
	return &feed{g.do("POST items/changes", `{"start": "now"}`).Cursor}
}

// check makes some changes, and wants the feed to go on with just those.
func (c *feed) check(g gateway) {
	var got, want []string
	for id := range 12 {
		want = append(want, string(g.do("POST items/update", `{"key": {"id": %d}, "add": {"n": 1}}`, id).Record))
	}
	eventually(g.t, "the changes", func() bool {
		page := g.do("POST items/changes", `{"cursor": %q, "limit": 5}`, c.cursor)
		var read struct{ Changes []reply }
		must(g.t, json.Unmarshal([]byte(page.text), &read))
		for _, change := range read.Changes {
			got = append(got, string(change.Record))
		}
		c.cursor = page.Cursor
		return len(got) >= len(want)
	})
	g.wantRows("the feed", got, want)
}

// newCalls need data format 6. An older leader would ignore what is new in them, and so answer another question.
var newCalls = []feature{
	{"POST items/indexes/by_kind/query", `{"match": {"kind": 1}, "consistent": true}`},
	{"POST items/indexes/by_kind/query", `{"match": {"kind": 1}, "count": true, "sum": ["code"]}`},
	{"PUT items/indexes/tallied", `{"partition": ["kind"], "shards": 1, "totals": []}`},
}

func checkNewCallsWork(g gateway) {
	for _, c := range newCalls {
		g.do(c.call, "%s", c.body)
	}
}

func checkNewCallsAreRefused(g gateway) {
	for _, c := range newCalls {
		if r := g.try(c.call, c.body); r.Status != http.StatusBadRequest || !strings.Contains(r.text, "upgrade every node") {
			g.t.Errorf("before the format has risen, %s answers %s with %d %.300s", g.node.Name, c, r.Status, r.text)
		}
	}
}

// checkTheGoClientRefuses matters since the client sends its calls straight to the leaders, of whatever release.
func checkTheGoClientRefuses(t *testing.T, c *client.Client) {
	needsUpgrade := &api.Error{Code: api.Error_INVALID, Reason: api.Error_NEEDS_UPGRADE}
	for merchant := range int64(4) {
		match := record.Doc{}.With("merchant", record.Int(merchant))
		_, err := c.Query(t.Context(), &api.QueryRequest{Table: "orders", Index: "open", Match: match, Consistent: true})
		if !errors.Is(err, needsUpgrade) {
			t.Errorf("a consistent query before the format has risen got %v", err)
		}
	}
	if _, err := c.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_SuspendApiKeys{}}); !errors.Is(err, needsUpgrade) {
		t.Errorf("a new change to the catalog before the format has risen got %v", err)
	}
}

// checkMeanings wants all leaders to agree on a filter whose meaning changes with data format 5.
func checkMeanings(g gateway, risen bool) {
	found := g.rest("POST items/scan", `"filter": {"size": "tags", "op": "eq", "value": 0}, "limit": 1000`, "")
	if risen && len(found) != items || !risen && len(found) != 0 {
		g.t.Errorf("%d of %d empty sets have the size 0 (the format has risen: %t)", len(found), items, risen)
	}
}

// checkCursorsCross begins reads at the second node, and takes each further page from the next node.
func (f *fleet) checkCursorsCross() {
	total := func(call, body string, page reply) int {
		for node, sum := 2, 0; ; node++ {
			sum += page.Count
			for _, shared := range page.Duplicates {
				sum += len(shared.Keys)
			}
			if page.Cursor == "" {
				return sum
			}
			page = f.gateway(node%len(f.Nodes())).do(call, `{%s, "cursor": %q}`, body, page.Cursor)
		}
	}
	for read, body := range map[string]string{"query": `"match": {"kind": 1}, "count": true`, "scan": `"count": true`} {
		path := "items/indexes/by_kind/" + read
		// A count has a cursor only if its time runs short. The calls for which it is too short fail, and show nothing.
		for ms := 2; ms < 1000; ms += ms / 2 {
			page := f.gateway(1).send(http.MethodPost, fmt.Sprint("/v1/tables/", path, "?timeout_ms=", ms), "{"+body+"}")
			if got := total("POST "+path, body, page); page.Status == http.StatusOK && got != items {
				f.t.Errorf("a %s counts %d of %d items", read, got, items)
			}
		}
	}
	const duplicates = "POST items/indexes/by_code/duplicates"
	if got := total(duplicates, `"limit": 3`, f.gateway(1).do(duplicates, `{"limit": 2}`)); got != 20 {
		f.t.Errorf("%d of the 20 records that share a code are listed", got)
	}
}

// checkProbesBesideADeadNode needs this release on the first two nodes.
func (f *fleet) checkProbesBesideADeadNode() {
	mayStop := func() bool { return f.gateway(0).send(http.MethodGet, "/readyz/stop", "").Status == http.StatusOK }
	eventually(f.t, "leave to stop", mayStop)
	f.Kill(1)
	eventually(f.t, "the catalog's refusal", func() bool {
		return strings.Contains(f.gateway(0).send(http.MethodGet, "/readyz/stop", "").text, "no majority")
	})
	must(f.t, f.Restart(1))
	eventually(f.t, "leave to stop again", mayStop)
}
