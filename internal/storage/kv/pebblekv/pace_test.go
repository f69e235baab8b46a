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

func TestATableWaitsForALogThatIsHeldUpUnlessTheEngineIsBehind(t *testing.T) {
	t.Parallel()
	const writes = 4
	for name, c := range map[string]struct {
		heldUp             bool
		flushes, sublevels int64
		waits              bool
	}{
		"a quick disk":   {flushes: 1},
		"a slow disk":    {heldUp: true, flushes: 1, waits: true},
		"full buffers":   {heldUp: true, flushes: 2},
		"a deep level 0": {heldUp: true, flushes: 1, sublevels: givingSublevels},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &Engine{cfg: Config{LogHeldUp: func() bool { return c.heldUp }}, buffers: newBuffers(1 << 20)}
			e.serving.Store(true)
			e.buffers.bytes.Store(c.flushes << 20)
			e.condition.sublevels.Store(c.sublevels)
			file, err := pacedFS{vfs.NewMem(), e}.Create("1.sst", vfs.WriteCategoryUnspecified)
			must(t, err)
			began, want := time.Now(), time.Duration(0)
			for range writes*8 + 1 {
				_, err := file.Write(make([]byte, writeBytes/8))
				must(t, err)
			}
			if must(t, file.Close()); c.waits {
				want = writes * logPause
			}
			if took := time.Since(began); took != want {
				t.Errorf("%s: the table took %v, and not %v", name, took, want)
			}
		})
	}
}
