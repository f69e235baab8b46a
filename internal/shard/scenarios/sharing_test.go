package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestTheWorkForEveryKindOfRequestWaitsForItsTurn(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	s.home("ann").Busy, orders.shard().Busy = 2*tick, 2*tick
	for _, ask := range []func() *call{
		func() *call { return s.get("ann") },
		func() *call {
			return s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{}}})
		},
		func() *call { return orders.list() },
		func() *call { return s.open("ann", 2) },
	} {
		ask().waits(tick).succeeds()
	}
}

// Otherwise they would take the places and the time of the cluster's own calls.
func TestAPagesChecksAreMadeForItsAccount(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	checks := s.Hold(func(step *shardtest.Step) bool { return sent(check)(step) && step.Request.Account == 7 })
	s.submit(orders.shard(), &wire.Request{Account: 7, Op: &wire.Request_Query{Query: &api.QueryRequest{Match: doc(`"merchant":1`), Full: true}}})
	checks.Await()
}
