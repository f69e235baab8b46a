package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// These scenes cross splits and merges with power cuts, restores and give-ups. model/reshard_eras.pml has their rules.

// bothWays plays a scene with a choice made each way.
func bothWays(t *testing.T, play func(s *scenario, choice bool)) {
	t.Run("no", func(t *testing.T) { play(begin(t), false) })
	t.Run("yes", func(t *testing.T) { play(begin(t), true) })
}

func definitions(sh *shardtest.Shard) steps {
	return func(step *shardtest.Step) bool {
		var c wire.BaseCommand
		if commits(sh)(step) {
			wire.MustDecode(&c, step.Command)
		}
		return c.Define != nil
	}
}

// isForgotten plays a catalog that has lost the step's cutover.
func (r step) isForgotten() {
	back := &api.ReshardStep{Parents: r.Children, Children: r.Parents}
	r.Cutover, r.table.Ranges = 0, topology.CutOver(r.table.Ranges, back)
	r.Publish(r.table)
	r.Run(time.Second)
}

// The index has cut over before the power cut, and the children get their last rows after it.
func TestAPowerCutBehindTheSealCostsNoIndex(t *testing.T) {
	s := begin(t)
	x, parent := s.ready(openOrders()), s.home("ann")
	s.open("ann", 1).succeeds()
	r := s.split("ann").catchesUp()
	held := s.Hold(sent(pull))
	s.Run(time.Second)
	r.cutsOver().Run(time.Second)
	powerCut(parent)
	s.Run(time.Second)
	held.Release()
	x.list(s.open("ann", 2).token()).shows("ann")
	x.expectLost(false)
}

// The backup ends in a seal that the next leader abandoned. That leader's write is lost when the restore makes the
// seal good, and the parent can then begin no era.
func TestAChildBeginsTheEraThatFellDueBehindItsParentsSeal(t *testing.T) {
	s := begin(t)
	parent := s.home("ann")
	s.put("ann", `"n":1`).succeeds()
	r := s.split("ann").catchesUp()
	pulls, seals, before := s.Hold(sent(pull)), s.Hold(definitions(parent)), s.View()
	s.Run(time.Second)
	r.cutsOver()
	restore := parent.BackUpWith(seals.Await())
	seals.Steal()
	parent.View = before
	parent.FailOver()
	lost := s.submit(parent, writeOf(putOf("ann", `"n":2`))).version()
	parent.View = nil
	restore()
	pulls.Release()
	s.expect(s.put("ann", `"n":3`).version() > lost, "the child's versions do not pass that of the lost write")
}

func TestAChildThatLosesItsStartGivesOutNoVersionAgain(t *testing.T) {
	s := begin(t)
	r := s.split("ann").catchesUp()
	restore := s.Shard(r.Children[1].Shard).BackUp()
	r.cutsOver()
	lost := s.put("ann", `"n":1`).version()
	restore()
	s.expect(s.put("ann", `"n":2`).version() > lost, "a version is given out again")
}

// The parent begins an era after the restore, so the child now starts beyond the LSN of its own lost write.
func TestTheTokenOfAChildsLostWriteIsRefusedWhenItIsFilledAgain(t *testing.T) {
	s := begin(t)
	x, parent := s.ready(openOrders()), s.home("ann")
	r := s.split("ann").catchesUp()
	restores := []func(){parent.BackUp(), x.shard().BackUp()}
	for _, child := range r.Children {
		restores = append(restores, s.Shard(child.Shard).BackUp())
	}
	r.cutsOver()
	lost := s.open("ann", 1).token()
	r.isForgotten()
	for _, restore := range restores {
		restore()
	}
	s.Run(time.Second)
	r.completes()
	x.list(lost).gets(api.Error_INVALID)
	x.list(s.open("ann", 2).token()).shows("ann")
}

// The replicas that were given up may have been filled, and have taken writes.
func TestAGiveUpInTheMiddleOfAStepBeginsAnEraInTheChild(t *testing.T) {
	bothWays(t, func(s *scenario, ofParent bool) {
		last, parent := s.put("ann", `"n":1`).version(), s.home("ann")
		r := s.split("ann").catchesUp()
		held := s.Hold(sent(pull))
		s.Run(time.Second)
		r.cutsOver().Run(time.Second)
		if ofParent {
			parent.GiveUpOne()
		} else {
			s.home("ann").GiveUpOne()
		}
		held.Release()
		s.expect(s.put("ann", `"n":2`).version() > last+1<<32, "no era follows a give-up (of the parent: %v)", ofParent)
	})
}

func TestVersionsStayExactInJSONThroughManySplitsAndPowerCuts(t *testing.T) {
	s := begin(t)
	for range 30 {
		powerCut(s.home("ann"))
		s.split("ann").completes()
		powerCut(s.home("ann"))
		s.mergeAll().completes()
	}
	version := s.put("ann", `"n":1`).version()
	s.expect(version < 1<<53, "after 60 power cuts the version is %d", version)
}

// The restore brings back an email that the index takes for free, and the index hears nothing of it.
func TestAChildWithholdsWhatItsParentHadYetToReconcile(t *testing.T) {
	bothWays(t, func(s *scenario, merge bool) {
		s.ready(unique("email"))
		s.signUp("ann", "a@x").succeeds()
		restore := s.home("ann").BackUp()
		s.delete("ann").succeeds()
		s.Run(time.Second)
		s.Hold(changes)
		restore()
		s.Run(3 * time.Second)
		s.get("ann").gets(api.Error_UNAVAILABLE)

		if merge { // The child waits for the other parent, and might answer reads meanwhile.
			other, r := s.home("bob"), s.mergeAll().catchesUp()
			s.Hold(of(other, sent(pull)))
			s.Run(time.Second)
			r.cutsOver().Run(3 * time.Second)
			s.get("ann").waits(time.Second)
		} else {
			s.split("ann").catchesUp().cutsOver().Run(3 * time.Second)
			s.get("ann").gets(api.Error_UNAVAILABLE)
		}
	})
}

// The parent may not yet log its seal again, since the same definition ends a build whose lease may still run.
func TestAParentThatHasLostItsSealAnswersNoClient(t *testing.T) {
	s := begin(t)
	x, parent := s.ready(openOrders()), s.home("ann")
	s.open("ann", 1).succeeds()
	r := s.split("ann").catchesUp()
	restore := parent.BackUp()
	r.cutsOver()
	s.open("ann", 2).succeeds()
	x.becomes(api.Index_DROPPING)
	restore()
	s.submit(parent, &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Key: keyOf("ann")}}}).gets(api.Error_SHARD_GONE)
	s.submit(parent, writeOf(putOf("ann", `"n":3`))).gets(api.Error_SHARD_GONE)
}

func TestAChildAnswersNoClientWhileTheCatalogHasLostItsCutover(t *testing.T) {
	s := begin(t)
	r := s.split("ann").catchesUp().cutsOver()
	version, child := s.put("ann", `"n":1`).version(), s.home("ann")
	r.isForgotten()
	s.submit(child, writeOf(putOf("ann", `"n":2`))).gets(api.Error_SHARD_GONE)
	s.expect(!child.Report().Base.Sealed, "the child takes itself for a parent")
	r.cutsOver().Run(time.Second)
	s.expect(s.get("ann").succeeds().reply.GetGet().Version == version, "the child's write is lost")
	s.expect(s.put("ann", `"n":2`).version() > version+1<<32, "no era follows the second cutover")
}

// The index has cut over, and takes the parent's marks for late ones. So the children must not renew its leases.
func TestAChildGrantsNoLeaseWhileItsParentMayServe(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	parent, r := s.home("ann"), s.split("ann").catchesUp()
	restore := parent.BackUp()
	r.cutsOver().Run(time.Second)
	r.isForgotten()
	restore()
	s.Run(3 * time.Second)
	s.closeOrder("ann").succeeds()
	page := x.list()
	s.expect(page.code() != 0 || len(page.ids()) == 0, "a page has the closed order")
}

func TestASealOutlastsACatalogThatHasLostTheWholeStep(t *testing.T) {
	s := begin(t)
	r := s.split("ann").catchesUp().cutsOver()
	lost := s.put("ann", `"n":1`).version()
	r.isForgotten()
	r.ends()
	s.Run(time.Second)
	s.get("ann").gets(api.Error_SHARD_GONE)

	s.split("ann").cutsOver()
	s.expect(s.put("ann", `"n":2`).version() > lost, "new children give out the versions of the lost ones")
}

func TestASealedParentAnswersNothingAtAStandstill(t *testing.T) {
	bothWays(t, func(s *scenario, logged bool) {
		parent := s.home("ann")
		s.put("ann", `"n":1`).succeeds()
		r := s.split("ann").catchesUp()
		if logged {
			r.cutsOver().Run(time.Second)
		}
		parent.StandStillAfter()()
		if !logged {
			r.cutsOver()
		}
		read := s.submit(parent, &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Key: keyOf("ann")}}})
		code := read.code()
		s.expect(code == api.Error_SHARD_GONE || code == api.Error_NOT_LEADER, "a read at the parent gets %v", code)
	})
}
