package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// halfSealed has an index hear the seal of Ann's shard and of no other parent of a merge. A restore then undoes the cutover.
func halfSealed(s *scenario) {
	ranges, r := s.table.Ranges, s.mergeAll().catchesUp()
	deaf, restore := []string{"bob", "cat"}, s.home("ann").BackUp()
	for _, id := range deaf {
		s.home(id).View = s.View()
	}
	r.cutsOver()
	s.Run(time.Second)

	r.Cutover, s.table.Ranges = 0, ranges
	s.Publish(s.table)
	for _, id := range deaf {
		s.home(id).View = nil
	}
	restore()
}

func TestAnIndexFollowsAParentThatHasLostItsSeal(t *testing.T) {
	s := begin(t)
	orders, emails := s.ready(openOrders()), s.ready(unique("email"))
	halfSealed(s)
	s.Run(3 * time.Second)
	token := s.put("ann", `"email":"a@x","merchant":1,"open":true,"at":1`).token()
	orders.list(token).shows("ann")
	emails.logIn(token).shows("ann")
}

func TestAnIndexAtAStandstillCanBeScanned(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	s.open("bob", 2).succeeds()
	s.Run(time.Second)
	x.shard().StandStillAfter()()
	s.closeOrder("ann").succeeds()
	scan := s.submit(x.shard(), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{}}}).succeeds()
	s.expect(len(scan.reply.GetScan().Records) == 1, "the scan found %v", scan.reply)
}
