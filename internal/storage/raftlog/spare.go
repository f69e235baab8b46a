package raftlog

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Until a log has its full size there is no dropped segment to use again, and a sync that pads its file
// holds up every write behind it for milliseconds. So the file for the next segment is filled with zeros
// on the side, as the present one fills. A log that hardly grows has none. It holds nothing that a start needs.

const (
	spareSuffix = ".spare"
	// It is begun once this part of a segment is used, and then grows twice as fast as the log.
	spareFromPart = 4
	// It grows by at least this part of a segment at a time.
	spareStepPart = 128
)

type newSpare struct {
	sync.Mutex     // held while it grows
	size       int // all of which is durable
}

// spareBytesDue returns how large the new spare should be by now.
func (s *Store) spareBytesDue() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mu.spares) > 0 || s.mu.err != nil || s.retain() < s.retainBytes {
		return 0
	}
	step := max(s.segmentBytes/spareStepPart, 1)
	return min(2*max(s.mu.tail.offset()-s.segmentBytes/spareFromPart, 0), s.segmentBytes) / step * step
}

// WantsSpare reports whether PrepareSpare has anything to do. It does not block.
func (s *Store) WantsSpare() bool {
	if !s.spare.TryLock() {
		return false
	}
	defer s.spare.Unlock()
	return s.spare.size != s.spareBytesDue()
}

// PrepareSpare grows the new spare, or removes one that is no longer wanted.
// It blocks on the disk, but does not hold up Sync. If it fails, the log goes on without.
func (s *Store) PrepareSpare() {
	s.spare.Lock()
	defer s.spare.Unlock()
	due := s.spareBytesDue()
	if due < s.spare.size || due > s.spare.size && s.directory.fillSpare(s.spare.size, due) != nil {
		due = 0
		_ = s.directory.removeSpare()
	}
	s.spare.size = due
}

// takeSpare returns the file for a new segment, and holds it until done is called.
func (s *Store) takeSpare() (name string, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.mu.spares); n > 0 {
		name, s.mu.spares = s.directory.name(s.mu.spares[n-1], segmentSuffix), s.mu.spares[:n-1]
		return name, func() {}
	}
	if s.spare.TryLock() {
		if s.spare.size > 0 {
			s.spare.size = 0
			return s.directory.spare(), s.spare.Unlock
		}
		s.spare.Unlock()
	}
	return s.directory.name(unnamed, segmentSuffix), func() {}
}

func (f directory) spare() string { return f.name(unnamed, spareSuffix) }

func (f directory) fillSpare(from, to int) error {
	file, err := f.fs.OpenReadWrite(f.spare(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for ; from < to && err == nil; from += len(zeros) {
		_, err = file.WriteAt(zeros[:min(len(zeros), to-from)], int64(from))
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

func (f directory) removeSpare() error {
	if err := f.fs.Remove(f.spare()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
