package pebblekv

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush or a compaction would keep a CPU for seconds, and the kernel lets a thread
// that wakes there wait for milliseconds. As the data grows, that is ever more of the
// time. So whoever writes a table works in short stints, unless the engine is behind.
// journal/churn.md has the measurements.

const (
	stint = 100 * time.Microsecond
	// Compactions begin at half of l0CompactionThreshold sublevels.
	behindSublevels = l0CompactionThreshold * 3 / 4
	// One memtable takes writes while another is flushed.
	behindMemtables = 2
)

// pacedFS paces the writers of tables.
type pacedFS struct {
	vfs.FS
	behind func() bool
}

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") || fs.behind() {
		return file, err
	}
	return &pacedFile{File: file, restedAt: time.Now()}, nil
}

// Unwrap lets Pebble see which file system it is on.
func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	restedAt time.Time
}

// Write gets a block or two at a time, and none of Pebble's locks is held.
func (f *pacedFile) Write(p []byte) (int, error) {
	if time.Since(f.restedAt) >= stint {
		rest(stint)
		f.restedAt = time.Now()
	}
	return f.File.Write(p)
}

// behind reports whether flushes or compactions are not keeping up with the writes.
func (e *Engine) behind() bool {
	if !e.opened.Load() {
		return true
	}
	m := e.db.Metrics()
	return m.Levels[0].Sublevels > behindSublevels || m.MemTable.Count > behindMemtables
}
