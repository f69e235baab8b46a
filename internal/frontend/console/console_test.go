package console

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
	"github.com/ledgerline/ledgerline/record"
)

// cluster makes up a status with one node down, a hot value and a build.
func cluster(nodes int) describe.Status {
	status := describe.Status{Cluster: "00c0ffee00c0ffee", CatalogUp: true, Problems: []string{"Down: node <b>n2</b>. See `ledgerline status`."}}
	for i := range nodes {
		status.Nodes = append(status.Nodes, describe.Node{
			ID: api.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint("zone-", i%3), State: "active", Up: i != 1, Replicas: 2, Leaders: 1,
			Traffic: describe.Traffic{Reads: describe.Rate{PerSecond: float64(i * 7919 % 300), P99MS: new(1.5)}},
		})
	}
	status.Traffic.Reads = describe.Rate{PerSecond: 80000, P99MS: new(2.5)}
	addShards := func(count int, kind, table, index string) {
		for range count {
			id := len(status.Shards)
			s := describe.Shard{ID: api.ShardID(id + 1), Kind: kind, Table: table, Index: index}
			for i := range 3 {
				n := status.Nodes[(3*id+i)%nodes]
				if s.Nodes = append(s.Nodes, n.ID); n.Up {
					s.Leader, s.HealthyReplicas = n.ID, s.HealthyReplicas+1
				}
			}
			status.Shards = append(status.Shards, s)
		}
	}
	addShards(1, "catalog", "", "")
	addShards(270, "base", "orders", "")
	addShards(64, "index", "orders", "by_merchant")
	addShards(32, "index", "orders", "by_status")
	status.Indexes = []describe.Index{{
		Table: "orders", Name: "by_merchant", Definition: describe.Definition{Partition: []string{"merchant"}}, State: "ready", LagMS: new(uint32(12)),
		Spreads: []describe.Spread{{Match: record.Doc(nil).With("merchant", record.Int(1)), Width: 8}},
	}, {
		Table: "orders", Name: "by_status", Definition: describe.Definition{Partition: []string{"status"}}, State: "building", Progress: 0.42, RowsTotal: 6e9,
	}}
	return status
}

// render returns the page as a browser has it once its script has run. With
// LEDGERLINE_SCREENSHOTS set to a directory, it also leaves a picture there.
func render(t *testing.T, api http.Handler, link url.Values) string {
	t.Helper()
	browser, err := exec.LookPath("chromium")
	needs.Met(t, "Chromium", err)
	mux := http.NewServeMux()
	mux.Handle("/", Handler())
	mux.Handle("/v1/", api)
	server := httptest.NewServer(mux)
	defer server.Close()
	args := []string{
		"--headless", "--disable-gpu", "--no-first-run", "--user-data-dir=" + t.TempDir(),
		// These keep the browser from calling anything but the test's server.
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic",
		"--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--window-size=1280,1150", "--virtual-time-budget=4000", "--dump-dom", server.URL + "/#" + link.Encode(),
	}
	if os.Geteuid() == 0 { // Chromium does not start as root with its sandbox.
		args = append(args, "--no-sandbox")
	}
	// LEDGERLINE_SCREENSHOTS keeps a picture of each page. The gain was not measured. It is off since no test reads them. Set it to look
	// at a change, or to renew docs/console.png. No journal entry treats it.
	if dir := os.Getenv("LEDGERLINE_SCREENSHOTS"); dir != "" {
		args = append(args, "--screenshot="+filepath.Join(dir, t.Name()+".png"))
	}
	page, err := exec.CommandContext(t.Context(), browser, args...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func answering(t *testing.T, status describe.Status) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
		if err := json.MarshalWrite(w, status); err != nil {
			t.Log(err) // The browser may leave in the middle.
		}
	})
	return mux
}

func expect(t *testing.T, page string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(page, part) {
			t.Errorf("the page lacks %q", part)
		}
	}
}

func TestShowsTheClusterAndRunsAQuery(t *testing.T) {
	const match = `{"merchant": 12345678901234567890123}`
	api := answering(t, cluster(9))
	api.HandleFunc("POST /v1/tables/orders/indexes/by_merchant/query", func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), match) {
			t.Errorf("the query was %s", body)
		}
		fmt.Fprint(w, `{"rows": [{"record": {"id": 98765432109876543210987, "note": "<img src=x>"}}, {"record": {"id": 4.99999999999999999999, "note": 1e-324}}], "lag_ms": 7}`)
	})
	page := render(t, api, url.Values{"node": {"n3"}, "index": {"orders/by_merchant"}, "match": {match}})
	expect(t, page, "8 of 9 up", "80,000", "lag 12 ms", "42% of 6B", "merchant = 1 over 8 shards", "<code>ledgerline status</code>",
		">n3 · leads 1 of its 2 shards", "<td>98765432109876543210987</td>", "&lt;img src=x&gt;", "&lt;b&gt;n2")
	expect(t, page, "<td>4.99999999999999999999</td>", "<td>1e-324</td>")
}

func TestListsWhatMadeABuildFail(t *testing.T) {
	status, key := cluster(9), func(id int64) record.Doc { return record.Doc(nil).With("id", record.Int(id)) }
	for i := range status.Indexes {
		status.Indexes[i].State, status.Indexes[i].Failure = "failed", "change or delete them"
	}
	status.Indexes[0].Unindexable = []describe.Unindexable{{Key: key(1), Reason: "a list cannot be part of a key"}}
	status.Indexes[1].Duplicates = []describe.Duplicate{{Match: record.Doc(nil).With("status", record.Int(7)), Keys: []record.Doc{key(2), key(3)}}}
	status.Indexes[1].DuplicateCount = 1234
	expect(t, render(t, answering(t, status), nil),
		"id = 1: a list cannot be part of a key", "status = 7: id = 2; id = 3", "1,234 shared values")
}

func TestShowsReshardingBackupsAndFeedsWithUsersTextAsText(t *testing.T) {
	const markup, asText = `<img src=x onerror="alert(1)">`, `&lt;img src=x onerror="alert(1)"&gt;`
	status, day := cluster(9), &describe.Retention{KeepS: 86400}
	growing := describe.Resharding{UnderWay: true, WantedShards: 540, ReshardProgress: 0.25}
	status.Tables = []describe.Table{{Name: "orders", Resharding: growing, Changes: day}, {Name: "carts", Changes: day}}
	x := &status.Indexes[0]
	x.Resharding, x.LagMS = describe.Resharding{UnderWay: true, WantedShards: 128}, new(uint32(4500))
	x.Partition, x.Each = []string{markup}, markup
	status.Backups = []describe.Backup{{To: "s3://shop/" + markup, AgeMS: 30_000}, {To: "/mnt/old", AgeMS: 30 * 3600_000}}
	status.Consumers = []describe.Consumer{
		{Table: "orders", Name: "search", LagMS: 80}, {Table: "orders", Name: "mail" + markup, LagMS: 600_000},
	}
	page := render(t, answering(t, status), nil)
	expect(t, page, `to 540 shards</small><progress value="0.25">`, "to 128 shards", "lag 4.5 s",
		`good">30.0 s old`, `warn">30 h old`, `good">lag 80 ms`, `warn">lag 10 min`, "Feed of carts<small>keeps 24 h",
		"each of "+asText, "s3://shop/"+asText, "mail"+asText)
	for _, part := range []string{`<img src="x"`, "Feed of orders", "No backup"} {
		if strings.Contains(page, part) {
			t.Errorf("the page has %q", part)
		}
	}
}

func TestRanksValuesWithUsersTextAsText(t *testing.T) {
	const markup, asText = `<img src=x onerror="alert(1)">`, `&lt;img src=x onerror="alert(1)"&gt;`
	api := answering(t, cluster(9))
	api.HandleFunc("POST /v1/top", func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), `"by":"value"`) {
			t.Errorf("the page asked for %s", body)
		}
		_ = json.MarshalWrite(w, describe.Top{Unreached: []string{"n2"}, Rows: []describe.TopRow{
			{Table: "orders", Index: "by_merchant", Name: "merchant=7", Share: 0.614, CallsPerSecond: 12, MSPerSecond: 840.5, Caller: "report"},
			{Table: "orders", Index: "by_status", Name: "status=" + markup, Share: 0.02, CallsPerSecond: 9000, MSPerSecond: 27},
		}})
	})
	page := render(t, api, url.Values{"top": {"value"}})
	expect(t, page, `value="value" aria-pressed="true"`, "61.4%", ">merchant=7<", ">orders/by_merchant<", ">report<", ">9,000<",
		">status="+asText, "The work of n2 is missing")
	if strings.Contains(page, `<img src="x"`) {
		t.Error("a value became markup")
	}
}

func TestDrawsNineHundredNodesAsSquares(t *testing.T) {
	page := render(t, answering(t, cluster(900)), nil)
	expect(t, page, "899 of 900 up", `class="dense"`)
	if good, bad := strings.Count(page, `"node good"`), strings.Count(page, `"node bad"`); good != 899 || bad != 1 {
		t.Errorf("%d nodes are drawn as up, and %d as down", good, bad)
	}
}

func TestSaysWhenTheNodeCannotAnswer(t *testing.T) {
	page := render(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": {"code": "unavailable", "message": "this node is starting"}}`, http.StatusServiceUnavailable)
	}), nil)
	expect(t, page, "No answer", "this node is starting")
}

func TestAWarningIsNotShownAsAllIsWell(t *testing.T) {
	status := cluster(9)
	status.Problems, status.Warnings = []string{}, []string{"Over 1% of the reads on node n1 take more than 25 ms."}
	expect(t, render(t, answering(t, status), nil), "1 warning", "reads on node n1")
}

func TestAClusterThatTakesNoWritesIsNotShownAsAllIsWell(t *testing.T) {
	status := cluster(9)
	status.Problems, status.Role, status.Notes = []string{}, "demoted", []string{"The backup at <b> has all that it took."}
	expect(t, render(t, answering(t, status), nil), "Demoted: takes no writes", "The backup at &lt;b&gt; has all")
}
