package scenarios

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// atFollower sends a query to a follower of the index's only shard.
func (x build) atFollower(match string) *call {
	c := &call{scenario: x.scenario}
	query := &wire.Request{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: doc("%s", match)}}}
	x.shard().SubmitToFollower(query, timeout, func(reply *wire.Reply) { c.reply = reply })
	return c
}

func TestAFollowerFindsAnOwnerAndLeavesAMissToItsLeader(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a").succeeds()
	hit := emails.atFollower(`"email":"a"`).succeedsAtOnce().shows("ann")
	s.expect(hit.reply.Follower, "the answer does not say that it is a follower's")
	emails.atFollower(`"email":"b"`).gets(api.Error_NOT_LEADER)

	s.Hold(changes)
	s.delete("ann").succeeds()
	emails.atFollower(`"email":"a"`).gets(api.Error_NOT_LEADER)
}

func TestAFollowerLeavesAPageToItsLeader(t *testing.T) {
	_, orders := twoOrders(t, openOrders())
	orders.atFollower(`"merchant":1`).gets(api.Error_NOT_LEADER)
}
