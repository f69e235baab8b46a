package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestPagesThatWaitForALockedRecordLeaveRoomForOthers(t *testing.T) {
	s := begin(t)
	ids := s.neighbours("bob", 40)
	stuck, others := ids[:20], ids[20:]
	for i := range stuck {
		s.open(stuck[i], i).succeeds()
		s.put(others[i], `"merchant":2,"open":true,"at":%d`, i).succeeds()
	}
	orders := s.ready(openOrders())
	orders.shard().Gate().Limit = 5 * len(stuck)
	undecided := s.Hold(commits(s.home("ann")))
	s.transact("ann", 1, addOne("ann"), addOne(stuck[7]))
	undecided.Await()

	var waiting []*call
	for i := range uint32(200) {
		waiting = append(waiting, orders.query(&api.QueryRequest{Full: true, Limit: 20 + i}))
		if s.Run(10 * time.Millisecond); i%20 == 19 {
			orders.query(&api.QueryRequest{Full: true, Match: doc(`"merchant":2`)}).succeedsAtOnce().shows(others...)
		}
	}
	waiting[0].waits(moment)
	undecided.Release()
	for _, page := range waiting {
		page.shows(stuck...)
	}
}
