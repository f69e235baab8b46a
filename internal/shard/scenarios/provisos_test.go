package scenarios

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// listAttested is list by a client that asks a follower itself.
func (x build) listAttested(tokens ...string) *call {
	q := &api.QueryRequest{Match: doc(`"merchant":1`), Tokens: tokens}
	return x.submit(x.bucket(q.Match, 0), &wire.Request{Attester: 1, Op: &wire.Request_Query{Query: q}})
}

func TestAPageUnderAProvisoNeedsNoBarrierThoughACloseIsUnderWay(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	orders.listAttested().shows("ann", "bob")
	unconfirmed := s.Hold(barriers(orders.shard()))
	closing := s.closeOrder("ann").waits(moment)
	page := orders.listAttested()
	page.shows("ann", "bob")
	s.expect(page.reply.Proviso != nil, "the page has no proviso")

	unconfirmed.Release()
	closing.succeedsAtOnce()
	s.Hold(barriers(orders.shard()))
	orders.listAttested().shows("bob")
}

func TestAPushDoesNotOvertakeOneThatIsHeldBack(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	orders.listAttested().shows("ann", "bob")
	unconfirmed, other := s.Hold(barriers(orders.shard())), s.neighbours("ann", 1)[0]
	s.Hold(sent(fetch))
	closing := s.closeOrder("ann").waits(moment)
	s.open(other, 0).succeedsAtOnce()
	s.Run(moment)
	unconfirmed.Release()
	closing.succeedsAtOnce()
	s.expect(len(orders.listAttested().ids()) == 2, "the second push was dropped")
}

// The call began while the leader still led, so the proviso would hold.
func TestADeposedLeaderShowsNoHiddenCloseUnderAProviso(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	late := s.Hold(changes)
	written := s.open(s.neighbours("ann", 1)[0], 0).token()
	page := orders.listAttested(written).waits(moment)
	delayed := late.Steal()[1:] // Its fetch for the token.
	orders.shard().Elect()
	s.Run(2 * tick)

	s.Hold(changes)
	s.Hold(sent(intent))
	s.closeOrder("ann").waits(moment)
	takeAll(delayed)
	page.waits(tick)
	s.expect(len(orders.list().ids()) == 3, "the scenario needs a successor that still lists the order")
}
