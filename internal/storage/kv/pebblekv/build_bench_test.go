//go:build unix

package pebblekv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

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
