package scenarios

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// compareTrails takes those of some records' shards.
func (s *scenario) compareTrails(ids ...string) trail.Findings {
	var shards []api.ShardID
	for _, id := range ids {
		shards = append(shards, s.home(id).ID)
	}
	found, err := trail.Compare(s.t.Context(), func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
		at := s.home(ids[slices.Index(shards, req.Shard)])
		return s.submit(at, &wire.Request{Op: &wire.Request_Trail{Trail: req}}).succeeds().reply.GetTrail(), nil
	}, shards)
	s.expect(err == nil && len(found.Untold) == 0, "the comparison leaves %v untold, and ends with %v", found.Untold, err)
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
	s.expect(len(s.compareTrails("ann", "bob").Partial) == 0, "a transaction is in part before any loss")

	restore()
	s.transact("ann", 5, addOne("ann"), addOne("bob")).succeeds()
	found := s.compareTrails("ann", "bob").Partial
	s.expect(len(found) == 2, "these are in part: %v", found)
	for _, p := range found {
		s.expect(slices.Equal(p.Lost, []api.ShardID{s.home("bob").ID}) && len(p.Writes) == 2, "it names %+v", p)
	}
}

func TestAComparisonOfTrailsSaysThatReshardingHasEndedSome(t *testing.T) {
	s := begin(t)
	s.split("bob").completes()
	s.transact("ann", 1, addOne("ann"), addOne("bob")).succeeds()
	s.expect(s.compareTrails("ann", "bob").CompleteSinceMs == 0, "a split before any transaction makes the list incomplete")
	s.mergeAll().completes()
	s.split("ann").completes()
	s.expect(s.compareTrails("ann", "bob").CompleteSinceMs > 0, "the list passes for complete")
}

// The trails take several pulls, and most transactions have keys in both children.
func TestALostTransactionIsNamedAfterSplitsAndMerges(t *testing.T) {
	s := begin(t)
	ids := s.neighbours("ann", 30)
	for i := range 200 {
		writes := []*api.WriteRequest{addOne("bob")}
		for _, id := range ids[i%10:] {
			writes = append(writes, addOne(id))
		}
		s.transact("bob", uint64(i+1), writes...).succeeds()
	}
	s.Run(time.Second)
	restore := s.home("bob").BackUp()
	s.transact("ann", 255, addOne("ann"), addOne("bob")).succeeds()
	s.Run(time.Second)
	restore()
	for _, reshard := range []func() step{func() step { return s.split("ann") }, func() step { return s.split("bob") }, s.mergeAll} {
		reshard().completes()
		var shards []api.ShardID
		for _, r := range s.table.Ranges {
			shards = append(shards, r.Shard)
		}
		found, err := trail.Compare(t.Context(), func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
			return s.submit(s.Shard(req.Shard), &wire.Request{Op: &wire.Request_Trail{Trail: req}}).succeeds().reply.GetTrail(), nil
		}, shards)
		named := slices.Concat(found.Partial, found.Untold)
		s.expect(err == nil && len(named) == 1 && len(named[0].Writes) == 2, "it names %d transactions, and ends with %v", len(named), err)
	}
}

func TestASplitMakesNoRoundBehindItsSealForATrail(t *testing.T) {
	s := begin(t)
	parent, long := s.home("ann"), strings.Repeat("x", 900)
	var writes []*api.WriteRequest
	for i := 0; len(writes) < 40; i++ {
		if id := fmt.Sprint(long, i); s.home(id) == parent {
			writes = append(writes, addOne(id))
		}
	}
	r := s.split("ann").catchesUp()
	held := s.Hold(of(parent, sent(pull)))
	s.Run(time.Second)
	for i := range 60 {
		s.transact("bob", uint64(i+1), append([]*api.WriteRequest{addOne("bob")}, writes...)...).succeeds()
	}
	r.cutsOver().Run(tick)
	needless := 0
	s.Hold(func(step *shardtest.Step) bool {
		if p := step.Reply.GetPulled(); p.GetMore() && p.To.Scanned && p.To.Behind == 0 {
			needless++
		}
		return false
	})
	held.Release()
	s.put("ann", `"n":1`).succeeds()
	s.expect(needless == 0, "a child that had all rows was told to pull again")
}
