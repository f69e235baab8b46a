package client

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
)

// BenchmarkOutage has 5,000 calls wait for a shard that has no leader. Its CPU includes the fake nodes'.
func BenchmarkOutage(b *testing.B) {
	const calls, outage = 5000, 2 * time.Second
	f, tries := newFake(b), 0
	f.forget = true
	c := f.dial(Config{})
	for b.Loop() {
		f.with(func() {
			f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply {
				tries++
				return notLeader(0)
			}
		})
		var readers sync.WaitGroup
		for range calls {
			readers.Go(func() {
				if _, err := c.Get(b.Context(), get()); err != nil {
					b.Error(err)
				}
			})
		}
		time.Sleep(outage / 10)
		f.with(func() { tries = 0 })
		before := usage.OwnCPU()
		time.Sleep(outage)
		b.ReportMetric((usage.OwnCPU()-before)/outage.Seconds(), "cores")
		f.with(func() { f.answer = ledBy(2) })
		elected := time.Now()
		readers.Wait()
		b.ReportMetric(float64(tries)/outage.Seconds(), "tries/s")
		b.ReportMetric(float64(time.Since(elected).Milliseconds()), "ms-to-last-answer")
	}
}
