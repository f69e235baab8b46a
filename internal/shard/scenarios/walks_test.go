package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// walkAmid walks over twelve orders, two to a page, and has a session write between the pages. The value may be spread,
// and its leaders may fail. It returns how many of the orders it has met, and whether it was refused.
func walkAmid(t *testing.T, seed uint64, failovers bool, write func(s *scenario, rng *rand.Rand, page []string) *call) (met int, refused bool) {
	t.Helper()
	s, rng := begin(t), rand.New(rand.NewPCG(seed, 0))
	orders, width := s.ready(fourShards()), 1+3*int(seed%2)
	if width > 1 {
		orders.spread(uint32(width)).succeeds()
		s.Run(time.Second)
	}
	q := &api.QueryRequest{Limit: 2, Descending: rng.IntN(2) == 0}
	for i := range 12 {
		q.Tokens = append(q.Tokens, s.open(fmt.Sprint("order", i), i).token())
	}
	seen := map[string]bool{}
	for ids := []string(nil); ids == nil || q.Cursor != ""; {
		if w := write(s, rng, ids); w != nil {
			q.Tokens = append(q.Tokens, w.token())
		}
		if failovers {
			s.Run(time.Duration(rng.IntN(2)) * time.Second) // The change may or may not have been logged.
			orders.bucket(doc(`"merchant":1`), rng.IntN(width)).FailOver()
		}
		page := orders.query(q.CloneVT())
		if page.code() == api.Error_NOT_CURRENT {
			q.Tokens = nil
			orders.query(q.CloneVT()).gets(api.Error_CURSOR_EXPIRED)
			q.Inexact = true
			orders.query(q).succeeds()
			return len(seen), true
		}
		ids, q.Cursor = page.ids(), page.reply.GetQuery().Cursor
		for _, id := range ids {
			s.expect(!seen[id], "the walk has %s twice", id)
			seen[id] = true
		}
	}
	return len(seen), false
}

func moveAny(s *scenario, rng *rand.Rand, _ []string) *call {
	return s.open(fmt.Sprint("order", rng.IntN(12)), rng.IntN(12))
}

func TestAWalkWithTokensHasEveryRowThatTheyMoveOrFails(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if met, refused := walkAmid(t, seed, seed >= 60, moveAny); !refused && met != 12 {
				t.Errorf("the walk has %d of 12 orders", met)
			}
		})
	}
}

func TestAWalkThatMissesNothingGoesOn(t *testing.T) {
	for name, write := range map[string]func(*scenario, *rand.Rand, []string) *call{
		"closing its orders": func(s *scenario, _ *rand.Rand, page []string) *call {
			if page == nil {
				return nil
			}
			return s.closeOrder(page[0])
		},
		"after a move": func(s *scenario, rng *rand.Rand, page []string) *call {
			if page != nil {
				return nil
			}
			return moveAny(s, rng, nil)
		},
	} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				if met, refused := walkAmid(t, seed, seed%4 >= 2, write); refused || met != 12 {
					t.Errorf("the walk has %d of 12 orders (refused: %v)", met, refused)
				}
			})
		}
	}
}

func TestAWalkOutlastsMoreMovesOfOtherValuesThanItsShardRemembers(t *testing.T) {
	rounds := 0
	met, refused := walkAmid(t, 0, false, func(s *scenario, rng *rand.Rand, page []string) (last *call) {
		if rounds++; rounds > 3 {
			return nil
		}
		for i := range 1200 * len(page) {
			last = s.put(fmt.Sprint("other", i), `"merchant":%d,"open":true,"at":"%04000d"`, 2+i, rng.Int()).succeeds()
		}
		return last
	})
	if refused || met != 12 {
		t.Errorf("the walk has %d of 12 orders (refused: %v)", met, refused)
	}
}

func TestAWalkWithATokenNoticesAMoveFromBeforeAFailover(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	first := orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{s.open("ann", 2).token(), s.open("bob", 3).token()}}).shows("ann")
	rest := &api.QueryRequest{Cursor: first.reply.GetQuery().Cursor, Tokens: []string{s.open("bob", 1).token()}}
	s.Run(time.Second)
	orders.shard().FailOver()
	orders.query(rest).gets(api.Error_NOT_CURRENT)
}

func TestAMoveThatABucketAwaitedForOnePageDoesNotFailTheNext(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	orders.spread(4).succeeds()
	s.Run(time.Second)
	for i := range 12 {
		s.open(fmt.Sprint("order", i), 100+i).succeeds()
	}
	for i := range 8 {
		id, late := fmt.Sprint("order", 11-i), s.holdFeeds()
		tokens := []string{s.open(id, 50-i).token()}
		first := orders.query(&api.QueryRequest{Limit: 1, Tokens: tokens})
		s.Run(20 * time.Millisecond)
		late.Release()
		cursor := first.shows(id).reply.GetQuery().Cursor
		orders.query(&api.QueryRequest{Cursor: cursor, Tokens: append(tokens, s.open(id, 50-i).token())}).succeeds()
	}
}

// beginWalk returns the cursor after the first of three orders.
func (x build) beginWalk() *api.QueryRequest {
	tokens := []string{x.open("ann", 10).token(), x.open("bob", 20).token(), x.open("cat", 30).token()}
	return &api.QueryRequest{Cursor: x.query(&api.QueryRequest{Limit: 1, Tokens: tokens}).shows("ann").reply.GetQuery().Cursor}
}

func (s *scenario) holdFeeds() *shardtest.Hold {
	return s.Hold(func(step *shardtest.Step) bool { return sent(push)(step) || answered(fetch)(step) })
}

func TestOnlyAMoveAcrossItsCursorEndsAWalk(t *testing.T) {
	for name, c := range map[string]struct {
		id   string
		to   int
		want api.Error_Code
	}{
		"from behind it":  {"ann", 25, api.Error_CURSOR_EXPIRED},
		"from ahead":      {"cat", 5, api.Error_CURSOR_EXPIRED},
		"staying behind":  {"ann", 5, ok},
		"staying ahead":   {"cat", 15, ok},
		"a new row comes": {"dan", 5, ok},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			orders := s.ready(openOrders())
			rest := orders.beginWalk()
			orders.list(s.open(c.id, c.to).token()).succeeds()
			orders.query(rest).gets(c.want)
			s.Run(time.Second)
			orders.shard().FailOver()
			orders.query(rest).gets(c.want)
		})
	}
}

// keepAtFormat5 leaves a shard with the present catalog, as of before the data format rose.
func (s *scenario) keepAtFormat5(sh *shardtest.Shard) {
	sh.View = s.View().Apply(&api.Delta{Since: s.View().Version, Version: s.View().Version + 1})
	sh.View.Cluster, sh.View.Format = s.View().Cluster, version.Format5
}

func TestAMoveAtASourceThatIsStillAtFormat5EndsAWalk(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.keepAtFormat5(s.home("cat"))
	rest := orders.beginWalk()
	orders.list(s.open("cat", 5).token()).succeeds()
	orders.query(rest).gets(api.Error_CURSOR_EXPIRED)
}

// Only the source's own record of the move outlasts the rebuild.
func TestAMoveThatWasWorkedOutAtFormat5AndCommitsAt6IsRecorded(t *testing.T) {
	for _, home := range words("bob cat") {
		t.Run("at the shard of "+home, func(t *testing.T) {
			s := begin(t)
			orders := s.ready(openOrders())
			rest := orders.beginWalk()
			s.keepAtFormat5(s.home("cat"))
			held := s.Hold(map[string]steps{"bob": sent(resolution), "cat": sent(intent)}[home])
			move := s.transact(home, 1, putOf("cat", `"merchant":1,"open":true,"at":5`), addOne("bob"))
			held.Await()
			s.home("cat").View = nil
			held.Release()
			move.succeeds()
			orders.rebuild().finish().query(rest).gets(api.Error_CURSOR_EXPIRED)
		})
	}
}

func TestALocalMoveThatWasPreparedAtFormat5AndCommitsAt6IsRecorded(t *testing.T) {
	s := begin(t, withLocalIndex)
	s.write("cat", addOne("cat")).succeeds()
	s.keepAtFormat5(s.home("cat"))
	held := s.Hold(sent(resolution))
	move := s.transact("bob", 1, addOne("cat"), addOne("bob"))
	held.Await()
	s.home("cat").View = nil
	held.Release()
	move.succeeds()
	s.expect(s.home("cat").Stored('m') > 0, "the move is not on record")
}

func TestAMoveThatOnlyACheckOnReadSeesEndsAWalk(t *testing.T) {
	s, def := begin(t), openOrders()
	def.CheckOnRead = true
	orders := s.ready(def)
	rest := orders.beginWalk()
	s.holdFeeds()
	s.open("cat", 5).succeeds()
	orders.query(rest).gets(api.Error_CURSOR_EXPIRED)

	s.open("cat", 30).succeeds()
	s.open("ann", 40).succeeds() // Its entry stays behind the next cursor.
	first := orders.query(&api.QueryRequest{Limit: 1}).shows("bob")
	orders.query(&api.QueryRequest{Cursor: first.reply.GetQuery().Cursor}).gets(api.Error_CURSOR_EXPIRED)
}

func TestANewLeaderHasTheMovesThatACursorsPageShowed(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	orders.beginWalk()
	s.Run(time.Second)
	first := orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{s.open("ann", 40).token()}})
	cursor := first.shows("bob").reply.GetQuery().Cursor
	s.holdFeeds()
	orders.shard().FailOver()
	rest := orders.query(&api.QueryRequest{Cursor: cursor})
	s.Run(time.Second)
	rest.shows("cat", "ann")
}

func TestAWalkOutlastsARebuildUnlessARowMayHaveMoved(t *testing.T) {
	for name, c := range map[string]struct {
		between func(build)
		want    api.Error_Code
	}{
		"nothing":            {func(build) {}, ok},
		"a split":            {func(x build) { x.split("cat").completes() }, ok},
		"a move":             {func(x build) { x.open("cat", 5).succeeds() }, api.Error_CURSOR_EXPIRED},
		"a move and a split": {func(x build) { x.open("cat", 5).succeeds().split("cat").completes() }, api.Error_CURSOR_EXPIRED},
		"a transaction's move": {func(x build) {
			x.transact("cat", 1, putOf("cat", `"merchant":1,"open":true,"at":5`), putOf("eve", `"n":1`)).succeeds()
		}, api.Error_CURSOR_EXPIRED},
		"a move after a drop": {func(x build) {
			x.becomes(api.Index_DROPPING).Run(5 * time.Second)
			x.open("cat", 5).succeeds()
		}, api.Error_CURSOR_EXPIRED},
	} {
		t.Run(name, func(t *testing.T) {
			orders := begin(t).ready(openOrders())
			rest := orders.beginWalk()
			c.between(orders)
			orders = orders.rebuild().finish()
			orders.query(rest).gets(c.want)
			orders.query(orders.beginWalk()).shows("bob", "cat")
		})
	}
}

func TestRowsThatNeverMoveLeaveNoRecordAndNoStamp(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	plain := orders.beginWalk().Cursor
	s.closeOrder("bob").succeeds()
	s.Run(time.Second)
	s.expect(orders.shard().Stored('m') == 0, "the shard has recorded a move")
	for at := range 2 {
		orders.list(s.put("other", `"merchant":2,"open":true,"at":%d`, at).token()).succeeds()
	}
	s.expect(orders.beginWalk().Cursor == plain && len(plain) <= 20, "the cursor %s has a stamp, or another value's move gives it one", plain)
}

// beginAtFormat5 makes a scenario whose cluster has yet to rise to data format 6.
func beginAtFormat5(t *testing.T, options ...func(*scenario)) *scenario {
	return begin(t, append(options, func(s *scenario) { s.format = version.Format5 })...)
}

func TestAMoveThatAnIndexShardTookInAtFormat5EndsAWalkAt6(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(openOrders())
	orders.beginWalk()
	s.Run(time.Second)
	held := s.Hold(commits(orders.shard()))
	moved := s.open("ann", 40).token()
	s.Run(moment)
	s.SetFormat(version.Format6)
	first := orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{moved}})
	s.Run(tick)
	if first.reply == nil { // It waits for the log.
		held.Release()
	}
	rest := &api.QueryRequest{Cursor: first.shows("bob").reply.GetQuery().Cursor}
	s.holdFeeds()
	orders.shard().Crash()
	held.Steal()
	orders.shard().Elect()
	orders.query(rest).shows("cat", "ann")
}

func TestALeaderThatHasYetToHearOfFormat6KeepsItsPredecessorsWalksExact(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(openOrders())
	s.SetFormat(version.Format6)
	rest := orders.beginWalk()
	s.keepAtFormat5(s.home("cat"))
	s.keepAtFormat5(orders.shard())
	orders.shard().FailOver()
	orders.list(s.open("cat", 5).token()).succeeds()
	orders.query(rest).gets(api.Error_CURSOR_EXPIRED)
}

func TestABucketThatHasYetToHearOfFormat6HasNoPartInAnExactPage(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(fourShards())
	orders.spread(4).succeeds()
	s.Run(time.Second)
	late := orders.bucket(doc(`"merchant":1`), 2)
	s.keepAtFormat5(late)
	s.SetFormat(version.Format6)
	page := orders.list().waits(time.Second)
	late.View = nil
	page.succeeds()
}

func TestALocalMoveThatWasProposedAtFormat5EndsAWalkAt6(t *testing.T) {
	s := beginAtFormat5(t, func(s *scenario) {
		withLocalIndex(s)
		s.table.Key = []string{"id", "line"}
	})
	line := func(line, n int) *call { return s.put("cat", `"line":%d,"n":%d`, line, n) }
	page := func(q *api.QueryRequest) *call {
		q.Index, q.Match = "by_n", keyOf("cat")
		return s.submit(s.home("cat"), &wire.Request{Op: &wire.Request_Query{Query: q}})
	}
	line(1, 10).succeeds()
	line(2, 20).succeeds()
	held := s.Hold(commits(s.home("cat")))
	move := line(2, 5)
	held.Await()
	s.SetFormat(version.Format6)
	first := page(&api.QueryRequest{Limit: 1})
	s.Run(tick)
	held.Release()
	move.succeeds()
	got := first.succeeds().reply.GetQuery()
	if rest := page(&api.QueryRequest{Cursor: got.Cursor}); rest.code() != api.Error_CURSOR_EXPIRED {
		s.expect(len(got.Records)+len(rest.ids()) == 2, "the walk has missed a line")
	}
}

func TestAMoveAtASourceThatHeardLateOfFormat6EndsAWalkAtARebuild(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(openOrders())
	s.keepAtFormat5(s.home("cat"))
	s.SetFormat(version.Format6)
	rest := orders.beginWalk()
	s.open("cat", 5).succeeds()
	s.home("cat").View = nil
	orders.rebuild().finish().query(rest).gets(api.Error_CURSOR_EXPIRED)
}

// This is the test above, but the source restarts.
func TestAMoveThatARestartedSourceMadeAtFormat5EndsAWalkAtARebuild(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(openOrders())
	s.keepAtFormat5(s.home("cat"))
	s.SetFormat(version.Format6)
	rest := orders.beginWalk()
	s.open("cat", 5).succeeds()
	s.Run(2 * time.Second) // Its state is saved, so the move is not applied again.
	s.home("cat").View = nil
	s.home("cat").FailOver()
	orders.rebuild().finish().query(rest).gets(api.Error_CURSOR_EXPIRED)
}

func TestOnlyTheFirstRebuildAfterTheRiseToFormat6EndsAWalk(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(openOrders())
	s.SetFormat(version.Format6)
	orders = orders.rebuild().finish()
	rest := orders.beginWalk()
	orders.rebuild().finish().query(rest).succeeds()
}
