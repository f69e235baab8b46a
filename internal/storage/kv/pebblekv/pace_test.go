package pebblekv

import (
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
