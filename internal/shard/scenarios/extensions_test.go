package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// offerExtensions plays a catalog of five replicas. It extends no lease of a source in the list, to which each end adds its own.
func (s *scenario) offerExtensions() (ended *[]api.ShardID) {
	ended = new([]api.ShardID)
	s.Catalog = func(from api.ShardID, req *wire.CatalogRequest) *wire.CatalogReply {
		if req.GetEndLeases() {
			*ended = append(*ended, from)
		}
		extended := func(id api.ShardID) bool { return !slices.Contains(*ended, id) }
		return &wire.CatalogReply{Unextended: slices.DeleteFunc(slices.Clone(req.GetExtendLeases().GetSources()), extended)}
	}
	s.table.ExtendsLeases = true
	s.Publish(s.table)
	s.Run(2 * time.Second)
	*ended = nil // Every source has granted again since its first end.
	return ended
}

// stall keeps a source from committing, and from answering anybody.
func (s *scenario) stall(source *shardtest.Shard) *shardtest.Hold {
	return s.Hold(func(step *shardtest.Step) bool { return commits(source)(step) || barriers(source)(step) })
}

func TestASourceWithoutAMajorityEndsNoLeases(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	orders := s.ready(openOrders())
	ended := s.offerExtensions()
	orders.list().shows("ann")

	s.Hold(func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) })
	stalled := s.Hold(barriers(s.home("ann")))
	s.closeOrder("ann").waits(2 * time.Second)
	s.expect(len(*ended) == 0, "a leader that can grant no new lease has ended the old ones")
	stalled.Release()
	s.Run(2 * time.Second)
	s.expect(slices.Contains(*ended, s.home("ann").ID), "with its majority it must end them, to do without the index")
}

// silentSpan has the index hear nothing more from its sources, one of which has just ended its leases.
func silentSpan(t *testing.T, endedAt string, test func(s *scenario, orders build)) {
	summarized(t, func(s *scenario, orders build) {
		ended := s.offerExtensions()
		orders.staysFresh("ann", "bob")
		*ended = append(*ended, s.home(endedAt).ID)
		s.Hold(func(step *shardtest.Step) bool { return changes(step) || sent(aggregate)(step) || sent(check)(step) })
		test(s, orders)
	})
}

func TestAQuietSourceIsExtendedThoughAnotherOfItsSpanHasEndedItsLeases(t *testing.T) {
	silentSpan(t, "cat", func(s *scenario, orders build) {
		for range 12 {
			s.Run(500 * time.Millisecond)
			orders.list().shows("ann", "bob")
		}
	})
}

func TestAQuietSourceThatHasEndedItsLeasesSharesNoExtension(t *testing.T) {
	silentSpan(t, "bob", func(s *scenario, orders build) {
		s.Run(wire.SourceLeaseTime + moment)
		orders.list().waits(tick) // Bob's source may commit unmarked by now.
	})
}

// markingFirst has two indexes, one of them unique, so that a close places marks before it commits.
func markingFirst(t *testing.T) (s *scenario, orders build, closeOrder func() *call) {
	s = begin(t)
	orders = s.ready(openOrders())
	s.ready(&api.IndexDefinition{Partition: []string{"email"}, Unique: true})
	s.put("ann", `"merchant":1,"open":true,"at":1,"email":"a"`).succeeds()
	s.offerExtensions()
	orders.list().shows("ann")
	return s, orders, func() *call { return s.put("ann", `"merchant":1,"open":false,"at":1,"email":"b"`) }
}

func TestALeaderThatHasLostItsFollowersMarksNoRow(t *testing.T) {
	s, orders, closeOrder := markingFirst(t)
	stalled := s.stall(s.home("ann"))
	s.home("ann").FollowersDown = true
	closing := closeOrder().waits(tick)
	orders.list().succeedsAtOnce().shows("ann")

	s.home("ann").FollowersDown = false
	stalled.Release()
	orders.list(closing.token()).shows()
}

// Had the write been proposed, nobody could tell its outcome. This one never was, so its leader could take the mark back as its term ends.
func TestTheMarkOfAWriteThatWasNeverProposedStopsNoPage(t *testing.T) {
	s, orders, closeOrder := markingFirst(t)
	s.stall(s.home("ann"))
	placed := s.Hold(answered(intent))
	closeOrder().waits(tick)
	s.expect(placed.Count() > 0, "no mark has been placed")
	s.home("ann").Depose()

	var broken error
	page := orders.list()
	if s.RunUntil(func() bool { return page.reply != nil }); page.reply.Error != nil {
		broken = fmt.Errorf("the page got %w", page.reply.Error)
	}
	xfail.Known(t, "a marked row waits for its stalled source", broken)
}

// A successor whose view is old would have nothing to tell it that leases may be extended.
func TestNoFirstEndOfLeasesComesBeforeTheSourcesLogHasTheRule(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	s.ready(openOrders()).list().shows("ann")
	s.Hold(func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) })
	s.closeOrder("ann").waits(moment)

	source, ended := s.home("ann"), false
	unlogged := s.Hold(commits(source))
	s.Catalog = func(from api.ShardID, req *wire.CatalogRequest) *wire.CatalogReply {
		ended = ended || from == source.ID && req.GetEndLeases()
		return &wire.CatalogReply{Unextended: req.GetExtendLeases().GetSources()}
	}
	s.table.ExtendsLeases = true
	s.Publish(s.table)
	s.Run(2 * time.Second)
	s.expect(!ended, "the catalog may extend its leases from now on")
	unlogged.Release()
	s.Run(time.Second)
	s.expect(ended, "its leases can never be extended")
}
