package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// recover rebuilds the logs from the files. Nothing else runs yet, so it takes no locks.
func (s *Store) recover(mustExist bool) error {
	first, numbers, err := s.tidy()
	if err != nil {
		return err
	}
	s.first.Store(first)
	recorded, err := s.end.open(s.directory)
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		if first == 1 && !mustExist {
			if err := s.end.clear(); err != nil {
				return err
			}
			return s.goOnIn(first, 0)
		}
		// Leaving a number out lets a later start see the loss too.
		numbers = []uint32{first + 1}
		g, err := s.directory.begin(unnamed, numbers[0], 0)
		if err != nil {
			return err
		}
		if err := g.file.Close(); err != nil {
			return err
		}
	}
	r := recovery{store: s, logs: map[uint64]*replayed{}, number: first - 1}
	for _, number := range numbers {
		if err := r.replaySegment(number); err != nil {
			return err
		}
	}
	r.restoreLastFrame(recorded.copies)
	s.found = at(r.number, r.end)
	doubt := recorded.leavesDoubt(s.found)
	// After a damaged segment the log goes on in a new one at once, which would hide the doubt from the next start.
	r.lostEnd = extent{s.found, s.syncer.active.size}.shortOf(recorded.confirmed) || doubt && s.mu.damagedThrough == r.number
	s.endInDoubt = doubt && !r.lostEnd
	if r.lostEnd {
		r.gap(lostEnd)
	}
	for _, l := range r.logs {
		s.mu.needs[l.finish()] = numbers[0]
	}
	return r.secureTail()
}

// goOnIn begins a segment, in which the next frame will be.
func (s *Store) goOnIn(number uint32, previousEnd int) error {
	s.mu.tail = at(number, headerBytes)
	s.durable.Store(uint64(s.mu.tail))
	return s.roll(number, previousEnd)
}

// tidy finishes any drop that a crash cut short. It returns the number that the
// first segment should have, and those of the segments from there on.
func (s *Store) tidy() (first uint32, numbers []uint32, err error) {
	if err := s.directory.make(); err != nil {
		return 0, nil, err
	}
	// A process that was killed may have left names that are not durable.
	if err := s.directory.sync(); err != nil {
		return 0, nil, err
	}
	names, err := s.directory.fs.List(s.directory.path)
	if err != nil {
		return 0, nil, err
	}
	first = 1
	for i, mark := range numbered(names, firstSuffix) {
		if i > 0 {
			err = errors.Join(err, s.directory.fs.Remove(s.directory.name(first, firstSuffix)))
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
	// Of the latest segment: its number and bytes, and the start and end of its last intact frame.
	number         uint32
	bytes          []byte
	lastFrame, end int
	// endsInGap says that something durable has been lost after that frame.
	endsInGap bool
	// lostEnd says that the log is shorter than it was recorded to be.
	lostEnd bool
}

// gap notes that records which were once durable are missing at this point. They may have been any log's.
func (r *recovery) gap(format string, args ...any) {
	s := r.store
	s.damage = append(s.damage, fmt.Errorf("%w: %s: %s", ErrCorrupt, s.directory.path, fmt.Sprintf(format, args...)))
	s.mu.damagedThrough, r.endsInGap, s.outlived = r.number, true, false
	for _, l := range r.logs {
		l.passGap()
	}
}

func (r *recovery) replaySegment(number uint32) error {
	s := r.store
	g, err := s.directory.open(number)
	if err != nil {
		return err
	}
	r.bytes = slices.Grow(r.bytes[:0], g.size)[:g.size]
	if n, err := g.file.ReadAt(r.bytes, 0); errors.Is(err, io.EOF) { // Another program has just cut it short.
		g.size, r.bytes = n, r.bytes[:n]
	} else if err != nil {
		return errors.Join(err, g.file.Close()) // That is no gap: the bytes may all be there.
	}
	var intact bool
	g.header, intact = decodeHeader(r.bytes, s.directory.owner)
	intact = intact && g.number == number
	previous := r.number
	if intact && number == previous+1 && len(s.mu.segments) > 0 && g.previousEnd != r.end && !r.endsInGap {
		r.gap("segment %d is damaged or cut short at offset %d", previous, r.end)
	}
	s.mu.segments, s.syncer.active = append(s.mu.segments, g), g
	r.number, r.lastFrame, r.end = number, headerBytes, headerBytes
	if number != previous+1 {
		r.gap("segment %d is missing", previous+1)
	}
	r.endsInGap = false
	if !intact {
		r.gap("segment %d has a bad header", number)
		// The first frame has the salt too. No other will do, for a client's bytes could pass for it.
		g.header = header{owner: s.directory.owner, number: number, previousEnd: s.segmentBytes}
		first := r.bytes[min(headerBytes, len(r.bytes)):]
		copy(g.salt[:], first)
		if g.frameBytes(first) == 0 {
			return nil
		}
	}
	r.replayFrames(g)
	return nil
}

// replayFrames goes on until no salt follows. A frame is begun only once those before
// it are durable, so bad bytes with a salt after them are damage, and not a torn write.
func (r *recovery) replayFrames(g *segment) {
	for offset := headerBytes; offset < len(r.bytes); {
		size := g.frameBytes(r.bytes[offset:])
		if size > 0 && r.replayRecords(r.bytes[offset+frameHeaderBytes:offset+size], at(g.number, offset+frameHeaderBytes)) {
			r.lastFrame, r.end, r.endsInGap = offset, offset+size, false
			offset += size
			continue
		}
		next := bytes.Index(r.bytes[offset+1:], g.salt[:])
		if next < 0 {
			return
		}
		r.gap("segment %d is damaged at offset %d", g.number, offset)
		offset += 1 + next
	}
}

func (r *recovery) replayRecords(b []byte, p position) bool {
	for len(b) > 0 {
		rec, size := decodeRecord(b)
		if size == 0 {
			return false
		}
		l := r.logs[rec.log]
		if l == nil {
			l = newReplayed(rec.log, r.store)
			r.logs[rec.log] = l
		}
		if rec.kind == kindRemove {
			delete(r.logs, rec.log)
			r.store.outlived = r.store.outlived || !l.doubtful
		}
		l.apply(rec, p, b[:size])
		b, p = b[size:], p+position(size)
	}
	return true
}

// secureTail prepares the last segment for more frames. They overwrite a torn
// one, which held the salt only in its first bytes and so leaves no trace.
// A damaged segment takes no more, so that every start finds the same in it.
func (r *recovery) secureTail() error {
	s, g := r.store, r.store.syncer.active
	// The last frame may be in the kernel's cache alone. If its sync failed,
	// the kernel even takes it for written, so a sync alone is not enough.
	if r.end > r.lastFrame {
		if _, err := g.file.WriteAt(r.bytes[r.lastFrame:r.end], int64(r.lastFrame)); err != nil {
			return err
		}
	}
	if err := g.file.SyncData(); err != nil {
		return err
	}
	if r.lostEnd {
		return s.goOnAfterLostEnd(s.found)
	}
	if s.mu.damagedThrough == g.number {
		return s.goOnIn(g.number+1, r.end)
	}
	s.mu.tail = at(g.number, r.end)
	s.durable.Store(uint64(s.mu.tail))
	return nil
}
