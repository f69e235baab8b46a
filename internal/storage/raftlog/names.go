package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file that is deleted while it is open still takes writes and syncs, and the next start finds none of them. A clean-up of old
// logs may do that on all machines at once, so the open files may then be the last copies. They must be saved before the process ends.

// ErrFileGone is wrapped by the failure of a Store one of whose files has lost its name.
var ErrFileGone = errors.New("has been deleted, moved or replaced")

// Suspect says that another program may have deleted or replaced a file. If it has, the store fails before it runs another callback.
// It may be called from any goroutine, and from OnSync's functions.
func (s *Store) Suspect() {
	s.suspected.Store(true)
	s.wake.Ring()
}

type namedFile struct {
	path string
	file vfs.File
}

// files stay open, and under those names, while the caller is the syncer and keeps segments from being dropped.
func (s *Store) files() []namedFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := []namedFile{{s.directory.path + endSuffix, s.end.file}}
	for _, g := range s.mu.segments {
		files = append(files, namedFile{s.directory.name(g.number, segmentSuffix), g.file})
	}
	return files
}

// checkNames passes over a file that it cannot look at. Its next write or read will tell.
func (s *Store) checkNames() error {
	if !s.dropping.TryLock() {
		return nil // A drop waits for the disk, so the check is left to the next sync.
	}
	defer s.dropping.Unlock()
	s.suspected.Store(false)
	for _, f := range s.files() {
		named, err := s.directory.fs.Stat(f.path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && isAnother(named, f.file) {
			if s.fileGone != nil {
				s.fileGone(f.path, s.putBack)
			}
			return fmt.Errorf("%s %w", f.path, ErrFileGone)
		}
	}
	return nil
}

func isAnother(named fs.FileInfo, file vfs.File) bool {
	open, err := file.Stat()
	if err != nil {
		return false
	}
	a, known := named.Sys().(*syscall.Stat_t)
	b, alsoKnown := open.Sys().(*syscall.Stat_t)
	return known && alsoKnown && (a.Ino != b.Ino || a.Dev != b.Dev)
}

// putBack gives each file that has lost its name a durable copy under that name. The store goes on writing to none of them.
func (s *Store) putBack() error {
	for _, f := range s.files() {
		if named, err := s.directory.fs.Stat(f.path); err == nil && !isAnother(named, f.file) {
			continue
		}
		if err := s.directory.putBack(f); err != nil {
			return err
		}
	}
	return errors.Join(s.directory.sync(), s.directory.parent().sync())
}

func (f directory) putBack(from namedFile) error {
	info, err := from.file.Stat()
	if err != nil {
		return err
	}
	temp := from.path + ".tmp"
	to, err := f.fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.Copy(to, io.NewSectionReader(from.file, 0, info.Size())); err == nil {
		err = to.Sync()
	}
	if err = errors.Join(err, to.Close()); err != nil {
		return errors.Join(err, f.fs.Remove(temp))
	}
	return f.fs.Rename(temp, from.path)
}
