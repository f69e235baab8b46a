package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log that has lost its end looks like one that was never any longer. So a small file beside the log's
// directory records a point that the log has reached. It is written only after that point is durable,
// so a crash can leave it behind the log, but never ahead.
//
// A last frame that is spoiled in place looks like a torn one. So no frame is confirmed until its end is recorded,
// which takes a second sync. The two cannot overlap: a power cut could then keep the record without its frame, and
// a sound log would count as damaged. What is submitted meanwhile goes into the next frame, so this costs latency
// and not throughput. journal/bugs/bug-last-second-of-a-log.md has the measurements.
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

// An endFile belongs to the syncer.
type endFile struct {
	file  vfs.File
	owner uint32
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
	b := le.AppendUint32(le.AppendUint64(nil, uint64(e.durable)), uint32(e.size))
	if _, err := f.file.WriteAt(le.AppendUint32(b, crc32.Update(f.owner, castagnoli, b)), 0); err != nil {
		return err
	}
	return f.file.SyncData()
}

func (f *endFile) close() error {
	if f.file == nil {
		return nil
	}
	file := f.file
	f.file = nil
	return file.Close()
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
