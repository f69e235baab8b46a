package usage

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// subject is what a row is about: a key, a value, or one kind of call that an account makes.
type subject struct {
	table api.TableID
	index string

	operation string
	account   uint64

	// encoded has the values of these fields, as package keys spells them.
	fields  []string
	encoded []byte
}

// digest is the same on every node, and never 0. It goes by an index's name, which a rebuild keeps.
func (s subject) digest() (digest uint64) {
	for _, part := range [...]uint64{
		uint64(s.table), xxhash.Sum64String(s.index), xxhash.Sum64String(s.operation), s.account, xxhash.Sum64(s.encoded),
	} {
		digest = (digest ^ part) * 0x9E3779B97F4A7C15
		digest ^= digest >> 32
	}
	return max(digest, 1)
}

// place is the table that a request is for, and the index, if any.
type place struct {
	table *api.Table
	index *api.Index
}

func placeOf(view *topology.View, id api.ShardID, req *wire.Request) (_ place, known bool) {
	sh := view.Shard(id)
	table := view.Table(sh.GetTable())
	if table == nil {
		return place{}, false
	}
	if sh.Kind == api.Shard_INDEX {
		index := topology.Build(table, sh.Build)
		return place{table, index}, index != nil
	}
	named := func(x *api.Index) bool {
		return x.Name == req.GetQuery().GetIndex() || x.Name == req.GetScan().GetIndex()
	}
	if i := slices.IndexFunc(table.LocalIndexes, named); i >= 0 {
		return place{table, table.LocalIndexes[i]}, true
	}
	return place{table: table}, true
}

// subjects reads keys and values from requests, which nobody may have checked. Each result is valid until the next.
type subjects struct {
	buffer []byte
	// indexes have been prepared from the definitions in view.
	view    *topology.View
	indexes map[*api.Index]*schema.Index
}

// value returns what a query matches.
func (s *subjects) value(view *topology.View, at place, q *api.QueryRequest) (_ subject, ok bool) {
	if at.index == nil {
		return s.encode(at.table, schema.PartitionFields(at.table), q.Match)
	}
	if view != s.view {
		s.view, s.indexes = view, map[*api.Index]*schema.Index{}
	}
	if s.indexes[at.index] == nil {
		s.indexes[at.index] = schema.NewIndex(at.table, at.index.Definition)
	}
	value, err := s.indexes[at.index].AppendValue(s.buffer[:0], q.Match)
	if err != nil {
		return subject{}, false
	}
	s.buffer = value
	return subject{table: at.table.Id, index: at.index.Name, fields: at.index.Definition.Partition, encoded: value}, true
}

// countParts returns how many keys share the cost of a piece.
func countParts(p piece) int {
	switch op := p.req.Op.(type) {
	case *wire.Request_Get, *wire.Request_Write, *wire.Request_Transact, *wire.Request_TransactGet:
		return p.req.Calls()
	case *wire.Request_TxnStep:
		return len(op.TxnStep.GetParts())
	case *wire.Request_BulkWrite:
		if p.first { // From then on, each write is a request of its own.
			return p.req.Calls()
		}
	}
	return 0
}

// key returns one of those keys.
func (s *subjects) key(view *topology.View, table *api.Table, req *wire.Request, part int) (_ subject, ok bool) {
	var doc record.Doc
	switch op := req.Op.(type) {
	case *wire.Request_Get:
		doc = op.Get.GetKey()
	case *wire.Request_Write:
		doc = keyFields(op.Write)
	case *wire.Request_BulkWrite:
		doc = keyFields(op.BulkWrite.Writes[part])
	case *wire.Request_Transact:
		w := op.Transact.Writes[part]
		table, doc = view.TableNamed(w.GetTable()), keyFields(w)
	case *wire.Request_TransactGet:
		get := op.TransactGet.Gets[part]
		table, doc = view.TableNamed(get.GetTable()), get.GetKey()
	case *wire.Request_TxnStep:
		return subject{table: table.Id, fields: table.Key, encoded: op.TxnStep.Parts[part].GetKey()}, true
	}
	if table == nil {
		return subject{}, false
	}
	return s.encode(table, table.Key, doc)
}

func keyFields(w *api.WriteRequest) record.Doc {
	if w.GetOp() == api.WriteRequest_PUT {
		return w.GetFields()
	}
	return w.GetKey()
}

// encode looks only at the fields that it needs. Package schema would check all of a large record again.
func (s *subjects) encode(table *api.Table, fields []string, doc record.Doc) (_ subject, ok bool) {
	s.buffer = s.buffer[:0]
	for _, name := range fields {
		v, has := doc.Get(name)
		if !has || len(s.buffer)+len(v) > schema.MaxEntryKeyBytes || record.CheckValue(v) != nil {
			return subject{}, false
		}
		longer, err := keys.Append(s.buffer, v)
		if err != nil {
			return subject{}, false
		}
		s.buffer = longer
	}
	return subject{table: table.Id, fields: fields, encoded: s.buffer}, true
}
