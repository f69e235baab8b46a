package reread

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestReadsOutlastAnySpellOfErrorsUntilTheyStopWaiting(t *testing.T) {
	var failures int
	files := New(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || failures == 0 {
			return nil
		}
		failures--
		return syscall.EIO
	})), func(error) {})
	file, err := files.OpenReadWrite("file", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte("x"), 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	for i, spell := range []struct {
		failures int
		want     error
	}{{100_000, nil}, {10, syscall.EIO}, {quickTries - 1, nil}, {quickTries, syscall.EIO}} {
		failures = spell.failures
		if _, err := file.ReadAt(make([]byte, 1), 0); !errors.Is(err, spell.want) {
			t.Errorf("spell %d: got %v, want %v", i, err, spell.want)
		}
		files.StopWaiting()
	}
}

func TestASyncThatHangsShowsAsNoProgress(t *testing.T) {
	var files *FS
	var moved bool
	files = New(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		files.Writes.Progress() // This ends the round in which the call began.
		moved = files.Writes.Progress()
		return nil
	})), nil)
	file, err := files.Writes.Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if err := file.Sync(); err != nil || moved || !files.Writes.Progress() {
		t.Errorf("it got %v, and there was progress meanwhile: %t", err, moved)
	}
}
