package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestAnAuditFindsTotalsThatAreWrongMissingOrExtra(t *testing.T) {
	space := memkv.New().Space(1)
	m := Open(1, space, nil, func() int { return 0 })
	x := &api.Index{Definition: &api.IndexDefinition{Partition: []string{"v"}, Totals: &api.Totals{Sum: []string{"n"}}}}
	table := &api.Table{Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}, Indexes: []*api.Index{x}}
	m.Apply(wire.Encode(&wire.IndexCommand{Define: table}))
	value := func(v int64) []byte {
		encoded, _ := m.Schema.Value(record.Doc{}.With("v", record.Int(v)))
		return encoded
	}
	var read wire.ChunkBuilder
	for id := range int64(40) {
		e, _, _ := m.Schema.Entry(record.Doc{}.With("v", record.Int(id/10)).With("n", record.Int(id)), value(id))
		read.Add(&wire.Mutation{Key: e.Key, RecordAt: uint32(e.RecordAt), Fields: e.Fields, Version: 1})
	}
	for range 2 { // A chunk that comes twice counts once.
		chunk := read.Chunk()
		m.Apply(wire.Encode(&wire.IndexCommand{Chunk: chunk}))
	}
	if totals := m.Totals(value(2)); totals.Count != 10 || totals.Sums(1)[0] != "245" {
		t.Fatalf("the totals are %d and %s", totals.Count, totals.Sums(1))
	}

	space.Set(totalsKey(nil, value(0)), []byte("\x0a46"))
	space.Delete(totalsKey(nil, value(3)))
	space.Set(totalsKey(nil, value(7)), []byte("\x011"))
	for _, rows := range []int{1, 7, 10, 100} {
		var wrong [][]byte
		for from := []byte{}; from != nil; {
			audit, left := m.NewAudit(from), rows
			from = nil
			m.Scan(audit.From, nil, false, func(e Entry) bool {
				if left--; left < 0 {
					from = e.Key
				} else {
					audit.Add(e)
				}
				return left >= 0
			})
			wrong = append(wrong, audit.End(from)...)
		}
		if want := [][]byte{value(0), value(3), value(7)}; !slices.EqualFunc(wrong, want, bytes.Equal) {
			t.Errorf("pieces of %d rows find %x, want %x", rows, wrong, want)
		}
	}
}
