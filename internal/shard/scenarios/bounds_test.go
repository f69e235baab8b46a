package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestABaseShardLogsNothingOfABuildThatItDoesNotKeep(t *testing.T) {
	s := begin(t)
	failed := s.define(unique("email"))
	failed.Duplicates = []*api.Duplicate{{Match: make([]byte, 4000)}}
	held := s.Hold(commits(s.home("ann")))
	failed.becomes(api.Index_FAILED)
	logged := len(held.Await().Command)
	s.expect(logged < 1000, "it logs %d bytes", logged)
}

// declare spreads some values of a size at one shard, all at once, and returns how many it took.
func (x build) declare(values, valueBytes int) (taken int) {
	var calls []*call
	for i := 0; len(calls) < values; i++ {
		if match := doc(`"merchant":"%0*d"`, valueBytes, i); x.bucket(match, 0) == x.shard() {
			calls = append(calls, x.submit(x.shard(), &wire.Request{Op: &wire.Request_Spread{Spread: &api.Spread{Value: x.value(match), Width: 2}}}))
		}
	}
	for _, c := range calls {
		if c.code() == ok {
			taken++
		} else {
			c.gets(api.Error_INVALID)
		}
	}
	return taken
}

func TestAShardsSpreadsAreBoundedEvenIfDeclaredAtOnce(t *testing.T) {
	s := begin(t)
	for valueBytes, want := range map[int]int{8: 64, 1500: 2, 4000: 1} {
		taken := s.ready(fourShards()).declare(100, valueBytes)
		s.expect(taken == want, "it took %d values of %d bytes", taken, valueBytes)
	}
}

func TestFetchesCarrySpreadsOnlyToALeaderThatLacksThem(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	carried := 0
	s.Hold(func(step *shardtest.Step) bool {
		if sent(fetch)(step) {
			carried += len(step.Request.GetFetch().Spreads)
		}
		return false
	})
	orders.spread(4).succeeds()
	s.Run(time.Second)
	carried = 0
	s.Run(3 * time.Second)
	s.expect(carried == 0, "%d fetches carried what their sources knew", carried)

	s.home("ann").FailOver()
	s.Run(2 * time.Second)
	for i, id := range s.neighbours("ann", 30) {
		s.open(id, i).succeeds()
	}
	s.Run(time.Second)
	s.expect(slices.Min(orders.entries()) > 0, "after a failover the buckets got %v", orders.entries())
}

func TestASharedPageGivesItsMemoryBackWhenItsTermEnds(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	orders.spread(2).succeeds()
	s.openMany(26)
	first := orders.bucket(doc(`"merchant":1`), 0)
	first.Memory = quota.NewPool(64 << 20)
	s.Hold(sent(func(r *wire.Request) bool { return r.GetBucket() != nil }))
	orders.query(&api.QueryRequest{Full: true, Limit: 100}).waits(moment)
	s.expect(first.Memory.Used() > 0, "the page holds no memory")
	first.Crash()
	s.expect(first.Memory.Used() == 0, "%d bytes are still held", first.Memory.Used())
}
