package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/node/extract"
	"github.com/ledgerline/ledgerline/record"
)

func TestEachExtractedTableHasAFileThatItsNameAloneFinds(t *testing.T) {
	dir, longest := t.TempDir(), strings.Repeat("t", 255)
	tables := map[string]*extract.Table{
		"accounts/records.jsonl":           {Table: &api.Table{Id: 2, Name: "accounts"}},
		"accounts/remains-1.jsonl":         {Table: &api.Table{Id: 2, Name: "accounts"}, Remains: 1},
		"accounts/table-1/records.jsonl":   {Table: &api.Table{Id: 1, Name: "accounts"}, Superseded: true},
		"accounts/table-1/remains-1.jsonl": {Table: &api.Table{Id: 1, Name: "accounts"}, Superseded: true, Remains: 1},
		"accounts-2/records.jsonl":         {Table: &api.Table{Id: 3, Name: "accounts-2"}},
		longest + "/records.jsonl":         {Table: &api.Table{Id: 4, Name: longest}},
	}
	counts := map[string]int{}
	for path, table := range tables {
		counts[path] = len(counts) + 1
		table.Shards = []extract.Shard{{ID: 5, Records: slices.Values(make([]record.Doc, counts[path]))}}
		if err := extractTable(t.Context(), table, dir, io.Discard); err != nil {
			t.Error(err)
		}
	}
	for path, count := range counts {
		if text, err := os.ReadFile(filepath.Join(dir, path)); strings.Count(string(text), "\n") != count {
			t.Errorf("%s should have %d records, and has %q: %v", path, count, text, err)
		}
	}
}

func TestAFileOfTheLongestNameCanBeReplaced(t *testing.T) {
	for _, name := range []string{strings.Repeat("t", 255), strings.Repeat("𝄞", 63)} {
		if err := replaceFile(filepath.Join(t.TempDir(), name), func(io.Writer) error { return nil }); err != nil {
			t.Error(err)
		}
	}
}
