package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file that is deleted while it is open still takes writes and syncs, and the next start finds none of them. A clean-up of old
// logs may do that on all machines at once, so the open files may then be the last copies. They must be saved before the process ends.

// ErrFileGone is wrapped by the failure of a Store one of whose files has lost its name or its beginning.
var ErrFileGone = errors.New("has been deleted, replaced or cut short")

// Suspect says that another program may have harmed the file of some name, or any file if that is empty. If it has, the store fails
// before it runs another callback. It may be called from any goroutine, and from OnSync's functions.
func (s *Store) Suspect(name string) {
	if name != s.directory.fs.PathBase(s.directory.name(unnamed, segmentSuffix)) { // That one is closed often, and holds nothing.
		s.suspected.Store(true)
		s.wake.Ring()
	}
}

type namedFile struct {
	path string
	file vfs.File
	// size is the least that it should have.
	size int
}

// files stay open, and under those names, while the caller is the syncer and keeps segments from being dropped.
func (s *Store) files() []namedFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := []namedFile{{s.directory.path + endSuffix, s.end.file, 0}}
	for _, g := range s.mu.segments {
		files = append(files, namedFile{s.directory.name(g.number, segmentSuffix), g.file, g.size})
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
		if errors.Is(err, fs.ErrNotExist) || err == nil && (isAnother(named, f.file) || named.Size() < int64(f.size)) {
			return s.lose(f.path)
		}
	}
	// A file that was emptied may have grown again since, by a write beyond the hole.
	g, b := s.syncer.active, make([]byte, headerBytes)
	if _, err := g.file.ReadAt(b, 0); err == nil && !bytes.Equal(b, g.encode()) {
		return s.lose(s.SegmentPath(g.number))
	}
	return nil
}

func (s *Store) lose(path string) error {
	if s.fileGone != nil {
		if err := s.fileGone(path, s.putBack); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s %w", path, ErrFileGone)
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
	if err := s.directory.make(); err != nil {
		return err
	}
	if first := s.first.Load(); first > 1 { // Without its mark, the segments that were dropped would count as lost.
		if err := s.directory.markFirst(first); err != nil {
			return err
		}
	}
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
