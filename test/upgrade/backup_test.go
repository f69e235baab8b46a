package upgrade

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// fixtureBackup is a backup that a release made of the tables of makePast.
func fixtureBackup(format uint32) string { return "testdata/" + commits[format] + "-backup.tar.gz" }

func TestABackupOfEachReleaseRestoresWhole(t *testing.T) {
	t.Parallel()
	forEachRelease(t, restoreFixture)
}

func restoreFixture(t *testing.T, format uint32) {
	if *update {
		writeBackupFixture(t, format)
	}
	dir, this := t.TempDir(), thisRelease(t)
	tar(t, "-C", dir, "-xzf", fixtureBackup(format))
	f := startFleet(t, this, local.Config{Nodes: 1})
	awaitFormat(t, f.client, this.format)
	run(t, this.program, f.Cluster, "restore", "--from", filepath.Join(dir, "backup"))

	g := f.gateway(0)
	for _, index := range []string{"orders/indexes/open", "odd/indexes/by_email", "chat/indexes/tagged"} {
		eventually(t, index, func() bool { return g.do("GET "+index, "").State == "ready" })
	}
	every := func(int) bool { return true }
	g.wantRows("the orders", g.rest("POST orders/scan", `"limit": 50`, ""), recordsOf(order, orders, every))
	g.wantRows("the open orders", g.rest(queryOpenOrders, openOrders, ""), recordsOf(order, orders, func(id int) bool { return id > 0 && id%4 == 0 }))
	g.wantRows("the messages", g.rest("POST chat/scan", `"limit": 50`, ""), recordsOf(message, messages, every))
	g.wantRows("a local index", g.rest(queryByAuthor, byAuthor, ""), recordsOf(message, messages, func(id int) bool { return id%3 == 1 }))
	if entries := g.rest(scanTags, `"limit": 50`, ""); len(entries) != 2*messages {
		t.Errorf("the index over a list has %d entries", len(entries))
	}
	if r := g.try("POST odd/put", `{"record": {"id": 3, "email": "ann"}}`); r.Status != http.StatusConflict {
		t.Errorf("a second owner of a unique value got %s", r.text)
	}
	checkOddRecords(g)
}

// recordsOf returns those of the first count records whose ids are wanted.
func recordsOf(record func(id int) string, count int, wanted func(id int) bool) (records []string) {
	for id := range count {
		if wanted(id) {
			records = append(records, record(id))
		}
	}
	return records
}

func writeBackupFixture(t *testing.T, format uint32) {
	dir, old := t.TempDir(), oldRelease(t, format)
	f := startFleet(t, old, local.Config{Nodes: 1})
	makePast(f, format)
	run(t, old.program, f.Cluster, "backup", "--to", filepath.Join(dir, "backup"))
	tar(t, "-C", dir, "--owner=0", "--group=0", "-czf", fixtureBackup(format), "backup")
}
