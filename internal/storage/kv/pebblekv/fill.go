package pebblekv

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A filler writes finished tables, and hands them to Pebble for its lowest level.
// Through the write buffers each byte would be written four or five times, and reads
// of every other space would have to look through the files that pile up.

const (
	// fillDir holds the tables that are being written. Open empties it.
	fillDir               = "filling"
	defaultFillTableBytes = 32 << 20
)

type filler struct {
	engine *Engine
	id     uint64
	path   string
	table  *sstable.Writer // nil between tables
	key    []byte
}

// Fill begins to fill a space.
func (e *Engine) Fill(id uint64) kv.Filler {
	return &filler{engine: e, id: id, path: e.cfg.FS.PathJoin(e.cfg.Dir, fillDir, fmt.Sprintf("%x.sst", id))}
}

// newTable begins a table for Pebble to ingest. It is durable once it is closed.
func (e *Engine) newTable(files vfs.FS, path string) (*sstable.Writer, error) {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.tables), nil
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
		var err error
		f.table, err = e.newTable(bufferedFS{e.cfg.FS}, f.path)
		e.must(err)
	}
	f.key = storedKey(f.key[:0], f.id, key)
	e.must(addTo(f.table, f.key, value))
	if f.table.Raw().EstimatedSize() >= uint64(cmp.Or(e.cfg.FillTableBytes, defaultFillTableBytes)) {
		f.Flush()
	}
}

func (f *filler) Flush() {
	if e := f.engine; f.table != nil {
		e.must(f.table.Close())
		f.table = nil
		if len(e.buffers.of(f.id).runs()) > 0 {
			e.Flush() // A salvage drops a space before it fills it again.
		}
		e.must(e.db.Ingest(context.Background(), []string{f.path}))
	}
}

func (f *filler) Close() {
	if e := f.engine; f.table != nil {
		e.must(f.table.Close())
		f.table = nil
		e.must(e.cfg.FS.Remove(f.path))
	}
}
