//go:build unix

package raftlog

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The load of one of nine busy nodes: 80,000 entries a second.
const (
	benchLanes   = 4
	logsPerLane  = 35
	turnEntries  = 20
	turnInterval = time.Millisecond
	entryBytes   = 300
)

// A lane appends an entry to each of some of its logs, and has done called once they are durable.
type lane func(logs []int, data [][]byte, done func())

// offer drives lanes at a fixed rate, and reports the cost of each entry and the
// wait for each turn. Ten seconds are -benchtime 800000x.
func offer(b *testing.B, newLane func(n int) lane) {
	random := make([]byte, 1<<20)
	rand.Read(random)
	turns := b.N/benchLanes/turnEntries + 1
	waits := make([]time.Duration, benchLanes*turns)
	var before, after syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	var wg sync.WaitGroup
	wg.Add(len(waits))
	for n := range benchLanes {
		write, start := newLane(n), time.Now()
		go func() {
			logs, data := make([]int, turnEntries), make([][]byte, turnEntries)
			for turn := range turns {
				time.Sleep(time.Until(start.Add(time.Duration(turn) * turnInterval)))
				for i := range logs {
					entry := turn*turnEntries + i
					logs[i], data[i] = entry%logsPerLane, random[(entry*benchLanes+n)%3000*entryBytes:][:entryBytes]
				}
				sent := time.Now()
				write(logs, data, func() {
					waits[n*turns+turn] = time.Since(sent)
					wg.Done()
				})
			}
		}()
	}
	wg.Wait()
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	slices.Sort(waits)
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

func BenchmarkAppend(b *testing.B) {
	b.Run("new segments", func(b *testing.B) { benchmarkAppend(b, 0) })
	b.Run("reused segments", func(b *testing.B) { benchmarkAppend(b, 1+b.N*entryBytes*5/4/(16<<20)) })
}

func benchmarkAppend(b *testing.B, spares int) {
	s := mustOpen(b, Config{Dir: b.TempDir(), SegmentBytes: 16 << 20})
	w := s.NewWriter()
	for l := w.Create(1 << 20); s.Stats().Segments <= spares; {
		l.SetMeta(zeros[:])
		if s.Stats().Segments == spares && s.mu.tail.offset() >= s.segmentBytes {
			l.Remove()
		}
		w.Submit(nil)
		mustSync(b, s)
	}
	if spares > 0 {
		must(b, s.DropThrough(uint64(spares)))
	}
	ctx, stop := context.WithCancel(b.Context())
	var syncer sync.WaitGroup
	syncer.Go(func() {
		if err := s.Run(ctx); err != nil {
			panic(err)
		}
	})
	b.ResetTimer()
	offer(b, func(n int) lane {
		w := s.NewWriter()
		var own [logsPerLane]*Log
		for i := range own {
			own[i] = w.Create(uint64(n*logsPerLane + i))
		}
		return func(logs []int, data [][]byte, done func()) {
			for i, id := range logs {
				l := own[id]
				l.Release(l.LastIndex())
				l.Append([]*raftpb.Entry{{Index: new(l.LastIndex() + 1), Term: new(uint64(1)), Data: data[i]}})
				l.SetHardState(1, 1, l.LastIndex()-1)
			}
			w.Submit(done)
		}
	})
	stop()
	syncer.Wait()
}
