package node

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

func TestNoFailedReadOfTheLogIsTakenForDamage(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewMem()
	logs, err := raftlog.Open(raftlog.Config{FS: disk, Dir: "/log"})
	must(err)
	writer := logs.NewWriter()
	writer.Create(1).SetMeta([]byte("meta"))
	writer.Submit(nil)
	_, err = logs.Sync()
	must(errors.Join(err, logs.Close()))

	for failing := 1; ; failing++ {
		reads := 0
		files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				if reads++; reads == failing {
					return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
				}
			}
			return nil
		}))
		logs, err := raftlog.Open(raftlog.Config{FS: files, Dir: "/log"})
		if reads >= failing {
			if !Repairable(err) || errors.Is(err, raftlog.ErrCorrupt) {
				t.Fatalf("read %d failed, and the log said %v", failing, err)
			}
			continue
		}
		if must(err); failing == 1 || len(logs.Damage()) > 0 || len(logs.Logs()) != 1 {
			t.Errorf("after %d starts %d logs are left: %v", failing, len(logs.Logs()), logs.Damage())
		}
		must(logs.Close())
		return
	}
}
