package wire

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// FirstPosition returns where a child's change log begins, given where its parents' ended, in the order of their hashes.
//
// Its LSN is above theirs, so a record's versions go on rising. The child and each index shard work it out apart. If they
// disagree on where a parent ended, because that was restored from backups in between, the timelines differ and the index is rebuilt.
func FirstPosition(ends []*Position) *Position {
	first, all := &Position{}, []byte(nil)
	for _, end := range ends {
		first.Lsn = max(first.Lsn, end.Lsn+1)
		all = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(all, uint64(end.Lsn)), end.Timeline)
	}
	first.Timeline = xxhash.Sum64(all) | 1
	return first
}
