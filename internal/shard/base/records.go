package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A record is one row. A small change to a large one leaves that row as it is, and is logged and stored as
// a second row: the patch from the first to the record as it is now. So no replica reads in order to apply it.
//
// A row that was just read or written is the likeliest to be wanted next, so
// the leader keeps those. Every commit of a term passes through its leader as it
// is applied, and the cache goes with the term: so it never differs from the space.

// defaultPatchBytes is the size from which a record may be patched. Below it, the second read costs more than is saved.
const defaultPatchBytes = 1 << 10

// cachedRecords is the part of a leader that reads records.
type cachedRecords struct {
	*machine
	// records holds the rows last used, by their keys, as they are stored.
	records  *cache.Cache
	oversize oversize
}

func newCachedRecords(m *machine, size cache.Size) cachedRecords {
	return cachedRecords{machine: m, records: cache.New(size)}
}

// read returns a record, whose version is 0 if it is absent.
func (r *cachedRecords) read(key []byte) *wire.Stored {
	stored := &wire.Stored{}
	r.readInto(stored, key)
	return stored
}

// readInto also returns the record that was last stored whole, if it has been patched since.
func (r *cachedRecords) readInto(stored *wire.Stored, key []byte) (unpatched []byte) {
	if r.beyondAll(key) || r.hasTombstone(key, r.load) {
		return nil
	}
	return r.readRows(stored, key)
}

// readRows is readInto, but for a record that a tombstone hides too.
func (r *cachedRecords) readRows(stored *wire.Stored, key []byte) (unpatched []byte) {
	wire.MustReread(stored, r.load(r.rowKey(recordPrefix, key)))
	if !r.mayHavePatch(stored) {
		return nil
	}
	return layout.ApplyPatch(stored, r.load(r.rowKey(patchPrefix, key)))
}

// readUncached is read for any replica.
func (m *machine) readUncached(key []byte) *wire.Stored {
	stored := &wire.Stored{}
	if m.hasTombstone(key, m.space.Get) {
		return stored
	}
	wire.MustReread(stored, m.space.Get(m.rowKey(recordPrefix, key)))
	if m.mayHavePatch(stored) {
		layout.ApplyPatch(stored, m.space.Get(m.rowKey(patchPrefix, key)))
	}
	return stored
}

func (m *machine) mayHavePatch(stored *wire.Stored) bool {
	return stored.Patchable && m.state.Patches > 0
}

func (r *cachedRecords) load(rowKey []byte) []byte {
	value, cached := r.records.Get(rowKey)
	if !cached {
		value = r.space.Get(rowKey)
		r.records.Set(rowKey, value)
	}
	return value
}

// chooseRows decides how a commit that has its whole new record, or deletes one, is to be stored.
// If that is as a patch, it returns the record which the patch applies to.
func (l *leader) chooseRows(w *write, old *wire.Stored, unpatched []byte) (patched []byte) {
	c, arena := w.commit, &w.slot.arena
	c.HadPatch, c.Patchable = unpatched != nil, len(c.Record) >= l.options.PatchBytes
	mayPatch, needsUndo := old.Patchable && c.Patchable, l.needsUndo(old) || c.ReturnedOld != 0 && len(c.Request) > 0
	switch {
	case c.Op == wire.Commit_CREATE && l.hasTombstone(c.Key, l.load):
		l.replaceTombstone(c)
		return nil
	case c.Op == wire.Commit_DELETE && needsUndo && l.fullDisks.own != nil:
		c.Tombstone, c.HadPatch = &wire.Tombstone{UndoBeforeEpoch: old.UndoBeforeEpoch, HasPatch: c.HadPatch}, false
		if c.ReturnedOld != 0 { // The delete's own result needs the record, and may land in the next epoch.
			c.Tombstone.UndoBeforeEpoch = l.oldestEpoch() + epochsKept + 1
		}
		return nil
	}
	var change patch.Patch
	if c.Op == wire.Commit_REPLACE && (mayPatch || needsUndo) {
		change = arena.keep(patch.AppendBetween(*arena, old.Record, c.Record))
	}
	if needsUndo {
		addUndo(&w.slot, old, change)
	}
	if !mayPatch {
		return nil
	}
	all, base := change, old.Record
	if c.HadPatch {
		all, base = patch.Between(unpatched, c.Record), unpatched
	}
	// Each patch repeats the changes before it. Storing the record whole once they have cost as much is at most twice the best.
	resent := int(old.ResentBytes) + max(0, len(all)-len(change))
	if size := len(c.Record); resent < size && len(all) < size/2 && len(base) < 2*size {
		c.Op, c.Record, c.ResentBytes = wire.Commit_PATCH, all, uint32(resent)
		return base
	}
	return nil
}

// storeRows carries out a commit on the rows of its record, in the space or in the leader's cache.
func (m *machine) storeRows(c *wire.Commit, set func(key, value []byte), remove func(key []byte)) {
	prefix := byte(recordPrefix)
	switch {
	case c.GetOp() == wire.Commit_ABORT:
		return
	case c.Tombstone != nil:
		m.value = wire.Append(m.value[:0], c.Tombstone)
		set(m.rowKey(tombstonePrefix, c.Key), m.value)
		return
	case c.Op == wire.Commit_PATCH:
		prefix = patchPrefix
	case c.HadPatch:
		remove(m.rowKey(patchPrefix, c.Key))
	}
	if c.HadTombstone {
		remove(m.rowKey(tombstonePrefix, c.Key))
	}
	if c.Op == wire.Commit_DELETE {
		remove(m.rowKey(prefix, c.Key))
		return
	}
	fillStored(&m.stored, c, m.state.Lsn, m.newestEpochNumber())
	m.value = wire.Append(m.value[:0], &m.stored)
	set(m.rowKey(prefix, c.Key), m.value)
}

// fillStored makes the row that a commit stores if it is applied at some LSN, in some epoch.
func fillStored(stored *wire.Stored, c *wire.Commit, lsn api.LSN, epoch uint64) {
	*stored = wire.Stored{
		Version: lsn, Record: c.Record, Widths: c.Widths,
		Patchable: c.Patchable, ResentBytes: c.ResentBytes, UndoBytes: c.UndoBytes,
	}
	if c.ReturnRecord && len(c.Request) > 0 || c.UndoBytes > 0 {
		stored.UndoBeforeEpoch = epoch + 1
	}
}

// scanRecords visits the records from a key on. What it lends is valid only during the visit.
func (m *machine) scanRecords(from []byte, visit func(key []byte, stored *wire.Stored) bool) {
	m.recordReader().Scan(from, nil, visit)
}

func (m *machine) recordReader() layout.Reader {
	return layout.Reader{Space: m.space, Patches: m.state.Patches > 0, Tombstones: m.state.Tombstones > 0}
}

// rowKey's result is valid until the next call.
func (m *machine) rowKey(prefix byte, key []byte) []byte {
	m.key = append(append(m.key[:0], prefix), key...)
	return m.key
}

// beyondAll saves a read: keys often rise with time, and the engine is as slow to miss as to find.
func (m *machine) beyondAll(key []byte) bool { return bytes.Compare(key, m.state.LastKey) > 0 }

// Prefetch names the records that a request needs and that are not in memory, and the result that a write may have
// from an earlier try. A request that is wrong names none.
func (l *leader) Prefetch(req *shard.Request) func(kv.Reader) {
	var missing [][]byte
	var request []byte
	var epochs []uint64
	want := func(key []byte, err error) {
		if err != nil || l.beyondAll(key) {
			return
		}
		row, cached := l.records.Get(l.rowKey(recordPrefix, key))
		if !cached {
			missing = append(missing, bytes.Clone(l.key))
		}
		if l.state.Patches > 0 && (!cached || len(row) >= l.options.PatchBytes) {
			if _, cached := l.records.Get(l.rowKey(patchPrefix, key)); !cached {
				missing = append(missing, bytes.Clone(l.key))
			}
		}
	}
	switch {
	case l.table == nil, l.oversize.overflows(req.GetRead()):
	case req.GetScan() != nil, req.GetQuery() != nil:
		return l.prefetchPage(req)
	case req.GetWrite() != nil:
		key, err := schema.WriteKey(l.table, req.GetWrite())
		if err != nil {
			return nil
		}
		want(key, nil)
		if request = appendRequest(nil, l.table, req.GetWrite(), key); !l.surelyNew(request) {
			epochs = l.epochsThatMayHold(request)
		}
	case req.GetBulkWrite() != nil:
		for _, w := range req.GetBulkWrite().Writes {
			want(schema.WriteKey(l.table, w))
		}
	case req.GetGet() != nil:
		want(schema.ExactKey(l.table, req.GetGet().Key))
	case req.GetTxnStep() != nil, req.GetTransact() != nil, req.GetTransactGet() != nil:
		l.keysOfTransaction(req, want)
	default:
		for _, key := range req.GetRead().GetKeys() {
			want(key, nil)
		}
	}
	if missing == nil && epochs == nil {
		return nil
	}
	return func(r kv.Reader) {
		for _, key := range missing {
			r.Get(key)
		}
		readResult(r, epochs, request)
	}
}

// remember keeps what a commit that was just applied has made of its record, and notes its request.
func (l *leader) remember(c *wire.Commit) {
	l.oversize.forget(c.GetKey())
	if len(c.GetRequest()) > 0 {
		l.recent.add(c.Request)
	}
	l.storeRows(c, l.records.Set, l.records.Forget)
	if key := c.GetRefusedKey(); len(key) > 0 {
		l.records.Forget(l.rowKey(recordPrefix, key))
		l.records.Forget(l.rowKey(patchPrefix, key))
	}
	// A record that was just stored whole has no patch. Unless the cache says so, its next use looks in every level.
	if op := c.GetOp(); c.GetPatchable() && (op == wire.Commit_CREATE || op == wire.Commit_REPLACE) {
		l.records.Set(l.rowKey(patchPrefix, c.Key), nil)
	}
}
