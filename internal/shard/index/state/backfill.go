package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// During a backfill a source's entries come by two ways: in the chunks of its scan, and as changes from
// its log. A change can overtake a chunk that was read before it, so a chunk's entry must not replace
// anything newer. To look for that costs two reads. But a chunk reflects at least every change up to its LSN,
// so only the few keys that were written at a later version need the look.

const (
	// A shard remembers so many writes of all its sources together, and at least the lesser number for each. The fewer
	// sources a table has, the more each of them changes while one of its chunks is on its way.
	minRecentWrites, allRecentWrites = 64, 16 << 10
	// Up to this many tombstones are deleted one by one, which spares the engine a range delete.
	maxPointDeletes = 256
)

// recentWrites are the latest writes for a source that is being scanned. They are not replicated, and only save reads.
//
// Invariant: every write whose version is above forgotten is in the list.
type recentWrites struct {
	forgotten api.LSN
	writes    []recentWrite // in the order of their versions
	limit     int
}

type recentWrite struct {
	version api.LSN
	keyHash uint64
}

func (m *Machine) applyChunk(source int, chunk *wire.Chunk) {
	if m.Scanned(source) {
		return // The chunk is late, and the tombstones that would tell which of its entries are stale are gone.
	}
	if chunk.Receipt > m.saved.Receipts[source] {
		m.saved.Lost = true // The shard has been rolled back, and the scan will not repeat the chunks that it has lost.
		return
	}
	m.saved.Receipts[source]++
	m.noteChunkAhead(source, chunk.ReadAt)
	recent := m.recentWritesOf(source)
	overtaken := recent.overtaking(chunk)
	for put := range chunk.Puts {
		recent.forgotten = max(recent.forgotten, put.Version)
		m.mutate(source, put, unforeseen, overtaken(put.Key))
	}
	if chunk.Done {
		m.saved.ScanEnds[source] = chunk.Lsn + 1
		m.saved.MovedBefore = m.saved.MovedBefore || m.saved.RecordsMoves && !chunk.Unmoved
		m.saved.ReleasedUs = max(m.saved.ReleasedUs, chunk.TimeUs)
		for _, a := range chunk.Ancestors {
			m.noteAncestor(a)
		}
		m.dropTombstones(source)
		delete(m.recent, source)
	}
}

// recentWritesOf must be called before each of the source's writes.
func (m *Machine) recentWritesOf(source int) *recentWrites {
	if m.recent[source] == nil {
		limit := max(minRecentWrites, allRecentWrites/len(m.saved.Newest))
		m.recent[source] = &recentWrites{forgotten: m.saved.Newest[source], limit: limit}
	}
	r := m.recent[source]
	if invariant.On {
		newest := m.saved.Newest[source]
		_, listed := r.find(newest)
		invariant.Check(listed || newest <= r.forgotten, "the newest write of a backfill is either listed or counted as forgotten")
	}
	return r
}

func (r *recentWrites) noteChange(change *wire.Mutation) {
	if len(r.writes) == r.limit {
		r.forgotten = max(r.forgotten, r.writes[r.limit/2-1].version)
		r.writes = slices.Delete(r.writes, 0, r.limit/2)
	}
	r.writes = append(r.writes, recentWrite{change.Version, schema.Hash(change.Key)})
}

// find returns the place of the first write that has some version or a later one.
func (r *recentWrites) find(version api.LSN) (at int, found bool) {
	return slices.BinarySearchFunc(r.writes, version, func(w recentWrite, version api.LSN) int {
		return cmp.Compare(w.version, version)
	})
}

// overtaking returns a test for which of a chunk's keys may have something newer.
func (r *recentWrites) overtaking(chunk *wire.Chunk) (overtaken func(key []byte) bool) {
	from, _ := r.find(chunk.Lsn + 1)
	if unknown := r.forgotten > chunk.Lsn; unknown || from == len(r.writes) {
		return func([]byte) bool { return unknown }
	}
	later := make(map[uint64]bool, len(r.writes)-from)
	for _, w := range r.writes[from:] {
		later[w.keyHash] = true
	}
	return func(key []byte) bool { return later[schema.Hash(key)] }
}

func (m *Machine) dropTombstones(source int) {
	lo, hi := tombstoneKey(nil, source, nil), tombstoneKey(nil, source+1, nil)
	var found [][]byte
	m.space.Scan(lo, hi, false, func(key, _ []byte) bool {
		found = append(found, bytes.Clone(key))
		return len(found) <= maxPointDeletes
	})
	if len(found) > maxPointDeletes {
		m.space.DeleteRange(lo, hi)
		return
	}
	for _, key := range found {
		m.space.Delete(key)
	}
}
