// Package reread is a file system that tries a failed read again.
//
// An I/O error says nothing about what a file holds. Storage that several nodes share fails for all of them at once,
// and comes back with every byte. So while a node starts, which is when it decides what it has lost, a read waits for
// the disk without end, and no repair ever sees the error. Later it does not, since a whole lane would wait with it.
// A read that fails then makes the node start again.
//
// It also tells whether reads and writes return at all.
package reread

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every read gets so many tries without a pause.
const quickTries = 3

// IsIOError reports whether the disk, or the way to it, has failed.
func IsIOError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.ENXIO || errno == syscall.ENOTCONN || errno == syscall.ETIMEDOUT
}

// FS is safe for concurrent use.
type FS struct {
	vfs.FS
	wait      func(error)
	impatient atomic.Bool
	// calls are the reads.
	calls
	// Writes is the same file system, for a user whose writes nobody else times.
	Writes *Writes
}

// New returns a file system whose reads call wait before each late try. To end the waiting, wait must not return.
func New(inner vfs.FS, wait func(failure error)) *FS {
	f := &FS{FS: inner, wait: wait}
	f.Writes = &Writes{FS: f}
	return f
}

// StopWaiting leaves reads only their quick tries.
func (f *FS) StopWaiting() { f.impatient.Store(true) }

// Unwrap lets Pebble see which file system it is on.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// Open opens a file to read.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.begin().Add(-1)
	for tries := 1; ; tries++ {
		inner, err := f.FS.Open(name, options...)
		if !f.again(err, tries) {
			return f.wrap(inner, err)
		}
	}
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
	case err == nil || !IsIOError(err):
		return false
	case tries < quickTries:
		return true
	case f.impatient.Load():
		return false
	}
	f.wait(err)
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
