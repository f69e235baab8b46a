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
// Through the memtables each byte would be written four or five times, and reads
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

func (f *filler) Add(key, value []byte) {
	e := f.engine
	if f.table == nil {
		file, err := e.cfg.FS.Create(f.path, vfs.WriteCategoryUnspecified)
		e.must(err)
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
		f.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.tables)
	}
	f.key = storedKey(f.key[:0], f.id, key)
	if len(value) > 0 {
		e.must(f.table.Set(f.key, value))
	} else {
		e.must(f.table.Delete(f.key))
	}
	if f.table.Raw().EstimatedSize() >= uint64(cmp.Or(e.cfg.FillTableBytes, defaultFillTableBytes)) {
		f.Flush()
	}
}

func (f *filler) Flush() {
	if e := f.engine; f.table != nil {
		e.must(f.table.Close())
		f.table = nil
		e.drain() // A salvage drops a space before it fills it again.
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
