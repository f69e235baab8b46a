package pebblekv

import (
	"github.com/ledgerline/ledgerline/internal/sys/trial"
	"strings"
	"time"
)

// A file system may discard a deleted table's blocks at once, and the disk may do nothing else meanwhile. The tables that
// one compaction replaces would then hold up every sync for a tenth of a second, so a slow deletion is followed by a rest.
//
// A disk may also have spells of seconds in which each discard takes twenty times as long. Rests that let deletions keep up
// would then leave the log's syncs almost none of its time. So the first such deletion puts the others off until the spell is over.
// journal/speed/disk-work.md has the measurements.

var kPause, hDel = trial.New("pause", 1), trial.NewHist("del")

const (
	slowDeletion, longestRest     = 500 * time.Microsecond, 20 * time.Millisecond
	stalledDeletion, longestPause = 15 * time.Millisecond, 5 * time.Second
)

// Remove never pauses for a name in fillDir. That is only a second link to a table, and a flush waits for it to go.
func (fs pacedFS) Remove(name string) error {
	e, began := fs.engine, time.Now()
	err := fs.FS.Remove(name)
	took := time.Since(began)
	if took > slowDeletion {
		hDel.Add(took, 1)
	}
	if took < slowDeletion || !strings.HasSuffix(name, ".sst") || !e.deletionsCanWait() {
		return err
	}
	time.Sleep(min(4*took, longestRest))
	if kPause.On() && took >= stalledDeletion && fs.PathBase(fs.PathDir(name)) != fillDir {
		e.pauseDeletions()
	}
	return err
}

func (e *Engine) deletionsCanWait() bool { return e.serving.Load() && !e.cfg.Disk.Full() }

// pauseDeletions takes at most half of the time, and lets no more than a flush's bytes pile up. So deletions keep up with
// compactions on any disk.
func (e *Engine) pauseDeletions() {
	began := time.Now()
	if last := e.deletionsPausedAt.Load(); last != nil && began.Sub(*last) < 2*longestPause {
		return
	}
	e.deletionsPausedAt.Store(&began)
	for time.Since(began) < longestPause && e.deletionsCanWait() && e.cfg.Disk.RoomToCompact() && !e.hurries() &&
		e.condition.obsoleteBytes.Load() < e.cfg.flushBytes() {
		time.Sleep(watchInterval)
	}
}
