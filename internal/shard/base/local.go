package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A local index has its table's partition, so an entry lies on its record's shard, and comes and goes
// in the record's own commit. It is never behind, and needs no feed, marks or backfill. An entry is only
// a key: a query reads each row's record, which is near. So a write that moves no entry costs the index nothing.

// localRow returns the key in the space of a record's entry in one local index, or nil if it has none.
func localRow(locals []*schema.Index, at int, key, doc []byte) ([]byte, error) {
	if len(doc) == 0 {
		return nil, nil
	}
	e, ok, err := locals[at].Entry(doc, key)
	if !ok {
		return nil, err
	}
	return append([]byte{localPrefix, byte(at)}, e.Key...), nil
}

// addLocalRows adds to a commit, which has its whole new record or deletes one, what it does to the local indexes.
func (l *leader) addLocalRows(c *wire.Commit, old []byte) *api.Error {
	for at, x := range l.locals {
		if err := x.CheckTypes(old, c.Record); err != nil {
			return shard.AsError(err)
		}
		before, _ := localRow(l.locals, at, c.Key, old) // The index is as old as the record, so that was indexable.
		after, err := localRow(l.locals, at, c.Key, c.Record)
		switch {
		case err != nil:
			return shard.AsError(err)
		case bytes.Equal(before, after):
			continue
		case before != nil:
			c.LocalDeletes = append(c.LocalDeletes, before)
		}
		if after != nil {
			c.LocalPuts = append(c.LocalPuts, after)
		}
	}
	return nil
}

func (m *machine) storeLocalRows(c *wire.Commit) {
	for _, row := range c.LocalDeletes {
		m.space.Delete(row)
	}
	for _, row := range c.LocalPuts {
		m.space.Set(row, []byte{1})
	}
}

// order is the records in the order of their keys, or in that of a local index.
type order struct {
	*schema.Index
	// prefix precedes each of its keys in the space.
	prefix []byte
	local  bool
	// rowsOf, unless nil, is the index whose rows a scan makes from the records.
	rowsOf *schema.Index
}

func (m *machine) orderNamed(index string) (order, error) {
	if index == "" {
		return order{Index: m.primary, prefix: []byte{recordPrefix}}, nil
	}
	for at, x := range m.table.LocalIndexes {
		if x.Name == index {
			return order{Index: m.locals[at], prefix: []byte{localPrefix, byte(at)}, local: true}, nil
		}
	}
	return order{}, api.Errorf(api.Error_INVALID, "shard %d is a base shard, and table %q has no local index %.64q", m.id, m.table.Name, index)
}

// orderOfRows is for the scan of an index that reads the table. The caller's catalog may have an index that is gone.
func (m *machine) orderOfRows(index string, identity uint64) (order, error) {
	o := order{Index: m.primary, prefix: []byte{recordPrefix}}
	if local, err := m.orderNamed(index); err == nil && local.local && local.RowsIdentity() == identity {
		o.rowsOf = local.Index
	}
	for _, b := range m.builds {
		if b.Name == index && b.schema.RowsIdentity() == identity {
			o.rowsOf = b.schema
		}
	}
	if o.rowsOf == nil {
		return o, api.Errorf(api.Error_SHARD_GONE, "index %.64q has been dropped or replaced", index)
	}
	return o, nil
}
