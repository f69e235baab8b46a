package raftlog

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
	"github.com/ledgerline/ledgerline/internal/sys/futex"
)

// A frame and its copy are synced at once, in one of two ways. The cheap one has the kernel begin to write the copy, and
// then syncs both files in turn. That overlaps the writes, but not the flushes of the disk's cache. Where those are slow,
// a second thread syncs the copy, which takes half as much CPU again. journal/storage/one-sync.md has the measurements.

const (
	// A second sync that takes longer than this is worth a thread.
	slowSecondSync = 400 * time.Microsecond
	// The thread then takes twice as many syncs as the last time, and at most so many, before the cheap way is tried again.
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

// syncBoth takes the files in turn if there is no sideSyncer.
func (y *sideSyncer) syncBoth(segment, end vfs.File) error {
	switch {
	case y == nil:
		return errors.Join(end.SyncData(), segment.SyncData())
	case kWay.Load() == 2:
		y.left++
	case y.left == 0:
		return y.syncInTurn(segment, end)
	}
	y.left--
	y.file = end
	y.begin.Ring()
	err := segment.SyncData()
	y.done.Wait()
	return errors.Join(err, y.err)
}

func (y *sideSyncer) syncInTurn(segment, end vfs.File) error {
	waited, err := end.SyncTo(2 * slotBytes) // On some file systems this is a whole sync.
	if err = errors.Join(err, segment.SyncData()); err != nil {
		return err
	}
	began := time.Now()
	err = end.SyncData()
	if waited || time.Since(began) > slowSecondSync {
		y.left, y.stretch = y.stretch, min(2*y.stretch+1, maxSyncsAside)
	} else {
		y.stretch = 0
	}
	return err
}
