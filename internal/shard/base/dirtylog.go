package base

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// While a shard is a parent, its children copy its rows and writes go on changing them. The dirty log has the keys of
// the rows that each commit has touched, by LSN, so that a child can be sent those again (export.go).

const (
	// A dirty log may hold so many commits for each record and result. A step that outgrows that begins again, with twice
	// the room, for under the same load it would only meet the same end.
	dirtyCommitsPerRow     = 4
	defaultMinDirtyCommits = 1 << 20
	maxDirtyDoublings      = 6
)

func dirtyKey(lsn api.LSN) []byte {
	return binary.BigEndian.AppendUint64([]byte{dirtyPrefix}, uint64(lsn))
}

// keepDirtyLog starts or drops the dirty log.
func (m *machine) keepDirtyLog(keep bool) {
	switch {
	case keep && m.state.Dirty == nil:
		m.storePacks() // Children copy only rows. From here on each result has its own, so the packs stay as they are.
		room := max(dirtyCommitsPerRow*(m.state.Rows+m.idempotencyRecords()), uint64(m.options.MinDirtyCommits))
		m.state.Dirty = &wire.DirtyLog{Start: m.state.Lsn, Room: room}
	case !keep && m.state.Dirty != nil:
		m.state.Dirty = nil
		m.space.DeleteRange([]byte{dirtyPrefix}, []byte{dirtyPrefix + 1})
	}
}

// touched is a space that notes the keys of the rows that are written, so that a new kind of row cannot be left out.
type touched struct {
	kv.Space
	keys []byte
}

func (t *touched) Set(key, value []byte) {
	// The change log stays behind, and each replica cuts its batches in its own way. The record of moves stays too.
	if key[0] != changePrefix && key[0] != movePrefix {
		t.keys = protowire.AppendBytes(t.keys, key)
	}
	t.Space.Set(key, value)
}

func (t *touched) Ingest(table kv.Table) {
	for key := range table.All {
		t.keys = protowire.AppendBytes(t.keys, key)
	}
	t.Space.Ingest(table)
}

func (t *touched) Delete(key []byte) {
	if key[0] != movePrefix {
		t.keys = protowire.AppendBytes(t.keys, key)
	}
	t.Space.Delete(key)
}

// logDirtyRows is called as a commit begins to write, and its result once that has ended.
func (m *machine) logDirtyRows() (end func()) {
	t := &touched{Space: m.space}
	m.space = t
	return func() {
		m.space = t.Space
		if len(t.keys) > 0 {
			m.space.Set(dirtyKey(m.state.Lsn), t.keys)
		}
		m.state.Dirty.Commits++
		m.keepDirtyLog(m.state.Dirty.Commits <= m.state.Dirty.Room<<min(m.table.RestartedSteps, maxDirtyDoublings))
	}
}

// dirtyCommit is an entry of the dirty log.
type dirtyCommit struct {
	lsn  api.LSN
	keys []byte
}

// readDirtyLog returns the next few entries after an LSN. They are copied, since no row may be read during a scan.
func readDirtyLog(space kv.Reader, after api.LSN) (batch []dirtyCommit) {
	const most = 64
	space.Scan(dirtyKey(after+1), []byte{dirtyPrefix + 1}, false, func(key, value []byte) bool {
		batch = append(batch, dirtyCommit{api.LSN(binary.BigEndian.Uint64(key[1:])), bytes.Clone(value)})
		return len(batch) < most
	})
	return batch
}
