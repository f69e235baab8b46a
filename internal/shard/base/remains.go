package base

import (
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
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
