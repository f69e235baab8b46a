package captured

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// One answer goes through at most so many rows, or bytes of them, wanted or not. More would hold up lookups.
const maxWatchedRows, maxWatchedBytes = layout.SliceRows, changefeed.AnswerBytes

// Reader reads one answer to a request for changes.
type Reader struct {
	table *api.Table
	// bare leaves out what a backup does not need.
	bare      bool
	throughUs int64
	// rows and bytes are what the answer still has room for.
	rows, bytes             int
	examined, examinedBytes int
	reply                   *api.ShardChangesReply
}

// NewReader returns a reader that fills in a reply, whose position it moves on. It stops at a commit time.
func NewReader(table *api.Table, ask *api.ShardChangesRequest, throughUs int64, reply *api.ShardChangesReply) *Reader {
	return &Reader{
		table: table, bare: ask.Backup, throughUs: throughUs,
		rows: max(int(ask.Limit), 1), bytes: roomFor(ask), reply: reply,
	}
}

// MostBytes bounds the size of the answer, before it is read.
func (r *Reader) MostBytes() int { return min(r.bytes, maxWatchedBytes+2*record.MaxSerializedBytes) }

func roomFor(ask *api.ShardChangesRequest) (bytes int) {
	return int(cmp.Or(ask.MaxBytes, math.MaxInt32))
}

func (r *Reader) wants(hash uint64) bool {
	return r.reply.To.First <= hash && hash <= r.reply.To.Last
}

// goesOn is asked before each row.
func (r *Reader) goesOn(size int) bool {
	r.reply.More = r.rows <= 0 || r.examined >= maxWatchedRows || r.examinedBytes >= maxWatchedBytes
	r.examined, r.examinedBytes = r.examined+1, r.examinedBytes+size
	return !r.reply.More
}

// fits is asked before a wanted row is added.
func (r *Reader) fits(c *api.Change) bool {
	if size := len(c.Key) + len(c.Record) + len(c.Old); size > r.bytes {
		r.reply.More, r.reply.NextBytes = true, uint32(size)
	}
	return !r.reply.More
}

func (r *Reader) add(c *api.Change) {
	r.rows, r.bytes = r.rows-1, r.bytes-len(c.Key)-len(c.Record)-len(c.Old)
	r.reply.Changes = append(r.reply.Changes, c)
}

// ReadTail reports whether a tail had the changes. If not, it has read nothing.
func (r *Reader) ReadTail(t *Tail) bool {
	fromUs := r.reply.To.TimeUs
	if !t.covers(fromUs) {
		return false
	}
	r.readChangesBy(t.scan)
	t.follow(fromUs)
	return true
}

// ReadChanges reads them from the space.
func (r *Reader) ReadChanges(space kv.Reader) {
	r.readChangesBy(func(from, before []byte, visit func(key, value []byte) bool) {
		space.Scan(from, before, false, visit)
	})
}

// readChangesBy never ends between two rows of one time, which a merged shard may have from different parents.
func (r *Reader) readChangesBy(scan func(from, before []byte, visit func(key, value []byte) bool)) {
	to := r.reply.To
	scan(KeyAt(to.TimeUs+1), KeyAt(r.throughUs+1), func(key, value []byte) bool {
		at := timeOfRow(key)
		tied := at == to.TimeUs
		to.TimeUs = max(to.TimeUs, at-1) // If the answer ends here, the reader's lag is the age of this row.
		if !tied && !r.goesOn(len(value)) {
			return false
		}
		if r.wants(hashOfRow(key)) {
			c := r.decode(key, value)
			if !tied && !r.fits(c) {
				return false
			}
			r.add(c)
		}
		to.TimeUs = at
		return true
	})
	if !r.reply.More {
		to.TimeUs = r.throughUs
	}
}

func (r *Reader) decode(key, row []byte) *api.Change {
	var stored wire.StoredChange
	wire.MustReread(&stored, row)
	c := &api.Change{Version: stored.Version, TimeUs: timeOfRow(key), Record: slices.Clone(stored.Record)}
	if !r.bare || len(c.Record) == 0 {
		c.Key = keys.Document(r.table.Key, recordKeyOfRow(key))
	}
	if len(stored.Transaction) > 0 && !r.bare {
		c.Transaction = schema.RequestID(stored.Transaction).String()
	}
	switch {
	case r.bare:
	case stored.Patched:
		c.Old = patch.Patch(stored.Old).Apply(nil, c.Record)
	default:
		c.Old = slices.Clone(stored.Old)
	}
	return c
}

// ReadSnapshot reads the next records that have not changed since the snapshot began.
func (r *Reader) ReadSnapshot(space kv.Reader) {
	at := r.reply.To.Snapshot
	r.reply.To.Snapshot = nil
	records := layout.ReaderOf(space)
	records.Scan(at.Key, nil, func(key []byte, stored *wire.Stored) bool {
		unchanged := stored.Version != 0 && stored.Version <= at.Version
		if r.goesOn(len(stored.Record)) && unchanged && r.wants(schema.RecordHash(r.table, key)) {
			c := &api.Change{Version: stored.Version, Record: bytes.Clone(stored.Record)}
			if !r.bare {
				c.Key = keys.Document(r.table.Key, key)
			}
			if r.fits(c) {
				r.add(c)
			}
		}
		if r.reply.More {
			r.reply.To.Snapshot = &api.SnapshotPosition{Key: bytes.Clone(key), Version: at.Version}
		}
		return !r.reply.More
	})
	r.reply.More = true // The changes are still to come.
}
