package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// twoIndexes has the open orders, which are read much, and all orders by their state, which are read little.
type twoIndexes struct {
	*scenario
	orders, byState build
}

func withTwoIndexes(t *testing.T) twoIndexes {
	if markFirst {
		t.Skip("no write has a primary")
	}
	s, orders := twoOrders(t, openOrders())
	x := twoIndexes{s, orders, s.ready(&api.IndexDefinition{Partition: []string{"open"}, Sort: []string{"at"}})}
	x.whose(true).shows("ann", "bob")
	x.readOften(func() *call { return orders.list() }, 10)
	return x
}

// readOften returns once the sources have heard of the queries.
func (x twoIndexes) readOften(query func() *call, times int) {
	for range times {
		query().succeeds()
	}
	x.Run(time.Second)
}

func (x twoIndexes) whose(open bool, tokens ...string) *call {
	return x.byState.query(&api.QueryRequest{Match: doc(`"open":%t`, open), Tokens: tokens})
}

// hideClose commits the close of Ann's order, and lets nothing of it reach its primary.
func (x twoIndexes) hideClose() (cut *shardtest.Hold) {
	news := func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) }
	cut = x.Hold(of(x.home("ann"), of(x.orders.shard(), news)))
	x.closeOrder("ann").waits(moment)
	x.get("ann").waits(moment) // So it has committed.
	return cut
}

func TestPagesOfTheMostReadIndexMeetNoMark(t *testing.T) {
	x := withTwoIndexes(t)
	undecided := x.Hold(commits(x.home("ann")))
	closing := x.closeOrder("ann").waits(moment)
	x.expect(x.orders.checks("ann", "bob") == 0, "a page has read a base shard")
	x.expect(x.byState.intents() == 1, "the other index has no mark")
	undecided.Release()
	closing.succeedsAtOnce()
	x.Hold(sent(check))
	x.orders.list().succeedsAtOnce().shows("bob")
	x.whose(true).succeedsAtOnce().shows("bob")
	x.whose(false).succeedsAtOnce().shows("ann")
}

func TestThePrimaryFollowsTheQueries(t *testing.T) {
	x := withTwoIndexes(t)
	x.readOften(func() *call { return x.whose(true) }, 100)
	x.Hold(commits(x.home("ann")))
	x.closeOrder("ann").waits(moment)
	x.expect(x.byState.intents() == 0 && x.orders.intents() == 1, "the wrong index is marked")
}

func TestNoOtherIndexShowsACloseThatItsPrimaryLacks(t *testing.T) {
	for name, meanwhile := range map[string]func(twoIndexes){
		"at the same leaders":        func(twoIndexes) {},
		"with a new base leader":     func(x twoIndexes) { x.home("ann").FailOver() },
		"at the index's next leader": func(x twoIndexes) { x.byState.shard().FailOver() },
		"after a split":              func(x twoIndexes) { x.split("ann").catchesUp().cutsOver() },
	} {
		t.Run(name, func(t *testing.T) {
			x := withTwoIndexes(t)
			cut := x.hideClose()
			x.Run(2 * tick) // The other index is sent the close, and logs it.
			meanwhile(x)
			x.Run(10 * tick) // It refreshes its sources.
			x.expect(x.byState.intents() == 0, "the scenario needs the close to have ended its mark")
			open, closed := x.whose(true).waits(moment), x.whose(false).waits(moment)
			x.orders.list().shows("ann", "bob")
			cut.Release()
			open.shows("bob")
			closed.shows("ann")
			x.Run(10 * tick)
			x.Hold(sent(check))
			x.whose(false).succeedsAtOnce().shows("ann")
		})
	}
}

func TestAPrimaryThatIsAwayStopsNoOtherFeed(t *testing.T) {
	x := withTwoIndexes(t)
	x.hideClose()
	next := x.neighbours("ann", 1)[0]
	written := x.open(next, 3).succeedsAtOnce().token()
	newest := &api.QueryRequest{Match: doc(`"open":true`), Descending: true, Limit: 1, Tokens: []string{written}}
	x.byState.query(newest).succeedsAtOnce().shows(next)
}

func TestAUniqueIndexIsNeverAskedToHideAChange(t *testing.T) {
	x := withTwoIndexes(t)
	x.put("ann", `"merchant":1,"open":true,"at":1,"email":"a"`).succeeds()
	x.ready(unique("email"))
	x.readOften(func() *call { return x.orders.list() }, 10)
	x.Hold(commits(x.home("ann")))
	x.closeOrder("ann").waits(moment)
	x.expect(x.orders.intents() == 1, "the close, which frees a unique value, has not marked first")
}

func TestAFollowersFeedDoesNotRevealAClose(t *testing.T) {
	x := withTwoIndexes(t)
	x.Hold(of(x.byState.shard(), sent(push)))
	x.hideClose()
	written := x.open(x.neighbours("ann", 1)[0], 3).token()
	x.home("ann").Crash()
	x.whose(true, written).waits(moment)
	x.expect(x.byState.intents() == 0, "the scenario needs a follower to have sent the close")
}

// The new leader has logged a close that is still hidden, and cannot know that. So it may not take over its predecessor's lag.
func TestANewLeaderReportsNoLagForAPageThatMayShowAHiddenClose(t *testing.T) {
	x := withTwoIndexes(t)
	x.hideClose()
	x.Run(2 * tick)
	x.Hold(of(x.home("ann"), of(x.byState.shard(), changes)))
	x.byState.shard().FailOver()
	page := &call{scenario: x.scenario}
	open := &wire.Request{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: doc(`"open":true`)}}}
	x.byState.shard().Submit(open, 400*time.Millisecond, func(reply *wire.Reply) { page.reply = reply })
	page.shows("bob")
	x.orders.list().shows("ann", "bob")
	x.expect(page.reply.GetQuery().LagMs == nil, "a page with a lag of %v lacks an order that a later page shows as open", page.lag())
}
