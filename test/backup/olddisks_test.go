package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// whilePoweredOff does something to each node's directory, and starts them again.
func (r rig) whilePoweredOff(do func(dir string) error) {
	nodes := r.cluster.Nodes()
	for i := range nodes {
		r.cluster.PowerOff(i)
	}
	for i, n := range nodes {
		r.check(do(n.Dir))
		r.check(r.cluster.Restart(i))
	}
}

// copyDisks cuts the power, and returns a function that rolls all disks back to that moment.
func (r rig) copyDisks() (putBack func()) {
	copies := r.TempDir()
	r.whilePoweredOff(func(dir string) error { return os.CopyFS(filepath.Join(copies, filepath.Base(dir)), os.DirFS(dir)) })
	return func() {
		r.whilePoweredOff(func(dir string) error {
			r.check(local.RestoreAsNewFiles(dir, filepath.Join(copies, filepath.Base(dir))))
			_, err := datadir.Adopt(dir)
			return err
		})
	}
}

func TestABackupGoesOnAfterAPowerCutAndCopiesAgainAfterOldDisks(t *testing.T) {
	t.Parallel()
	p := newRig(t, local.Config{}).beginPast()
	beforeHold := p.copyDisks()
	b := p.open(p.place)
	cutsWith := func(copies int) {
		t.Helper()
		if p.changeAndCut(b); len(b.Manifest().Copies) != copies {
			t.Fatalf("the backup has %d copies of the table, want %d", len(b.Manifest().Copies), copies)
		}
	}
	cutsWith(1)
	afterHold := p.copyDisks()
	cutsWith(1)
	afterHold()
	b = p.open(p.place)
	cutsWith(2)
	beforeHold() // The catalog forgets the hold, under a backup that keeps running.
	cutsWith(3)
	cutsWith(3)

	for _, cut := range []int{1, 2, 4} { // The lost histories can still be restored, and none is mixed with another.
		p.restoresCut(p.place, cut)
	}
}
