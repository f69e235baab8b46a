package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (x build) newest(limit uint32) *call {
	return x.query(&api.QueryRequest{Descending: true, Limit: limit})
}

// The merchant is busy before any chunk has come, and the orders that the chunks bring sort after the new ones.
func TestABusyValuesPageHasTheRowsThatItsBackfillBroughtLate(t *testing.T) {
	s := begin(t)
	older := s.neighbours("bob", 3)
	for i, id := range older {
		s.open(id, 1000+i).succeeds()
	}
	late := s.Hold(sent(chunk))
	orders := s.startBuild(openOrders())
	s.Run(time.Second)
	for i, id := range s.neighbours("ann", 300) {
		s.open(id, i).succeeds()
	}
	s.Run(time.Second)
	late.Release()

	slices.Reverse(older)
	orders.finish().newest(3).shows(older...)
}

func TestVerifyingFindsAndDropsACachedRowThatIsNotStored(t *testing.T) {
	for name, def := range map[string]*api.IndexDefinition{"page": openOrders(), "login": unique("merchant")} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			x := s.ready(def)
			s.open("ann", 1).succeeds()
			s.Run(tick)
			x.list().shows("ann")
			wrong := func() int {
				return len(s.submit(x.shard(), &wire.Request{Op: &wire.Request_Inspect{Inspect: &wire.Inspect{}}}).succeeds().reply.GetInspect().WrongCached)
			}
			s.expect(wrong() == 0, "a sound cache is called wrong")
			x.shard().Erase('e')
			s.expect(wrong() == 1, "the row that is only cached was overlooked")
			x.list().shows()
		})
	}
}
