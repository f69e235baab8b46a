package raftlog

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A program that puts earlier bytes back into the log's files leaves a log that is sound, and lacks confirmed frames.
// It can restore all that a file system shows of those files, but for their change times. So each frame is followed by
// a deadline, and so is each slot of the end file: a time of day by which that write had been made.
//
// To take a frame back unnoticed, a program must write to both its segment and the end file, after the last deadline
// that it leaves in them. The log itself writes to one at a time, so a crash leaves at most one changed since then,
// unless a file system makes both change times durable before the bytes of either.
// journal/bugs/bug-restore-that-truncates-nothing.md has the reasons and the limits.
//
//	deadline   nanoseconds since 1970 (8) | CRC (4)

const (
	deadlineBytes = 8 + crcBytes
	// writeTime is ample for a write to the kernel's cache, and too short for a snapshot, a crash and a restore.
	writeTime = 2 * time.Millisecond
)

// A dater gives writes their deadlines.
type dater struct {
	// owner starts a deadline's checksum.
	owner uint32
	// now returns the zero time while there are to be none.
	now func() time.Time
}

func noTime() time.Time { return time.Time{} }

// writeDated writes b at an offset, with a deadline in the room that b has at an index. A deadline that the write
// has missed is replaced by a later one.
func (d dater) writeDated(file vfs.File, b []byte, offset, room int) error {
	for allowed := writeTime; ; allowed *= 2 {
		began := d.now()
		deadline := began.Add(allowed).UnixNano()
		if !began.IsZero() {
			seal(le.AppendUint64(b[room:room], uint64(deadline)), d.owner)
		}
		if _, err := file.WriteAt(b, int64(offset)); err != nil || began.IsZero() || d.now().UnixNano() <= deadline {
			return err
		}
		b, offset, room = b[room:room+deadlineBytes], offset+room, 0
	}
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

// Rewritten reports whether the files of a log that is not open have been changed since its last deadline.
// It writes nothing. What is missing or damaged is left for Open to report.
func Rewritten(cfg Config, changeTime func(path string) (time.Time, error)) (bool, error) {
	d := directory{cmp.Or(cfg.FS, vfs.Default), cfg.Dir, cfg.Owner}
	segment, deadline, err := d.lastDeadline()
	if err != nil || deadline == 0 {
		return false, unlessMissing(err)
	}
	for _, path := range []string{segment, d.path + endSuffix} {
		if changed, err := changeTime(path); err != nil || changed.UnixNano() <= deadline {
			return false, unlessMissing(err)
		}
	}
	return true, nil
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
