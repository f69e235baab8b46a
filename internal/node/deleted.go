package node

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// deletionTime is allowed for a program to finish. If it is removing the whole directory, nothing must be put back into that.
const deletionTime = time.Second

// saveDeletedFiles returns the log's FileGone. It stops the node unless the rest of the directory is still there.
func (n *node) saveDeletedFiles() func(path string, putBack func() error) {
	dir := n.dataDir.LogDir()
	before, _ := os.Stat(dir) // Without it, no directory is the same.
	isStillThere := func() bool {
		now, _ := os.Stat(dir)
		_, err := os.Stat(filepath.Join(dir, fingerprint.Name))
		return err == nil && os.SameFile(before, now)
	}
	return func(path string, putBack func() error) {
		for began := time.Now(); isStillThere() && time.Since(began) < deletionTime; {
			time.Sleep(deletionTime / 100)
		}
		if !isStillThere() {
			n.Fatal(fmt.Errorf("%s has been deleted or moved; see \"A lost disk\" in docs/recovery.md", dir))
		} else if err := n.withRoom(putBack); err != nil {
			n.Fatal(fmt.Errorf("%s has been deleted or replaced, and cannot be put back: %w", path, err))
		} else {
			n.Log.Error("another program has deleted or replaced files of the Raft log; the node has put them back, and starts again. "+
				"Keep clean-ups of *.log out of the data directory", "first", path)
		}
	}
}
