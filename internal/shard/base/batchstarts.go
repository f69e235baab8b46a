package base

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ledgerline/ledgerline/api"
)

// Each trim has to learn how much of the change log is left, and every replica applies one every few seconds. Asking
// the engine takes a seek in each of its levels, which would wait for the disk on the lane once the data has outgrown
// the memory. So a replica remembers where the batches begin that it has stored itself.

// maxBatchStarts is far more than a shard has while its indexes keep up.
const maxBatchStarts = 512

// batchStarts lists, in order, every stored change batch that ends after both its own `after` and the machine's
// openedAt. It is not replicated.
type batchStarts struct {
	after api.LSN
	list  []batchStart
}

type batchStart struct {
	lastLSN     api.LSN
	bytesBefore uint64
}

func (b *batchStarts) add(start batchStart) {
	if len(b.list) >= maxBatchStarts {
		b.dropThrough(b.list[maxBatchStarts/2].lastLSN)
	}
	b.list = append(b.list, start)
}

func (b *batchStarts) firstAfter(lsn api.LSN) int {
	return sort.Search(len(b.list), func(i int) bool { return b.list[i].lastLSN > lsn })
}

func (b *batchStarts) dropThrough(lsn api.LSN) {
	b.after, b.list = max(b.after, lsn), slices.Delete(b.list, 0, b.firstAfter(lsn))
}

// logStartAfter returns the bytes ever logged before the first batch that ends after an LSN.
func (m *machine) logStartAfter(lsn api.LSN) uint64 {
	if lsn < max(m.starts.after, m.openedAt) {
		return m.readLogStartAfter(lsn)
	}
	start := m.unstoredLogStartAfter(lsn)
	if at := m.starts.firstAfter(lsn); at < len(m.starts.list) {
		start = m.starts.list[at].bytesBefore
	}
	return start
}

// readLogStartAfter is logStartAfter by way of the engine.
func (m *machine) readLogStartAfter(lsn api.LSN) uint64 {
	start := m.unstoredLogStartAfter(lsn)
	m.space.Scan(changeKey(nil, lsn+1), []byte{changePrefix + 1}, false, func(_, value []byte) bool {
		start = binary.BigEndian.Uint64(value)
		return false
	})
	return start
}

// unstoredLogStartAfter is logStartAfter for an LSN that no stored batch ends after.
func (m *machine) unstoredLogStartAfter(lsn api.LSN) uint64 {
	if len(m.batch) > 0 && m.batchEnd > lsn {
		return binary.BigEndian.Uint64(m.batch)
	}
	return m.state.LogEnd
}
