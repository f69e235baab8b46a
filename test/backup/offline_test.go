package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func TestAnOfflineImportOutlastsAPowerCutAndNoticesARollback(t *testing.T) {
	t.Parallel()
	r, file := newRig(t, local.Config{Nodes: 1}), filepath.Join(t.TempDir(), "in.jsonl")
	spec := client.TableSpec{Key: []string{"note", "id"}, Partition: []string{"note"}, Shards: 2, Offline: true}
	r.check(r.Table("accounts").Create(r.Context(), spec))
	var text strings.Builder
	want := accounts{}
	for id := range 100 {
		want[id] = account{ID: id, Note: fmt.Sprint(id % 7)}
		fmt.Fprintf(&text, `{"id":%d,"note":"%d"}`+"\n", id, id%7)
	}
	r.check(os.WriteFile(file, []byte(text.String()), 0o600))
	says := func(want string, args ...string) {
		t.Helper()
		if out, _ := r.run(args...); !strings.Contains(out, want) {
			t.Fatalf("%v says %s, without %q", args, out, want)
		}
	}
	putBack := r.copyDisks()
	says("Imported 100", "import", "accounts", file)
	r.copyDisks() // That cuts the power.
	says("so nothing is put", "import", "accounts", file)
	putBack()
	says("has lost some of the lines", "import", "accounts", file)
	says("Imported 100", "import", "accounts", file, "--restart")
	says("serves", "table", "open", "accounts")
	r.has("accounts", want)
}
