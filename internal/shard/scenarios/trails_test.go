package scenarios

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// partial compares the trails of some records' shards.
func (s *scenario) partial(ids ...string) []*trail.Partial {
	var shards []api.ShardID
	for _, id := range ids {
		shards = append(shards, s.home(id).ID)
	}
	found, untold, err := trail.Compare(s.t.Context(), func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
		at := s.home(ids[slices.Index(shards, req.Shard)])
		return s.submit(at, &wire.Request{Op: &wire.Request_Trail{Trail: req}}).succeeds().reply.GetTrail(), nil
	}, shards)
	s.expect(err == nil && len(untold) == 0, "the comparison leaves %v untold, and ends with %v", untold, err)
	return found
}

func TestTheTransactionsThatALossLeavesInPartAreNamed(t *testing.T) {
	s := begin(t)
	s.transact("ann", 1, addOne("ann"), addOne("bob")).succeeds()
	s.Run(time.Second)
	restore := s.home("bob").BackUp()
	s.transact("ann", 2, addOne("ann"), addOne("bob")).succeeds()
	s.transact("bob", 3, addOne("ann"), addOne("bob")).succeeds()
	s.transact("ann", 4, addOne("ann"), checkAbsent(s.neighbours("bob", 1)[0])).succeeds()
	s.Run(time.Second)
	s.expect(len(s.partial("ann", "bob")) == 0, "a transaction is in part before any loss")

	restore()
	s.transact("ann", 5, addOne("ann"), addOne("bob")).succeeds()
	found := s.partial("ann", "bob")
	s.expect(len(found) == 2, "these are in part: %v", found)
	for _, p := range found {
		s.expect(slices.Equal(p.Lost, []api.ShardID{s.home("bob").ID}) && len(p.Writes) == 2, "it names %+v", p)
	}
}
