package audit

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRoomIsSetAsideBeforeTheFirstChange(t *testing.T) {
	l := New(t.TempDir(), "n1", slog.New(slog.DiscardHandler))
	probe, err := os.Create(filepath.Join(l.dir, "probe"))
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	if err := unix.Fallocate(int(probe.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1); err != nil {
		t.Skip("this file system sets no room aside:", err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	l.Run(ended)
	var stat unix.Stat_t
	if err := unix.Stat(l.path(Schemas, 0), &stat); err != nil || stat.Size != 0 || stat.Blocks == 0 {
		t.Errorf("the file has %d bytes in %d blocks: %v", stat.Size, stat.Blocks, err)
	}
}
