package raftlog

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A program that puts earlier bytes back into the log's files leaves a log that is sound, and lacks confirmed frames.
// It can restore all that a file system shows of those files, but for their change times. So each frame is followed by
// a deadline, and so is each slot of the end file: a time of day by which that write had been made.
//
// To take a frame back unnoticed, a program must write to both its segment and the end file, after the last deadline
// that it leaves in them. A crash leaves at most one of them changed since then, even if the file system makes change times
// durable before bytes. For the log writes to the end file only while a durable deadline covers the segment: see commit.
// A start cannot keep to that, since a crash may have left either one uncovered. So it first voids the deadline that it finds.
// journal/bugs/bug-restore-that-truncates-nothing.md and bug-slow-sync-made-a-copy.md have the reasons and the limits.
//
//	deadline   nanoseconds since 1970 (8) | CRC (4)

const (
	deadlineBytes = 8 + crcBytes
	// writeTime is too short for a snapshot, a crash and a restore. It has room for a sync, and for a busy log's next frame.
	writeTime = 25 * time.Millisecond
	// voidSuffix ends the name of an empty file, which begins with a deadline that no longer counts.
	voidSuffix = ".void"
)

// A dater gives writes their deadlines.
type dater struct {
	// owner starts a deadline's checksum.
	owner uint32
	// now returns the zero time while there are to be none.
	now func() time.Time
}

func noTime() time.Time { return time.Time{} }

// A dating is when a write began, and its deadline. Both are nanoseconds since 1970.
type dating struct{ began, deadline int64 }

// writeDated writes b at an offset, with a deadline in the room that b has at an index. A deadline that the write
// has missed is replaced by a later one.
func (d dater) writeDated(file vfs.File, b []byte, offset, room int) (dating, error) {
	for allowed := writeTime; ; allowed *= 2 {
		began := d.now()
		deadline := began.Add(allowed).UnixNano()
		if !began.IsZero() {
			seal(le.AppendUint64(b[room:room], uint64(deadline)), d.owner)
		}
		if _, err := file.WriteAt(b, int64(offset)); err != nil || began.IsZero() || d.now().UnixNano() <= deadline {
			return dating{began.UnixNano(), deadline}, err
		}
		b, offset, room = b[room:room+deadlineBytes], offset+room, 0
	}
}

// coversWrites reports whether the end file's durable deadline covers all that has been written until now.
func (f *endFile) coversWrites() bool {
	now := f.now()
	return now.IsZero() || f.dated.began <= now.UnixNano() && now.UnixNano() <= f.dated.deadline
}

// decodeDeadline returns 0 if there is none.
func decodeDeadline(b []byte, owner uint32) int64 {
	if !isSealed(b, owner) {
		return 0
	}
	return int64(le.Uint64(b))
}

// DropDeadline ends the deadlines, so that a later change of the files' owner or modes does not count as a rewrite.
// The owner calls it after its last write, once something else would give an earlier copy away.
func (s *Store) DropDeadline() error {
	s.syncer.Lock()
	defer s.syncer.Unlock()
	s.mu.Lock()
	failure := s.mu.err
	s.mu.Unlock()
	if failure != nil || s.end.recorded == (extent{}) || s.end.now().IsZero() {
		return nil
	}
	s.end.now = noTime
	return s.end.amend(s.end.recorded)
}

// FileTimes are when a file was made, when its bytes are said to have been written, and when anything of it last changed.
// Born is zero if the file system does not tell.
type FileTimes struct{ Born, Modified, Changed time.Time }

// areForeign reports whether the log's own writes cannot have left these times. Those of a program whose clock was behind may
// meet the deadline. But it has then changed the file before the time that it has set as its last write, or before it was made.
func (t FileTimes) areForeign(deadline int64) bool {
	return t.Changed.UnixNano() > deadline || t.Changed.Before(t.Modified) || t.Changed.Before(t.Born) && t.Born.UnixNano() < deadline
}

// Rewritten reports whether another program has changed the files of a log that is not open, since its last deadline.
// It writes nothing. What is missing or damaged is left for Open to report.
func Rewritten(cfg Config, timesOf func(path string) (FileTimes, error)) (bool, error) {
	d := directory{cmp.Or(cfg.FS, vfs.Default), cfg.Dir, cfg.Owner}
	segment, deadline, err := d.lastDeadline()
	if err != nil || deadline == 0 {
		return false, unlessMissing(err)
	}
	for _, path := range []string{segment, d.path + endSuffix} {
		if times, err := timesOf(path); err != nil || !times.areForeign(deadline) {
			return false, unlessMissing(err)
		}
	}
	_, err = d.fs.Stat(d.fs.PathJoin(d.path, voidName(deadline)))
	return errors.Is(err, fs.ErrNotExist), unlessMissing(err)
}

func voidName(deadline int64) string { return strconv.FormatInt(deadline, 10) + voidSuffix }

// voidDeadline durably ends the last deadline, without a write to the files that it is about.
func (f directory) voidDeadline() error {
	_, deadline, err := f.lastDeadline()
	if err != nil || deadline == 0 {
		return unlessMissing(err)
	}
	names, err := f.fs.List(f.path)
	for _, name := range names {
		if strings.HasSuffix(name, voidSuffix) && name != voidName(deadline) {
			err = errors.Join(err, f.fs.Remove(f.fs.PathJoin(f.path, name)))
		}
	}
	if err != nil {
		return err
	}
	if slices.Contains(names, voidName(deadline)) {
		return f.sync()
	}
	return f.makeMark(f.fs.PathJoin(f.path, voidName(deadline)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// lastDeadline also returns the path of the segment in which the log is recorded to end.
func (f directory) lastDeadline() (path string, deadline int64, err error) {
	end, err := f.fs.Open(f.path + endSuffix)
	if err != nil {
		return "", 0, err
	}
	defer end.Close()
	r, err := readEnd(end, f.owner)
	if err != nil || r.badSlots > 0 || r.deadline == 0 {
		return "", 0, err
	}
	path = f.name(r.durable.segment(), segmentSuffix)
	segment, err := f.fs.Open(path)
	if err != nil {
		return "", 0, err
	}
	defer segment.Close()
	// One more frame may follow. If none does, these are stale bytes, which give no deadline or an earlier one.
	header, after := make([]byte, frameHeaderBytes), make([]byte, deadlineBytes)
	start := int64(r.durable.offset())
	if _, err = segment.ReadAt(header, start); err == nil {
		_, err = segment.ReadAt(after, start+frameHeaderBytes+int64(le.Uint32(header[12:])))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return "", 0, err
	}
	return path, max(r.deadline, decodeDeadline(after, f.owner)), nil
}
