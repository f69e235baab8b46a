package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyTheFirstSegmentGrowsUnderASync(t *testing.T) {
	short := false
	s := mustOpen(t, Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 64 << 10, Shorten: func() bool { return short }})
	w := s.NewWriter()
	l := w.Create(1)
	write := func() {
		appendEntry(l, make([]byte, 1000))
		w.Submit(nil)
		mustSync(t, s)
		if s.WantsSpare() {
			s.PrepareSpare()
		}
	}
	hasSpare := func() bool {
		_, err := s.directory.fs.Stat(s.directory.spare())
		return err == nil
	}
	if write(); hasSpare() {
		t.Fatal("a log that has hardly grown has a spare")
	}
	for s.syncer.active.number < 4 || !hasSpare() {
		if write(); s.syncer.active.number > 1 && s.syncer.active.size < s.segmentBytes {
			t.Fatalf("segment %d began with %d bytes", s.syncer.active.number, s.syncer.active.size)
		}
	}
	short = true
	if write(); hasSpare() {
		t.Fatal("the spare is kept on a disk that is short of space")
	}
}
