package raftlog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// A sync that makes a file longer takes several times as long as one that overwrites, and with a megabyte of padding
// ten times. Until a log has old segments to use again, that would happen often enough to be the p99 of every write.
// So the next segment's file is filled with zeros beside the syncer, in small steps, while the present one is written.
// It only saves time: whatever is missing of it is padded as usual. journal/speed/commit-timing.md has the measurements.

const aheadStepBytes = 256 << 10

// ahead is the unnamed file, as far as it has been filled. Its lock is held while that is written or renamed.
type ahead struct {
	sync.Mutex
	size atomic.Int64
	// failed keeps the file from being tried again before the next segment.
	failed bool
	due    chan struct{}
	// nearlyFull is signalled once for each segment. announced is the syncer's, and is the last of those.
	nearlyFull chan struct{}
	announced  uint32
}

// NearlyFull is signalled shortly before Run begins a new segment, so that the owner can prepare for that too.
func (s *Store) NearlyFull() <-chan struct{} { return s.ahead.nearlyFull }

// wantedAhead returns how much of the next file there should be by now. Filling begins when an eighth of the present
// segment is used, so that a quiet node needs no second file, and ends an eighth before the file is needed.
func (s *Store) wantedAhead() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mu.spares) > 0 {
		return 0
	}
	return int64(min((s.mu.reached.durable.offset()-s.segmentBytes/8)*4/3, s.segmentBytes))
}

func (s *Store) signalAhead() {
	a := &s.ahead
	if a.size.Load() < s.wantedAhead() || a.size.Load() > 0 && s.short() {
		signal(a.due)
	}
	if end := position(s.Durable()); end.segment() != a.announced && end.offset() >= s.segmentBytes/16*15 {
		a.announced = end.segment()
		signal(a.nearlyFull)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// keepAhead fills the next file whenever that is due, until the context ends.
func (s *Store) keepAhead(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.ahead.due:
			s.stepAhead()
		}
	}
}

// stepAhead deletes the file if the disk is short of space, or has failed to write it. The syncer is the one to find
// out whether such a failure lasts.
func (s *Store) stepAhead() {
	a := &s.ahead
	a.Lock()
	defer a.Unlock()
	if a.failed {
		return
	}
	if s.short() || a.size.Load() < s.wantedAhead() && s.extendAhead() != nil {
		a.failed = true
		a.size.Store(0)
		_ = s.directory.fs.Remove(s.directory.name(unnamed, segmentSuffix)) // There may be none, and one does no harm.
	}
}

func (s *Store) extendAhead() error {
	g, err := s.directory.open(unnamed)
	if err != nil {
		return err
	}
	if err = g.padTo(min(g.size+aheadStepBytes, s.segmentBytes)); err == nil {
		err = g.file.SyncData()
	}
	s.ahead.size.Store(int64(g.size))
	return errors.Join(err, g.file.Close())
}

// begin makes a segment from a spare file, or from the unnamed one.
func (s *Store) begin(spare, number uint32, previousEnd int) (*segment, error) {
	s.ahead.Lock()
	defer s.ahead.Unlock()
	if s.ahead.failed = false; spare == unnamed {
		s.ahead.size.Store(0)
	}
	return s.directory.begin(spare, number, previousEnd)
}
