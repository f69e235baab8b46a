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
	unit                    unit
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

func sizeOf(c *api.Change) int { return len(c.Key) + len(c.Record) + len(c.Old) }

// unit is what an answer has whole or not at all: the changes of one commit time, or one record of a snapshot.
type unit struct {
	// changes lacks some if bytes is more than the answer has room for.
	changes []*api.Change
	bytes   int
}

func (r *Reader) gather(c *api.Change) {
	if r.unit.bytes += sizeOf(c); r.unit.bytes <= r.bytes {
		r.unit.changes = append(r.unit.changes, c)
	}
}

// addUnit reports whether what has been gathered fits. If not, the answer ends, and says how much room it needs.
func (r *Reader) addUnit() bool {
	u := r.unit
	if r.unit = (unit{changes: u.changes[:0]}); u.bytes > r.bytes {
		r.reply.More, r.reply.NextBytes = true, uint32(u.bytes)
		return false
	}
	r.rows, r.bytes = r.rows-len(u.changes), r.bytes-u.bytes
	r.reply.Changes = append(r.reply.Changes, u.changes...)
	return true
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

// readChangesBy never ends between two rows of one time. Those are of a transaction, or of a merged shard's parents.
func (r *Reader) readChangesBy(scan func(from, before []byte, visit func(key, value []byte) bool)) {
	to, unitUs := r.reply.To, int64(0)
	scan(KeyAt(to.TimeUs+1), KeyAt(r.throughUs+1), func(key, value []byte) bool {
		if at := timeOfRow(key); at == unitUs {
			r.examined, r.examinedBytes = r.examined+1, r.examinedBytes+len(value)
		} else if r.addUnit() {
			unitUs, to.TimeUs = at, at-1 // If the answer ends here, the reader's lag is the age of this row.
			r.goesOn(len(value))
		}
		if !r.reply.More && r.wants(hashOfRow(key)) {
			if c := r.decode(key, value); r.bare || len(c.Record)+len(c.Old) > 0 { // A feed leaves out a mere receipt.
				r.gather(c)
			}
		}
		return !r.reply.More
	})
	if !r.reply.More && r.addUnit() {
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
	case r.bare && len(stored.Digest) > 0:
		c.Receipt = schema.Receipt(stored.Transaction, stored.Digest)
		if use := stored.TokenUse; use != nil {
			c.ReceiptEnd = schema.ReceiptEnd(use.Call, use.TimeMs)
		}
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
			r.gather(c)
			r.addUnit()
		}
		if r.reply.More {
			r.reply.To.Snapshot = &api.SnapshotPosition{Key: bytes.Clone(key), Version: at.Version}
		}
		return !r.reply.More
	})
	r.reply.More = true // The changes are still to come.
}
