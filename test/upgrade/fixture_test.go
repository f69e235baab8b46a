package upgrade

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// A fixture is the directory of a cluster of one node, as a release left it, and what its client was told.
// It needs no history, and goes on testing stored data once that release can no longer be built.
func fixtureDirectory(format uint32) string { return "testdata/" + commits[format] + ".tar.gz" }
func fixturePast(format uint32) string      { return "testdata/" + commits[format] + ".json" }

var update = flag.Bool("update", false, "have the earlier releases write their fixtures again")

func TestADirectoryOfTheLastReleaseOpensInPlace(t *testing.T) {
	t.Parallel()
	forEachRelease(t, openFixture)
}

func TestADirectoryOfFormat3OpensByWayOfFormat5(t *testing.T) {
	t.Parallel()
	openFixture(t, version.Format3)
}

func openFixture(t *testing.T, format uint32) {
	if *update {
		writeFixture(t, format)
	}
	var past past
	text, err := os.ReadFile(fixturePast(format))
	must(t, err)
	must(t, json.Unmarshal(text, &past))
	dir, this := t.TempDir(), thisRelease(t)
	tar(t, "-C", dir, "-xzf", fixtureDirectory(format))
	// It has just been copied out of an archive.
	if format == version.Format3 {
		between := oldRelease(t, version.Format5)
		must(t, exec.CommandContext(t.Context(), between.program, "adopt", filepath.Join(dir, "n1")).Run())
		f := startUnconnected(t, between, local.Config{Nodes: 1, Dir: dir})
		f.awaitSavedFormat(between.format)
		f.Stop()
	} else {
		_, err = datadir.Adopt(filepath.Join(dir, "n1"))
		must(t, err)
	}

	f := startFleet(t, this, local.Config{Nodes: 1, Dir: dir})
	eventually(t, "the new format", func() bool {
		catalog, _ := f.client.Catalog(t.Context())
		return catalog.GetFormat() == this.format
	})
	past.check(f.gateway(0))
	// The old cursors name the bounds of the first three shards, which neither of these numbers keeps.
	for _, shards := range []int{5, 2} {
		reshard(t, f.client, "orders", shards)
		past.checkPages(f.gateway(0))
	}
	run(t, this.program, f.Cluster, "index", "verify", "orders", "open")
	checkCopiesOfOddRecords(f, this.program)
}

func checkCopiesOfOddRecords(f *fleet, program string) {
	t, g := f.t, f.gateway(0)
	file, backup := filepath.Join(t.TempDir(), "odd.jsonl"), filepath.Join(t.TempDir(), "backup")
	run(t, program, f.Cluster, "export", "odd", file)
	g.do("PUT imported", `{"key": ["id"], "shards": 1}`)
	run(t, program, f.Cluster, "import", "imported", file)
	run(t, program, f.Cluster, "backup", "--to", backup)
	must(t, f.client.Table("odd").Drop(t.Context()))
	run(t, program, f.Cluster, "restore", "--from", backup, "--table", "odd")
	for _, table := range []string{"imported", "odd"} {
		if got := g.do("POST "+table+"/get", `{"key": {"id": 1}}`).Record; string(got) != oddRecord {
			t.Errorf("table %s has the odd record as %s", table, got)
		}
	}
}

// writeFixture leaves some of the data in the engine's tables, and some only in the Raft log.
func writeFixture(t *testing.T, format uint32) {
	dir := t.TempDir()
	shortLog := func(int) []string { return []string{"--log-retain", "1MiB"} }
	f := startUnconnected(t, oldRelease(t, format), local.Config{Nodes: 1, Dir: dir, Args: shortLog})
	if format > version.Format3 {
		f.client = connect(t, f.Cluster)
	}
	g := f.gateway(0)
	text, err := json.MarshalIndent(makePast(f, format), "", "  ")
	must(t, err)
	must(t, os.WriteFile(fixturePast(format), append(text, '\n'), 0o644))
	eventually(t, "a flush of the engine", func() bool {
		g.do("POST again/put", `{"record": {"id": 1, "filler": %q}}`, strings.Repeat("x", 300_000))
		g.do("POST again/delete", `{"key": {"id": 1}}`)
		tables, _ := filepath.Glob(filepath.Join(dir, "n1", "data", "*.sst"))
		return len(tables) > 0
	})
	checkOddRecords(g)
	f.Terminate(0)
	tar(t, "-C", dir, "--exclude=BALLAST", "--exclude=audit", "--owner=0", "--group=0", "-czf", fixtureDirectory(format), "n1")
}

func tar(t *testing.T, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("tar %q: %v\n%s", args, err, output)
	}
}
