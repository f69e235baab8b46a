package metrics

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// fakeHost leads the catalog, a table's two shards and three index shards, and waits with a fourth.
type fakeHost struct{}

func (fakeHost) Stats() host.Stats { return host.Stats{Elections: 6} }

func (fakeHost) Causes() *cause.Counts {
	var lane cause.Counter
	lane.Refuse(cause.Write, cause.EngineBehind)
	lane.Waits(cause.Lookup, cause.NoLeader, 2, 250*time.Millisecond)
	lane.Change(cause.HandOverSick)
	counts := new(cause.Counts)
	counts.Add(&lane)
	return counts
}

func (fakeHost) View() *topology.View {
	d := &api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1}}, Tables: []*api.Table{{
		Id: 1, Name: "orders", Changes: &api.ChangeRetention{}, Ranges: []*api.Range{{Shard: 2}, {Shard: 3}},
		Indexes: []*api.Index{
			{Build: 1, Name: "open", State: api.Index_READY, Ranges: []*api.Range{{Shard: 4}, {Shard: 5}}},
			{Build: 2, Name: "stuck", State: api.Index_READY, Ranges: []*api.Range{{Shard: 6}}},
			{Build: 3, Name: "new", State: api.Index_DROPPING},
			{Build: 4, Name: "new", State: api.Index_BUILDING, Rebuild: true, Ranges: []*api.Range{{Shard: 7}}},
		},
	}}}
	for id := range api.ShardID(7) {
		d.Shards = append(d.Shards, &api.Shard{Id: id + 1, Members: []*api.Member{{}, {}, {}}})
	}
	d.Shards[0].Role = &api.Role{Demotion: &api.Demotion{SinceUs: 1}}
	return new(topology.View).Apply(d)
}

func (fakeHost) Reports() ([]*wire.Report, int) {
	base := &wire.BaseReport{Rows: 100, Scans: []*wire.ScanReport{{Build: 4, Rows: 30}}}
	return []*wire.Report{
		{Shard: 1, Term: 1, HealthyReplicas: 2, Progress: []*api.Progress{{Name: "/backups", ThroughMs: 5000}, {Table: "orders", Name: "search"}}},
		{Shard: 2, Term: 1, HealthyReplicas: 3, Base: base},
		{Shard: 3, Term: 1, HealthyReplicas: 3, Base: base},
		{Shard: 4, Term: 1, HealthyReplicas: 3, Index: &wire.IndexReport{LagMs: new(uint32(250)), Spreads: []*api.Spread{{Value: []byte("secret")}}}},
		{Shard: 5, Term: 1, HealthyReplicas: 3, Index: &wire.IndexReport{LagMs: new(uint32(10))}},
		{Shard: 6, Term: 1, HealthyReplicas: 3, Index: &wire.IndexReport{}},
		{Shard: 7, WaitingFor: []api.NodeID{2}},
	}, 7
}

func (fakeHost) Disk() *api.Disk { return &api.Disk{State: api.Disk_FULL} }

type fakeLogs struct{}

func (fakeLogs) Stats() raftlog.Stats { return raftlog.Stats{} }
func (fakeLogs) Backlog() int64       { return 0 }

type fakeEngine struct{}

func (fakeEngine) Stats() pebblekv.Stats { return pebblekv.Stats{} }

var aWrite, aQuery = &wire.Request{Op: &wire.Request_Write{}}, &wire.Request{Op: &wire.Request_Query{}}

func someRequests() *Requests {
	r := NewRequests()
	r.Start(aQuery).Stop(nil)
	r.Start(aQuery).Stop(&api.Error{Code: api.Error_NOT_LEADER})
	r.Start(aWrite).Stop(&api.Error{Code: api.Error_DUPLICATE})
	r.Start(aWrite).Stop(&api.Error{Code: api.Error_OVERLOADED})
	return r
}

func someCredentials(t *testing.T) *certs.Credentials {
	ca, err := certs.OpenOrCreate(t.TempDir())
	if err == nil {
		_, err = ca.Add(certs.Node, "db1")
	}
	if err != nil {
		t.Fatal(err)
	}
	own, err := certs.LoadNode(ca.Dir(certs.Node, "db1"), "db1")
	if err != nil {
		t.Fatal(err)
	}
	return own
}

func scraped(t *testing.T) string {
	w := httptest.NewRecorder()
	sources := Sources{Requests: someRequests(), Host: fakeHost{}, Logs: fakeLogs{}, Engine: fakeEngine{}}
	sources.Certs, sources.Audit = someCredentials(t), audit.New(t.TempDir(), "n1", nil)
	sources.Clients = func() (connections, bytes int) { return 1, 1 }
	Handler(sources).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return w.Body.String()
}

func TestScrape(t *testing.T) {
	page := scraped(t)
	for _, line := range []string{
		`request_duration_seconds_count{op="query"} 1`,
		`request_errors_total{code="duplicate",op="write"} 1`,
		`request_failures_total 1`, `disk_full 1`,
		`refusals_total{cause="engine_behind",class="write",resource="engine"} 1`,
		`wait_seconds_total{cause="no_leader",class="lookup",resource="shard"} 0.5`,
		`leader_changes_total{cause="sick",event="hand_over"} 1`,
		`shards_led 6`, `shards_weak 1`, `replicas_waiting 1`,
		`table_rows{table="orders"} 200`, `backup_timestamp_seconds{to="/backups"} 5`,
		`index_lag_seconds{index="open",table="orders"} 0.25`,
		`index_lag_seconds{index="stuck",table="orders"} +Inf`,
		`index_state{index="new",state="rebuilding",table="orders"} 1`,
		`build_scanned_rows{index="new",table="orders"} 60`,
	} {
		if !strings.Contains(page, "\nledgerline_"+line+"\n") {
			t.Errorf("no line ledgerline_%s", line)
		}
	}
	if strings.Contains(page, "secret") {
		t.Error("a value is in the metrics")
	}
	if problems, err := promlint.New(strings.NewReader(page)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint: %v %v", err, problems)
	}
}

func TestAlertsDashboardAndGuideNameOnlyWhatExists(t *testing.T) {
	file := func(path string) string {
		text, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	page, alerts := scraped(t), file("deploy/alerts.yml")
	guide := file("docs/operating.md") + file("docs/troubleshooting.md") + file("docs/security.md") +
		file("docs/recovery.md")
	for _, name := range regexp.MustCompile(`ledgerline_\w+`).FindAllString(alerts+guide+file("deploy/dashboard.json"), -1) {
		if !strings.Contains(page, "\n"+name+" ") && !strings.Contains(page, "\n"+name+"{") {
			t.Errorf("there is no metric %s", name)
		}
	}
	for _, runbook := range regexp.MustCompile(`runbook: (.*\n)`).FindAllStringSubmatch(alerts, -1) {
		if !strings.Contains(guide, "# "+runbook[1]) {
			t.Errorf("the guide has no section %q", runbook[1])
		}
	}
}

func TestTrafficIsOfTheLastWindowOnly(t *testing.T) {
	r := someRequests()
	r.epoch = r.epoch.Add(-minWindow)
	sum := func(buckets []*api.Latency) (perSecond float32) {
		for _, b := range buckets {
			perSecond += b.PerSecond
		}
		return perSecond
	}
	traffic := r.Traffic()
	if one := traffic.FailuresPerSecond; one == 0 || sum(traffic.Reads) != one || sum(traffic.Writes) != 2*one {
		t.Errorf("traffic: %v", traffic)
	}
	r.epoch = r.epoch.Add(-minWindow)
	if traffic := r.Traffic(); traffic != nil {
		t.Errorf("traffic while idle: %v", traffic)
	}
}

func BenchmarkTimingARequest(b *testing.B) {
	r := NewRequests()
	b.ReportAllocs()
	for b.Loop() {
		r.Start(aQuery).Stop(nil)
	}
}
