package node

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// renewInterval bounds what a restore in place can take back unnoticed after a crash. Each renewal costs two syncs.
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

// keepBirthmarkFresh renews the birthmark as the log advances.
func (n *node) keepBirthmarkFresh(ctx context.Context, logs *raftlog.Store) {
	var renewedAt uint64
	for sleep(ctx, renewInterval) {
		if durable := logs.Durable(); durable != renewedAt && n.renewBirthmark() {
			renewedAt = durable
		}
	}
}
