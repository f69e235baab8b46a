package node

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// renewInterval bounds what a restore in place can take back after a crash, if the node could not see the backup being
// made, as when that was read from a snapshot of the volume. Each renewal costs two syncs.
const renewInterval = 5 * time.Second

// openBirthmark judges the directory, and renews its birthmark before the log is made, repaired or written to.
func (n *node) openBirthmark() error {
	err := n.withRoom(func() (err error) {
		n.birthmark, err = n.dataDir.OpenBirthmark()
		return err
	})
	if err != nil {
		return err
	}
	n.renewBirthmark()
	if n.birthmark.Origin() != birthmark.Own {
		n.Log.Warn("this directory is a copy, so the node only catches up from the others; " +
			"if the cluster is to go on from it, stop the node and run `ledgerline adopt`")
	} else if n.birthmark.Blind() {
		n.Log.Warn("this file system has no birth times or lasting inodes, so a restored copy would pass for the node's own disk")
	}
	return nil
}

// renewBirthmark does not stop the node if it fails, as it may on a full disk. The former birthmark still says the same.
func (n *node) renewBirthmark() (renewed bool) {
	err := n.birthmark.Renew()
	if err != nil {
		n.Log.Warn("cannot renew the birthmark, so a recent backup could be restored in place unnoticed", "error", err)
	}
	return err == nil
}

// watchBirthmark keeps the log from confirming a write while a backup's birthmark still fits.
func (n *node) watchBirthmark(logs *raftlog.Store) (stop func()) {
	watch, err := n.birthmark.Watch(func() { n.renewBirthmark() })
	if err != nil {
		n.Log.Warn("cannot see backups being made, so one of the last seconds before a crash "+
			"could be restored in place unnoticed", "error", err)
		return func() {}
	}
	n.renewBirthmark() // A backup may have read it while the log was being opened.
	logs.OnSync(func(uint64) { watch.Settle() })
	return func() { _ = watch.Close() } // It has written nothing that could be lost.
}

// keepBirthmarkFresh renews the birthmark as the log advances.
func (n *node) keepBirthmarkFresh(ctx context.Context, logs *raftlog.Store) {
	var renewedAt uint64
	for sleep(ctx, renewInterval) {
		if durable := logs.Durable(); durable != renewedAt && n.renewBirthmark() {
			renewedAt = durable
		}
	}
}
