package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// A flush writes the buffers of all spaces to tables, which Pebble ingests in one step. So a crash keeps all
// commits up to some flush, whatever their spaces, and no later one.

// A flush's table ends with a space once it has the lesser size, and within a space at the greater. The tables of
// one flush after another thus tend to end at the same keys, which lets Pebble compact a few spaces at a time.
const minFlushTableBytes, maxFlushTableBytes = 2 << 20, 8 << 20

// Flush returns once every earlier commit is durable.
func (e *Engine) Flush() { e.must(e.flushIf(func() bool { return true })) }

// FlushIsNear reports whether the buffers will soon be large enough for a flush, and none is under way.
func (e *Engine) FlushIsNear() bool {
	const near = 0.9
	if !e.flushing.TryLock() {
		return false
	}
	defer e.flushing.Unlock()
	return e.buffers.flushes() >= near
}

// flushIfDue flushes buffers that are large enough, or that have waited for long enough.
func (e *Engine) flushIfDue() {
	e.must(e.flushIf(func() bool { return e.stale.Load() || e.buffers.flushes() >= 1 }))
}

// flushIf asks whether to flush once no other flush is under way.
func (e *Engine) flushIf(due func() bool) error {
	e.flushing.Lock()
	defer e.flushing.Unlock()
	if !due() {
		return nil
	}
	e.stale.Store(false)
	t := time.Now()
	defer func() { sched.Long("flush", time.Since(t), 0) }()
	f, err := e.writeSpaces(e.buffers.freeze())
	if err != nil {
		return err
	}
	t2 := time.Now()
	defer func() { sched.Long("ingest", time.Since(t2), 0) }()
	if len(f.paths) > 0 {
		stats, err := e.db.IngestWithStats(context.Background(), f.paths)
		if err != nil {
			return err
		}
		e.flushedBytes.Add(stats.Bytes)
		if err := e.refreshResident(); err != nil {
			return err
		}
	}
	e.buffers.dropFrozen()
	return e.measureFamilies(f.growth)
}

type flush struct {
	engine *Engine
	paths  []string
	growth []growth
	table  *sstable.Writer // nil between tables
	// bytes is about how much the table has been given.
	bytes int
	// parted gives each large family tables of its own (hurry.go).
	parted bool
}

func (f *flush) write(spaces [][]*run) error {
	for _, runs := range spaces {
		if err := f.writeSpace(runs); err != nil {
			return errors.Join(err, f.endTable())
		}
	}
	return f.endTable()
}

// writeSpace puts deleted ranges in the same tables as the keys that were set in them later. To Pebble all that one
// table holds is of one age, so a range deletes only what it had before.
func (f *flush) writeSpace(runs []*run) error {
	cleared := clearedBy(runs)
	var it runIterator
	for it.begin(runs, nil, false); it.valid(); it.next() {
		key, value := it.key(), it.value()
		if f.bytes >= maxFlushTableBytes || f.endsFamily(key) {
			var before []keyRange
			before, cleared = splitAt(cleared, key)
			if err := errors.Join(f.clear(before), f.endTable()); err != nil {
				return err
			}
		}
		if err := f.beginTable(); err != nil {
			return err
		}
		if err := addTo(f.table, key, value); err != nil {
			return err
		}
		f.bytes += len(key) + len(value)
		f.growth = noteGrowth(f.growth, key, value)
	}
	if err := f.clear(cleared); err != nil || f.bytes < minFlushTableBytes {
		return err
	}
	return f.endTable()
}

// splitAt divides ordered ranges at a key, since the tables of one ingestion must not overlap.
func splitAt(ranges []keyRange, key []byte) (before, after []keyRange) {
	for len(ranges) > 0 && bytes.Compare(ranges[0].lower, key) < 0 {
		if ranges[0].contains(key) {
			before, ranges[0].lower = append(before, keyRange{ranges[0].lower, key}), key
			break
		}
		before, ranges = append(before, ranges[0]), ranges[1:]
	}
	return before, ranges
}

func (f *flush) clear(ranges []keyRange) error {
	for _, r := range ranges {
		if err := f.beginTable(); err != nil {
			return err
		}
		if err := f.table.DeleteRange(r.lower, r.upper); err != nil {
			return err
		}
	}
	return nil
}

func (f *flush) beginTable() error {
	if e := f.engine; f.table == nil {
		file, path, err := e.createTable(pacedFS{e.cfg.FS, e})
		if err != nil {
			return err
		}
		f.table, f.paths = sstable.NewWriter(file, e.tables), append(f.paths, path)
	}
	return nil
}

func (f *flush) endTable() (err error) {
	if f.table != nil {
		err = f.table.Close()
	}
	f.table, f.bytes = nil, 0
	return err
}
