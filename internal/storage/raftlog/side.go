package raftlog

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
	"github.com/ledgerline/ledgerline/internal/sys/futex"
)

// A frame and its copy are synced at once, by two threads. That saves a slow disk a third of a write's time. A quick disk
// gains less than the thread and the copy's bytes cost, so there a frame and then its bare record are synced in turn.
// journal/storage/one-sync.md and journal/speed/disk-work.md have the measurements.

const (
	// A second sync that takes longer than this is worth a thread.
	slowSecondSync = 400 * time.Microsecond
	// The thread then takes twice as many syncs as the last time, and at most so many, before syncs in turn are tried again.
	maxSyncsAside = 4096
	// A start knows nothing of its disk, and begins with the way that is never slower.
	firstSyncsAside = 16
)

// A sideSyncer syncs one file while its caller syncs another.
type sideSyncer struct {
	begin, done futex.Bell
	// The bells hand these over. A nil file ends the goroutine.
	file vfs.File
	err  error
	// The goroutine takes the next `left` syncs, of a stretch of so many. These are the caller's.
	left, stretch int
}

func (y *sideSyncer) run() {
	defer affinity.Hurry()() // Every write waits for it.
	for y.begin.Wait(); y.file != nil; y.begin.Wait() {
		y.err = y.file.SyncData()
		y.done.Ring()
	}
}

func (y *sideSyncer) stop() {
	y.file = nil
	y.begin.Ring()
}

// wanted reports whether the next commit should be synced at once. Without a sideSyncer every one is.
func (y *sideSyncer) wanted() bool { return y == nil || y.left > 0 }

// syncBoth takes the files in turn if there is no sideSyncer.
func (y *sideSyncer) syncBoth(segment, end vfs.File) error {
	if y == nil {
		return errors.Join(end.SyncData(), segment.SyncData())
	}
	y.left--
	y.file = end
	y.begin.Ring()
	err := segment.SyncData()
	y.done.Wait()
	return errors.Join(err, y.err)
}

// noteSecondSync is told when the second of two syncs in turn began, once it has ended.
func (y *sideSyncer) noteSecondSync(began time.Time) {
	switch {
	case y.wanted():
	case time.Since(began) > slowSecondSync:
		y.left, y.stretch = y.stretch, min(2*y.stretch+1, maxSyncsAside)
	default:
		y.stretch = 0
	}
}
