//go:build unix

package pebblekv

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

func compression(profile *sstable.CompressionProfile) func(*pebble.Options) {
	return func(o *pebble.Options) {
		o.Levels[0].Compression = func() *sstable.CompressionProfile { return profile }
	}
}

var settings = []struct {
	name   string
	adjust func(*pebble.Options)
}{
	{"chosen", func(*pebble.Options) {}},
	{"no compression", compression(sstable.NoCompression)},
	{"zstd", compression(sstable.ZstdCompression)},
	{"blocks 4 KB", func(o *pebble.Options) { o.Levels[0].BlockSize = 4 << 10 }},
	{"blocks 16 KB", func(o *pebble.Options) { o.Levels[0].BlockSize = 16 << 10 }},
	{"no filters", func(o *pebble.Options) { o.Levels[0].FilterPolicy = pebble.NoFilterPolicy }},
	{"L0 threshold 16", func(o *pebble.Options) { o.L0CompactionThreshold, o.L0CompactionFileThreshold = 16, 2000 }},
	{"L0 threshold 4", func(o *pebble.Options) { o.L0CompactionThreshold = 4 }},
	{"columnar blocks", func(o *pebble.Options) { o.Experimental.EnableColumnarBlocks = func() bool { return true } }},
	{"no tombstone compactions", func(o *pebble.Options) { o.Experimental.TombstoneDenseCompactionThreshold = -1 }},
	{"separate values", separate(10)},
	{"separate deeply", separate(40)},
	{"base level 8", func(o *pebble.Options) { o.LBaseMaxBytes *= 2 }},
	{"tenfold levels", func(o *pebble.Options) { o.Experimental.LevelMultiplier = 10 }},
	{"no read sampling", func(o *pebble.Options) { o.Experimental.ReadSamplingMultiplier = -1 }},
	{"index blocks 64 KB", func(o *pebble.Options) { o.Levels[0].IndexBlockSize = 64 << 10 }},
	{"minlz", compression(sstable.FastestCompression)},
}

func separate(depth int) func(*pebble.Options) {
	return func(o *pebble.Options) {
		o.Experimental.EnableColumnarBlocks = func() bool { return true } // It has no effect without.
		o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1000, MaxBlobReferenceDepth: depth, RewriteMinimumAge: 10 * time.Second, TargetGarbageRatio: 0.3}
		}
	}
}

// BenchmarkWrite reports what one replica spends on a write, compactions included, with the reads that its caches
// miss. With -benchtime 7200000x it plays half an hour. It lets the engine catch up after each flush,
// so the bytes that it reports do not depend on how fast or how busy the machine is.
func BenchmarkWrite(b *testing.B) {
	for _, setting := range settings {
		b.Run(setting.name, func(b *testing.B) {
			if b.N == 1 {
				return // the trial run, which is not worth loading for
			}
			e, err := open(Config{Dir: b.TempDir(), MemoryBytes: *memoryMB << 20 / share}, setting.adjust)
			must(b, err)
			e.serving.Store(false) // Its rests would make the run four times as long.
			w := newWorkload(e)
			catchUp(e)
			clock := func() time.Duration { return cpuTime(b) }
			cpu, written, flushed, tables := clock(), e.Stats().WrittenBytes, e.flushedBytes.Load(), e.db.Metrics().Total()
			var pages []time.Duration
			var flushes, readAmps int
			b.ResetTimer()
			for i := range b.N {
				if w.mixedWrite(); i%400 == 0 {
					start := time.Now()
					w.page()
					pages = append(pages, time.Since(start))
				}
				if e.buffers.flushes() >= 1 {
					catchUp(e)
					flushes, readAmps = flushes+1, readAmps+e.Stats().ReadAmp
				}
			}
			b.StopTimer()
			stats, total := e.Stats(), e.db.Metrics().Total()
			b.ReportMetric(float64(clock()-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(stats.WrittenBytes-written)/float64(b.N), "disk-B/op")
			b.ReportMetric(float64(e.flushedBytes.Load()-flushed)/float64(b.N), "flushed-B/op")
			slices.Sort(pages)
			b.ReportMetric(float64(pages[len(pages)/2]), "median-ns/page")
			b.ReportMetric(float64(stats.DiskBytes>>20), "disk-MB")
			b.ReportMetric(float64(total.TablesCount), "tables")
			b.ReportMetric(float64(total.TablesCompacted-tables.TablesCompacted), "tables-written")
			b.ReportMetric(float64(w.slowestCommit.Microseconds()), "slowest-commit-µs")
			b.ReportMetric(float64(readAmps)/float64(max(flushes, 1)), "read-amp")
			b.ReportMetric(w.timeReads(clock, func(s kv.Space, key []byte) { s.Get(key) }), "ns/get")
			b.ReportMetric(w.timeReads(clock, func(s kv.Space, key []byte) { s.Get(append(key, 0)) }), "ns/absent-get")
			b.ReportMetric(w.timeReads(clock, func(s kv.Space, key []byte) {
				s.Scan(key, append(slices.Clip(key), 0), false, func(_, _ []byte) bool { return true })
			}), "ns/short-scan")
			if testing.Verbose() {
				fmt.Println(e.db.Metrics())
			}
			must(b, e.Close())
		})
	}
}

// catchUp waits for any flush that is due, and for the compactions that follow it.
func catchUp(e *Engine) {
	e.flushIfDue()
	for e.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPage reads 50 rows from a random place, either way, among 1,000 rows between which a million have been deleted.
func BenchmarkPage(b *testing.B) {
	const rows = 1_001_000
	ends := func(n int) bool { return n < 500 || n >= rows-500 }
	spread := func(n int) bool { return n%1001 == 0 }
	for _, shape := range []struct {
		name            string
		stays           func(int) bool
		clean, shuffled bool
	}{
		{"clean", spread, true, false},
		{"one run", ends, false, false},
		{"one run in random order", ends, false, true},
		{"a run after each row", spread, false, false},
	} {
		b.Run(shape.name, func(b *testing.B) {
			e, err := Open(Config{Dir: b.TempDir(), MemoryBytes: 2 << 30})
			must(b, err)
			s, rng := e.Space(1), rand.New(rand.NewPCG(1, 2))
			commit := func() {
				if s.Pending() >= 24<<10 {
					s.Commit()
				}
			}
			var staying, leaving []int
			for n := range rows {
				if shape.stays(n) {
					staying = append(staying, n)
				} else if shape.clean {
					continue
				} else {
					leaving = append(leaving, n)
				}
				s.Set(rowKey(n), make([]byte, 30))
				commit()
			}
			if shape.shuffled {
				rng.Shuffle(len(leaving), func(i, j int) { leaving[i], leaving[j] = leaving[j], leaving[i] })
			}
			start := time.Now()
			for _, n := range leaving {
				s.Delete(rowKey(n))
				commit()
			}
			s.Commit()
			deleting := time.Since(start)
			var worst time.Duration
			for b.Loop() {
				start, from := time.Now(), staying[475+rng.IntN(50)]
				if rng.IntN(2) == 0 {
					readRows(s, from, rows, false, 50)
				} else {
					readRows(s, 0, from, true, 50)
				}
				worst = max(worst, time.Since(start))
			}
			b.ReportMetric(float64(worst.Microseconds()), "worst-µs")
			b.ReportMetric(float64(deleting)/rows, "ns/delete")
			must(b, e.Close())
		})
	}
}

// BenchmarkCache reads records from all over 2 GB, which the page cache holds, through block caches of several sizes.
// It reports what a collection costs once the cache is full. Use -benchtime 1000000x.
func BenchmarkCache(b *testing.B) {
	const records = 7_000_000
	dir, rng := b.TempDir(), rand.New(rand.NewPCG(1, 2))
	e, err := Open(Config{Dir: dir})
	must(b, err)
	filler, value := e.Fill(1), make([]byte, 300)
	for n := range records {
		for i := 100; i < len(value); i++ {
			value[i] = byte('a' + rng.IntN(26))
		}
		filler.Add(rowKey(n), value)
	}
	filler.Flush()
	must(b, e.Close())
	skewed := rand.NewZipf(rng, 1.01, 100, records-1)
	for _, megabytes := range []int64{64, 128, 256, 512, 1024, 2048} {
		for _, draw := range []struct {
			name string
			next func() int
		}{
			{"uniform", func() int { return rng.IntN(records) }},
			{"skewed", func() int { return int(skewed.Uint64() * 7919 % records) }},
		} {
			b.Run(fmt.Sprintf("%d MB %s", megabytes, draw.name), func(b *testing.B) {
				e, err := open(Config{Dir: dir}, func(o *pebble.Options) { o.CacheSize = megabytes << 20 })
				must(b, err)
				e.crew.Stop() // It would keep the cache small.
				s := e.Space(1)
				for range megabytes * 400 {
					s.Get(rowKey(rng.IntN(records)))
				}
				b.ReportAllocs()
				cpu := cpuTime(b)
				for b.Loop() {
					s.Get(rowKey(draw.next()))
				}
				b.ReportMetric(float64(cpuTime(b)-cpu)/float64(b.N), "cpu-ns/op")
				runtime.GC()
				cpu = cpuTime(b)
				runtime.GC()
				b.ReportMetric(float64((cpuTime(b) - cpu).Milliseconds()), "cpu-ms/collection")
				must(b, e.Close())
			})
		}
	}
}
