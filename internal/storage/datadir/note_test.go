package datadir

import (
	"os"
	"path/filepath"
	"testing"
)

func TestANoteOutlastsItsDirectory(t *testing.T) {
	for name, c := range map[string]struct {
		outgrown, unmounted bool
		want                uint64
	}{
		"the whole cluster was deleted": {},
		"other nodes have its data":     {outgrown: true, want: 7},
		"its volume is not mounted":     {unmounted: true, want: 7},
	} {
		t.Run(name, func(t *testing.T) {
			state, path := t.TempDir(), filepath.Join(t.TempDir(), "n1")
			if c.unmounted {
				volume, err := os.MkdirTemp("/dev/shm", "volume")
				if err != nil || deviceOf(volume) == deviceOf(state) {
					t.Skip("no second file system")
				}
				defer os.RemoveAll(volume)
				must(t, os.Symlink(volume, path))
			}
			dir, err := Open(path, "n1")
			must(t, err)
			must(t, dir.Join(7, 1))
			must(t, dir.LeaveNote(state, c.outgrown))
			dir.Close()

			must(t, os.RemoveAll(path))
			sweepNotes(state)
			if left, _ := os.ReadDir(state); (len(left) > 0) != (c.want != 0) {
				t.Errorf("a sweep leaves %v", left)
			}
			dir, err = Open(path, "n1")
			must(t, err)
			defer dir.Close()
			if got := dir.FormerCluster(state); got != c.want {
				t.Errorf("got cluster %d, want %d", got, c.want)
			}
		})
	}
}
