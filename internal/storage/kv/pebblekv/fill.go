package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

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
// The filler's caller only builds the tables' blocks. Another goroutine writes each table to its file, syncs that and
// has it ingested, which together take about as long again. journal/storage/rebuild.md has the measurements.

const (
	// fillDir holds the tables that are being written. Open empties it.
	fillDir               = "filling"
	defaultFillTableBytes = 32 << 20
	// So many pieces of writeBytes may wait to be written to a table's file.
	maxUnwrittenPieces = 16
)

type filler struct {
	engine *Engine
	id     uint64
	table  *sstable.Writer // nil between tables
	// file is that of the table, and earlier that of the one before, which may not have been ingested yet.
	file, earlier *tableFile
	key           []byte
	courtesy      courtesy
}

// Fill begins to fill a space.
func (e *Engine) Fill(id uint64) kv.Filler { return &filler{engine: e, id: id} }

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
	e := f.engine
	if f.table == nil {
		f.file = e.newTableFile()
		f.table = sstable.NewWriter(f.file, e.tables)
	}
	f.courtesy.after(key, value)
	f.key = storedKey(f.key[:0], f.id, key)
	e.must(addTo(f.table, f.key, value))
	if f.table.Raw().EstimatedSize() >= uint64(cmp.Or(e.cfg.FillTableBytes, defaultFillTableBytes)) {
		f.endTable(true)
	}
}

// endTable first waits for the table before, so that Pebble gets them in order.
func (f *filler) endTable(keep bool) {
	e := f.engine
	f.awaitEarlier()
	if f.table == nil {
		return
	}
	if keep && len(e.buffers.of(f.id).runs()) > 0 {
		e.Flush() // A salvage drops a space before it fills it again.
	}
	f.file.keep = keep
	e.must(f.table.Close())
	f.table, f.file, f.earlier = nil, nil, f.file
}

func (f *filler) awaitEarlier() {
	if f.earlier != nil {
		f.earlier.writer.Wait()
		f.engine.must(f.earlier.err)
		f.earlier = nil
	}
}

func (f *filler) Flush() {
	f.endTable(true)
	f.awaitEarlier()
}

func (f *filler) Close() {
	f.endTable(false)
	f.awaitEarlier()
}

// A tableFile passes a table's bytes to a goroutine of its own, which ends with the table. Each piece then belongs to that.
type tableFile struct {
	engine *Engine
	piece  []byte
	pieces chan []byte
	// keep says that the table is to be ingested, and not removed. It is set before the table ends.
	keep   bool
	writer sync.WaitGroup
	err    error // once the writer has ended
}

func (e *Engine) newTableFile() *tableFile {
	file, path, err := e.createTable(e.cfg.FS)
	e.must(err)
	t := &tableFile{engine: e, pieces: make(chan []byte, maxUnwrittenPieces)}
	t.writer.Go(func() {
		for piece := range t.pieces {
			if t.err == nil {
				t.err = file.Write(piece)
			}
		}
		defer e.endingTables.Done()
		switch t.err = errors.Join(t.err, file.Finish()); {
		case t.err != nil:
		case t.keep:
			t.err = e.db.Ingest(context.Background(), []string{path})
		default:
			t.err = e.cfg.FS.Remove(path)
		}
	})
	return t
}

func (t *tableFile) Write(p []byte) error {
	if len(t.piece)+len(p) > cap(t.piece) {
		t.pieces <- t.piece
		t.piece = make([]byte, 0, max(writeBytes, len(p)))
	}
	t.piece = append(t.piece, p...)
	return nil
}

func (t *tableFile) Finish() error {
	t.engine.endingTables.Add(1)
	t.pieces <- t.piece
	close(t.pieces)
	return nil
}

func (t *tableFile) Abort() {
	t.keep = false
	_ = t.Finish() // It never fails.
}
