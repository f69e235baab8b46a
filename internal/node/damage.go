package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/storage/reread"
)

// readPatience is how long a start waits for a disk that fails its reads, before it takes them for damage.
const readPatience = 10 * time.Second

// awaitStorage waits for as long as it takes, since a repair cannot be taken back. A node whose disk is dead stays down, and is replaced.
func awaitStorage(ctx context.Context, log *slog.Logger, files vfs.FS, dirs ...string) error {
	for reread.Away(files, dirs...) {
		log.Error("several files cannot be read at all; the node waits for its disk, and repairs nothing meanwhile", "dirs", dirs)
		if !sleep(ctx, 5*time.Second) {
			return ctx.Err()
		}
	}
	return nil
}

// Repairable reports whether an error that stopped a node is damage that its next start will repair.
func Repairable(err error) bool {
	return errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, pebblekv.ErrCorrupt)
}

func (n *node) keepDamaged() {
	if kept, err := n.dataDir.KeepDamaged(); err != nil {
		n.Fatal(err)
	} else if kept != "" {
		n.Log.Warn("the damaged files may have the last copy of some writes, and are kept until you delete them", "dir", kept)
	}
}

// discardDamaged deletes the engine's files that were set aside, once no replica lacks anything that they may hold.
func (n *node) discardDamaged(ctx context.Context, h *host.Host) {
	dir := n.dataDir.DamagedDir()
	if _, err := os.Stat(dir); err != nil {
		return
	}
	for h.Stats().Damaged > 0 {
		if !sleep(ctx, time.Second) {
			return
		}
	}
	if _, err := os.Stat(dir); err != nil {
		return // They are kept.
	}
	if err := os.RemoveAll(dir); err != nil {
		n.Log.Warn("cannot delete the damaged files", "error", err)
		return
	}
	n.Log.Info("every replica is whole again, and the damaged files are deleted", "dir", dir)
}
