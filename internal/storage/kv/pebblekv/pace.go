package pebblekv

import (
	"bufio"
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush or a compaction would keep a CPU for seconds, and the kernel lets a thread
// that wakes there wait for milliseconds. As the data grows, that is ever more of the
// time. So whoever writes a table works in short time slices, and rests less the further the engine is behind.
// journal/storage/churn.md has the measurements.

const (
	timeSlice = 100 * time.Microsecond
	maxRest   = 3 * timeSlice
	// Pebble begins to compact at half of its threshold.
	usualSublevels = l0CompactionThreshold / 2
	// Pebble would make a system call for each block.
	writeBytes = 64 << 10
)

func (e *Engine) restBetweenSlices() time.Duration {
	if !e.serving.Load() || e.hurries() {
		return 0
	}
	// A flush should be over before the next is due, so each quarter of the way there counts like a sublevel.
	behind := max(e.condition.sublevels.Load()-usualSublevels, int64(4*(e.buffers.flushes()-1)), 0)
	return max(maxRest-time.Duration(behind)*timeSlice, 0)
}

// pacedFS paces the writers of an engine's tables.
type pacedFS struct {
	vfs.FS
	engine *Engine
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	return &pacedFile{File: file, buffer: bufio.NewWriterSize(file, writeBytes), engine: fs.engine, restedAt: time.Now()}, nil
}

// Remove rests after a table whose deletion was slow. A file system may discard the blocks at once, and the disk may do
// nothing else meanwhile. The tables that one compaction replaces would then hold up every sync for a tenth of a second.
func (fs pacedFS) Remove(name string) error {
	began := time.Now()
	err := fs.FS.Remove(name)
	if rest := fs.engine.restAfterDeleting(time.Since(began)); rest > 0 && strings.HasSuffix(name, ".sst") {
		time.Sleep(rest)
	}
	return err
}

// restAfterDeleting is zero while obsolete tables pile up. Compactions can replace them faster than rests would let them go,
// and they would then fill the disk.
func (e *Engine) restAfterDeleting(took time.Duration) time.Duration {
	const slow, longestRest = 500 * time.Microsecond, 20 * time.Millisecond
	if took < slow || !e.serving.Load() || e.cfg.Disk.Full() || e.condition.obsoleteBytes.Load() > e.cfg.flushBytes() {
		return 0
	}
	return min(4*took, longestRest)
}

// Unwrap lets Pebble see which file system it is on.
func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	buffer   *bufio.Writer
	engine   *Engine
	restedAt time.Time
}

// Write gets a block or two at a time, and none of Pebble's locks is held.
func (f *pacedFile) Write(p []byte) (int, error) {
	if rest := f.engine.restBetweenSlices(); rest > 0 && time.Since(f.restedAt) >= timeSlice {
		sleep(rest)
		f.restedAt = time.Now()
	}
	return f.buffer.Write(p)
}

func (f *pacedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *pacedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *pacedFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f *pacedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
