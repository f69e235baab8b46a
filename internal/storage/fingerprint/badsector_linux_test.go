package fingerprint

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestABadSectorInAFingerprintMakesNoCopy(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, f, _ := marked(t)
	path := filepath.Join(dir, Name)
	must(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path))) // Its first page gives EIO.
	if found, err := Open(dir, Spared); err != nil || found.Origin() != Own {
		t.Fatalf("beside a sound spare: %v", err)
	}
	must(t, os.Remove(f.sparePath()))
	if _, err := Open(dir, Spared); !errors.Is(err, syscall.EIO) {
		t.Errorf("without a spare the node must wait for its disk, and got %v", err)
	}
}
