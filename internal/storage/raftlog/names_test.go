package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALogConfirmsNothingToAFileThatIsGoneAndPutsItBack(t *testing.T) {
	replace := func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)) }
	for name, harm := range map[string]func(s *Store) error{
		"the first segment is deleted": func(s *Store) error { return os.Remove(s.SegmentPath(1)) },
		"the last segment is deleted":  func(s *Store) error { return os.Remove(s.SegmentPath(SegmentOf(s.Durable()))) },
		"the last segment is replaced": func(s *Store) error { return replace(s.SegmentPath(SegmentOf(s.Durable()))) },
		"the folder is deleted after a drop": func(s *Store) error {
			l := s.Logs()[0]
			l.Evacuate(1, l.LastIndex())
			summarize(t, l)
			return errors.Join(s.DropThrough(1), os.RemoveAll(s.directory.path))
		},
		"the end file is deleted": func(s *Store) error { return os.Remove(s.directory.path + endSuffix) },
	} {
		cfg := config(vfs.Default)
		cfg.Dir = filepath.Join(t.TempDir(), "log")
		cfg.FileGone = func(_ string, putBack func() error) error { return putBack() }
		l := fill(t, mustOpen(t, cfg), 20)
		s, last := l.store, l.LastIndex()
		s.Suspect("")
		summarize(t, l)
		must(t, harm(s))
		s.OnSync(func(uint64) { s.Suspect("") })
		appendEntry(l, []byte("late"))
		l.writer.Submit(func() { t.Errorf("an entry is confirmed after %s", name) })
		if _, err := s.Sync(); !errors.Is(err, ErrFileGone) {
			t.Fatalf("after %s, a sync returns %v", name, err)
		}
		must(t, s.Close())
		if l := reopenLog(t, cfg); isSuspect(l.store) || l.LastIndex() < last {
			t.Errorf("after %s, the log ends at %d of %d: %v", name, l.LastIndex(), last, l.store.Damage())
		}
	}
}

func TestALogConfirmsNothingOnceASegmentIsEmptied(t *testing.T) {
	for _, last := range []bool{false, true} {
		cfg := config(vfs.Default)
		cfg.Dir = filepath.Join(t.TempDir(), "log")
		l := fill(t, mustOpen(t, cfg), 20)
		s, g := l.store, l.store.mu.segments[0]
		if last {
			g = s.syncer.active
		}
		if must(t, os.Truncate(s.SegmentPath(g.number), 0)); last {
			must(t, os.Truncate(s.SegmentPath(g.number), int64(g.size))) // So would a write at its end.
		}
		s.Suspect("")
		l.writer.Submit(func() { t.Errorf("a sync is confirmed, though segment %d was emptied", g.number) })
		if _, err := s.Sync(); !errors.Is(err, ErrFileGone) {
			t.Errorf("segment %d was emptied, and a sync returns %v", g.number, err)
		}
	}
}
