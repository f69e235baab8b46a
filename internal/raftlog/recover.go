package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// recover rebuilds the logs from the files. Nothing else runs yet, so it takes no locks.
func (s *Store) recover() error {
	first, numbers, err := s.tidy()
	if err != nil {
		return err
	}
	if first == 1 && len(numbers) == 0 {
		s.mu.tail = at(first, headerBytes)
		return s.roll(first, 0)
	}
	r := recovery{store: s, logs: map[uint64]*replayed{}}
	for i := range max(1, len(numbers)) {
		number := first + uint32(i)
		if len(numbers) == 0 || numbers[i] != number {
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, number)
		}
		if err := r.replaySegment(number); err != nil {
			return err
		}
	}
	for _, l := range r.logs {
		if !l.based {
			return fmt.Errorf("%w: log %d has lost its beginning", ErrCorrupt, l.id)
		}
		s.mu.needs[&l.Log] = first
	}
	return r.secureTail()
}

// tidy finishes any drop that a crash cut short. It returns the number that the
// first segment should have, and those of the segments from there on.
func (s *Store) tidy() (first uint32, numbers []uint32, err error) {
	if err := s.folder.make(); err != nil {
		return 0, nil, err
	}
	// A process that was killed may have left names that are not durable.
	if err := s.folder.sync(); err != nil {
		return 0, nil, err
	}
	names, err := s.folder.fs.List(s.folder.path)
	if err != nil {
		return 0, nil, err
	}
	first = 1
	for i, mark := range numbered(names, firstSuffix) {
		if i > 0 {
			err = errors.Join(err, s.folder.fs.Remove(s.folder.name(first, firstSuffix)))
		}
		first = mark
	}
	numbers = numbered(names, segmentSuffix)
	dropped, _ := slices.BinarySearch(numbers, first)
	return first, numbers[dropped:], errors.Join(err, s.recycle(numbers[:dropped]))
}

// A recovery replays segments in order.
type recovery struct {
	store *Store
	logs  map[uint64]*replayed
	// Of the latest segment: its bytes, and the start and end of its last intact frame.
	bytes          []byte
	lastFrame, end int
}

func (r *recovery) replaySegment(number uint32) error {
	s := r.store
	g, err := s.folder.open(number)
	if err != nil {
		return err
	}
	s.mu.segments, s.syncer.active = append(s.mu.segments, g), g
	r.bytes = slices.Grow(r.bytes[:0], g.size)[:g.size]
	if _, err := io.ReadFull(io.NewSectionReader(g.file, 0, int64(g.size)), r.bytes); err != nil {
		return err
	}
	var ok bool
	if g.header, ok = decodeHeader(r.bytes); !ok || g.number != number {
		return fmt.Errorf("%w: segment %d has a bad header, or is of another version", ErrCorrupt, number)
	}
	if len(s.mu.segments) > 1 && g.previousEnd != r.end {
		return damaged(at(number-1, r.end))
	}
	r.lastFrame, r.end = headerBytes, headerBytes
	for {
		size := frameBytes(r.bytes[r.end:], g.salt)
		if size == 0 {
			return nil
		}
		if !r.replayRecords(r.bytes[r.end+frameHeaderBytes:r.end+size], at(number, r.end+frameHeaderBytes)) {
			return damaged(at(number, r.end))
		}
		r.lastFrame, r.end = r.end, r.end+size
	}
}

func damaged(p position) error {
	return fmt.Errorf("%w: segment %d is damaged at offset %d", ErrCorrupt, p.segment(), p.offset())
}

func (r *recovery) replayRecords(b []byte, p position) bool {
	for len(b) > 0 {
		rec, size := decodeRecord(b)
		if size == 0 {
			return false
		}
		l := r.logs[rec.log]
		if l == nil {
			l = &replayed{Log: Log{id: rec.log, store: r.store}}
			r.logs[rec.log] = l
		}
		if rec.kind == kindRemove {
			delete(r.logs, rec.log)
		}
		l.apply(rec, p, b[:size])
		b, p = b[size:], p+position(size)
	}
	return true
}

// secureTail prepares the last segment for more frames. They overwrite a torn
// one, which held the salt only in its first bytes and so leaves no trace.
func (r *recovery) secureTail() error {
	s, g := r.store, r.store.syncer.active
	s.mu.tail = at(g.number, r.end)
	if r.end < len(r.bytes) && bytes.Contains(r.bytes[r.end+1:], g.salt[:]) {
		return damaged(s.mu.tail)
	}
	// The last frame may be in the kernel's cache alone. If its sync failed,
	// the kernel even takes it for written, so a sync alone is not enough.
	if _, err := g.file.WriteAt(r.bytes[r.lastFrame:r.end], int64(r.lastFrame)); err != nil {
		return err
	}
	s.durable.Store(uint64(s.mu.tail))
	return g.file.SyncData()
}

// replayed is a log in recovery, whose earliest records may have been dropped.
type replayed struct {
	Log
	based bool // whether base and baseTerm come from a record
}

// apply replays a record. An entry that does not fit followed entries in
// dropped segments, so the log starts again from it. The evacuation that let
// those segments go comes later, and ends by saying where the log starts.
func (l *replayed) apply(r record, p position, encoded []byte) {
	index, term := r.numbers[0], r.numbers[1]
	switch r.kind {
	case kindEntry:
		if index <= l.base || index > l.LastIndex()+1 {
			l.reset(index-1, 0)
			l.based = false
		}
		l.slots = append(l.slots[:index-l.base-1], newSlot(term, p, encoded))
	case kindHardState:
		l.term, l.vote, l.commit = r.numbers[0], r.numbers[1], r.numbers[2]
	case kindMeta:
		l.meta = bytes.Clone(r.data)
	case kindReset:
		l.reset(index, term)
		l.based = true
	case kindForget:
		if index >= l.base {
			l.forget(index, term)
			l.based = true
		}
	}
}
