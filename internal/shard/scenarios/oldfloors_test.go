package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// floorOf returns where an index leader's answer to a mark has its floor, or nil if the step is no such answer.
func floorOf(step *shardtest.Step) **wire.EntryFloor {
	switch {
	case answered(intent)(step):
		return &step.Reply.Floor
	case sent(acknowledgement)(step):
		return &step.Request.Floor
	}
	return nil
}

// rush opens so many orders of one source, oldest first, that version 0.2.0 would give it a floor.
func (x build) rush() (ids []string) {
	ids = x.neighbours("ann", 300)
	for i, id := range ids {
		x.open(id, i).succeeds()
	}
	x.Run(600 * time.Millisecond)
	x.newest(1).shows(ids[len(ids)-1])
	return ids
}

func TestASourceMarksEveryCloseThoughAnOlderLeaderOffersAFloor(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	ids, value, offers := orders.rush(), orders.value(doc(`"merchant":1`)), 0
	s.Hold(func(step *shardtest.Step) bool {
		if floor := floorOf(step); floor != nil {
			*floor = &wire.EntryFloor{Key: append(value[:len(value):len(value)], 0xff), SortAt: uint32(len(value))}
			offers++
		}
		return false
	})
	s.closeOrder(ids[0]).succeedsAtOnce()
	s.expect(offers > 0, "no floor was offered")

	s.Hold(func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) })
	s.closeOrder(ids[1]).waits(tick)
}

// An older source would take one, and stop marking.
func TestAnIndexLeaderOffersNoFloor(t *testing.T) {
	s := begin(t)
	ids := s.ready(openOrders()).rush()
	offers := s.Hold(func(step *shardtest.Step) bool { return floorOf(step) != nil && *floorOf(step) != nil })
	s.closeOrder(ids[0]).succeeds()
	s.expect(offers.Count() == 0, "it has offered one")
}

func TestTheOldestRowsOfABusyValueAreShownBesideASilentSource(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	ids := orders.rush()
	s.closeOrder(ids[0]).succeeds()
	s.Run(tick)
	s.Hold(sent(check))
	orders.query(&api.QueryRequest{Limit: 2}).succeedsAtOnce().shows(ids[1], ids[2])
}
