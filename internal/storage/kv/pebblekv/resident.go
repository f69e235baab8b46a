package pebblekv

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
)

// An open space's gets, and its scans within one value of an index, read Pebble's tables through package resident.
// So do a new snapshot's gets, of which a load of unsorted keys makes one for each row. Pebble itself makes all other reads.

const (
	// A refresh costs more the more tables there are. So one that nobody relies on is followed by so many times as much rest.
	refreshRests, maxRefreshRest = 9, 200 * time.Millisecond
	// A deletion waits for a refresh no longer than this, since that may itself be waiting for room in Pebble's queue of deletions.
	maxReleaseWait = time.Second
)

func (c Config) residentTables() resident.Config {
	files, _ := c.openTables()
	tables := resident.Config{FS: c.FS, Check: checkFormat, Dir: c.Dir, Property: prefixProperty, MaxBytes: c.memory() * 5 / 12, MaxFiles: files}
	if c.limitResident != nil {
		c.limitResident(&tables)
	}
	return tables
}

// refreshResident must follow each ingestion or excision, before any open space relies on that.
func (e *Engine) refreshResident() error {
	more, err := e.resident.Refresh(e.db)
	if more {
		signal(e.refreshDue)
	}
	return err
}

func (e *Engine) refreshInBackground() {
	began := time.Now()
	e.must(e.refreshResident())
	if took := time.Since(began); took < maxRefreshRest/2 {
		time.Sleep(min(refreshRests*took, maxRefreshRest))
	}
}

// releasingFS lets go of a resident table before Pebble deletes it, so that it is the paced deletion which frees the disk.
// That is also how the results of compactions become resident.
type releasingFS struct {
	vfs.FS
	engine *Engine
}

func (fs releasingFS) Remove(path string) error {
	e := fs.engine
	stale, refreshed := e.resident.Release(path)
	if stale {
		signal(e.refreshDue)
	}
	if refreshed != nil {
		select {
		case <-refreshed:
		case <-e.crew.Life.Done():
		case <-time.After(maxReleaseWait):
		}
	}
	return fs.FS.Remove(path)
}

// Unwrap lets Pebble see which file system it is on.
func (fs releasingFS) Unwrap() vfs.FS { return fs.FS }
