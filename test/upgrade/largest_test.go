package upgrade

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/record"
)

// Data format 3 stored no record in more than 400 KB, and its windows and batches were sized for that.
func TestTheLargestRecordOfThisReleaseGoesEverywhere(t *testing.T) {
	t.Parallel()
	program := localtest.PlainBinary(t)
	f := startFleet(t, release{program: program}, local.Config{})
	g := f.gateway(0)
	g.do("PUT large", `{"key": ["id"], "shards": 1, "changes": {"keep_s": 3600}, "indexes": [
		{"name": "whole", "partition": ["group"], "include_all": true, "shards": 1},
		{"name": "bare", "partition": ["group"], "shards": 1}]}`)

	// Each of these numbers counts for 3 bytes, and is stored in 16.
	list := strings.Repeat("1.0000000000,", 65_500) + "1"
	const records = 3
	var last reply
	for id := range records {
		text := fmt.Sprintf(`{"id":%d,"group":1,"l":[%s]}`, id, list)
		if doc, err := record.FromJSON([]byte(text)); err != nil || len(doc) < record.MaxSerializedBytes-1024 {
			t.Fatalf("the record is stored in %d bytes (%v)", len(doc), err)
		}
		last = g.do("POST large/put", `{"record": %s}`, text)
	}
	check := func(call, body string) {
		t.Helper()
		found := g.rest(call, body, "")
		if len(found) != records || strings.Count(strings.Join(found, ""), list+"]") != records {
			t.Errorf("%s finds %d rows, not all of the %d whole records", call, len(found), records)
		}
	}
	match := fmt.Sprintf(`"match": {"group": 1}, "tokens": [%q]`, last.Token)
	reshard(t, f.client, "large", 2)
	check("POST large/scan", `"limit": 10`)
	check("POST large/indexes/whole/query", match)
	check("POST large/indexes/bare/query", match+`, "full": true`)
	check("POST large/indexes/whole/scan", `"limit": 10`)

	file, backup := filepath.Join(t.TempDir(), "large.jsonl"), filepath.Join(t.TempDir(), "backup")
	run(t, program, f.Cluster, "backup", "--to", backup)
	run(t, program, f.Cluster, "restore", "--from", backup, "--table", "large", "--as", "restored")
	check("POST restored/scan", `"limit": 10`)
	run(t, program, f.Cluster, "export", "large", file)
	g.do("PUT imported", `{"key": ["id"], "shards": 1}`)
	run(t, program, f.Cluster, "import", "imported", file)
	check("POST imported/scan", `"limit": 10`)
}
