package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARewrittenLogHasAllThatItsStateLacks(t *testing.T) {
	const applied = 15
	for name, emptied := range map[string]func(number, last uint32) bool{
		"all segments":      func(_, _ uint32) bool { return true },
		"the first segment": func(number, _ uint32) bool { return number == 1 },
		"the last segment":  func(number, last uint32) bool { return number == last },
	} {
		cfg := config(vfs.Default)
		cfg.Dir = filepath.Join(t.TempDir(), "log")
		s := mustOpen(t, cfg)
		removed := s.NewWriter().Create(2)
		summarize(t, removed)
		l := fill(t, s, 20)
		l.SetMeta([]byte("meta"))
		l.SetHardState(3, 7, applied)
		summarize(t, l)
		l.Release(applied)
		for _, g := range s.mu.segments {
			if emptied(g.number, s.syncer.active.number) {
				must(t, os.Truncate(s.SegmentPath(g.number), 0))
			}
		}
		s.Suspect("")
		if _, err := s.Sync(); !errors.Is(err, ErrFileGone) {
			t.Fatalf("without %s, a sync returns %v", name, err)
		}
		removed.Remove()
		appendEntry(l, []byte("late"))
		l.writer.Submit(func() { t.Errorf("without %s, an entry is confirmed", name) })
		must(t, errors.Join(s.Rewrite(), s.Close()))

		l = reopenLog(t, cfg)
		whole := l.Align(applied, 1)
		entries, err := l.Entries(applied+1, l.LastIndex()+1, noLimit)
		if term, vote, _ := l.HardState(); !whole || !l.Intact() || err != nil || len(entries) != 6 || term != 3 || vote != 7 || string(l.Meta()) != "meta" {
			t.Errorf("without %s: whole %v, %d entries (%v), term %d, vote %d, meta %q", name, whole, len(entries), err, term, vote, l.Meta())
		}
		if logs := l.store.Logs(); len(logs) != 1 {
			t.Errorf("without %s, %d logs are found", name, len(logs))
		}
	}
}
