//go:build unix

package pebblekv

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// One of nine Quillmart nodes holds about this much, and leads every third of its shards.
const (
	baseSpaces   = 100
	indexSpaces  = 25
	initialBytes = 120_000_000
	merchants    = 3000
	trimEvery    = 2000
	// A leader's cache answers all but one in so many of its reads.
	missEvery = 8
)

var (
	recordBytes = flag.Int("record-bytes", 300, "the size of a record in the benchmarks")
	memoryMB    = flag.Int64("memory", 2800, "the engine's memory in BenchmarkWrite, in MiB")
	// -random-keys shows the dearer case, in which every flush overlaps the whole table. It gains no speed. It is off
	// since the shop's ids rise. Turn it on when you judge a setting of the engine. See journal/write-buffers.md.
	randomKeys = flag.Bool("random-keys", false, "the benchmarks' new records fall anywhere, and not after the others")
)

// A workload makes the reads and writes of a node's replicas, without Raft.
type workload struct {
	rng     *rand.Rand
	popular *rand.Zipf
	base    [baseSpaces]kv.Space
	lsn     [baseSpaces]uint64
	changes [baseSpaces][]byte
	index   [indexSpaces]kv.Space
	open    [merchants][]uint64
	records uint64

	key, doc, letters []byte
	slowestCommit     time.Duration
}

func newWorkload(e *Engine) *workload {
	w := &workload{rng: rand.New(rand.NewPCG(1, 2)), letters: make([]byte, 1<<20+*recordBytes)}
	w.popular = rand.NewZipf(w.rng, 1.01, 1, merchants-1)
	for i := range w.letters {
		w.letters[i] = byte('a' + w.rng.IntN(26))
	}
	for i := range w.base {
		w.base[i] = e.Space(uint64(i))
	}
	for i := range w.index {
		w.index[i] = e.Space(uint64(baseSpaces + i))
	}
	for i := range initialBytes / *recordBytes {
		if w.create(); i%2 == 0 {
			w.close()
		}
	}
	return w
}

func (w *workload) keyOf(kind byte, numbers ...uint64) []byte {
	w.key = append(w.key[:0], kind)
	for _, n := range numbers {
		w.key = binary.BigEndian.AppendUint64(w.key, n)
	}
	return w.key
}

func (w *workload) recordKey(id uint64) []byte {
	if *randomKeys {
		id *= 0x9e3779b97f4a7c15
	}
	return w.keyOf('r', id)
}

func (w *workload) misses(shard uint64) bool { return shard%3 == 0 && w.rng.IntN(missEvery) == 0 }

// write stores a record, of which 76 bytes repeat, with its result under a rising request id, and logs its change.
func (w *workload) write(id uint64, indexed bool) {
	shard := id % baseSpaces
	s := w.base[shard]
	if (id < w.records || *randomKeys) && w.misses(shard) {
		s.Get(w.recordKey(id))
	}
	random := w.rng.Uint64()
	w.doc = append(w.doc[:0], "id....merchant_id....buyer_id....status....open....created_at....total..note"...)
	w.doc = append(append(w.doc, w.keyOf(0, id, id*1009, random)[1:]...), w.letters[random>>44:][:*recordBytes-100]...)
	s.Set(w.recordKey(id), w.doc)
	w.lsn[shard]++
	lsn := w.lsn[shard]
	s.Set(w.keyOf('i', lsn, w.rng.Uint64(), w.rng.Uint64()), w.doc[86:100])
	if indexed {
		w.changes[shard] = append(w.changes[shard], w.doc[10:100]...)
	}
	if lsn%trimEvery == 0 {
		from := binary.BigEndian.AppendUint64([]byte{'c'}, lsn-trimEvery)
		s.DeleteRange(from, w.keyOf('c', lsn))
		s.Scan(w.key, []byte{'d'}, false, func(_, _ []byte) bool { return false })
	}
	if s.Pending() >= 24<<10 {
		s.Set(w.keyOf('c', lsn), append(w.changes[shard], 1))
		w.changes[shard] = w.changes[shard][:0]
		w.save(s)
	}
}

// save commits as a replica does.
func (w *workload) save(s kv.Space) {
	if s.Pending() >= 24<<10 {
		s.Set(w.keyOf(0), w.doc[:300])
		start := time.Now()
		s.Commit()
		w.slowestCommit = max(w.slowestCommit, time.Since(start))
	}
}

func (w *workload) create() {
	w.records++
	w.write(w.records, true)
	merchant := w.popular.Uint64()
	w.open[merchant] = append(w.open[merchant], w.records)
	s := w.index[merchant%indexSpaces]
	s.Set(w.keyOf('e', merchant, w.records, w.records), w.doc[40:100])
	w.save(s)
}

// close takes a merchant's newest order or its oldest.
func (w *workload) close() {
	merchant := w.popular.Uint64()
	open := w.open[merchant]
	if len(open) == 0 {
		return
	}
	id := open[0]
	if w.open[merchant] = open[1:]; w.rng.IntN(2) == 0 {
		id, w.open[merchant] = open[len(open)-1], open[:len(open)-1]
	}
	w.write(id, true)
	s := w.index[merchant%indexSpaces]
	s.Delete(w.keyOf('e', merchant, id, id))
	w.save(s)
}

// mixedWrite updates any open order of a merchant, as the shop does, and now and then any record at all.
func (w *workload) mixedWrite() {
	switch n := w.rng.IntN(60); {
	case n < 24:
		w.create()
	case n < 47:
		w.close()
	case n < 59:
		if open := w.open[w.popular.Uint64()]; len(open) > 0 {
			w.write(open[w.rng.IntN(len(open))], false)
		}
	default:
		w.write(1+w.rng.Uint64N(w.records), false)
	}
}

// page reads the newest orders of a merchant whose index shard this node leads. The busy ones are in its cache.
func (w *workload) page() {
	merchant, rows := w.rng.Uint64N(merchants), 0
	for merchant%indexSpaces%3 != 0 {
		merchant--
	}
	lo := binary.BigEndian.AppendUint64([]byte{'e'}, merchant)
	w.index[merchant%indexSpaces].Scan(lo, w.keyOf('e', merchant+1), true, func(_, _ []byte) bool {
		rows++
		return rows < 50
	})
}

// timeReads returns the mean time for a record, all being equally likely.
func (w *workload) timeReads(read func(s kv.Space, key []byte)) float64 {
	const reads = 50_000
	start := time.Now()
	for range reads {
		id := 1 + w.rng.Uint64N(w.records)
		read(w.base[id%baseSpaces], w.recordKey(id))
	}
	return float64(time.Since(start)) / reads
}
