package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log that has lost its end looks like one that was never any longer, and a last frame that is spoiled looks like a
// torn one. So no frame is confirmed until a small file beside the log's directory records its end, which takes a second
// sync. The two cannot overlap: a power cut could then keep the record without its frame, and a sound log would count
// as damaged. What is submitted meanwhile goes into the next frame, so this costs latency and not throughput.
//
// That file can be torn or damaged too. So it has two slots, a page apart. One has a frame's start before the frame is
// written, and the other gets its end once it is durable. A power cut thus spoils at most one, and only while the log
// goes on beyond the other. If it does not, or both are bad, the log's end is in doubt.
// model/log_end.pml checks that, and journal/bugs/bug-damaged-end-file.md has the reasons.
//
//	slot   position (8) | size of that position's segment (4) | CRC (4) | deadline (deadline.go)

const (
	endSuffix   = ".end"
	crcBytes    = 4
	extentBytes = 12 + crcBytes
	slotBytes   = extentBytes + deadlineBytes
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

func seal(b []byte, owner uint32) []byte {
	return le.AppendUint32(b, crc32.Update(owner, castagnoli, b))
}

func isSealed(b []byte, owner uint32) bool {
	end := len(b) - crcBytes
	return crc32.Update(owner, castagnoli, b[:end]) == le.Uint32(b[end:])
}

// A recordedEnd is what the file says.
type recordedEnd struct {
	// The extent and the deadline are those of the furthest sound slot.
	extent
	deadline int64
	badSlots int
	// latest is the slot that may have been written last: a bad one, or else the furthest.
	latest int
}

// leavesDoubt reports whether a bad slot may have had a later end than the one that was found.
func (r recordedEnd) leavesDoubt(found position) bool {
	return r.badSlots == 2 || r.badSlots == 1 && found <= r.durable
}

func readEnd(file io.ReaderAt, owner uint32) (r recordedEnd, err error) {
	b := make([]byte, pageBytes+slotBytes)
	n, err := file.ReadAt(b, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return r, err
	}
	for i, slot := range [][]byte{b[:slotBytes], b[pageBytes:]} {
		e := extent{position(le.Uint64(slot)), int(le.Uint32(slot[8:]))}
		if !isSealed(slot[:extentBytes], owner) {
			r.badSlots++
		} else if !e.shortOf(r.extent) {
			r.extent, r.deadline, r.latest = e, decodeDeadline(slot[extentBytes:], owner), i
		}
	}
	if n == extentBytes || n == slotBytes { // It is from before data format 6, and has yet to get its second slot.
		r.badSlots = 0
	} else if r.badSlots > 0 {
		r.latest = 1 - r.latest
	}
	return r, nil
}

// An endFile belongs to the syncer.
type endFile struct {
	file vfs.File
	dater
	oneSlot func() bool
	// latest is the slot that was written last. Recorded is what this process has put there, if anything.
	latest   int
	recorded extent
}

// open returns what was last recorded.
func (f *endFile) open(d directory) (recordedEnd, error) {
	file, err := d.fs.OpenReadWrite(d.path+endSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return recordedEnd{}, err
	}
	r, err := readEnd(file, f.owner)
	f.file, f.latest = file, r.latest
	if f.oneSlot() {
		r.badSlots = 0
	}
	return r, errors.Join(err, d.parent().sync()) // The file may be new.
}

// clear records a log that has nothing. It comes before the first segment, so that no log lacks a sound file.
func (f *endFile) clear() error {
	if err := f.amend(extent{}); err != nil {
		return err
	}
	return f.record(extent{})
}

// record durably replaces the older slot.
func (f *endFile) record(e extent) error {
	f.latest = 1 - f.latest
	return f.amend(e)
}

// amend durably replaces the latest slot.
func (f *endFile) amend(e extent) (err error) {
	b := seal(le.AppendUint32(le.AppendUint64(make([]byte, 0, slotBytes), uint64(e.durable)), uint32(e.size)), f.owner)
	if f.oneSlot() {
		f.latest = 0
		_, err = f.file.WriteAt(b, 0)
	} else {
		err = f.writeDated(f.file, b[:slotBytes], f.latest*pageBytes, extentBytes)
	}
	if err != nil {
		return err
	}
	f.recorded = e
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

// EndInDoubt reports whether Open found the end file too damaged to show that the log is whole. Unless the owner
// knows that it is, it must call NoteLostEnd before the first Sync, which mends the file.
func (s *Store) EndInDoubt() bool { return s.endInDoubt }

// NoteLostEnd takes the owner's report, just after Open, that the log may once have gone further.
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

const lostEnd = "it ends before a point that may have been synced, so it is cut short or an old copy, or log.end is damaged"

// goOnAfterLostEnd begins a segment whose header says that the one before it went further than it does.
func (s *Store) goOnAfterLostEnd(found position) error {
	return s.goOnIn(found.segment()+1, found.offset()+1)
}
