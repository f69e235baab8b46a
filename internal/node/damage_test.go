package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStartOutwaitsStorageThatIsAwayButNotOneBadFile(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"1.sst", "2.sst", "MANIFEST"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for failing, want := range map[string]time.Duration{".sst": time.Minute, "1.sst": 0} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, failing) && time.Since(began) < time.Minute {
					return syscall.EIO
				}
				return nil
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if err := awaitStorage(ctx, slog.New(slog.DiscardHandler), files, dir); err != nil || time.Since(began) != want {
				t.Errorf("with reads of *%s failing, it waited %v: %v", failing, time.Since(began), err)
			}
		})
	}
}
