// Package reread is a file system that tries a failed read again before anybody believes it.
//
// A node takes what it cannot read for lost, and cannot take that back. But storage that several nodes
// share fails for all of them at once, and often only for a moment. So while a node starts, which is when
// it decides what it has lost, reads wait for the disk. Later they do not, since a whole lane would wait
// with them. A read that fails then makes the node start again.
//
// It also tells whether reads return at all.
package reread

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Every read gets so many tries without a pause.
	quickTries = 3
	pause      = 10 * time.Millisecond
)

// FS is safe for concurrent use.
type FS struct {
	vfs.FS
	pausesLeft atomic.Int64
	// open counts the reads under way, by the parity of the round in which they began.
	open  [2]atomic.Int64
	round atomic.Uint32
}

// New returns a file system whose reads may wait for so long in all, however many of them fail.
func New(inner vfs.FS, patience time.Duration) *FS {
	f := &FS{FS: inner}
	f.pausesLeft.Store(int64(patience / pause))
	return f
}

// StopWaiting leaves reads only their quick tries.
func (f *FS) StopWaiting() { f.pausesLeft.Store(0) }

// Progress reports whether the reads of the last round have all returned, and if so begins another. So
// while any read hangs it reports true twice at most. Only one goroutine may call it.
func (f *FS) Progress() bool {
	if f.open[(f.round.Load()+1)%2].Load() > 0 {
		return false
	}
	f.round.Add(1)
	return true
}

// begin counts a read in, and returns the count to take it out of.
func (f *FS) begin() *atomic.Int64 {
	open := &f.open[f.round.Load()%2]
	open.Add(1)
	return open
}

// Unwrap lets Pebble see which file system it is on.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// Open opens a file to read.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.begin().Add(-1)
	return f.wrap(f.FS.Open(name, options...))
}

// OpenReadWrite opens or creates a file. Its writes are never tried again.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrap(f.FS.OpenReadWrite(name, category, options...))
}

func (f *FS) wrap(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{inner, f}, nil
}

// again reports whether a read should get another try, and pauses before a late one.
func (f *FS) again(err error, tries int) bool {
	switch {
	case err == nil || !errors.Is(err, syscall.EIO):
		return false
	case tries < quickTries:
		return true
	case f.pausesLeft.Add(-1) < 0:
		return false
	}
	time.Sleep(pause)
	return true
}

type file struct {
	vfs.File
	fs *FS
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	defer f.fs.begin().Add(-1)
	for tries := 1; ; tries++ {
		n, err := f.File.ReadAt(p, offset)
		if !f.fs.again(err, tries) {
			return n, err
		}
	}
}

func (f *file) Read(p []byte) (int, error) {
	defer f.fs.begin().Add(-1)
	for tries := 1; ; tries++ {
		n, err := f.File.Read(p)
		if n > 0 || !f.fs.again(err, tries) {
			return n, err
		}
	}
}
