package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// failsWithin returns why a call has not succeeded after some time, or nil.
func (c *call) failsWithin(d time.Duration) error {
	switch c.Run(d); {
	case c.reply == nil:
		return errors.New("the call still waits")
	case c.reply.Error != nil:
		return c.reply.Error
	}
	return nil
}

func TestARecordCanBeReadWhileItsTransactionsHomeIsSilent(t *testing.T) {
	s := begin(t)
	s.put("bob", `"n":1`).succeeds()
	s.Hold(commits(s.home("ann")))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	s.Run(time.Second)
	xfail.Known(t, "an undecided transaction holds its records", s.get("bob").failsWithin(timeout))
}

func TestAMergeThatWaitsForOneParentTakesWritesToTheOthers(t *testing.T) {
	s := begin(t)
	silent := s.home("ann")
	r := s.mergeAll().catchesUp()
	s.Hold(of(silent, sent(pull)))
	s.Run(time.Second)
	r.cutsOver()
	s.Run(time.Second)
	xfail.Known(t, "a merge waits for one parent", s.put("bob", `"n":1`).failsWithin(timeout))
}

// The children hear the same whether or not the parent took a last write, so they serve in neither case.
func TestChildrenServeThoughTheirParentIsLostAtTheCutover(t *testing.T) {
	for name, lastWrite := range map[string]bool{"quiet": false, "after a last write": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.put("ann", `"n":1`).succeeds()
			parent := s.home("ann")
			r := s.split("ann").catchesUp()
			s.Hold(of(parent, sent(pull)))
			if s.Run(time.Second); lastWrite {
				s.put("ann", `"n":2`).succeeds()
			}
			r.cutsOver()
			parent.Crash()
			s.Run(time.Minute)
			xfail.Known(t, "a split that has lost its parent never serves", s.get("ann").failsWithin(timeout))
		})
	}
}

// The table's shards enforce an index until its own shards have logged that they answer no more lookups.
func TestDroppingAUniqueIndexThatIsDownLetsSignUpsGoOn(t *testing.T) {
	s, x := annSignedUp(t)
	x.shard().Crash()
	x.becomes(api.Index_RETIRING)
	s.Run(time.Minute)
	xfail.Known(t, "a unique index without its majority cannot be dropped", s.signUp("bob", "b@x").failsWithin(timeout))
}

// One child keeps the parent's last writes. The other is filled again, by a parent that has lost them.
func TestATokenOutlastsARestoreThatKeepsOnlyItsOwnChild(t *testing.T) {
	s := begin(t)
	x, parent := s.ready(openOrders()), s.home("ann")
	r := s.split("ann").catchesUp()
	restoreParent, restoreSibling := parent.BackUp(), s.Shard(r.Children[1-topology.Locate(r.Children, s.hash("ann"))].Shard).BackUp()
	kept := s.open("ann", 1).token()
	r.cutsOver().Run(time.Second)
	restoreParent()
	restoreSibling()
	s.Run(5 * time.Second)
	x = x.rebuild().finish()
	x.list().shows("ann")
	xfail.Known(t, "a restore across a split refuses the token of a kept write", x.list(kept).failsWithin(timeout))
}

// This is why that token is refused. A session whose earlier write went to the other child ends with the very same one.
func TestASessionsTokenDoesNotTellWhichChildHasItsWrites(t *testing.T) {
	s := begin(t)
	ids, r := s.neighbours("ann", 50), s.split("ann").catchesUp()
	childOf := func(id string) int { return topology.Locate(r.Children, s.hash(id)) }
	inSibling := ids[slices.IndexFunc(ids, func(id string) bool { return childOf(id) != childOf("ann") })]
	lost, kept := s.open(inSibling, 1).token(), s.open("ann", 1).token()
	var session token.Token
	for _, text := range []string{lost, kept} {
		written, err := token.Parse(text)
		s.expect(err == nil, "%v", err)
		session.Add(written)
	}
	s.expect(session.String() == kept, "the session's token differs from that of its last write, which could so be accepted")
}

func TestANewLeaderBoundsItsLagBesideASilentSource(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.home("ann").Crash()
	orders.shard().FailOver()
	var unknown error
	if orders.list().succeeds().reply.GetQuery().LagMs == nil {
		unknown = errors.New("the page has no lag")
	}
	xfail.Known(t, "a page's lag can be unknown", unknown)
}

// A unique rebuild waits for such a record, since it holds a value that another could claim.
func TestARecordThatAUniqueRebuildCannotIndexKeepsItsValue(t *testing.T) {
	s := begin(t)
	holder, email := strings.Repeat("h", 900), strings.Repeat("e", 3500)
	s.signUp(holder, email).succeeds()
	restore := s.home(holder).BackUp()
	s.delete(holder).succeeds()
	x := s.ready(unique("email"))
	restore()
	x.expectLost(true)
	x = x.rebuild()
	if s.Run(10 * time.Second); x.covered() {
		x.finish()
	}
	s.signUp("ann", email).gets(api.Error_INDEX_NOT_READY)
	xfail.Known(t, "a unique rebuild waits for an unindexable record that has a value", s.signUp("bob", "b@x").failsWithin(timeout))
}

// Only a cursor says when the page before was read.
func TestAWalkByAfterNoticesARowThatItsTokenMovesBehindIt(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{s.open("ann", 2).token(), s.open("bob", 3).token()}}).shows("ann")
	rest := orders.query(&api.QueryRequest{After: doc(`"id":"ann","merchant":1,"at":2`), Tokens: []string{s.open("bob", 1).token()}})
	var missed error
	if rest.code() != api.Error_NOT_CURRENT && !slices.Contains(rest.ids(), "bob") {
		missed = errors.New("neither page has the row")
	}
	xfail.Known(t, "a walk without a cursor misses a row that moves between its pages", missed)
}

// To go by the child that has kept more would accept this token.
func TestARestoreAcrossASplitRefusesTheTokenOfALostWrite(t *testing.T) {
	s := begin(t)
	x, parent, ids := s.ready(openOrders()), s.home("ann"), s.neighbours("ann", 50)
	r := s.split("ann").catchesUp()
	childOf := func(id string) int { return topology.Locate(r.Children, s.hash(id)) }
	inSibling := ids[slices.IndexFunc(ids, func(id string) bool { return childOf(id) != childOf("ann") })]
	restoreParent, restoreSibling := parent.BackUp(), s.Shard(r.Children[childOf(inSibling)].Shard).BackUp()
	lost := s.open(inSibling, 1).token()
	s.open("ann", 1).succeeds()
	r.cutsOver().Run(time.Second)
	restoreParent()
	restoreSibling()
	s.Run(5 * time.Second)
	x = x.rebuild().finish()
	x.list(lost).gets(api.Error_INVALID)
}

// This is why a parent whose seal waits for a transaction takes no writes meanwhile. Its children may be serving.
func TestARestoredParentTakesNoWriteWhileItsSealWaitsForATransaction(t *testing.T) {
	s := begin(t)
	parent, other := s.home("bob"), s.neighbours("bob", 2)[1]
	r := s.split("bob").catchesUp()
	undecided := s.Hold(commits(s.home("ann")))
	tx := s.transact("ann", 1, addOne("ann"), addOne("bob"))
	undecided.Await()
	restore := parent.BackUp()
	undecided.Release()
	tx.succeeds()
	r.cutsOver().Run(2 * time.Second)
	s.put(other, `"n":1`).succeeds()
	s.home("ann").Crash()
	restore()
	s.Run(5 * time.Second)
	s.submit(parent, &wire.Request{Op: &wire.Request_Write{Write: putOf(other, `"n":2`)}}).gets(api.Error_SHARD_GONE)
}

// A child gets one small pull through every two seconds, so even the parent's greatest slowdown leaves it behind.
func TestASplitEndsHoweverSlowItsChildrenAre(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.PullRows = 1 })
	ids := s.neighbours("ann", 800)
	child := s.split(ids[0]).catchesUp().Children[0].Shard
	held, taken, followed := s.Hold(sent(pull)), 0, 0
	lagAfterAMinute := func() int {
		for range 30 {
			for _, id := range ids {
				if s.put(id, `"n":%d`, taken).code() != ok {
					break
				}
				taken++
			}
			s.Run(2 * time.Second)
			pulls := held.Steal()
			for _, step := range pulls {
				if step.From == child {
					followed = int(step.Request.GetPull().From.Followed)
				}
			}
			held = s.Hold(sent(pull))
			takeAll(pulls)
		}
		return taken - followed
	}
	lag := lagAfterAMinute() // The parent has long been braking by then.
	followedBefore := followed
	var behind error
	if lost := lagAfterAMinute() - lag; lost > 0 && !s.Shard(child).Report().Base.CaughtUp {
		behind = fmt.Errorf("in its second minute the child has followed %d commits, and fallen %d further behind", followed-followedBefore, lost)
	}
	s.expect(followed > followedBefore, "the child stands still, instead of being slow")
	xfail.Known(t, "a split whose child is far slower than its parent never ends", behind)
}

func TestAParentTakesOtherWritesWhileItsSealWaitsForATransaction(t *testing.T) {
	s := begin(t)
	other := s.neighbours("bob", 2)[1]
	r := s.split("bob").catchesUp()
	undecided := s.Hold(commits(s.home("ann")))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	undecided.Await()
	s.put(other, `"n":1`).succeeds()
	r.cutsOver().Run(2 * time.Second)
	xfail.Known(t, "an undecided transaction holds all writes of a shard at its cutover", s.put(other, `"n":2`).failsWithin(timeout))
}

// A crowd on a spread value's pages shares them, or waits at the gate.
func TestACrowdOnASpreadValuesKeptTotalAsksItsBucketsSeldom(t *testing.T) {
	s := begin(t)
	s.openAllWorth(20, "2")
	orders := s.ready(withTotals(fourShards()))
	orders.spread(4).succeeds()
	s.Run(time.Second)
	asked := s.Hold(sent(func(r *wire.Request) bool { return r.GetBucket() != nil }))
	for range 2000 {
		orders.total()
	}
	var crowd error
	if s.Run(moment); asked.Count() > 3000 {
		crowd = fmt.Errorf("%d calls are under way", asked.Count())
	}
	xfail.Known(t, "the totals of a spread value are neither shared nor bounded", crowd)
}
