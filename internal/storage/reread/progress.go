package reread

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// calls are those of one kind that are made to the disk.
type calls struct {
	// open counts those under way, by the parity of the round in which they began.
	open  [2]atomic.Int64
	round atomic.Uint32
}

// Progress reports whether the calls of the last round have all returned, and if so begins another. So
// while any call hangs it reports true twice at most. Only one goroutine may call it.
func (c *calls) Progress() bool {
	if c.open[(c.round.Load()+1)%2].Load() > 0 {
		return false
	}
	c.round.Add(1)
	return true
}

// Busy reports whether some call is under way. Any goroutine may call it.
func (c *calls) Busy() bool { return c.open[0].Load()+c.open[1].Load() > 0 }

// begin counts a call in, and returns the count to take it out of.
func (c *calls) begin() *atomic.Int64 {
	open := &c.open[c.round.Load()%2]
	open.Add(1)
	return open
}

// Writes is a file system that tells whether its changes return.
type Writes struct {
	vfs.FS
	calls
}

// Unwrap lets Pebble see which file system it is on.
func (w *Writes) Unwrap() vfs.FS { return w.FS }

func (w *Writes) wrap(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &writtenFile{inner, &w.calls}, nil
}

// Create is watched.
func (w *Writes) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer w.begin().Add(-1)
	return w.wrap(w.FS.Create(name, category))
}

// OpenDir is watched.
func (w *Writes) OpenDir(name string) (vfs.File, error) {
	defer w.begin().Add(-1)
	return w.wrap(w.FS.OpenDir(name))
}

// Link is watched.
func (w *Writes) Link(from, to string) error {
	defer w.begin().Add(-1)
	return w.FS.Link(from, to)
}

// Rename is watched.
func (w *Writes) Rename(from, to string) error {
	defer w.begin().Add(-1)
	return w.FS.Rename(from, to)
}

// Remove is watched.
func (w *Writes) Remove(name string) error {
	defer w.begin().Add(-1)
	return w.FS.Remove(name)
}

type writtenFile struct {
	vfs.File
	calls *calls
}

func (f *writtenFile) Write(p []byte) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.Write(p)
}

func (f *writtenFile) Sync() error {
	defer f.calls.begin().Add(-1)
	return f.File.Sync()
}

func (f *writtenFile) SyncData() error {
	defer f.calls.begin().Add(-1)
	return f.File.SyncData()
}

func (f *writtenFile) SyncTo(length int64) (fullSync bool, err error) {
	defer f.calls.begin().Add(-1)
	return f.File.SyncTo(length)
}
