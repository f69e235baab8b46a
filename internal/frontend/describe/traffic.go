package describe

import (
	"cmp"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Traffic is the last second's requests, timed at the nodes that served them.
type Traffic struct {
	Reads             Rate    `json:"reads"`
	Writes            Rate    `json:"writes"`
	FailuresPerSecond float64 `json:"failures_per_second"`
}

// Rate has no p99 if there were no requests.
type Rate struct {
	PerSecond float64  `json:"per_second"`
	P99MS     *float64 `json:"p99_ms"`
}

func newTraffic(nodes ...*api.NodeStatus) Traffic {
	var reads, writes []*api.Latency
	var failures float64
	for _, n := range nodes {
		reads, writes = append(reads, n.Traffic.GetReads()...), append(writes, n.Traffic.GetWrites()...)
		failures += float64(n.Traffic.GetFailuresPerSecond())
	}
	return Traffic{newRate(reads), newRate(writes), math.Round(failures)}
}

// newRate adds up histograms, and interpolates within the bucket that holds the p99.
func newRate(buckets []*api.Latency) Rate {
	var total float64
	sums := map[float32]float64{}
	for _, b := range buckets {
		total += float64(b.PerSecond)
		sums[b.ToMs] += float64(b.PerSecond)
	}
	slices.SortFunc(buckets, func(a, b *api.Latency) int { return cmp.Compare(b.ToMs, a.ToMs) })
	slowest := total / 100
	for _, b := range slices.CompactFunc(buckets, func(a, b *api.Latency) bool { return a.ToMs == b.ToMs }) {
		if sums[b.ToMs] > slowest {
			p99 := float64(b.ToMs) - float64(b.ToMs-b.FromMs)*slowest/sums[b.ToMs]
			return Rate{math.Round(total), new(math.Round(p99*100) / 100)}
		}
		slowest -= sums[b.ToMs]
	}
	return Rate{}
}
