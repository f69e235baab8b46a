package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// One voter is away and demoted, and a learner has just been filled to replace it. Then the other two are lost.
func TestADemotedLastVoterGoesOnFromTheLearnerThatWasToReplaceIt(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 4)
	id, leader, followers := w.baseShardWith()
	away, holders := followers[0], w.holders(id)
	learner := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
	away.crash(false)
	filled := func() bool {
		_, group, _ := learner.process.stored(id)
		return group.GetIndex() > 0
	}
	if !w.wait(3*time.Minute, filled) {
		t.Fatal("no learner was filled")
	}
	leader.parted, followers[1].parted = id, id
	w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
	w.truths[id].forked = true
	away.boot()
	w.giveUpReplicas(id, func(m *machine) bool { return m != away && m != learner })
	w.await("a leader", func() bool {
		last := w.truths[id].leader()
		return last != nil && (last.machine == away || last.machine == learner)
	})
}
