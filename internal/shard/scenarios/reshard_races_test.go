package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// These are races of splits and merges that the simulation meets only once in hundreds of schedules.

// splitBehindWrites begins a split, and writes so many records once its children have caught up. They pull none of
// those until the returned function is called.
func (s *scenario) splitBehindWrites(count int) (_ step, pullAgain func()) {
	ids := s.neighbours("ann", count)
	r := s.split("ann").catchesUp()
	pulls := s.Hold(sent(pull))
	s.Run(time.Second)
	for _, id := range ids {
		s.put(id, `"n":1`).succeeds()
	}
	return r, pulls.Release
}

func TestAChildServesOnlyOnceItHasAllThatItsSealedParentHas(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.PullRows = 2 })
	r, pullAgain := s.splitBehindWrites(30)
	r.cutsOver()
	s.Run(time.Second)
	pullAgain()
	r.ends()
	s.expect(s.rows() == 30, "the table counts %d records", s.rows())
}

func TestAChildBeginsAgainIfTheDirtyLogHasOverflowed(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.MinDirtyCommits = 4 })
	r, pullAgain := s.splitBehindWrites(3)
	for range 100 {
		s.put("ann", `"n":1`).succeeds()
	}
	s.Run(time.Second)
	r.cutsOver()
	s.Run(time.Second)
	pullAgain()
	r.ends()
	s.expect(s.rows() == 4, "the table counts %d records", s.rows())
}

func TestAChildRefusesARetryWhoseResultExpiredAtItsParent(t *testing.T) {
	s := begin(t, shortRetention)
	id := s.newID(0)
	s.write("ann", under(id, putOf("ann", `"n":1`), false)).succeeds()
	s.Run(expiry)
	s.split("ann").completes()
	s.isUntimely(s.write("ann", under(id, putOf("ann", `"n":1`), true)), "too old")
}

func TestTheEntriesOfALocalIndexFollowTheirRecords(t *testing.T) {
	s := begin(t, withLocalIndex)
	s.put("ann", `"n":1`).succeeds()
	r := s.mergeAll().catchesUp()
	s.put("bob", `"n":1`).succeeds()
	r.completes()
	s.partition("by_n", "ann").shows("ann")
	s.partition("by_n", "bob").shows("bob")
}

func TestAnIndexFollowsAMergeOnlyOnceEveryParentHasEnded(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	r := s.mergeAll().catchesUp()
	late, idle := s.Hold(of(s.home("ann"), changes)), s.Hold(of(s.home("cat"), changes))
	s.open("ann", 1).succeeds()
	s.open("bob", 2).succeeds()
	r.cutsOver()
	s.Run(time.Second)
	late.Steal()
	idle.Steal()
	s.Run(5 * time.Second)
	r.ends()
	orders.list().shows("ann", "bob")
}

func TestTheRowOfAParentsTokenThatMovesBehindAPageInTheMakingIsInIt(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 2).succeedsAtOnce()
	parent, written := s.home("bob"), s.open("bob", 3).succeedsAtOnce().token()
	s.split("bob").completes()
	s.expect(!topology.Has(s.table.Ranges, parent.ID), "the token's shard is still a source")
	s.Hold(of(s.home("ann"), changes))
	s.closeOrder("ann").succeeds()

	checking := s.Hold(of(s.home("ann"), sent(check)))
	page := orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{written}})
	checking.Await()
	s.open("bob", 1).succeedsAtOnce()
	checking.Release()
	page.shows("bob")
}
