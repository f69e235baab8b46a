package raftlog

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// BenchmarkColdCatchUp reads back a third of 300 logs, 64 KB of one after another, when the page cache has none of
// them. It reports how long each such parcel would hold its lane up. Use -benchtime 1x.
func BenchmarkColdCatchUp(b *testing.B) {
	const entries = 1000
	s, err := Open(Config{Dir: b.TempDir(), RetainBytes: 1 << 30})
	must(b, err)
	defer s.Close()
	w, logs := s.NewWriter(), make([]*Log, 300)
	for i := range logs {
		logs[i] = w.Create(uint64(i + 1))
	}
	for index := uint64(1); index <= entries; index++ {
		for _, l := range logs {
			l.Append([]*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: make([]byte, 400)}})
		}
		w.Submit(nil)
		_, err := s.Sync()
		must(b, err)
	}
	for _, g := range s.mu.segments {
		must(b, unix.Fadvise(int(g.file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	var parcels []time.Duration
	for b.Loop() {
		for from := 0; from < entries; from += 150 {
			for i := 0; i < len(logs); i += 3 {
				began := time.Now()
				for _, slot := range logs[i].slots[from:min(from+150, entries)] {
					_, err := s.read(slot)
					must(b, err)
				}
				parcels = append(parcels, time.Since(began))
			}
		}
	}
	slices.Sort(parcels)
	b.ReportMetric(float64(parcels[len(parcels)*9/10].Microseconds()), "p90-µs")
	b.ReportMetric(float64(slices.Max(parcels).Microseconds()), "worst-µs")
}
