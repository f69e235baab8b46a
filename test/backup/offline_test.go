package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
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

// A call may reach the catalog several times, and one copy may come after the table has been opened.
func TestAChangeThatAnOfflineTableHasRefusedNeverTakesEffect(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Config{Nodes: 1})
	r.check(r.Table("accounts").Create(r.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1, Offline: true}))
	index := &api.CreateIndex{Name: &api.IndexName{Table: "accounts", Index: "notes"}, Definition: &api.IndexDefinition{Partition: []string{"note"}}}
	changes := []*api.AlterRequest{
		{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: "accounts", Field: "created"}}},
		{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: "accounts"}}},
		{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: "accounts", Shards: 2}}},
		{Change: &api.AlterRequest_CreateIndex{CreateIndex: index}},
	}
	drawn := time.Now().UnixMilli()
	allRefused := func() {
		for i, req := range changes {
			req.RequestId, req.RequestMs = uint64(i+1), drawn
			_, err := r.Alter(r.Context(), req.CloneVT())
			r.refused(err, "is offline")
			if !errors.Is(err, client.ErrInvalid) {
				t.Errorf("%v gets %v", req, err)
			}
		}
	}
	allRefused()
	if out, err := r.run("table", "open", "accounts"); err != nil {
		t.Fatal(out, err)
	}
	allRefused()
}
