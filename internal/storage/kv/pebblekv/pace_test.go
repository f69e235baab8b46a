package pebblekv

import (
	"crypto/rand"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type discardingFS struct{ vfs.FS }

func (discardingFS) Remove(string) error {
	time.Sleep(time.Millisecond)
	return nil
}

type alwaysFull struct{ Disk }

func (alwaysFull) Full() bool { return true }

func TestASlowDeletionOfATableIsFollowedByARestUnlessTheDiskIsFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for disk, want := range map[Disk]time.Duration{endlessDisk{}: 5 * time.Millisecond, alwaysFull{}: time.Millisecond} {
			e, began := &Engine{cfg: Config{Disk: disk}}, time.Now()
			e.serving.Store(true)
			must(t, pacedFS{discardingFS{}, e}.Remove("1.sst"))
			if took := time.Since(began); took != want {
				t.Errorf("on a %T it took %v, and not %v", disk, took, want)
			}
		}
	})
}

// heldFS deletes no table until released is closed.
type heldFS struct {
	vfs.FS
	released chan struct{}
}

func (fs heldFS) Remove(name string) error {
	if strings.HasSuffix(name, ".sst") && fs.PathBase(fs.PathDir(name)) != fillDir {
		<-fs.released
	}
	return fs.FS.Remove(name)
}

func TestDeletionsDoNotRestWhileObsoleteTablesPileUp(t *testing.T) {
	t.Parallel()
	fs := heldFS{vfs.NewMem(), make(chan struct{})}
	e, err := Open(Config{FS: fs, Dir: "state", MemoryBytes: minMemoryBytes})
	must(t, err)
	defer func() { close(fs.released); must(t, e.Close()) }()
	if e.restAfterDeleting(time.Millisecond) == 0 {
		t.Fatal("deletions do not rest though none waits")
	}
	s, row := e.Space(1), make([]byte, 4096)
	for deadline := time.Now().Add(hungAfter); int64(e.measure().Table.ObsoleteSize) <= e.cfg.flushBytes(); {
		if time.Now().After(deadline) {
			t.Fatal("no compaction has replaced a flush's bytes")
		}
		for range 64 {
			_, _ = rand.Read(row)
			s.Set(row[:8], row)
		}
		s.Commit()
		time.Sleep(10 * time.Millisecond)
	}
	if rest := e.restAfterDeleting(time.Millisecond); rest > 0 {
		t.Errorf("deletions rest for %v, though more than a flush's bytes wait for them", rest)
	}
}
