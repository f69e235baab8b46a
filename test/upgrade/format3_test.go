package upgrade

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

func TestAClusterOfFormat3IsToldItsWayAndUpgradesByIt(t *testing.T) {
	t.Parallel()
	old, between, this := oldRelease(t, version.Format3), oldRelease(t, version.Format5), thisRelease(t)
	f := startUnconnected(t, old, local.Config{})
	past := makePast(f, old.format)
	f.gateway(0).do("PUT new", `{"key": ["id"], "shards": 3}`)
	f.checkItIsToldTheWay(this, "status", "--addr", f.Addresses()[0])
	for node, n := range f.Nodes() {
		f.Terminate(node)
		f.checkItIsToldTheWay(this, n.Argv[1:]...)
		f.restartWith(node, between)
		eventually(t, "the return of "+n.Name, func() bool {
			return exec.CommandContext(t.Context(), between.program, "status", "--check", "--addr", f.Addresses()[node]).Run() == nil
		})
	}
	f.awaitSavedFormat(between.format)
	f.client = connect(t, f.Cluster)
	load := startLoad(t, f.client)
	install := func(node int, r release) {
		f.install(node, r)
		load.goOn()
		past.check(f.gateway(node))
	}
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

func (f *fleet) checkItIsToldTheWay(r release, args ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	said, err := exec.CommandContext(ctx, r.program, args...).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "data format 3 is too old") || !strings.Contains(string(said), commits[version.Format5]) {
		f.t.Errorf("%q ends with %v: %s", args, err, said)
	}
}

// awaitSavedFormat goes by the directories, which is what the next program will read.
func (f *fleet) awaitSavedFormat(format uint32) {
	for _, n := range f.Nodes() {
		eventually(f.t, "the format of "+n.Name, func() bool {
			var identity datadir.Identity
			text, _ := os.ReadFile(filepath.Join(n.Dir, "identity.json"))
			return json.Unmarshal(text, &identity) == nil && identity.Format == format
		})
	}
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
