//go:build unix

package pebblekv

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// The benchmarks play a fifteenth of one node of three, at 100,000 operations a second. Each space is as large and
// as busy as on that node, and so is the part of a flush that falls to it. Half an hour then takes a few minutes.
const (
	share           = 15
	writesPerSecond = 60_000 / share
	orderSpaces     = 270 / share
	accountSpaces   = 30 / share
	merchantSpaces  = 64 / share

	// These follow the base shards: how often they trim, how much they pack, and how long they keep results.
	trimSeconds  = 2
	packBytes    = 600
	epochSeconds = 300
	epochsKept   = 3
	// A leader's cache answers all but one in so many of its reads. The node leads every third of its shards.
	missEvery = 8
)

var (
	recordBytes = flag.Int("record-bytes", 300, "the size of a record in the benchmarks")
	orders      = flag.Int("orders", 1_000_000, "the orders that the whole node has when BenchmarkWrite begins")
	memoryMB    = flag.Int64("memory", 2300, "the memory of the whole node's engine, in MiB")
	// -random-keys shows the dearer case, in which every flush overlaps the whole table. It gains no speed. It is off
	// since the shop's ids rise. Turn it on when you judge a setting of the engine. See journal/storage/write-buffers.md.
	randomKeys = flag.Bool("random-keys", false, "the benchmarks' new records fall anywhere, and not after the others")
)

// A workload makes the reads and writes of a node's replicas, without Raft.
type workload struct {
	rng      *rand.Rand
	popular  *rand.Zipf
	replicas []*replica // those of orders, of accounts, of the merchants' index, and one of the emails' index
	// open has each merchant's open orders, the oldest first.
	open             [][]uint64
	orders, accounts uint64
	writes           uint64

	key, doc, letters []byte
	slowestCommit     time.Duration
}

type replica struct {
	kv.Space
	leads            bool
	lsn, trimmed     uint64
	changes, results []byte
}

func newWorkload(e *Engine) *workload {
	w := &workload{rng: rand.New(rand.NewPCG(1, 2)), letters: make([]byte, 1<<20+*recordBytes)}
	w.open = make([][]uint64, *orders/100/share)
	w.popular = rand.NewZipf(w.rng, 1.01, 1, uint64(len(w.open)-1))
	for i := range w.letters {
		w.letters[i] = byte('a' + w.rng.IntN(26))
	}
	for i := range orderSpaces + accountSpaces + merchantSpaces + 1 {
		w.replicas = append(w.replicas, &replica{Space: e.Space(uint64(i)), leads: i%3 == 0})
	}
	for i := range *orders / share {
		if w.create(i%2 == 0); i%10 == 0 {
			w.signUp()
		}
	}
	return w
}

func (w *workload) ofOrder(id uint64) *replica   { return w.replicas[id*2654435761>>8%orderSpaces] }
func (w *workload) ofAccount(id uint64) *replica { return w.replicas[orderSpaces+id%accountSpaces] }
func (w *workload) ofEmails() *replica           { return w.replicas[len(w.replicas)-1] }
func (w *workload) ofMerchant(id uint64) *replica {
	return w.replicas[orderSpaces+accountSpaces+id%merchantSpaces]
}

func (w *workload) second() uint64 { return w.writes / writesPerSecond }

func (w *workload) keyOf(kind byte, numbers ...uint64) []byte {
	w.key = append(w.key[:0], kind)
	for _, n := range numbers {
		w.key = binary.BigEndian.AppendUint64(w.key, n)
	}
	return w.key
}

func scatter(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 }

func (w *workload) recordKey(id uint64) []byte {
	if *randomKeys {
		id = scatter(id)
	}
	return w.keyOf('r', id)
}

// write stores a record, of which 76 bytes repeat, packs its result, and logs its change.
func (w *workload) write(r *replica, id uint64, isNew, indexed bool) {
	if (!isNew || *randomKeys) && r.leads && w.rng.IntN(missEvery) == 0 {
		r.Get(w.recordKey(id))
	}
	random := w.rng.Uint64()
	w.doc = append(w.doc[:0], "id....merchant_id....buyer_id....status....open....created_at....total..note"...)
	w.doc = append(append(w.doc, w.keyOf(0, id, id*1009, random)[1:]...), w.letters[random>>44:][:*recordBytes-100]...)
	r.Set(w.recordKey(id), w.doc)
	r.lsn++
	r.results = append(r.results, w.keyOf(0, w.writes, w.rng.Uint64(), w.rng.Uint64(), w.rng.Uint64(), r.lsn)...)
	if len(r.results) >= packBytes {
		r.Set(w.keyOf('j', w.second()/epochSeconds, r.lsn, random, scatter(random)), r.results)
		r.results = r.results[:0]
	}
	if indexed {
		r.changes = append(r.changes, w.doc[10:100]...)
	}
	w.saveIfLarge(r)
}

func (w *workload) saveIfLarge(r *replica) {
	if r.Pending() >= 24<<10 {
		w.save(r)
	}
}

// save commits as a replica does.
func (w *workload) save(r *replica) {
	if len(r.changes) > 0 {
		r.Set(w.keyOf('c', r.lsn), r.changes)
		r.changes = r.changes[:0]
	}
	r.Set(w.keyOf(0), w.letters[r.lsn%1000:][:1200])
	start := time.Now()
	r.Commit()
	w.slowestCommit = max(w.slowestCommit, time.Since(start))
}

// tick does a replica's chores of one second.
func (w *workload) tick(r *replica) {
	if second := w.second(); r.lsn > r.trimmed+200 && second%trimSeconds == 0 {
		r.DeleteRange(binary.BigEndian.AppendUint64([]byte{'c'}, r.trimmed), w.keyOf('c', r.lsn-100))
		r.trimmed = r.lsn - 100
	}
	if epoch := w.second() / epochSeconds; r.lsn > 0 && w.second()%epochSeconds == 0 && epoch >= epochsKept {
		r.DeleteRange(binary.BigEndian.AppendUint64([]byte{'j'}, epoch-epochsKept), w.keyOf('j', epoch-epochsKept+1))
	}
	w.save(r)
}

func (w *workload) create(open bool) {
	w.orders++
	if w.write(w.ofOrder(w.orders), w.orders, true, open); !open {
		return
	}
	merchant := w.popular.Uint64()
	w.open[merchant] = append(w.open[merchant], w.orders)
	index := w.ofMerchant(merchant)
	index.Set(w.keyOf('e', merchant, w.orders, w.orders), w.doc[50:100])
	w.saveIfLarge(index)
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
	w.write(w.ofOrder(id), id, false, true)
	index := w.ofMerchant(merchant)
	index.Delete(w.keyOf('e', merchant, id, id))
	w.saveIfLarge(index)
}

func (w *workload) signUp() {
	w.accounts++
	w.writeAccount(w.accounts, true)
}

// writeAccount also writes the entry of its email, which carries the record.
func (w *workload) writeAccount(id uint64, isNew bool) {
	w.write(w.ofAccount(id), id, isNew, true)
	w.ofEmails().Set(w.keyOf('e', scatter(id), 0, 0, id), w.doc)
	w.saveIfLarge(w.ofEmails())
}

// mixedWrite follows the mix of docs/workloads.md.
func (w *workload) mixedWrite() {
	switch n := w.rng.IntN(60); {
	case n < 22:
		w.create(true)
	case n < 44:
		w.close()
	case n < 56:
		if open := w.open[w.popular.Uint64()]; len(open) > 0 {
			id := open[w.rng.IntN(len(open))]
			w.write(w.ofOrder(id), id, false, false)
		}
	case n < 59:
		w.signUp()
	default:
		w.writeAccount(1+w.rng.Uint64N(w.accounts), false)
	}
	w.writes++
	gap := uint64(writesPerSecond / len(w.replicas))
	if at := w.writes % writesPerSecond; at%gap == 0 && int(at/gap) < len(w.replicas) {
		w.tick(w.replicas[at/gap])
	}
}

// page reads the newest orders of any merchant. The busy ones would be in a leader's cache.
func (w *workload) page() {
	merchant, rows := w.rng.Uint64N(uint64(len(w.open))), 0
	for merchant > 0 && !w.ofMerchant(merchant).leads {
		merchant--
	}
	lo := binary.BigEndian.AppendUint64([]byte{'e'}, merchant)
	w.ofMerchant(merchant).Scan(lo, w.keyOf('e', merchant+1), true, func(_, _ []byte) bool {
		rows++
		return rows < 50
	})
}

// timeReads returns the mean time for a record, all being equally likely.
func (w *workload) timeReads(clock func() time.Duration, read func(s kv.Space, key []byte)) float64 {
	const reads = 20_000
	start := clock()
	for range reads {
		id := 1 + w.rng.Uint64N(w.orders)
		read(w.ofOrder(id), w.recordKey(id))
	}
	return float64(clock()-start) / reads
}
