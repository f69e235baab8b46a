package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
)

func TestAFileThatIsWrittenAgainDoesNotEndItsImport(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"in.csv":   "id\n" + strings.Repeat("123456789\n", 100_000),
		"in.jsonl": strings.Repeat("{\"id\":12}\n", 100_000),
	} {
		must(t, os.WriteFile(name, []byte(text), 0o600))
		file, err := os.Open(name)
		must(t, err)
		t.Cleanup(func() { file.Close() })
		info, err := file.Stat()
		must(t, err)
		in := importInput{name: name, file: file, stream: unchanged{file, info.Size(), info.ModTime().UnixNano()}}
		items, err := in.open(t.Context(), &api.Table{Key: []string{"id"}}, func([]string) (bulk.Held, error) { return bulk.Held{}, nil }, bulk.Position{})
		must(t, err)
		must(t, os.Truncate(name, 500_000))
		if err := bulk.Check(items); !strings.Contains(fmt.Sprint(err), "has changed") {
			t.Errorf("%s ends with %v", name, err)
		}
	}
}
