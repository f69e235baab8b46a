package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (x build) logIn(tokens ...string) *call {
	return x.query(&api.QueryRequest{Match: doc(`"email":"a@x"`), Tokens: tokens})
}

// The node has heard of no restore, so its copy of the catalog says nothing about the later tables' ids.
func TestTheTokenOfALaterTableOfTheSameNameIsRefused(t *testing.T) {
	s := begin(t, func(s *scenario) { s.table.Id = 5 })
	orders, emails := s.ready(openOrders()), s.ready(unique("email"))
	s.put("ann", `"email":"a@x","merchant":1,"open":true,"at":1`).succeeds()
	s.Run(time.Second)
	tokenOf := func(id api.TableID, name string) string {
		view := &topology.View{Cluster: s.View().Cluster, Format: version.Format4}
		return token.OfWrite(view, &api.Table{Id: id, Name: name}, 999, 0, 1)
	}
	for _, ask := range []func(...string) *call{orders.list, emails.logIn} {
		ask(tokenOf(100_000, s.table.Name)).gets(api.Error_INVALID)
		ask(tokenOf(100_000, "another")).shows("ann")
		ask(tokenOf(4, s.table.Name)).shows("ann") // That table was dropped.
	}
}

func TestTokensOfEveryEraOutliveSplitsAndMerges(t *testing.T) {
	s := begin(t)
	orders, emails, ids := s.ready(openOrders()), s.ready(unique("email")), words("ann bob cat")
	var tokens []string
	for _, change := range []func(){func() { s.split("bob").completes() }, func() { s.mergeAll().completes() }, func() {}} {
		for i, id := range ids {
			powerCut(s.home(id))
			tokens = append(tokens, s.open(id, i).token())
		}
		orders.list(tokens...).shows(ids...)
		change()
		orders.shard().Crash()
		orders.shard().Elect()
		orders.query(&api.QueryRequest{Full: true, Tokens: tokens}).shows(ids...)
		emails.logIn(tokens...).shows()
	}
	later := s.ready(openOrders())
	s.Hold(changes) // A good token needs nothing from any source.
	later.list(tokens...).succeedsAtOnce().shows(ids...)
}

func TestARetryAtADescendantGetsTheSameToken(t *testing.T) {
	s := begin(t)
	powerCut(s.home("ann"))
	put := func(retry bool) string { return s.write("ann", try(putOf("ann", `"n":1`), retry)).token() }
	first := put(false)
	s.split("ann").completes()
	s.mergeAll().completes()
	powerCut(s.home("ann"))
	s.expect(put(true) == first, "the retry got another token")
}

func TestTheTokenOfAParentsLostWriteIsRefused(t *testing.T) {
	lostHistories(t, func(t *testing.T, beforeLostWrites func(*scenario)) {
		s := begin(t)
		orders, emails, ids := s.ready(openOrders()), s.ready(unique("email")), s.neighbours("ann", 3)
		kept := s.open(ids[0], 0).token()
		s.Run(time.Second)
		restores := []func(){s.home("ann").BackUp(), orders.shard().BackUp(), emails.shard().BackUp()}
		beforeLostWrites(s)
		lost := s.open(ids[1], 1).token()
		for _, restore := range restores {
			restore()
		}
		later := s.open(ids[2], 2).token()
		s.split("ann").completes()
		s.mergeAll().completes()

		for _, x := range []build{orders, s.ready(openOrders())} {
			x.list(kept, later).shows(ids[0], ids[2])
			x.list(lost, later).gets(api.Error_INVALID)
		}
		emails.logIn(kept, later).shows()
		emails.logIn(lost).gets(api.Error_INVALID)
		ofTable := func(token string) *call {
			q := &api.QueryRequest{Match: keyOf(ids[1]), Tokens: []string{token}}
			return s.submit(s.home(ids[1]), &wire.Request{Op: &wire.Request_Query{Query: q}})
		}
		ofTable(kept).shows()
		ofTable(lost).gets(api.Error_INVALID)
	})
}

// The restored parent's LSNs jump, so the child that it fills again begins beyond the write that the child has lost.
func TestTheTokenOfAChildThatWasFilledAgainIsRefused(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	ranges, r := s.table.Ranges, s.mergeAll().catchesUp()
	restores := []func(){x.shard().BackUp()}
	for _, at := range slices.Concat(r.Parents, r.Children) {
		restores = append(restores, s.Shard(at.Shard).BackUp())
	}
	r.cutsOver()
	lost := s.open("ann", 1).token()

	r.Cutover, s.table.Ranges = 0, ranges
	s.Publish(s.table)
	for _, restore := range restores {
		restore()
	}
	s.Run(3 * time.Second)
	r.completes()
	x.list(s.open("bob", 2).token()).shows("bob")
	x.list(lost).gets(api.Error_INVALID)
}

// The index still has the lost write and its parent as a source, so only the check of the row can tell.
func TestAChildRefusesTheCheckOfAWriteThatItsParentLost(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	restore := s.home("ann").BackUp()
	lost := s.open("ann", 1).token()
	s.Run(time.Second)
	s.Hold(changes)
	restore()
	s.Run(3 * time.Second)
	s.split("ann").catchesUp().cutsOver()
	s.Run(3 * time.Second)
	x.list(lost).gets(api.Error_INVALID)
}

// A restore has undone a split, and the next split's children have higher ids than the lost ones, or lower.
func TestTheTokenOfALostChildIsRefusedWhateverItsID(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	s.lastShard = 500
	s.split("ann").completes()
	for _, lost := range []api.ShardID{400, 600} {
		x.list(token.Encode(s.View().Cluster, s.table.Id, lost, 0, 1)).gets(api.Error_INVALID)
	}
}

func TestTheClaimOfAChildWithALowerIDThanItsParentWaitsForTheCutover(t *testing.T) {
	s := begin(t, func(s *scenario) { s.lastShard = 500 })
	x := s.ready(unique("email"))
	s.lastShard = 100
	r := s.split("ann").catchesUp()
	held := s.Hold(changes)
	r.cutsOver()
	signUp := s.signUp("ann", "a@x").waits(5 * tick)
	held.Release()
	x.logIn(signUp.token()).shows("ann")
}

func TestACutoverDuringTheBarrierOfAReconciliationDoesNotConfuseSources(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	last := s.Shard(s.table.Ranges[2].Shard)
	r := s.reshard(0, 2).catchesUp()
	held := s.Hold(barriers(x.shard()))
	asked := s.Hold(sent(func(r *wire.Request) bool { return r.GetReconcile() }))
	powerCut(last)
	asked.Await()
	asked.Release()
	held.Await()
	r.cutsOver()
	s.Run(3 * tick)
	s.expect(len(x.shard().Report().Index.FormerSources) == 0, "the scenario needs the cutover to be logged by now")
	held.Release()
	for _, id := range words("ann bob cat") {
		s.signUp(id, id+"@x").succeeds()
	}
}
