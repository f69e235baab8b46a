package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/record"
)

// changesOfOneRoom returns a replay of so many kilobytes, all in one partition.
func changesOfOneRoom(t *testing.T, dir string, changes int) *replay {
	place, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	var buffer archive.Buffer
	for id := range int64(changes) {
		doc := record.Doc{}.With("room", record.Int(1)).With("id", record.Int(id)).With("text", record.Text(strings.Repeat("x", 1000)))
		buffer.Add(&api.Change{Record: doc, TimeUs: 1})
	}
	file, err := buffer.Write(t.Context(), place, "chat", archive.Changes)
	if err != nil {
		t.Fatal(err)
	}
	return &replay{
		store: place, table: &api.Table{Key: []string{"room", "id"}, PartitionFields: 1}, files: []archive.File{file},
		atUs: 1, workers: 1, memoryBytes: defaultMemoryBytes, progress: func(int64, int64) {},
	}
}

func TestTheChangesOfOnePartitionAreDividedAmongAReplaysPasses(t *testing.T) {
	const changes = 1000
	r := changesOfOneRoom(t, t.TempDir(), changes)
	r.memoryBytes = 100 << 10
	total, most := 0, 0
	err := r.run(t.Context(), func(_ context.Context, held []*api.Change) error {
		total, most = total+len(held), max(most, len(held))
		return nil
	})
	if err != nil || total != changes || most > 150 {
		t.Errorf("with room for 100 changes, one pass held %d of %d: %v", most, total, err)
	}
}

func TestAFileThatHasGrownIsRefusedUnread(t *testing.T) {
	dir := t.TempDir()
	r := changesOfOneRoom(t, dir, 1)
	const grown = 256 << 20
	if err := os.Truncate(filepath.Join(dir, r.files[0].Name), grown); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := r.files[0].Read(t.Context(), r.store)
	runtime.ReadMemStats(&after)
	if _, damaged := errors.AsType[*archive.Damage](err); !damaged || after.TotalAlloc-before.TotalAlloc > grown/2 {
		t.Errorf("it took %d MiB to say: %v", (after.TotalAlloc-before.TotalAlloc)>>20, err)
	}

	if err := os.Rename(filepath.Join(dir, r.files[0].Name), filepath.Join(dir, "manifest.json")); err != nil {
		t.Fatal(err)
	}
	_, err = NewReader(r.store, 256<<20).Load(t.Context(), &api.LoadBackupRequest{}, nil, new(atomic.Int64))
	if err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("a node that is given it as a manifest says: %v", err)
	}
}
