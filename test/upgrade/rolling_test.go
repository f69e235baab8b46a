package upgrade

import (
	"errors"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

func TestAClusterUpgradesNodeByNodeUnderLoadAndCanGoBack(t *testing.T) {
	t.Parallel()
	old, this := oldRelease(t, version.FirstFormat), thisRelease(t)
	f := startFleet(t, old, local.Config{})
	past := makePast(f, old.format)
	f.gateway(0).do("PUT new", `{"key": ["id"], "shards": 3}`)
	load := startLoad(t, f.client)
	install := func(node int, r release) {
		f.install(node, r)
		load.goOn()
		past.check(f.gateway(node))
	}

	checkTheGoClientRefuses(t, f.client)
	install(1, this)
	checkFeaturesAreRefused(f.gateway(1))
	f.changeSchema(1, "beside_one")
	install(0, this) // The first node is the one that the catalog prefers as its leader.
	f.changeSchema(0, "beside_two")
	f.checkProbesBesideADeadNode()
	checkLeadersRefuse(f.gateway(2))
	past.check(f.gateway(2))
	run(t, old.program, f.Cluster, "replicas", "verify")

	install(0, old)
	install(1, old)
	awaitFormat(t, f.client, old.format)

	for node := range f.Nodes() {
		install(node, this)
	}
	awaitFormat(t, f.client, this.format)
	checkFeaturesWork(f.gateway(2))
	reshard(t, f.client, "accounts", 8)
	reshard(t, f.client, "orders", 6)
	f.exportAll(old.program)
	reshard(t, f.client, "orders", 5)
	load.goOn()
	load.stop()
	past.check(f.gateway(0))
	run(t, this.program, f.Cluster, "replicas", "verify")
	run(t, this.program, f.Cluster, "index", "verify", "accounts", "by_email")
	checkTheOldCommand(t, old.program, f.Cluster)
	f.exportAfterAMerge(old.program, this.program)
	f.queryWhileAnIndexIsResharded(old.program)
	f.lookUpCombiningAccents(old.program)
}

// changeSchema makes the ordinary changes to the catalog, which nodes of both releases must be able to apply.
func (f *fleet) changeSchema(node int, table string) {
	g := f.gateway(node)
	g.do("PUT "+table, `{"key": ["id"], "shards": 3}`)
	for id := range 10 {
		g.do("POST "+table+"/put", `{"record": {"id": %d, "a": %[1]d}}`, id)
	}
	index := table + "/indexes/by_a"
	g.do("PUT "+index, `{"partition": ["a"], "unique": true, "shards": 3}`)
	eventually(f.t, index, func() bool { return g.do("GET "+index, "").State == "ready" })
	if found := g.do("POST "+index+"/query", `{"match": {"a": 7}}`); len(found.Rows) != 1 {
		f.t.Errorf("a new index answers %s", found.text)
	}
	g.do("POST orders/indexes/open/spread", `{"match": {"merchant": %d}, "width": 2}`, node)
	// The catalog logs this refusal, which has a reason in this release.
	if err := f.client.Table("absent").Drop(f.t.Context()); err == nil {
		f.t.Error("a table that does not exist was dropped")
	}
	must(f.t, f.client.Table(table).Drop(f.t.Context()))
}

// checkTheGoClientRefuses matters since the client sends its calls straight to the leaders, of whatever release.
func checkTheGoClientRefuses(t *testing.T, c *client.Client) {
	needsUpgrade := &api.Error{Code: api.Error_INVALID, Reason: api.Error_NEEDS_UPGRADE}
	if err := c.Table("orders").ExpireBy(t.Context(), "until"); !errors.Is(err, needsUpgrade) {
		t.Errorf("expiry before the format has risen got %v", err)
	}
	_, err := c.Atomically(t.Context(), client.Delete(client.Fields{"id": 1}).In("orders"))
	if !errors.Is(err, needsUpgrade) {
		t.Errorf("a transaction before the format has risen got %v", err)
	}
	for merchant := range int64(4) {
		match := record.Doc{}.With("merchant", record.Int(merchant))
		_, err := c.Query(t.Context(), &api.QueryRequest{Table: "orders", Index: "open", Match: match, Count: true})
		if !errors.Is(err, needsUpgrade) {
			t.Errorf("a count before the format has risen got %v", err)
		}
	}
}

// checkTheOldCommand runs an old command line, and with it that release's Go client.
func checkTheOldCommand(t *testing.T, program string, cluster *local.Cluster) {
	run(t, program, cluster, "update", "orders", "id=8", "--set", "note=seen")
	got := run(t, program, cluster, "query", "orders", "open", "merchant=0", "--filter", "note=seen", "--full", "--json")
	if strings.Count(got, `"merchant"`) != 1 || !strings.Contains(got, "seen") {
		t.Errorf("the old command's filtered query found %s", got)
	}
	if got := run(t, program, cluster, "get", "new", "id=1", "--json"); !strings.Contains(got, `"$set"`) {
		t.Errorf("the old command shows a record with a set as %s", got)
	}
}

// exportAfterAMerge wants the old command refused, since a merged shard cannot tell whether it would repeat rows.
func (f *fleet) exportAfterAMerge(old, this string) {
	export := exec.CommandContext(f.t.Context(), old, "export", "orders", "--addr", strings.Join(f.Addresses(), ","))
	if said, err := export.CombinedOutput(); err == nil || !strings.Contains(string(said), "resharded by a merge") {
		f.t.Errorf("after a merge, the old command's export ends with %v: %s", err, said)
	}
	f.exportAll(this)
}

func (f *fleet) exportAll(program string) {
	if got := strings.Count(run(f.t, program, f.Cluster, "export", "orders"), "\n"); got != orders {
		f.t.Errorf("%s exported %d of %d orders", program, got, orders)
	}
}

// queryWhileAnIndexIsResharded has a client read the catalog afresh at each stage, since it is started for each query.
func (f *fleet) queryWhileAnIndexIsResharded(program string) {
	g := f.gateway(0)
	g.do("POST orders/indexes/open/reshard", `{"shards": 3}`)
	eventually(f.t, "the end of resharding", func() bool {
		ended := !g.do("GET orders/indexes/open", "").Resharding
		got := run(f.t, program, f.Cluster, "query", "orders", "open", "merchant=3", "--limit", "100", "--json")
		if rows := strings.Count(got, `"merchant"`); rows != orders/4 {
			f.t.Fatalf("while the index is resharded, the old command finds %d rows", rows)
		}
		return ended
	})
}

// lookUpCombiningAccents uses a new index, whose keys for such text are not those by which format 3 routes.
func (f *fleet) lookUpCombiningAccents(program string) {
	g := f.gateway(0)
	g.do("PUT people", `{"key": ["id"], "shards": 1, "indexes": [
		{"name": "by_name", "partition": ["name"], "unique": true, "case_insensitive": true, "shards": 3}]}`)
	for id, name := range []string{"E\u0301va", "Rene\u0301", "Zoe\u0308", "Jose\u0301"} {
		g.do("POST people/put", `{"record": {"id": %d, "name": %+q}}`, id, name)
		got := run(f.t, program, f.Cluster, "query", "people", "by_name", "name="+name, "--json")
		if !strings.Contains(got, name) {
			f.t.Errorf("the old command looks up %+q, and finds %s", name, got)
		}
	}
}

// An operator may well give a node its new flag together with its new program.
func TestANodeBecomesAnIndexNodeOnlyOnceTheFormatHasRisen(t *testing.T) {
	t.Parallel()
	old, this := oldRelease(t, version.FirstFormat), thisRelease(t)
	var flagged atomic.Bool
	f := startFleet(t, old, local.Config{Nodes: 4, Args: func(node int) []string {
		if node == 3 && flagged.Load() {
			return []string{"--index-node"}
		}
		return nil
	}})
	indexNodes := func(s *api.StatusReply) (count int) {
		for _, n := range s.Nodes {
			if n.Node.IndexNode {
				count++
			}
		}
		return count
	}
	flagged.Store(true)
	for _, node := range []int{0, 1, 3} {
		f.install(node, this)
	}
	awaitStatus(t, f.client, "four ordinary nodes", func(s *api.StatusReply) bool { return indexNodes(s) == 0 })
	f.install(2, this)
	awaitStatus(t, f.client, "an index node", func(s *api.StatusReply) bool { return indexNodes(s) == 1 })
}
