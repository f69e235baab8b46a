package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// loadTable makes the command of one load, off the lane. It has all that it needs of the machine, as of one LSN.
type loadTable struct {
	*api.LoadRequest
	shard               api.ShardID
	prepared            *schema.Prepared
	firstHash, lastHash uint64
	lastKey             []byte
	patchBytes          int
	version             api.LSN
	// within, unless nil, is all that it may touch.
	within *keySpan
	// asRows says that the cluster's data format has no tables.
	asRows bool

	command *wire.Load
	refusal *api.Error
	// strays says that it has no command, since some key is not within its bounds.
	strays bool
}

type loadedRow struct{ key, doc []byte }

func (t *loadTable) make(space kv.Reader) {
	rows := make([]loadedRow, len(t.Records))
	for i, doc := range t.Records {
		key, err := t.prepared.CheckLoaded(doc)
		if err != nil {
			t.refusal = shard.AsError(err)
			return
		} else if hash := schema.RecordHash(t.prepared.Table, key); hash < t.firstHash || hash > t.lastHash {
			t.refusal = api.Errorf(api.Error_INVALID, "the key does not belong to shard %d", t.shard)
			return
		}
		rows[i] = loadedRow{key, doc}
	}
	slices.SortStableFunc(rows, func(a, b loadedRow) int { return bytes.Compare(a.key, b.key) })
	rows = slices.CompactFunc(rows, func(a, b loadedRow) bool { return bytes.Equal(a.key, b.key) })
	if w := t.within; w != nil && (!bytes.Equal(w.first, rows[0].key) || !bytes.Equal(w.last, rows[len(rows)-1].key)) {
		t.strays = true
		return
	}
	if !t.asRows {
		t.command.Version = t.version
		t.addRows(space, rows)
		return
	}
	for _, row := range rows {
		t.command.Records = append(t.command.Records, &wire.Row{Key: row.key, Value: row.doc})
	}
}

// addRows looks for the records that are there already, so that no replica has to. They have no patches or tombstones,
// since the table has never taken a write.
func (t *loadTable) addRows(space kv.Reader, rows []loadedRow) {
	const rowOverhead = 32
	size, vacant := 0, t.allVacant(space, rows)
	for _, row := range rows {
		size += len(row.key) + len(row.doc) + rowOverhead
	}
	buffer := bufpool.Pool.Get(size)
	defer bufpool.Pool.Put(buffer)
	table := kv.Table(*buffer)[:0]
	var key, value []byte
	var locals []*wire.Row
	for _, row := range rows {
		var old wire.Stored
		if key = append(append(key[:0], recordPrefix), row.key...); !vacant && bytes.Compare(row.key, t.lastKey) <= 0 {
			wire.MustReread(&old, space.Get(key))
		}
		if old.Version > t.ReplacesThrough {
			continue
		} else if old.Version == 0 {
			t.command.Added++
		}
		value = wire.Append(value[:0], &wire.Stored{Version: t.command.Version, Record: row.doc, Patchable: len(row.doc) >= t.patchBytes})
		table, locals = table.With(key, value), t.appendLocalRows(locals, row, old.Record)
	}
	slices.SortFunc(locals, func(a, b *wire.Row) int { return bytes.Compare(a.Key, b.Key) })
	for _, row := range locals {
		table = table.With(row.Key, row.Value)
	}
	t.command.Table, t.command.LastKey = table.Pack(), rows[len(rows)-1].key
}

// allVacant reports whether one look shows that none of some sorted rows has a record. A backup's files are in key
// order, but several of a shard are loaded at once. Without this, each row that is overtaken would cost a read.
func (t *loadTable) allVacant(space kv.Reader, rows []loadedRow) (vacant bool) {
	vacant = true
	prefix, first, last := []byte{recordPrefix}, rows[0].key, rows[len(rows)-1].key
	if bytes.Compare(first, t.lastKey) <= 0 {
		space.Scan(slices.Concat(prefix, first), slices.Concat(prefix, last, []byte{0}), false, func(_, _ []byte) bool {
			vacant = false
			return false
		})
	}
	return vacant
}

func (t *loadTable) appendLocalRows(locals []*wire.Row, row loadedRow, old []byte) []*wire.Row {
	for at := range t.prepared.Locals {
		before, _ := localRow(t.prepared.Locals, at, row.key, old) // Both records have been checked.
		after, _ := localRow(t.prepared.Locals, at, row.key, row.doc)
		if before != nil && !bytes.Equal(before, after) {
			locals = append(locals, &wire.Row{Key: before})
		}
		if after != nil {
			locals = append(locals, &wire.Row{Key: after, Value: []byte{1}})
		}
	}
	return locals
}
