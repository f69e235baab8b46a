package pebblekv

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The page cache answers a read sooner than this, and no disk does.
const cachedRead = 30 * time.Microsecond

// DiskWait returns how long reads have waited for the disk, all together, and how much of that stands for tries that were put off.
func (e *Engine) DiskWait() (all, putOff time.Duration) {
	putOff = time.Duration(e.failedTries.Load()) * putOffWait
	return time.Duration(e.waited.Load()) + putOff, putOff
}

// timedFS adds up the time of slow reads, but for those of compactions and long scans.
type timedFS struct {
	vfs.FS
	waited *atomic.Int64
}

func (fs timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || slices.Contains(options, vfs.SequentialReadsOption) {
		return file, err
	}
	return timedFile{file, fs.waited}, nil
}

type timedFile struct {
	vfs.File
	waited *atomic.Int64
}

func (f timedFile) ReadAt(into []byte, offset int64) (int, error) {
	start := time.Now()
	n, err := f.File.ReadAt(into, offset)
	if took := time.Since(start); took > cachedRead {
		f.waited.Add(int64(took))
	}
	return n, err
}
