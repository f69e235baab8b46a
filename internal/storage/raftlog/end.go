package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log that has lost its end looks like one that was never any longer, and a last frame that is spoiled looks like a
// torn one. So no frame is confirmed until a small file beside the log's directory records its end.
//
// A record must not outlast a power cut without its frame, or a sound log would count as damaged. So it either carries a
// copy of the frame, and is synced at the same time as that (copy.go), or it is written once the frame is durable.
//
// That file can be torn or damaged too. So it has two slots. One has a frame's start before the frame is written, and
// the other gets its end. A power cut thus spoils at most one. If the log does not go on beyond the other, or both are
// bad, the log's end is in doubt.
// model/log_end.pml checks that, and journal/bugs/bug-damaged-end-file.md has the reasons.
//
// One bad sector must not cast that doubt on a whole log. So from data format 7 on, each write of a slot repeats its extent a page further on.
// A bad slot leaves no doubt if the log reaches its spare. If that is of an earlier write, the later one was never synced.
//
//	slot   head | room for a copy, with the spare extent
//	head   position (8) | size of that position's segment (4) | CRC (4) | deadline (deadline.go) | bytes of the copy (4)

const (
	endSuffix   = ".end"
	crcBytes    = 4
	extentBytes = 12 + crcBytes
	deadlineEnd = extentBytes + deadlineBytes
	headBytes   = deadlineEnd + 4
	slotBytes   = 64 << 10
	// spareAt is where a slot has its spare extent.
	spareAt = pageBytes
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

func decodeExtent(b []byte, owner uint32) (e extent, sound bool) {
	return extent{position(le.Uint64(b)), int(le.Uint32(b[8:]))}, isSealed(b[:extentBytes], owner)
}

// A recordedEnd is what the file says.
type recordedEnd struct {
	// The extent and the deadline are those of the furthest sound slot.
	extent
	deadline int64
	badSlots int
	// firstIsBad says that the file has something in its first slot, and that this is bad.
	firstIsBad bool
	// short says that the file has no more than one head.
	short bool
	// spares has the sound spare extents of the bad slots.
	spares []extent
	// confirmed is how far the log may have been confirmed. It is short of the extent if that slot's copy is torn.
	confirmed extent
	// copies has the whole ones, by where their frames start.
	copies map[position][]byte
	// latest is the slot that may have been written last: a bad one, or else the furthest.
	latest int
	// beforeTorn, unless 0, is the start of the frame whose copy is torn in the latest slot. The other slot has it.
	beforeTorn position
}

// leavesDoubt reports whether a bad slot may have had a later end than the one that was found.
func (r recordedEnd) leavesDoubt(found position) bool {
	if len(r.spares) == r.badSlots && !slices.ContainsFunc(r.spares, func(e extent) bool { return found < e.durable }) {
		return false
	}
	return r.badSlots == 2 || r.badSlots == 1 && found <= r.durable
}

// countOneSlot is for a file from before data format 6. That may be missing or empty, since the first release had none.
func (r *recordedEnd) countOneSlot() {
	if r.badSlots = 0; r.firstIsBad {
		r.badSlots = 2
	}
}

func readEnd(file io.ReaderAt, owner uint32) (r recordedEnd, err error) {
	b := make([]byte, 2*slotBytes)
	n, err := file.ReadAt(b, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return r, err
	}
	r.copies, r.short = map[position][]byte{}, n <= headBytes
	var ends, tornStarts [2]position
	for i := range 2 {
		slot := b[i*slotBytes:][:slotBytes]
		e, sound := decodeExtent(slot, owner)
		if !sound {
			r.badSlots, r.firstIsBad = r.badSlots+1, r.firstIsBad || i == 0 && n > 0
			if spare, sound := decodeExtent(slot[spareAt:], owner); sound {
				r.spares = append(r.spares, spare)
			}
			continue
		}
		deadline := decodeDeadline(slot[extentBytes:deadlineEnd], headSeed(slot))
		if ends[i] = e.durable; e == r.extent {
			deadline = max(deadline, r.deadline)
		}
		if !e.shortOf(r.extent) {
			r.extent, r.deadline, r.latest = e, deadline, i
		}
		if frame, sound := readCopy(slot, i, owner); sound {
			start := e.durable - position(len(frame))
			if isWhole(frame, start, owner) {
				r.copies[start] = frame
			} else {
				e.durable, tornStarts[i] = start, start
			}
		}
		if !e.shortOf(r.confirmed) {
			r.confirmed = e
		}
	}
	if n == extentBytes || n == headBytes { // It is from before data format 6, and has yet to get its second slot.
		r.countOneSlot()
	} else if r.badSlots > 0 {
		r.latest = 1 - r.latest
	} else if tornStarts[r.latest] == ends[1-r.latest] {
		r.beforeTorn = tornStarts[r.latest]
	}
	return r, nil
}

// headSeed ties a deadline to its extent. An earlier release overwrites only that, and must leave no deadline in force.
func headSeed(head []byte) uint32 { return le.Uint32(head[extentBytes-crcBytes:]) }

// An endFile belongs to the syncer.
type endFile struct {
	file vfs.File
	dater
	oneSlot, noSpares func() bool
	// short is as it was found, until the second slot is written. A longer file without that slot would count as cut short.
	short bool
	// dated is of the last write.
	dated dating
	// latest is the slot that was written last. Recorded is what this process has put there, if anything.
	latest   int
	recorded extent
	// beforeTorn is as it was found.
	beforeTorn position
	// blanked says of each slot whether this process has sealed all its sectors, so that it can take a copy.
	blanked [2]bool
	buffer  []byte
}

// open returns what was last recorded.
func (f *endFile) open(d directory) (recordedEnd, error) {
	file, err := d.fs.OpenReadWrite(d.path+endSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return recordedEnd{}, err
	}
	r, err := readEnd(file, f.owner)
	f.file, f.latest, f.beforeTorn, f.buffer = file, r.latest, r.beforeTorn, make([]byte, slotBytes)
	if f.short = r.short; f.oneSlot() {
		r.countOneSlot()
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

// recordStart has the latest slot say where the next frame starts. If the slot beside a torn copy says so already, that becomes
// the latest. To write the same into both would let a second power cut leave a bad slot and a log that ends at the other.
func (f *endFile) recordStart(e extent) error {
	if e.durable != f.beforeTorn {
		return f.amend(e)
	}
	f.latest, f.recorded = 1-f.latest, e
	return nil
}

// record durably replaces the older slot.
func (f *endFile) record(e extent) error {
	if f.latest = 1 - f.latest; f.oneSlot() || f.blanked[f.latest] {
		return f.amend(e)
	}
	if err := f.write(e, nil, slotBytes); err != nil {
		return err
	}
	f.blanked[f.latest] = true
	return f.file.SyncData()
}

// amend durably replaces the latest slot.
func (f *endFile) amend(e extent) error {
	if f.oneSlot() {
		f.latest = 0
	}
	if err := f.write(e, nil, headBytes); err != nil {
		return err
	}
	return f.file.SyncData()
}

// write replaces at least so many bytes of the latest slot.
func (f *endFile) write(e extent, frame []byte, size int) (err error) {
	f.short = f.short && f.latest == 0
	spared := !f.short && !f.oneSlot() && !f.noSpares()
	if spared {
		size = max(size, spareAt+sectorBytes)
	}
	b := f.buffer[:size]
	seal(le.AppendUint32(le.AppendUint64(b[:0], uint64(e.durable)), uint32(e.size)), f.owner)
	if spared {
		copy(b[spareAt:], b[:extentBytes])
	}
	clear(b[extentBytes:deadlineEnd])
	le.PutUint32(b[deadlineEnd:], uint32(len(frame)))
	putCopy(b, frame, f.latest, f.owner)
	f.recorded = e
	f.dated, err = dater{headSeed(b), f.now}.writeDated(f.file, b, f.latest*slotBytes, extentBytes)
	return err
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
