package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/internal/storage/reread"
)

// spoil makes every read of a file fail with EIO, as that of the first page of a process's memory does.
func spoil(t *testing.T, path string) {
	must(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
}

func TestABadSectorInOneOfTwoCopiesIsRepairedFromTheOther(t *testing.T) {
	dir, identity := joined(t)
	f, err := Open(dir, "a") // That syncs the files, which the stand-in for a bad one does not allow.
	must(t, err)
	defer f.Close()
	open := func() error {
		if err := f.load("a"); err != nil {
			return err
		}
		view, err := f.LoadView()
		if err == nil && (f.Identity != identity || view.Version != 3) {
			t.Fatalf("got %+v at version %d, want %+v", f.Identity, view.Version, identity)
		}
		return err
	}
	for _, name := range []string{"identity.json", "identity.json.copy", "view", "view.copy"} {
		spoil(t, filepath.Join(dir, name))
		must(t, open())
	}
	spoil(t, filepath.Join(dir, "view"))
	spoil(t, filepath.Join(dir, "view.copy"))
	if err := open(); !reread.IsIOError(err) {
		t.Errorf("storage that is away gives %v, so the node would not wait for it", err)
	}
}
