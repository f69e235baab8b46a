//go:build unix

package raftlog

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// BenchmarkPebble is the alternative: entries as keys of a Pebble of their own,
// with one syncer for all lanes, and each log trimmed every 2,000 entries.
func BenchmarkPebble(b *testing.B) {
	options := &pebble.Options{MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 200, CacheSize: 256 << 20}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(b.TempDir(), options)
	must(b, err)
	waiting, stopped := make(chan func(), 1<<16), make(chan struct{})
	go func() {
		defer close(stopped)
		for first := range waiting {
			group := []func(){first}
			for len(waiting) > 0 {
				group = append(group, <-waiting)
			}
			if err := db.LogData(nil, pebble.Sync); err != nil {
				panic(err)
			}
			for _, done := range group {
				done()
			}
		}
	}()
	b.ResetTimer()
	offer(b, func(n int) lane {
		var last [logsPerLane]uint64
		var buffer [16]byte
		key := func(dst []byte, log int, index uint64) []byte {
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(n*logsPerLane+log)), index)
		}
		return func(logs []int, data [][]byte, done func()) {
			batch := db.NewBatch()
			for i, log := range logs {
				last[log]++
				_ = batch.Set(key(buffer[:0], log, last[log]), data[i], nil)
				if last[log]%2000 == 0 {
					_ = batch.DeleteRange(key(nil, log, last[log]-1999), key(nil, log, last[log]), nil)
				}
			}
			if err := batch.Commit(pebble.NoSync); err != nil {
				panic(err)
			}
			_ = batch.Close()
			waiting <- done
		}
	})
	close(waiting)
	<-stopped
	must(b, db.Close())
}
