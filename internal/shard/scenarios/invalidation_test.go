package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// hiddenClose begins a scenario in which the close of Ann's order has committed, and nothing of it reaches the index.
func hiddenClose(t *testing.T) (s *scenario, orders build, closing *call, cut *shardtest.Hold) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders = twoOrders(t, openOrders())
	cut = s.Hold(of(s.home("ann"), func(step *shardtest.Step) bool {
		return (changes(step) || sent(intent)(step)) && of(orders.shard(), func(*shardtest.Step) bool { return true })(step)
	}))
	closing = s.closeOrder("ann").waits(moment)
	orders.list().shows("ann", "bob")
	return s, orders, closing, cut
}

// readsOfAnn are the calls that would show her close.
func (s *scenario) readsOfAnn() []*call {
	scan := &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{}}}
	query := &wire.Request{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: keyOf("ann")}}}
	return []*call{s.get("ann"), s.submit(s.home("ann"), scan), s.submit(s.home("ann"), query), s.write("ann", &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: keyOf("ann")})}
}

func TestNobodySeesACloseWhileAPageMayStillListItsOrder(t *testing.T) {
	for name, meanwhile := range map[string]func(*scenario){
		"at its own leader": func(*scenario) {},
		"at the next":       func(s *scenario) { s.home("ann").FailOver() },
	} {
		t.Run(name, func(t *testing.T) {
			s, orders, _, cut := hiddenClose(t)
			other := s.neighbours("ann", 1)[0]
			s.put(other, `"open":false`).succeedsAtOnce()
			meanwhile(s)
			s.get(other).succeedsAtOnce()
			reads := s.readsOfAnn()
			for _, read := range reads {
				read.waits(tick)
			}
			cut.Release()
			for _, read := range reads {
				read.succeedsAtOnce()
			}
			s.expect(orders.checks("bob") == 0, "a page met a mark")
		})
	}
}

func TestAHiddenCloseIsRevealedOnceTheLeaseHasRunOut(t *testing.T) {
	s, orders, closing, _ := hiddenClose(t)
	get := s.get("ann").waits(wire.SourceLeaseTime)
	get.succeeds()
	closing.succeeds()
	orders.list().shows("bob")
}

func TestANewIndexDoesNotShowAHiddenClose(t *testing.T) {
	s, _, _, cut := hiddenClose(t)
	all := s.startBuild(&api.IndexDefinition{Partition: []string{"open"}})
	s.Run(time.Second)
	s.expect(!all.covered(), "the scan has read the hidden change")
	cut.Release()
	all.finish()
}

func TestAWriteThatChangesTwoIndexShardsMarksFirst(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	byState := s.ready(&api.IndexDefinition{Partition: []string{"open"}})
	s.Hold(of(orders.shard(), sent(intent)))
	s.closeOrder("ann").waits(tick)
	byState.query(&api.QueryRequest{Match: doc(`"open":false`)}).shows()
}

// The model found this.
func TestADeposedLeaderDoesNotShowAHiddenCloseThatItsSuccessorLacks(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	late := s.Hold(changes)
	written := s.open(s.neighbours("ann", 1)[0], 0).token()
	page := orders.list(written).waits(moment)
	delayed := late.Steal()[1:] // Its fetch for the token.
	orders.shard().Elect()
	s.Run(2 * tick)

	s.Hold(changes)
	s.Hold(sent(intent))
	s.closeOrder("ann").waits(moment)
	takeAll(delayed)
	page.waits(tick)
	s.expect(len(orders.list().ids()) == 3, "the scenario needs a successor that still lists the order")
}

func TestANewLeaderDoesNotHideAnIdleShardsLastCloseAgain(t *testing.T) {
	s, _, closing, _ := hiddenClose(t)
	s.Run(wire.SourceLeaseTime)
	closing.succeeds()
	s.Run(2 * time.Second)
	s.home("ann").FailOver()
	s.get("ann").succeedsAtOnce()
}

func TestAShadowLetsACloseCommitFirstAndIsNotWarmUntilThatIsRevealed(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	for name, meanwhile := range map[string]func(*scenario){
		"at its own leader": func(*scenario) {},
		"at the next":       func(s *scenario) { s.home("ann").FailOver() },
	} {
		t.Run(name, func(t *testing.T) {
			s, orders := twoOrders(t, openOrders())
			shadow := s.define(openOrders())
			shadow.Replaces = orders.Build
			s.RunUntil(shadow.becomes(api.Index_BUILDING).covered)
			cut := s.Hold(of(s.home("ann"), of(orders.shard(), func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) })))
			s.closeOrder("ann").waits(moment)
			s.get("ann").waits(moment) // So it has committed.

			shadow.becomes(api.Index_READY)
			s.Run(2 * tick)
			meanwhile(s)
			warm := func() bool { return shadow.shard().Report().Index.Warm }
			s.Run(wire.SourceLeaseTime * 3 / 4)
			s.expect(!warm(), "the shadow could take over, and show the hidden close")
			cut.Release()
			s.RunUntil(warm)
		})
	}
}

func TestACloseTakesOnePushAndOneAcknowledgement(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	calls := s.Hold(sent(intent))
	s.closeOrder("ann").succeedsAtOnce()
	s.Run(time.Second)
	s.expect(calls.Count() == 0 && orders.checks("bob") == 0, "the close made a call, or left a mark")

	calls.Release()
	s.Hold(sent(acknowledgement))
	s.closeOrder("bob").waits(moment).succeedsWithoutItsPush()
}

func TestAPushThatFollowsALostOneLeavesAMark(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.Hold(sent(fetch))
	lost := s.Hold(sent(push))
	s.open(s.neighbours("ann", 1)[0], 3).succeeds()
	lost.Steal()
	s.closeOrder("ann").succeedsAtOnce()
	orders.list().shows("bob")
}

func TestAnAcknowledgementOfAnotherTimelineRevealsNothing(t *testing.T) {
	s, _, closing, cut := hiddenClose(t)
	pushed := cut.Await().Request.GetFeed()
	acknowledge := func(timeline uint64) {
		change := &wire.Position{Lsn: pushed.Through, Timeline: timeline}
		s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Invalidated{Invalidated: change}})
	}
	acknowledge(pushed.Leader + 2)
	closing.waits(moment)
	acknowledge(pushed.Leader)
	closing.succeedsAtOnce()
}

// The mark has the term of the leader that made the change. If it named another, that term would seem to have had two.
func TestAnInheritedInvalidationDoesNotMakeALateAnswerLookLikeARestore(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	source := s.home("ann")
	answers := s.Hold(of(source, answered(fetch)))
	answers.Await()
	late := answers.Steal()
	s.Hold(of(source, changes))
	marks := s.Hold(sent(intent))
	s.closeOrder("ann").waits(moment)
	source.FailOver()
	marks.Steal()
	s.RunUntil(func() bool { return orders.intents() > 0 })
	takeAll(late)
	s.Run(tick)
	s.expect(!orders.shard().Report().Index.Lost, "the index has asked for a rebuild")
}

// After a restore, an LSN that the index shard has seen may be that of another change.
func TestAnInvalidationOfAnotherTimelinePlacesItsMarkWhateverItsLSN(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s := begin(t)
	orders := s.ready(openOrders())
	seen := s.open("ann", 1).version()
	s.Run(time.Second)
	s.Hold(changes)
	marks := s.Hold(sent(intent))
	closing := s.closeOrder("ann")
	mark := marks.Await().Request.GetIntent()
	mark.Committed, mark.Timeline = seen, mark.Timeline+2
	marks.Release()
	closing.succeeds()
	s.expect(orders.intents() == 1, "the closed order has no mark")
}
