package raftlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/sys/futex"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/sys/spin"
)

const (
	// UsualSegments is how many segments RetainBytes makes, unless they would be too large.
	UsualSegments = 16
	// MinRetainBytes gives each of them a page.
	MinRetainBytes = UsualSegments << 12

	defaultRetainBytes = 1 << 30
	maxSegmentBytes    = 64 << 20
	// maxIdleBuffer is the largest buffer that is kept for its next use.
	maxIdleBuffer = 4 << 20
	// lingerFor is about the time that entries take to reach a follower's log. Their leader must wait for that anyway.
	lingerFor = 150 * time.Microsecond
)

// ErrCorrupt is wrapped by errors which mean that durable bytes have changed.
var ErrCorrupt = errors.New("the Raft log is corrupt")

// Config says where a Store lives and how large it grows. Zero is a default.
type Config struct {
	FS  vfs.FS
	Dir string
	// Owner is mixed into every checksum, so that a file from another owner's log counts as damage.
	Owner uint32
	// SegmentBytes is the size past which the next frame starts a new segment.
	SegmentBytes int64
	// RetainBytes is the size at which Excess asks for the older half to go.
	RetainBytes int64
	// MustExist makes a directory without a log count as damage, and not as a new log.
	MustExist bool
	// Shorten, unless nil, says when the disk is so short of space that only a few segments should be kept.
	Shorten func() bool
	// OneEndSlot, unless nil, says when the end file is to be as before data format 6: it has one slot, and says
	// nothing if it is missing or empty. NoSpareExtents likewise says when it is to be as before data format 7.
	OneEndSlot, NoSpareExtents func() bool
	// VoidDeadline says that the log is not Rewritten, and that something else would now give an earlier copy of it away.
	// Without it, a power cut in the first writes can make the log count as Rewritten.
	VoidDeadline bool
	// FileGone, unless nil, is called before the store fails with ErrFileGone. If the directory is still the log's own,
	// it should call putBack, which saves the files. An error that it returns becomes the failure instead.
	FileGone func(path string, putBack func() error) error
	// Now, unless nil, reads the clock by which the file system dates changes, for Rewritten. Without it,
	// writes get no deadlines.
	Now func() time.Time
}

// Stats counts what a Store has done since it was opened.
type Stats struct {
	Syncs        uint64
	WrittenBytes uint64 // in frames, without padding
	Segments     int
}

// Store is the write-ahead log. It is safe for concurrent use.
type Store struct {
	directory    directory
	segmentBytes int
	retainBytes  int64
	shorten      func() bool
	fileGone     func(path string, putBack func() error) error
	damage       []error  // what Open found
	outlived     bool     // see GapsOutlived
	found        position // where Open found the log to end
	endInDoubt   bool
	end          endFile
	ahead        ahead
	spacing      spacing

	wake     futex.Bell
	durable  atomic.Uint64 // the position before which everything is synced
	backlog  atomic.Int64
	appended atomic.Uint64
	dropping sync.Mutex
	// first is the number that the first segment should have.
	first atomic.Uint32
	// suspected is set by Suspect.
	suspected atomic.Bool

	syncer struct {
		sync.Mutex
		active *segment
		onSync []func(durable uint64)
		idle   frame       // buffers for the frame after next
		side   *sideSyncer // nil outside Run
	}

	mu struct {
		spin.Mutex
		next     frame    // collects what is submitted
		tail     position // the end of what is submitted
		reached  extent   // of what is durable
		segments []*segment
		spares   []uint32        // dropped segments whose files can be used again
		needs    map[*Log]uint32 // the oldest segment that each log needs after a crash
		stats    Stats
		err      error // once set, nothing more is reported durable
		// damagedThrough is the last segment that is known to have been damaged, or 0.
		damagedThrough uint32
	}
}

// A frame is what one sync makes durable, and who waits for it.
type frame struct {
	bytes       []byte // empty if the waiters only wait for earlier frames
	start       position
	previousEnd int // of the segment before, if this frame starts a new one
	done        []func()
	lingers     bool // more is about to be submitted
}

// Open recovers the log in a directory, or creates it. All that it recovers is
// durable when it returns. Damage does not make it fail: see Damage.
func Open(cfg Config) (*Store, error) {
	s := &Store{
		directory:   directory{cmp.Or(cfg.FS, vfs.Default), cfg.Dir, cfg.Owner},
		retainBytes: cmp.Or(cfg.RetainBytes, defaultRetainBytes),
		wake:        futex.New(),
		shorten:     cfg.Shorten,
		fileGone:    cfg.FileGone,
	}
	s.segmentBytes = int(min(cmp.Or(cfg.SegmentBytes, s.retainBytes/UsualSegments), maxSegmentBytes))
	s.end = endFile{dater: dater{cfg.Owner, cfg.Now}, oneSlot: orNever(cfg.OneEndSlot), noSpares: orNever(cfg.NoSpareExtents)}
	if cfg.Now == nil {
		s.end.now = noTime
	}
	if cfg.VoidDeadline {
		_ = s.directory.voidDeadline() // A full disk must not stop a start. Any other failure shows again below.
	}
	s.ahead.due, s.ahead.nearlyFull = make(chan struct{}, 1), make(chan struct{}, 1)
	s.mu.needs = map[*Log]uint32{}
	if err := s.recover(cfg.MustExist); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the Raft log in %s: %w", cfg.Dir, err), s.Close())
	}
	return s, nil
}

func orNever(when func() bool) func() bool {
	if when == nil {
		return func() bool { return false }
	}
	return when
}

// Close closes the files. What is not yet synced is lost, as in a crash.
func (s *Store) Close() error {
	s.syncer.Lock()
	defer s.syncer.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.end.close()
	for _, g := range s.mu.segments {
		err = errors.Join(err, g.file.Close())
	}
	s.mu.segments = nil
	s.mu.err = cmp.Or(s.mu.err, errors.New("the Raft log is closed"))
	return err
}

// Logs returns the logs in order of id. After Open, they are the recovered ones.
func (s *Store) Logs() []*Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.mu.needs), func(a, b *Log) int { return cmp.Compare(a.id, b.id) })
}

// Backlog returns how many bytes are submitted and not yet durable. Submit
// never blocks, so the owner must bound this by taking on less work.
func (s *Store) Backlog() int64 { return s.backlog.Load() }

// Durable returns the position up to which the log is synced. It only grows, also from one Open to the next.
func (s *Store) Durable() uint64 { return s.durable.Load() }

// OnSync adds f to the functions that are told of each new Durable, before anybody who waits for it is.
func (s *Store) OnSync(f func(durable uint64)) {
	s.syncer.Lock()
	defer s.syncer.Unlock()
	s.syncer.onSync = append(s.syncer.onSync, f)
}

// Stats returns the counters.
func (s *Store) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.mu.stats
	stats.Segments = len(s.mu.segments)
	return stats
}

// submit adds records to the next frame, and returns where they will be.
func (s *Store) submit(records []byte, done []func(), expectsOthers bool) position {
	defer s.wake.Ring()
	s.mu.Lock()
	defer s.mu.Unlock()
	next := &s.mu.next
	next.done = append(next.done, done...)
	before := len(next.bytes)
	next.lingers = next.lingers || expectsOthers
	if before == 0 && len(records) > 0 {
		if end := s.mu.tail.offset(); end >= s.segmentBytes {
			next.previousEnd, s.mu.tail = end, at(s.mu.tail.segment()+1, headerBytes)
		}
		next.start = s.mu.tail
		next.bytes = append(next.bytes, zeros[:frameHeaderBytes]...)
	}
	next.bytes = append(next.bytes, records...)
	added := len(next.bytes) - before
	s.backlog.Add(int64(added))
	s.mu.tail += position(added)
	return s.mu.tail - position(len(records))
}

// Run syncs whatever is submitted. It returns nil when ctx ends, or the first
// failure of the disk.
func (s *Store) Run(ctx context.Context) error {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	helpers.Go(func() { s.keepAhead(ctx) })
	side := &sideSyncer{begin: futex.New(), done: futex.New(), left: firstSyncsAside}
	helpers.Go(side.run)
	defer side.stop()
	s.setSideSyncer(side)
	defer s.setSideSyncer(nil)
	defer context.AfterFunc(ctx, s.wake.Ring)()
	for s.wake.Wait(); ctx.Err() == nil; s.wake.Wait() {
		s.linger()
		if _, err := s.Sync(); err != nil {
			return err
		}
		s.signalAhead()
	}
	return nil
}

func (s *Store) setSideSyncer(side *sideSyncer) {
	s.syncer.Lock()
	defer s.syncer.Unlock()
	s.syncer.side = side
}

func (s *Store) linger() {
	s.mu.Lock()
	lingers := s.mu.next.lingers
	s.mu.Unlock()
	if lingers {
		sched.Nap(lingerFor)
	}
	if wait := s.spacing.wait(time.Now()); wait > 0 {
		shortcut.Took(shortcut.SpacedSync)
		sched.Nap(wait)
	}
	s.spacing.lastSync = time.Now()
}

// Sync makes all that is submitted durable and runs its callbacks. It reports
// whether anything was submitted. After one failure it always fails: the kernel
// may have thrown away the pages that it could not write.
func (s *Store) Sync() (worked bool, err error) {
	s.syncer.Lock()
	defer s.syncer.Unlock()
	s.mu.Lock()
	f, err := s.mu.next, s.mu.err
	s.mu.next, s.syncer.idle = s.syncer.idle, frame{}
	s.mu.Unlock()
	if err != nil {
		return false, err
	}
	worked = len(f.bytes) > 0 || len(f.done) > 0
	if len(f.bytes) > 0 {
		if err := s.write(&f); err != nil {
			return false, s.fail(fmt.Errorf("writing the Raft log in %s: %w", s.directory.path, err))
		}
	}
	if s.suspected.Load() {
		if err := s.checkNames(); err != nil {
			return false, s.fail(err)
		}
	}
	for _, done := range f.done {
		done()
	}
	clear(f.done)
	s.syncer.idle = frame{bytes: emptied(f.bytes), done: f.done[:0]}
	return worked, nil
}

func emptied(buffer []byte) []byte {
	if cap(buffer) > maxIdleBuffer {
		return nil
	}
	return buffer[:0]
}

func (s *Store) write(f *frame) (err error) {
	if f.start.segment() != s.syncer.active.number {
		if err := s.roll(f.start.segment(), f.previousEnd); err != nil {
			return err
		}
	}
	// This is so for the first frame of a segment, and of a process, which may have found a slot that was never synced.
	if s.end.recorded.durable != f.start {
		if err := s.end.recordStart(extent{f.start, s.syncer.active.size}); err != nil {
			return err
		}
	}
	size, g := len(f.bytes), s.syncer.active
	sizeBefore := g.size
	f.bytes, err = g.write(f.bytes, f.start.offset(), s.segmentBytes, s.end.dater)
	if err != nil {
		return err
	}
	reached := extent{f.start + position(size), g.size}
	if err := s.commit(reached, f.bytes[:size], g.size > sizeBefore); err != nil {
		return err
	}
	for _, tell := range s.syncer.onSync {
		tell(uint64(reached.durable))
	}
	s.durable.Store(uint64(reached.durable))
	s.backlog.Add(int64(-size))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.reached = reached
	s.mu.stats.Syncs++
	s.mu.stats.WrittenBytes += uint64(size)
	return nil
}

// commit makes a frame durable that has been written, and the record of its end. If the frame has made its file longer,
// a record that outlasted a power cut alone would show a file that is cut short, so that has to wait. So does the record
// of a frame that came after the last deadline, or a power cut could leave both files changed since then.
func (s *Store) commit(reached extent, frame []byte, grown bool) error {
	file := s.syncer.active.file
	if grown || !s.end.canCopy(frame) || !s.end.coversWrites() {
		if err := file.SyncData(); err != nil {
			return err
		}
		return s.end.record(reached)
	}
	if err := s.end.writeWithCopy(reached, frame); err != nil {
		return err
	}
	return s.syncer.side.syncBoth(file, s.end.file)
}

// roll makes a new segment the active one.
func (s *Store) roll(number uint32, previousEnd int) error {
	spare := uint32(unnamed)
	s.mu.Lock()
	if n := len(s.mu.spares); n > 0 {
		spare, s.mu.spares = s.mu.spares[n-1], s.mu.spares[:n-1]
	}
	s.mu.Unlock()
	g, err := s.begin(spare, number, previousEnd)
	if err != nil {
		return err
	}
	s.syncer.active = g
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.segments = append(s.mu.segments, g)
	return nil
}

// fail stops the store for good, and has Run say why.
func (s *Store) fail(err error) error {
	defer s.wake.Ring()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.err = cmp.Or(s.mu.err, err)
	return err
}

// read reads back a durable entry's record.
func (s *Store) read(e slot) (record, error) {
	s.mu.Lock()
	i, _ := slices.BinarySearchFunc(s.mu.segments, e.at.segment(), func(g *segment, n uint32) int { return cmp.Compare(g.number, n) })
	g := s.mu.segments[i]
	s.mu.Unlock()
	b := make([]byte, e.size)
	_, err := g.file.ReadAt(b, int64(e.at.offset()))
	if err != nil && !errors.Is(err, io.EOF) {
		// The entry may well be there. Failing the store keeps a caller that takes it for lost from making that durable.
		return record{}, s.fail(fmt.Errorf("reading the Raft log: %w", err))
	}
	if err == nil && checksum(b) != e.checksum {
		err = errors.New("an entry has a bad checksum")
	}
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mu.damagedThrough = max(s.mu.damagedThrough, g.number)
		return record{}, fmt.Errorf("%w: %s at offset %d: %w", ErrCorrupt, s.directory.name(g.number, segmentSuffix), e.at.offset(), err)
	}
	r, _ := decodeRecord(b)
	return r, nil
}
