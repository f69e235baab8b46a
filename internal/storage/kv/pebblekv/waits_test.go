package pebblekv

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAReadThatWaitsForTheDiskIsCounted(t *testing.T) {
	slow := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	e, err := Open(Config{FS: slow, Dir: "data"})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	s := e.Space(1)
	s.Set([]byte("key"), []byte("value"))
	s.Commit()
	e.Flush()
	before, _ := e.DiskWait()
	s.Get([]byte("key"))
	if after, _ := e.DiskWait(); after-before < time.Millisecond {
		t.Errorf("the read waited %v", after-before)
	}
}
