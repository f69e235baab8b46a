package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
)

const (
	maxStretch = 4
	// shortSegments is how many a log keeps while it is told to be short.
	shortSegments = 2
)

func (s *Store) short() bool { return s.shorten != nil && s.shorten() }

// retain is RetainBytes, unless the disk cannot afford that.
func (s *Store) retain() int64 {
	if s.short() {
		return min(s.retainBytes, shortSegments*int64(s.segmentBytes))
	}
	return s.retainBytes
}

// Excess reports whether the log has outgrown RetainBytes, and if so the last
// segment that should go. It asks for half at once, since each round costs the
// owner a flush. It never names the segment that is being written.
func (s *Store) Excess() (segment uint64, ok bool) { return s.excessAt(4) }

// NearExcess is Excess for an owner that is about to flush anyway. Three quarters of RetainBytes are then enough.
func (s *Store) NearExcess() (segment uint64, ok bool) { return s.excessAt(3) }

func (s *Store) excessAt(quarters int64) (segment uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var newer int64
	retain := s.retain()
	for i := len(s.mu.segments) - 1; i > 0; i-- {
		newer += int64(s.mu.segments[i].previousEnd)
		if segment == 0 && newer > retain/2 {
			segment = uint64(s.mu.segments[i-1].number)
		}
	}
	if newer < retain*quarters/4 {
		return 0, false
	}
	return segment, true
}

// Overfull reports whether the log is so far beyond RetainBytes that nothing should delay its owner any more.
func (s *Store) Overfull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.mu.segments))*int64(s.segmentBytes) >= maxStretch*s.retain()
}

// WouldForget reports whether an entry lies in the segments up to one that Excess named.
func (l *Log) WouldForget(segment, index uint64) bool {
	return index > l.base && index <= l.LastIndex() && uint64(l.slot(index).at.segment()) <= segment
}

// Evacuate ends the log's need for the segments up to one that Excess named.
// It forgets their entries up to durable, which the state machine must never
// need again, and writes anew whatever else they hold. If it cannot read that,
// the store fails.
func (l *Log) Evacuate(segment, durable uint64) {
	old := sort.Search(len(l.slots), func(i int) bool { return uint64(l.slots[i].at.segment()) > segment })
	lastOld := l.base + uint64(old)
	if index := min(lastOld, durable); index > l.base {
		l.forget(index, l.slot(index).term)
	}
	stranded := l.takeStranded()
	if lastOld > l.base {
		// An entry's record replaces all later entries, so those move too.
		entries, err := l.Entries(l.FirstIndex(), l.LastIndex()+1, noLimit)
		if err != nil {
			_ = l.store.fail(err)
			return
		}
		l.Append(entries)
	}
	l.rewriteStranded(stranded)
	l.Summarize() // This comes after the entries: see replayed.append.
	l.writer.onceDurable(func(needs map[*Log]uint32) { needs[l] = max(needs[l], uint32(segment)+1) })
}

// DropThrough drops the segments up to one that Excess named. It refuses unless
// every log's evacuation, or removal, is durable. It blocks on the disk.
func (s *Store) DropThrough(segment uint64) error {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	dropped, err := s.detach(uint32(segment))
	if len(dropped) == 0 {
		return err
	}
	if err := s.drop(dropped); err != nil {
		return s.fail(fmt.Errorf("dropping old segments of the Raft log in %s: %w", s.directory.path, err))
	}
	return nil
}

func (s *Store) detach(through uint32) ([]*segment, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.err != nil {
		return nil, s.mu.err
	}
	for l, needed := range s.mu.needs {
		if needed <= through {
			return nil, fmt.Errorf("log %d has not evacuated segment %d of the Raft log", l.id, needed)
		}
	}
	n := slices.IndexFunc(s.mu.segments, func(g *segment) bool { return g.number > through })
	if n < 0 {
		return nil, fmt.Errorf("segment %d of the Raft log is still being written", through)
	}
	dropped := s.mu.segments[:n:n]
	s.mu.segments = s.mu.segments[n:]
	return dropped, nil
}

func (s *Store) drop(dropped []*segment) error {
	var err error
	var numbers []uint32
	for _, g := range dropped {
		err = errors.Join(err, g.file.Close())
		numbers = append(numbers, g.number)
	}
	if err := errors.Join(err, s.directory.markFirst(numbers[len(numbers)-1]+1)); err != nil {
		return err
	}
	s.first.Store(numbers[len(numbers)-1] + 1)
	// The first segment ever has no mark.
	if err := s.directory.fs.Remove(s.directory.name(numbers[0], firstSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.recycle(numbers)
}

// recycle keeps as many dropped segments as will be written before the next
// round, and deletes the rest. Those include earlier spares, if the log has been told to be short since.
func (s *Store) recycle(numbers []uint32) error {
	wanted := int(s.retain()/2)/s.segmentBytes + 2
	s.mu.Lock()
	kept := min(len(numbers), max(wanted-len(s.mu.spares), 0))
	if kept > 0 && numbers[0] <= s.mu.damagedThrough {
		kept = 0 // The disk may be bad where those files lie.
	}
	s.mu.spares = append(s.mu.spares, numbers[:kept]...)
	spared := min(wanted, len(s.mu.spares))
	unwanted := slices.Concat(numbers[kept:], s.mu.spares[spared:])
	s.mu.spares = s.mu.spares[:spared]
	s.mu.Unlock()
	for _, number := range unwanted {
		if err := s.directory.fs.Remove(s.directory.name(number, segmentSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
