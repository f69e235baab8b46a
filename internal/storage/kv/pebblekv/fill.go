package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A filler writes finished tables, and hands them to Pebble for its lowest level.
// Through the write buffers each byte would be written four or five times, and reads
// of every other space would have to look through the files that pile up.
//
// The filler's caller only gathers each table's pairs. Other goroutines compress them, write and sync the file, and
// have it ingested. journal/storage/sorted-tables.md has the measurements.

const (
	// fillDir holds the tables that are being written. Open empties it.
	fillDir = "filling"
	// A filler's table has this part of the engine's memory, within bounds.
	fillMemoryPart, minFillTableBytes, maxFillTableBytes = 64, 2 << 20, 32 << 20
	// So many of a filler's tables are written at once. One goroutine is far slower than a snapshot's sender.
	fillWriters = 3
)

type filler struct {
	engine *Engine
	id     uint64
	pairs  kv.Table
	// writing has the tables that may not have been ingested yet, oldest first.
	writing []*fillTable
}

// A fillTable belongs to its goroutine until done is closed.
type fillTable struct {
	pairs kv.Table
	done  chan struct{}
	err   error
}

// Fill begins to fill a space.
func (e *Engine) Fill(id uint64) kv.Filler { return &filler{engine: e, id: id} }

func (c Config) fillTableBytes() int {
	return int(cmp.Or(c.FillTableBytes, min(max(c.memory()/fillMemoryPart, minFillTableBytes), maxFillTableBytes)))
}

// createTable makes the file of a table for Pebble to ingest. It is durable once it is finished.
func (e *Engine) createTable(files vfs.FS) (_ objstorage.Writable, path string, err error) {
	path = files.PathJoin(e.cfg.Dir, fillDir, fmt.Sprintf("%d.sst", e.lastTable.Add(1)))
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, "", err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	return objstorageprovider.NewFileWritable(file), path, nil
}

// addTo takes an empty value for a deletion.
func addTo(table *sstable.Writer, key, value []byte) error {
	if len(value) == 0 {
		return table.Delete(key)
	}
	return table.Set(key, value)
}

func (f *filler) Add(key, value []byte) {
	if f.pairs = f.pairs.With(key, value); len(f.pairs) >= f.engine.cfg.fillTableBytes() {
		f.endTable()
	}
}

func (f *filler) endTable() {
	e := f.engine
	if len(f.pairs) == 0 {
		return
	}
	if len(e.buffers.of(f.id).runs()) > 0 {
		e.Flush() // A salvage drops a space before it fills it again.
	}
	t := &fillTable{pairs: f.pairs, done: make(chan struct{})}
	if f.pairs = nil; len(f.writing) == fillWriters {
		f.pairs = f.awaitOldest()[:0]
	}
	var earlier *fillTable
	if len(f.writing) > 0 {
		earlier = f.writing[len(f.writing)-1]
	}
	f.writing = append(f.writing, t)
	e.endingTables.Go(func() {
		defer close(t.done)
		path, err := e.writeTable(f.id, t.pairs)
		if earlier != nil { // Pebble must get them in order, and none after one that has failed.
			<-earlier.done
			err = cmp.Or(earlier.err, err)
		}
		if t.err = err; err == nil {
			t.err = e.db.Ingest(context.Background(), []string{path})
		}
	})
}

// awaitOldest returns that table's memory.
func (f *filler) awaitOldest() kv.Table {
	t := f.writing[0]
	<-t.done
	f.writing = slices.Delete(f.writing, 0, 1)
	f.engine.must(t.err)
	return t.pairs
}

func (f *filler) Flush() {
	f.endTable()
	f.Close()
}

func (f *filler) Close() {
	for f.pairs = nil; len(f.writing) > 0; {
		f.awaitOldest()
	}
	f.engine.must(f.engine.refreshResident())
}

// writeTable makes a durable file of a space's pairs.
func (e *Engine) writeTable(space uint64, pairs kv.Table) (path string, _ error) {
	file, path, err := e.createTable(e.cfg.FS)
	if err != nil {
		return "", err
	}
	table := sstable.NewWriter(file, e.tables)
	var c courtesy
	var stored []byte
	for key, value := range pairs.All {
		c.after(key, value)
		stored = storedKey(stored[:0], space, key)
		if err = addTo(table, stored, value); err != nil {
			break
		}
	}
	return path, errors.Join(err, table.Close())
}
