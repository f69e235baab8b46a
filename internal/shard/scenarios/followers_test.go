package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// atFollower sends a query that any replica may answer to a follower of the index's only shard.
func (x build) atFollower(q *api.QueryRequest) *call {
	if q.Match == nil {
		q.Match = doc(`"merchant":1`)
	}
	c := &call{scenario: x.scenario}
	x.shard().SubmitToFollower(&wire.Request{AnyReplica: true, Op: &wire.Request_Query{Query: q}}, timeout, func(reply *wire.Reply) { c.reply = reply })
	return c
}

func TestAFollowerChecksEveryRowThoughItsLeaderHasLeases(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.Hold(changes)
	s.closeOrder("ann").succeeds()
	page := orders.atFollower(&api.QueryRequest{}).shows("bob")
	s.expect(page.reply.Follower, "the answer does not say that it is a follower's")
}

func TestAFollowerWaitsUntilItsLeaderHasLoggedAToken(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.atFollower(&api.QueryRequest{}).shows("ann", "bob")
	unlogged := s.Hold(commits(orders.shard()))
	written := s.open("cat", 3).succeedsAtOnce().token()
	orders.list(written).shows("ann", "bob", "cat")

	page := orders.atFollower(&api.QueryRequest{Tokens: []string{written}}).waits(tick)
	unlogged.Release()
	page.succeedsAtOnce().shows("ann", "bob", "cat")
}

func TestAFollowerSaysWhyItCannotReachAToken(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.atFollower(&api.QueryRequest{Tokens: []string{s.forged("ann")}}).gets(api.Error_INVALID)
	s.Hold(changes)
	orders.atFollower(&api.QueryRequest{Tokens: []string{s.open("cat", 3).token()}}).gets(api.Error_NOT_CURRENT)
}

func TestAFollowersLagCoversWhatItLacks(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.expect(orders.atFollower(&api.QueryRequest{}).lag() < time.Second, "a healthy follower reports a long lag")
	s.Hold(of(s.home("cat"), changes))
	s.open("cat", 3).succeeds()
	written := s.Now()
	for range 100 {
		s.Run(30 * time.Millisecond) // Some of these pages ask the leader, and the others reuse its answer.
		sent := s.Now()
		lag := orders.atFollower(&api.QueryRequest{}).shows("ann", "bob").lag()
		s.expect(lag >= sent-written, "a write of %v ago is missing, and the lag is %v", sent-written, lag)
	}
}

func TestATokensRowThatMovesBehindAFollowersPageIsInIt(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 2).succeedsAtOnce()
	written := s.open("bob", 3).succeedsAtOnce().token()
	s.Hold(of(s.home("ann"), changes))
	s.closeOrder("ann").succeeds()

	checking := s.Hold(sent(check))
	page := orders.atFollower(&api.QueryRequest{Limit: 1, Tokens: []string{written}})
	checking.Await()
	s.open("bob", 1).succeedsAtOnce()
	s.Run(tick)
	checking.Release()
	page.shows("bob")
}

func TestAFollowerSaysThatAValueHasNoOwnerOnlyAfterABarrier(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a").succeeds()
	held := s.Hold(barriers(emails.shard()))
	emails.atFollower(&api.QueryRequest{Match: doc(`"email":"a"`)}).succeedsAtOnce().shows("ann")
	miss := emails.atFollower(&api.QueryRequest{Match: doc(`"email":"b"`)}).waits(tick)
	held.Release()
	miss.shows()
}
