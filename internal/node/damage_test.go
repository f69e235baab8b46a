package node

import (
	"context"
	"errors"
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

	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/storage/reread"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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

// These are the steps of node.live. No byte is harmed, and the storage is back after a minute.
func TestAStartOutwaitsStorageThatGoesAwayAfterItsFirstLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		cfg := raftlog.Config{FS: vfs.NewMem(), Dir: "/log"}
		logs, err := raftlog.Open(cfg)
		must(err)
		writer := logs.NewWriter()
		writer.Create(1).SetMeta([]byte("meta"))
		writer.Submit(nil)
		_, err = logs.Sync()
		must(errors.Join(err, logs.Close()))

		var awayUntil time.Time
		files := errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && time.Now().Before(awayUntil) {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		must(awaitStorage(t.Context(), slog.New(slog.DiscardHandler), files, cfg.Dir))
		awayUntil, cfg.FS = time.Now().Add(time.Minute), reread.New(files, readPatience)
		logs, err = raftlog.Open(cfg)
		must(err)
		lost := errors.Join(logs.Damage()...)
		must(logs.Close())
		xfail.Known(t, "an outage that begins during a start is taken for damage", lost)
	})
}
