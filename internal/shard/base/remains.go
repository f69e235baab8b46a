package base

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// Recognizes reports whether a space that no log names is a base shard's, with records and their table's definition.
func Recognizes(space kv.Space) (found bool) {
	table := &api.Table{}
	if proto.Unmarshal(space.Get([]byte{tablePrefix}), table) != nil || table.Name == "" {
		return false
	}
	// An index shard keeps the definition under the same key.
	space.Scan([]byte{recordPrefix}, []byte{recordPrefix + 1}, false, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

// Records returns the table that a base shard's machine has logged, or nil, and its records, which are valid only
// during their turn. It leaves out those that have passed to one of some other machines, by splits or merges.
func Records(of shard.Machine, others ...shard.Machine) (*api.Table, iter.Seq[record.Doc]) {
	m := of.(*machine)
	return m.table, func(yield func(record.Doc) bool) {
		passedOn := m.passedTo(others)
		// Damage may have taken the counts of patches and tombstones.
		layout.ReaderOf(m.space).Scan(nil, nil, func(key []byte, stored *wire.Stored) bool {
			return stored.Version == 0 || passedOn(key) || yield(stored.Record)
		})
	}
}

// DefineIfLost gives what is left of a damaged state its table, so that Records can name it.
func DefineIfLost(space kv.Space, table *api.Table) {
	if key := []byte{tablePrefix}; space.Get(key) == nil {
		space.Set(key, wire.Encode(table))
	}
}
