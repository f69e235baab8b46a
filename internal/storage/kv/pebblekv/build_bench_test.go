//go:build unix

package pebblekv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// BenchmarkBuild reports what one replica spends on an entry of a new index, compactions included. The entries go
// through the memtables as they do in a node, or are sorted in runs of some length and ingested. Use -benchtime 4000000x.
func BenchmarkBuild(b *testing.B) {
	const shards, sources, part = 4, 270, 256
	for _, run := range []int{0, 1 << 14, 1 << 17, 1 << 30} {
		b.Run(fmt.Sprint("run ", run), func(b *testing.B) {
			e, err := Open(Config{Dir: b.TempDir(), MemoryBytes: 512 << 20})
			must(b, err)
			var spaces [shards]kv.Space
			var runs [shards][][]byte
			for i := range spaces {
				spaces[i] = e.Space(uint64(i))
			}
			value := func(key []byte) []byte { return slices.Concat([]byte("id..status..created_at.."), key) }
			ingest := func(shard int) {
				slices.SortFunc(runs[shard], bytes.Compare)
				filler := e.Fill(uint64(shard))
				for _, key := range runs[shard] {
					filler.Add(key, value(key))
				}
				filler.Flush()
				runs[shard] = nil
			}
			cpu := cpuTime(b)
			for n := range b.N {
				// Each source's parts rise in time, and fall between those of all the others. There are 64 values.
				shard, source, row := n/part%shards, n/part/shards%sources, uint64(n/part/shards/sources*part+n%part)
				id := row*sources + uint64(source)
				key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{'e', byte(id * 0x9e3779b97f4a7c15 >> 58)}, id), id)
				if run == 0 {
					if spaces[shard].Set(key, value(key)); n%part == part-1 {
						spaces[shard].Commit()
					}
				} else if runs[shard] = append(runs[shard], key); len(runs[shard]) == run {
					ingest(shard)
				}
			}
			for shard := range runs {
				ingest(shard)
			}
			for e.Flush(); e.db.Metrics().Compact.NumInProgress > 0; {
				time.Sleep(10 * time.Millisecond)
			}
			b.ReportMetric(float64(cpuTime(b)-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(e.Stats().WrittenBytes)/float64(b.N), "rewritten-B/op")
			b.ReportMetric(float64(e.Stats().ReadAmp), "read-amp")
			must(b, e.Close())
		})
	}
}

// BenchmarkCopy reports how fast a rebuild's two sides can go: filling a space, and reading it in pieces.
// Use -benchtime 3000000x, which is the number of records.
func BenchmarkCopy(b *testing.B) {
	for _, setting := range settings {
		b.Run(setting.name, func(b *testing.B) { benchmarkCopy(b, setting.adjust) })
	}
}

func benchmarkCopy(b *testing.B, adjust func(*pebble.Options)) {
	const pieceRows = 800
	e, err := open(Config{Dir: b.TempDir(), MemoryBytes: *memoryMB << 20}, adjust)
	must(b, err)
	rng, letters := rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<20+*recordBytes)
	for i := range letters {
		letters[i] = byte('a' + rng.IntN(26))
	}
	report := func(unit string, start time.Time) {
		b.ReportMetric(float64(b.N**recordBytes)/1e6/time.Since(start).Seconds(), unit)
	}
	start, filler, value := time.Now(), e.Fill(1), make([]byte, *recordBytes)
	for n := range b.N {
		copy(value[76:], letters[rng.IntN(1<<20):])
		filler.Add(rowKey(n), value)
	}
	filler.Flush()
	report("fill-MB/s", start)

	start, snapshot := time.Now(), e.Snapshot(1)
	for n := 0; n < b.N; n += pieceRows {
		readRows(snapshot, n, b.N, false, pieceRows)
	}
	report("read-MB/s", start)

	const gets = 100_000
	start = time.Now()
	for range gets {
		snapshot.Get(rowKey(rng.IntN(b.N)))
	}
	b.ReportMetric(float64(time.Since(start))/gets, "ns/get")
	snapshot.Close()
	must(b, e.Close())
}
