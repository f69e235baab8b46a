// Package pebblekv is the kv.Engine of real nodes: one Pebble database without
// a write-ahead log, in which a space is the keys that begin with its id.
//
// Commits gather in a write buffer for each space (buffer.go), and reach Pebble all together as finished tables
// (flush.go). So a crash keeps a prefix of all commits, whatever their spaces.
//
// Damage to the files costs at most the spaces that it touches: see repair.go, manifest.go and remains.go.
package pebblekv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
	"github.com/ledgerline/ledgerline/internal/sys/stopper"
)

// ErrCorrupt is wrapped by errors which mean that durable bytes have changed.
var ErrCorrupt = errors.New("corrupt")

// Config says where an Engine lives and what it may use.
type Config struct {
	FS  vfs.FS
	Dir string
	// DamagedDir is where the files of a damaged engine are set aside. It is beside Dir, and the owner deletes it.
	DamagedDir string
	// AddToRemains, unless nil, may put more into a directory that is about to be set aside. A crash makes it run again.
	AddToRemains func(dir string) error
	// Interrupted, unless nil, can end a salvage. Open then fails with context.Canceled, and the next Open goes on with it.
	Interrupted func() bool
	// MemoryBytes bounds the block cache, the resident tables and the write buffers. They fill with use, and the
	// cache seldom takes all that it could (watch.go). Without cgo it too is on the Go heap.
	MemoryBytes int64
	// Connections is the most that clients may have open. Tables get most of the other files. 0 stands for 13 in 16.
	Connections int
	// Disk, unless nil, says how much room there is.
	Disk Disk
	// FillTableBytes, unless 0, is the size of a filler's tables before compression.
	FillTableBytes int64
	Log            *slog.Logger
	// Fatal is told when the disk fails, is full or is corrupt. It may be called
	// from any goroutine, and must not return. After ErrCorrupt, the next Open salvages what is sound.
	Fatal func(error)

	// These are for tests.
	flushAfter    time.Duration
	tryRead       func(file vfs.File, into []byte, offset int64) (filled, fetching bool)
	limitResident func(*resident.Config)
}

// Engine is a kv.Engine on disk.
type Engine struct {
	cfg      Config
	db       *pebble.DB
	tables   sstable.WriterOptions // for flushes and fillers
	resident *resident.Tables
	// refreshDue says that the resident tables are not all those that Pebble has now.
	refreshDue chan struct{}
	crew       *stopper.Crew
	buffers    *buffers
	sweeps     sweeps
	condition  condition
	garbage    garbage
	families   families
	// baseLevelBytes is how large the level below the top is meant to get.
	baseLevelBytes int64
	// serving is false while the engine opens and closes.
	serving atomic.Bool
	// abandonsCompactions fails those under way. Pebble's Close waits for them, and one may have gigabytes left to write on one core.
	abandonsCompactions atomic.Bool
	// noClients is nil until HurryWhile.
	noClients atomic.Pointer[func() bool]
	// flushing is held throughout a flush.
	flushing sync.Mutex
	// stale says that a flush is due, because commits have waited long or the disk is filling up.
	stale        atomic.Bool
	flushedBytes atomic.Uint64
	stalls       atomic.Uint64
	waited       atomic.Int64
	failedTries  atomic.Int64
	damage       []error
	// noteDamage keeps two who meet damage at once from spoiling each other's note.
	noteDamage  sync.Once
	lastScratch atomic.Uint64
	// lastTable numbers the files in fillDir.
	lastTable atomic.Uint64
	// endingTables counts the fillers' tables that are being written, or are yet to be ingested.
	endingTables sync.WaitGroup
}

var _ kv.Engine = (*Engine)(nil)

// open takes the files as they are, and lets benchmarks try other settings.
func open(cfg Config, adjust func(*pebble.Options)) (*Engine, error) {
	cfg.FS, cfg.Log = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Log, slog.Default())
	cfg.Disk = cmp.Or[Disk](cfg.Disk, endlessDisk{})
	e := &Engine{cfg: cfg, crew: stopper.New(), buffers: newBuffers(cfg.flushBytes())}
	e.sweeps = sweeps{around: map[*view][]byte{}, asked: make(chan struct{}, 1)}
	e.garbage.live, e.garbage.dropped = map[uint64]*usage{}, map[uint64]*usage{}
	e.families.credit = map[family]int64{}
	e.cfg.FS = timedFS{cfg.FS, &e.waited}
	e.resident, e.refreshDue = resident.New(e.cfg.residentTables()), make(chan struct{}, 1)
	options := e.options()
	options.Experimental.CompactionScheduler = newScheduler(&e.serving)
	adjust(options)
	e.baseLevelBytes = options.LBaseMaxBytes
	options.Cache = pebble.NewCache(options.CacheSize)
	defer options.Cache.Unref() // Pebble holds it until it is closed.
	var err error
	e.db, err = pebble.Open(cfg.Dir, options)
	if err != nil {
		return nil, e.explain(err)
	}
	e.serving.Store(true)
	options.EnsureDefaults()
	e.tables = options.MakeWriterOptions(len(options.Levels)-1, e.db.TableFormat())
	e.tables.WritingToLowestLevel = false // Readers would pass over its deletes.
	if err := cfg.FS.MkdirAll(cfg.FS.PathJoin(cfg.Dir, fillDir), 0o750); err != nil {
		return nil, errors.Join(e.explain(err), e.db.Close())
	}
	signal(e.refreshDue)
	e.whenever(e.refreshDue, e.refreshInBackground)
	e.whenever(e.buffers.flushDue, e.flushIfDue)
	e.whenever(e.buffers.mergeDue, e.buffers.mergeAll)
	e.whenever(e.sweeps.asked, e.sweepAsked)
	e.crew.Go(func() { e.watch(options.Cache, options.Experimental.CompactionScheduler) })
	return e, nil
}

// whenever starts a goroutine that does some work after each signal, until the engine is closed.
func (e *Engine) whenever(signalled <-chan struct{}, work func()) {
	e.crew.Go(func() {
		for {
			select {
			case <-e.crew.Life.Done():
				return
			case <-signalled:
				work()
			}
		}
	})
}

func (e *Engine) explain(err error) error {
	switch {
	case isDamage(err):
		return fmt.Errorf("the data in %s is %w: %w", e.cfg.Dir, ErrCorrupt, err)
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("the disk that holds %s is full: %w", e.cfg.Dir, err)
	}
	return fmt.Errorf("cannot use the data in %s: %w", e.cfg.Dir, err)
}

// must does not return if there is an error.
func (e *Engine) must(err error) {
	if err == nil {
		return
	}
	err = e.explain(err)
	leave := func(note, text string) {
		e.noteDamage.Do(func() {
			err = errors.Join(err, writeFile(e.cfg.FS, e.cfg.FS.PathJoin(e.cfg.Dir, note), []byte(text)))
		})
	}
	if errors.Is(err, ErrCorrupt) {
		leave(damagedFile, err.Error())
	} else if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Op == "read" {
		leave(unreadableFile, e.cfg.FS.PathBase(failed.Path))
	}
	if e.cfg.Fatal != nil {
		e.cfg.Fatal(err)
	}
	panic(err)
}

// Space opens a space.
func (e *Engine) Space(id uint64) kv.Space {
	s := &space{view: view{engine: e, id: id, buffer: e.buffers.of(id), base: e.db, listing: resident.Latest, holes: &holes{}}, usage: e.garbage.track(id)}
	s.pending = &s.none
	return s
}

// Snapshot returns a space as of its latest commit.
func (e *Engine) Snapshot(id uint64) kv.Snapshot { return e.Space(id).Snapshot() }

// Spaces lists the spaces that hold any key.
func (e *Engine) Spaces() []uint64 {
	buffered := e.buffers.spaces()
	it, err := e.db.NewIter(nil)
	e.must(err)
	ids := slices.Clone(buffered)
	for ok := it.First(); ok; {
		id := binary.BigEndian.Uint64(it.Key())
		ids = append(ids, id)
		ok = id < math.MaxUint64 && it.SeekGE(storedKey(nil, id+1, nil))
	}
	e.must(it.Close())
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool {
		empty := slices.Contains(buffered, id)
		if empty {
			e.Space(id).Scan(nil, nil, false, func(_, _ []byte) bool { empty = false; return false })
		}
		return empty
	})
}

// Drop deletes a space, and soon gives its disk back.
func (e *Engine) Drop(id uint64) {
	s := e.Space(id)
	s.DeleteRange(nil, nil)
	s.Commit()
	e.families.forget(id)
	e.garbage.noteDrop(id, e.garbage.track(id))
}

// Close flushes, so that the next start has little to replay. All snapshots
// must have been closed.
func (e *Engine) Close() error {
	e.serving.Store(false)
	if e.noClients.Load() != nil { // A node that has stopped under load still counts the clients that it had.
		e.HurryWhile(func() bool { return true })
	}
	e.crew.Stop()
	e.endingTables.Wait()
	e.Flush()
	e.abandonsCompactions.Store(true)
	e.resident.Close()
	return e.db.Close()
}

// Stats describes the engine. Counters start at Open.
type Stats struct {
	DiskBytes      uint64
	MemoryBytes    uint64 // in the block cache, the resident tables and the write buffers
	WrittenBytes   uint64 // by flushes and compactions
	CompactionDebt uint64 // bytes that compactions have yet to write
	ReadAmp        int    // how many tables a read may have to look in
	CacheHits      uint64
	CacheMisses    uint64
	WriteStalls    uint64
}

// Stats takes Pebble's main lock, so it is for metrics and not for a hot path.
func (e *Engine) Stats() Stats {
	m := e.db.Metrics()
	stats := Stats{
		DiskBytes:      m.DiskSpaceUsage(),
		MemoryBytes:    uint64(m.BlockCache.Size + e.resident.Bytes() + e.buffers.bytes.Load()),
		WrittenBytes:   e.flushedBytes.Load(),
		CompactionDebt: m.Compact.EstimatedDebt,
		ReadAmp:        m.ReadAmp(),
		CacheHits:      uint64(m.BlockCache.Hits),
		CacheMisses:    uint64(m.BlockCache.Misses) + e.resident.BlocksRead(),
		WriteStalls:    e.stalls.Load(),
	}
	for _, l := range m.Levels {
		stats.WrittenBytes += l.TableBytesCompacted + l.BlobBytesCompacted
	}
	return stats
}
