package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestAnOfflineImportOutlastsKills(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	s := newShell(t, cluster)
	const lines, keys = 60_000, 25_000
	var text strings.Builder
	var want []string
	for i := range lines {
		line := fmt.Sprintf(`{"id":%d,"n":%d}`, i%keys*7919%keys, i)
		if fmt.Fprintln(&text, line); i >= lines-keys {
			want = append(want, line)
		}
	}
	s.write("in.jsonl", text.String()+`{"no":"key"}`)
	s.ok("table create bulk --shards 3 --offline", `takes imports`)
	s.fails("table create other --offline --expires until", `once it has been opened`)
	s.fails("table reshard bulk --shards 6", `invalid.*is offline.*table open`)
	s.fails("index create bulk by_n --partition n", `invalid.*is offline.*table open`)
	s.fails("import bulk in.jsonl --if-absent", `only for a table that serves`)

	first := s.command("import bulk in.jsonl")
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if place, _ := os.ReadFile(filepath.Join(s.dir, "in.jsonl.resume")); strings.Contains(string(place), "witnesses") {
			break
		}
	}
	cluster.Kill(0)
	_ = first.Process.Kill() // It may have ended.
	_ = first.Wait()
	s.fails("import bulk in.jsonl", `Imported 60,000 records.*1 of the lines were refused`)
	if err := cluster.Restart(0); err != nil {
		t.Fatal(err)
	}
	cluster.Kill(1)
	s.ok("table list", `bulk \(offline\)`)
	s.ok("table open bulk", `serves`)
	s.ok("index create bulk by_n --partition n --unique", `ready`)
	s.ok("export bulk out.jsonl", ``)
	out, _ := os.ReadFile(filepath.Join(s.dir, "out.jsonl"))
	if got := strings.Fields(string(out)); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("the table has %d records, which are not the last of each key", len(got))
	}
	s.ok("delete bulk id=0", ``)
	s.fails("import bulk in.jsonl", `imported before`)
	s.fails("get bulk id=0", `not_found`)
}
