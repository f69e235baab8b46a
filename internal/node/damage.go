package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/storage/reread"
)

// diskPause is how long a start waits before it tries a failed read again.
const diskPause = time.Second

// awaitDisk is what a start does between the tries of a read. It repairs nothing, since that cannot be taken back.
// Meanwhile the node counts as down. badsector.go has the way out.
//
// A signal to stop ends the process on the spot, as a crash would. To return an error instead would hand it to
// repairs that are under way, and to Pebble, which reports some failed reads as corruption.
func (n *node) awaitDisk(ctx context.Context, failure error) {
	n.server.NoteFailedDisk()
	n.Log.Error("the disk fails a read; the node waits for it, and repairs nothing meanwhile", "error", failure)
	if !sleep(ctx, diskPause) {
		n.Fatal(fmt.Errorf("stopped while waiting for the disk: %w", ctx.Err()))
	}
}

// Repairable reports whether a new start may get past the error that stopped a node: damage, a read that failed, or a hang.
func Repairable(err error) bool {
	if failed, ok := errors.AsType[*fs.PathError](err); ok && reread.IsIOError(failed) {
		return failed.Op == "read" || failed.Op == "open"
	}
	return errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, pebblekv.ErrCorrupt) || errors.Is(err, errStoreUnreadable) || errors.Is(err, ErrHung)
}

// hostFatal returns how the host stops the node. For a loss that no other replica can mend, that says how to accept it.
func (n *node) hostFatal() func(error) {
	nameLoss := sync.OnceValues(func() (name string, err error) { // Several lanes may find the loss at once.
		err = n.withRoom(func() (err error) {
			name, err = n.dataDir.NameLoss()
			return err
		})
		return name, err
	})
	return func(err error) {
		if errors.Is(err, replica.ErrLossNotAccepted) {
			name, failure := nameLoss()
			err = errors.Join(fmt.Errorf("%w; keep the data directory, and restore a backup, or save what can still be read with `ledgerline extract`, "+
				"and start the node with `--accept-data-loss %s`, which goes on without what is lost", err, name), failure)
		}
		n.Fatal(err)
	}
}

// keepLog does without the copy on a disk that lacks the room, since the replicas need that to be filled again.
func (n *node) keepLog(files *reread.FS, remains string) error {
	err := n.dataDir.KeepLog(files, remains)
	if errors.Is(err, syscall.ENOSPC) {
		n.Log.Warn("there is no room to keep the log with the damaged files, so they will lack the latest writes")
		return nil
	}
	return err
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
