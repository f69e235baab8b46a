package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyTheFirstSegmentGrowsUnderItsSyncs(t *testing.T) {
	short := false
	cfg := Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 2 << 20, Shorten: func() bool { return short }}
	s := mustOpen(t, cfg)
	w := s.NewWriter()
	l := w.Create(1)
	write := func() {
		appendEntry(l, make([]byte, 10_000))
		w.Submit(nil)
		mustSync(t, s)
		if s.signalAhead(); len(s.ahead.due) > 0 {
			<-s.ahead.due
			s.stepAhead()
		}
	}
	const entries = 750 // three segments and a half
	for range entries {
		write()
		if g := s.syncer.active; g.number > 1 && g.size < s.segmentBytes {
			t.Fatalf("segment %d began with a file of %d bytes", g.number, g.size)
		}
	}
	next := s.directory.name(unnamed, segmentSuffix)
	_, err := cfg.FS.Stat(next)
	must(t, err)

	short = true
	write()
	if _, err := cfg.FS.Stat(next); err == nil {
		t.Error("the next file is kept on a disk that is short of space")
	}
	must(t, s.Close())
	if last := reopenLog(t, cfg).LastIndex(); last != entries+1 {
		t.Errorf("the log ends at %d, want %d", last, entries+1)
	}
}
