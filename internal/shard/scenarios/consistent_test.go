package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func (x build) listConsistently() *call { return x.query(&api.QueryRequest{Consistent: true}) }

func TestAConsistentQueryHasEveryAcknowledgedWriteOrIsNotCurrent(t *testing.T) {
	for _, width := range []uint32{1, 4} {
		t.Run(fmt.Sprint(width, " buckets"), func(t *testing.T) {
			s := begin(t)
			orders := s.ready(withTotals(fourShards()))
			if width > 1 {
				orders.spread(width).succeeds()
				s.Run(time.Second)
			}
			s.Hold(sent(push))
			ids := words("ann bob cat dan eve fay")
			for i, id := range ids {
				s.openWorth(id, "2").succeeds()
				if i%2 == 0 {
					orders.listConsistently().succeedsAtOnce().shows(ids[:i+1]...)
				} else {
					orders.query(&api.QueryRequest{Consistent: true, Count: true, Total: true}).totals(uint64(i+1), "")
				}
			}
			s.home("bob").Crash()
			orders.listConsistently().gets(api.Error_NOT_CURRENT)
			s.home("bob").Elect()
			orders.listConsistently().shows(ids...)
		})
	}
}

func TestAConsistentQueryDoesNotGoByARoundThatBeganBeforeIt(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(sent(push))
	answers := s.Hold(answered(fetch))
	first := orders.listConsistently().waits(moment)
	s.open("ann", 1).succeeds()
	var later []*call
	for range 50 {
		later = append(later, orders.listConsistently())
	}
	s.Run(moment)
	firstRound := answers.Steal()
	fetches := s.Hold(sent(fetch))
	takeAll(firstRound)
	first.shows()
	s.Run(moment)
	s.expect(fetches.Count() == 3, "the later queries have made %d fetches from 3 sources", fetches.Count())
	fetches.Release()
	for _, page := range later {
		page.shows("ann")
	}
}

func TestAConsistentQueryFollowsItsSourceThroughASplit(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	feeds := s.holdFeeds()
	s.open("cat", 1).succeeds()
	page := orders.listConsistently().waits(moment)
	split := s.split("cat")
	s.Run(200 * time.Millisecond)
	feeds.Release()
	split.completes()
	page.shows("cat")
	s.Hold(sent(push))
	s.open("cat", 1).succeeds().open("ann", 0).succeeds()
	orders.listConsistently().shows("ann", "cat")
}
