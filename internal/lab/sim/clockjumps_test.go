package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Every clock jumps ahead, while the catalog's machines restart in turn or the power fails. No record may expire,
// the feed must keep every write, and a backup's hold must last, until an operator accepts the time.
func TestAJumpOfAllClocksDeletesNothingUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+min(*schedules, 24); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSessions(plainWorld(t, seed))
			s.keepWriting()
			s.awaitWrites(s.table().Ranges...)
			s.stopped = true
			s.sleep(2 * s.timeout)
			steps := []func(){s.jumpAll, s.cutAllPower, s.restartCatalogInTurn, s.cutAllPower}[:1+seed%4]
			s.rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			for _, step := range steps {
				step()
				s.sleep(oneOf(s.schedule, 0, time.Second, 8*time.Second))
			}
			s.sleep(15 * time.Second)
			s.check()
			if !s.waitsForOperator() {
				s.fail("the status does not say that deleting waits")
			}
			accept := &api.AlterRequest_AcceptTimeMs{AcceptTimeMs: s.trueTime().Add(s.off.Abs()).UnixMilli()}
			s.operator.alter(&api.AlterRequest{Change: accept}, nil)
			s.await("the hold to lapse", func() bool { return len(s.table().Backups) == 0 })
			s.cutAllPower()
			s.sleep(15 * time.Second)
			if s.waitsForOperator() {
				s.fail("the accepted time has been forgotten")
			}
		})
	}
}

func (s *sessions) jumpAll() {
	for _, m := range s.shuffled() {
		m.jumpClockBy(s.off.Abs())
		s.sleep(oneOf(s.schedule, 0, 0, time.Second))
	}
}

func (s *sessions) cutAllPower() {
	s.await("all machines to run", func() bool { return len(s.processes()) == len(s.machines) })
	for _, m := range s.machines {
		m.keepDown(s.upTo(2*time.Second), true)
	}
}

func (s *sessions) restartCatalogInTurn() {
	for _, m := range s.holders(api.CatalogShard) {
		s.sleep(3 * time.Second)
		m.keepDown(s.upTo(2*time.Second), false)
	}
}
