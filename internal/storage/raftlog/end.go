package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log that has lost its end looks like one that was never any longer. So a small file beside the log's
// directory records a point that the log has reached. It is written only after that point is durable,
// so a crash can leave it behind the log, but never ahead.
//
// To record every frame would take a second sync for each. The size of the last segment is recorded
// before any frame that depends on it is confirmed, which is seldom, since files are padded and used again.
// So a segment that is cut short or deleted is always noticed. Frames that are spoiled in place are
// noticed up to the owner's last RecordEnd.
//
//	position (8) | size of that position's segment (4) | CRC (4)

const (
	endSuffix = ".end"
	endBytes  = 16
)

// An extent is how far a log has got.
type extent struct {
	durable position
	size    int // of the last segment's file
}

// shortOf reports whether a log lacks something that it had when it reached another extent.
func (e extent) shortOf(other extent) bool {
	return e.durable < other.durable || e.durable.segment() == other.durable.segment() && e.size < other.size
}

// An endFile is safe for concurrent use.
type endFile struct {
	sync.Mutex
	file     vfs.File
	owner    uint32
	recorded extent
}

// open returns what was last recorded. A file that is new or damaged says nothing, which is the zero extent.
func (f *endFile) open(d directory) (extent, error) {
	file, err := d.fs.OpenReadWrite(d.path+endSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return extent{}, err
	}
	f.file, f.owner = file, d.owner
	var b [endBytes]byte
	n, err := file.ReadAt(b[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return extent{}, err
	}
	if n < endBytes || crc32.Update(f.owner, castagnoli, b[:12]) != le.Uint32(b[12:]) {
		return extent{}, d.parent().sync()
	}
	return extent{position(le.Uint64(b[:])), int(le.Uint32(b[8:]))}, nil
}

func (f *endFile) record(e extent) error {
	f.Lock()
	defer f.Unlock()
	if f.file == nil {
		return errors.New("the Raft log is closed")
	}
	if !f.recorded.shortOf(e) {
		return nil
	}
	b := le.AppendUint32(le.AppendUint64(nil, uint64(e.durable)), uint32(e.size))
	if _, err := f.file.WriteAt(le.AppendUint32(b, crc32.Update(f.owner, castagnoli, b)), 0); err != nil {
		return err
	}
	f.recorded = e
	return f.file.SyncData()
}

func (f *endFile) close() error {
	f.Lock()
	defer f.Unlock()
	if f.file == nil {
		return nil
	}
	file := f.file
	f.file = nil
	return file.Close()
}

// RecordEnd notes how far the log is durable, so that a later Open finds out if any of that is lost.
// It blocks on the disk, but does not hold up Sync. If it fails, so does the store.
func (s *Store) RecordEnd() {
	s.mu.Lock()
	reached := s.mu.reached
	s.mu.Unlock()
	if err := s.end.record(reached); err != nil {
		_ = s.fail(fmt.Errorf("recording the end of the Raft log in %s: %w", s.directory.path, err))
	}
}

// FoundEnd returns the position at which Open found the log to end.
func (s *Store) FoundEnd() uint64 { return uint64(s.found) }

// NoteLostEnd takes the owner's report, just after Open, that the log once went further.
// That becomes a gap, which a later start finds too.
func (s *Store) NoteLostEnd() error {
	s.damage = append(s.damage, fmt.Errorf("%w: %s: %s", ErrCorrupt, s.directory.path, lostEnd))
	for _, l := range s.Logs() {
		l.doubtful = true
	}
	last := s.mu.tail
	s.mu.damagedThrough, s.outlived = last.segment(), false
	return s.goOnAfterLostEnd(last)
}

const lostEnd = "it ends before a point that was synced, so it is cut short, or an old copy"

// goOnAfterLostEnd begins a segment whose header says that the one before it went further than it does.
func (s *Store) goOnAfterLostEnd(found position) error {
	return s.goOnIn(found.segment()+1, found.offset()+1)
}
