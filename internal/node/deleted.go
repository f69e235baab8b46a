package node

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// deletionTime is allowed for a program to finish. If it is removing the whole directory, nothing must be put back into that.
const deletionTime = time.Second

// saveDeletedFiles returns the log's FileGone. Unless the whole directory has gone, it lets the run end in order even if it fails.
// That flushes the engine, whose memory may have the last copies.
func (n *node) saveDeletedFiles() func(path string, putBack func() error) error {
	dir := n.dataDir.LogDir()
	before, _ := os.Stat(dir) // Without it, no folder is the same.
	return func(path string, putBack func() error) error {
		for began := time.Now(); n.dataDir.IsInPlace() && time.Since(began) < deletionTime; {
			time.Sleep(deletionTime / 100)
		}
		if !n.dataDir.IsInPlace() {
			err := fmt.Errorf("%s has been deleted or moved; see \"A lost disk\" in docs/recovery.md", n.Dir)
			n.Fatal(err)
			return err
		}
		if now, err := os.Stat(dir); err == nil && !os.SameFile(before, now) {
			return fmt.Errorf("another folder has taken the place of %s; put this node's own back", dir)
		}
		if err := n.withRoom(putBack); err != nil {
			return fmt.Errorf("%s has been deleted or replaced, and cannot be put back: %w", path, err)
		}
		n.Log.Error("another program has deleted, replaced or cut files of the Raft log; the node saves what it still has, and starts again. "+
			"Keep clean-ups and rotations of logs out of the data directory", "first", path)
		labelled := n.dataDir.LabelParts()
		_ = n.fingerprint.Renew() // This fails if the files that it had prepared are gone too.
		return errors.Join(labelled, n.fingerprint.Renew())
	}
}
