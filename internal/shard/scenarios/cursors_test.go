package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/record"
)

func TestAReplacedLeaderDoesNotCallItsSuccessorsCursorExpired(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	orders.beginWalk()
	s.Run(time.Second)
	old := orders.shard().Depose()
	first := orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{s.open("cat", 31).token()}}).shows("ann")
	rest := &api.QueryRequest{Cursor: first.reply.GetQuery().Cursor}
	orders.queryAt(old, rest.CloneVT()).gets(api.Error_UNAVAILABLE)
	orders.query(rest).shows("bob", "cat")
}

// Every row moves by a step, and only the checks on read see that.
func TestMovesOnEitherSideOfACursorDoNotEndAWalk(t *testing.T) {
	for _, width := range []uint32{1, 2} {
		t.Run(fmt.Sprint(width, " buckets"), func(t *testing.T) {
			s, def := begin(t, func(s *scenario) { s.format = version.Format7 }), fourShards()
			def.CheckOnRead = true
			orders := s.ready(def)
			orders.spread(width).succeeds()
			s.Run(time.Second)
			move := func(step int) {
				for i := range 12 {
					s.put(fmt.Sprint("order", i), `"merchant":1,"open":true,"at":%d,"n":%d`, 100*i+step*min(max(i-3, 3-i), 1), i).succeeds()
				}
			}
			move(0)
			s.Run(time.Second)
			s.holdFeeds()
			move(1)
			filter := []*api.Condition{{Field: "n", Op: api.Condition_NE, Value: record.Int(1)}} // The page reads on beyond its end.
			first := orders.query(&api.QueryRequest{Limit: 3, Filter: filter}).shows("order0", "order2", "order3")
			orders.query(&api.QueryRequest{Limit: 1, Cursor: first.reply.GetQuery().Cursor}).shows("order4")
		})
	}
}

func TestACursorFromFormat5GoesOnUnlessARecordedMoveHasCrossedIt(t *testing.T) {
	s := beginAtFormat5(t)
	orders := s.ready(openOrders())
	rest := orders.beginWalk()
	s.SetFormat(version.Format7)
	orders.list(s.open("cat", 31).token()).succeeds()
	s.Run(time.Second)
	orders.shard().FailOver()
	orders.query(rest).shows("bob", "cat")
	orders.list(s.open("cat", 5).token()).succeeds()
	orders.query(rest).gets(api.Error_CURSOR_EXPIRED)
	orders.rebuild().finish().query(rest).gets(api.Error_CURSOR_EXPIRED)
}

// dropped does as the catalog does from data format 7.
func (x build) dropped() {
	x.table.HasLostAnIndex = true
	x.becomes(api.Index_DROPPING).Run(5 * time.Second)
}

func closedOrders() *api.IndexDefinition {
	def := openOrders()
	def.Where = doc(`"open":false`)
	return def
}

func TestTheDropOfAnotherIndexEndsNoWalkAtARebuild(t *testing.T) {
	s := begin(t)
	orders, other := s.ready(openOrders()), s.define(closedOrders())
	other.Name = "closed"
	other.becomes(api.Index_BUILDING).finish().dropped()
	rest := orders.beginWalk()
	orders.rebuild().finish().query(rest).shows("bob", "cat")
}

func TestAnIndexThatIsMadeAgainTakesOnlyItsOwnCursorsThroughARebuild(t *testing.T) {
	s := begin(t)
	first := s.ready(openOrders())
	earlier := first.beginWalk()
	first.dropped()
	s.open("cat", 5).succeeds()
	s.open("cat", 30).succeeds()
	again := s.define(openOrders())
	again.FirstBuild = again.Build
	again.becomes(api.Index_BUILDING).finish().query(earlier).gets(api.Error_CURSOR_EXPIRED)

	rest, next := again.beginWalk(), s.define(again.Definition)
	next.Rebuild, next.FirstBuild, again.State = true, again.FirstBuild, api.Index_DROPPING
	next.becomes(api.Index_BUILDING).finish().query(rest).shows("bob", "cat")
}

// A base shard remembers only in which orders some row has moved.
func TestAMoveInAnotherIndexOfTheSameOrderEndsNoWalkAtARebuild(t *testing.T) {
	s := begin(t)
	orders, other := s.ready(openOrders()), s.define(closedOrders())
	other.Name = "closed"
	other.becomes(api.Index_BUILDING).finish()
	for at := range 2 {
		s.put("dan", `"merchant":2,"open":false,"at":%d`, at).succeeds()
	}
	rest, expired := orders.beginWalk(), error(nil)
	if orders.rebuild().finish().query(rest).code() == api.Error_CURSOR_EXPIRED {
		expired = errors.New("the cursor has expired")
	}
	xfail.Known(t, "a rebuild can end the walks of an index whose rows never move", expired)
}

func TestACursorIsRefusedByAnotherIndexOfTheSameOrder(t *testing.T) {
	s := begin(t, func(s *scenario) { s.format = version.Format7 })
	orders, other := s.ready(openOrders()), s.define(closedOrders())
	other.Name = "closed"
	other.becomes(api.Index_BUILDING).finish()
	rest := orders.beginWalk()
	other.query(rest.CloneVT()).gets(api.Error_INVALID)
	rest.Inexact = true
	other.query(rest.CloneVT()).gets(api.Error_INVALID)
	orders.query(rest).shows("bob", "cat")
}

// A check on read sees only where a row is now, so it cannot tell this from a move.
func TestARowThatComesBackAcrossTheCursorEndsAWalkOnlyWhileItsOldEntryStands(t *testing.T) {
	s, def := begin(t), openOrders()
	def.CheckOnRead = true
	orders := s.ready(def)
	rest := orders.beginWalk()
	held := s.holdFeeds()
	s.closeOrder("cat").succeeds()
	back := s.open("cat", 5).token()
	orders.query(rest).gets(api.Error_CURSOR_EXPIRED)
	held.Release()
	orders.list(back).succeeds()
	orders.query(rest).shows("bob")
}

func TestANewLeadersOldEntryEndsNoWalkThatBeganAfterItsRowCameBack(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*scenario)
		want      api.Error_Code
	}{
		"nothing moves": {func(*scenario) {}, ok},
		"a row crosses": {func(s *scenario) { s.open("bob", 1).succeeds() }, api.Error_CURSOR_EXPIRED},
	} {
		t.Run(name, func(t *testing.T) {
			s, def := begin(t), openOrders()
			def.CheckOnRead = true
			orders := s.ready(def)
			orders.beginWalk()
			s.Run(time.Second)
			unlogged := s.Hold(commits(orders.shard()))
			s.closeOrder("cat").succeeds()
			first := orders.query(&api.QueryRequest{Limit: 2, Tokens: []string{s.open("cat", 5).token()}}).shows("cat", "ann")
			rest, feeds := &api.QueryRequest{Cursor: first.reply.GetQuery().Cursor}, s.holdFeeds()
			orders.shard().Crash()
			unlogged.Steal()
			orders.shard().Elect()
			c.meanwhile(s)
			orders.query(rest).gets(api.Error_UNAVAILABLE)
			feeds.Release()
			s.Run(time.Second)
			orders.query(rest).gets(c.want)
		})
	}
}
