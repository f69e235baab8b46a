package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
)

// tally counts some steps from now on, and holds none.
func (s *scenario) tally(match steps) *int {
	count := new(int)
	s.Hold(func(step *shardtest.Step) bool {
		if match(step) {
			*count++
		}
		return false
	})
	return count
}

// openSteadily opens orders at Ann's shard for a second, and ends as far from a refresh as it began.
func (s *scenario) openSteadily(ids []string) {
	end := s.Now() + time.Second
	for _, id := range ids {
		s.open(id, 1)
		s.Run(time.Second / time.Duration(len(ids)))
	}
	s.Run(end - s.Now())
}

func TestTheChangesOfABusyPairShareTheirPushes(t *testing.T) {
	s := begin(t)
	orders, ids := s.ready(openOrders()), s.neighbours("ann", 600)
	newest := func(tokens ...string) *call {
		return orders.query(&api.QueryRequest{Descending: true, Limit: 1, Tokens: tokens})
	}
	s.openSteadily(ids[:200])
	pushes := s.tally(sent(push))
	s.openSteadily(ids[200:400])
	s.expect(*pushes > 0 && *pushes < 30, "200 changes took %d pushes", *pushes)

	s.open("ann", 2).succeeds()
	s.Run(tick)
	newest().shows("ann")
	s.open(ids[400], 3).succeeds()
	s.closeOrder("ann").succeedsAtOnce()
	newest().shows(ids[400])
	newest(s.open("ann", 4).token()).succeedsAtOnce().shows("ann")

	s.openSteadily(ids[401:500])
	*pushes = 0
	s.openSteadily(ids[500:])
	s.expect(*pushes == 100, "after a query with a token, 100 changes took %d pushes", *pushes)
}

func TestAParentsSealDoesNotOvertakeItsGatheredChanges(t *testing.T) {
	s := begin(t)
	orders, r := s.ready(openOrders()), s.split("ann").catchesUp()
	s.openSteadily(s.neighbours("ann", 200))
	// The last write and the seal are applied together, with no tick between them.
	held := s.Hold(commits(s.home("ann")))
	last := s.open("ann", 2)
	held.Await()
	r.cutsOver().Run(2 * tick)
	held.Release()
	last.succeeds()
	r.ends()
	s.Run(2 * time.Second)
	orders.query(&api.QueryRequest{Descending: true, Limit: 1}).shows("ann")
}

func TestASubscriptionIsRenewedBeforeItsBytesRunOut(t *testing.T) {
	s := begin(t)
	s.ready(openOrders())
	ended := s.tally(func(step *shardtest.Step) bool { return sent(push)(step) && step.Request.GetFeed().More })
	for _, id := range s.neighbours("ann", 300) {
		s.put(id, `"merchant":1,"open":true,"at":1,"note":%q`, strings.Repeat("x", 2000))
		s.Run(time.Millisecond)
	}
	s.expect(*ended == 0, "the subscription ended %d times", *ended)
}
