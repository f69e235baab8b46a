package host

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// A rotation goes through the segments one by one, so it may reach the next while the node starts again.
func TestALogThatLosesAFileDuringTheStartEndsTheRunInOrder(t *testing.T) {
	s := newSite(t)
	s.disk = s.disk.CrashClone(vfs.CrashCloneCfg{})
	logs, err := raftlog.Open(raftlog.Config{FS: s.disk, Dir: "log", SegmentBytes: 8 << 10})
	s.check(err)
	s.check(s.disk.Remove(logs.SegmentPath(1)))
	logs.Suspect("")
	s.cfg.Logs, s.cfg.Engine, s.cfg.Run = logs, memkv.New(), s.cfg.Run+1
	s.cfg.Fatal = func(err error) { t.Errorf("the process ends: %v", err) }
	New(s.cfg)
	if err := logs.Run(t.Context()); !errors.Is(err, raftlog.ErrFileGone) {
		t.Errorf("the run ends with %v", err)
	}
}
