package pebblekv

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type discardingFS struct {
	vfs.FS
	takes time.Duration
}

func (fs discardingFS) Remove(string) error {
	time.Sleep(fs.takes)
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
			must(t, pacedFS{discardingFS{takes: time.Millisecond}, e}.Remove("1.sst"))
			if took := time.Since(began); took != want {
				t.Errorf("on a %T it took %v, and not %v", disk, took, want)
			}
		}
	})
}

const stall = 50 * time.Millisecond

// stallingDeletion returns how long the engine rests after one.
func stallingDeletion(t *testing.T, e *Engine, name string) time.Duration {
	began := time.Now()
	must(t, pacedFS{discardingFS{vfs.NewMem(), stall}, e}.Remove(name))
	return time.Since(began) - stall
}

func servingEngine() *Engine {
	e := &Engine{cfg: Config{Disk: endlessDisk{}}}
	e.serving.Store(true)
	return e
}

func TestDeletionsSitOutASpellOfStallsButKeepUpIfItLasts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for spell, want := range map[time.Duration][2]int{4 * time.Second: {1, 1}, time.Minute: {400, 460}} {
			e, began, deleted := servingEngine(), time.Now(), 0
			for ; time.Since(began) < spell; deleted++ {
				stallingDeletion(t, e, "state/1.sst")
			}
			if deleted < want[0] || deleted > want[1] {
				t.Errorf("in a spell of %v, %d deletions have held up the disk, want %v", spell, deleted, want)
			}
		}
		if rest := stallingDeletion(t, servingEngine(), "state/"+fillDir+"/1.sst"); rest > longestRest {
			t.Errorf("a flush waits for %v", rest)
		}
	})
}

type fillingDisk struct {
	Disk
	full, cramped atomic.Bool
}

func (d *fillingDisk) Full() bool          { return d.full.Load() }
func (d *fillingDisk) RoomToCompact() bool { return !d.cramped.Load() }

func TestAPauseOfDeletionsEndsOnceItIsInTheWay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for name, happen := range map[string]func(*Engine, *fillingDisk){
			"the disk is full":             func(_ *Engine, d *fillingDisk) { d.full.Store(true) },
			"compactions lack room":        func(_ *Engine, d *fillingDisk) { d.cramped.Store(true) },
			"obsolete tables pile up":      func(e *Engine, _ *fillingDisk) { e.condition.obsoleteBytes.Store(e.cfg.flushBytes()) },
			"the engine is being closed":   func(e *Engine, _ *fillingDisk) { e.serving.Store(false) },
			"the node has no more clients": func(e *Engine, _ *fillingDisk) { e.HurryWhile(func() bool { return true }) },
		} {
			e, disk := servingEngine(), &fillingDisk{}
			e.cfg.Disk = disk
			time.AfterFunc(time.Second, func() { happen(e, disk) })
			if rest := stallingDeletion(t, e, "state/1.sst"); rest < time.Second-stall || rest > time.Second+watchInterval {
				t.Errorf("if after a second %s, deletions pause for %v", name, rest)
			}
		}
	})
}
