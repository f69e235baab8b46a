package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// tiedGroup has demoted the last of some voters, and sealed that at entry 1.
func tiedGroup(voters string) *wire.Group {
	return &wire.Group{Voters: members(voters), Demoted: replica(voters[2:]), TieBreaks: true, Index: 1}
}

func TestWhenAVoterMayUseATieBreak(t *testing.T) {
	logs := func(r *rig, member string, promotes bool) {
		r.fake.changes = []LoggedChange{{GroupChange: &wire.GroupChange{Member: members(member)[0]}, Promotes: promotes}}
	}
	for name, c := range map[string]struct {
		change         func(*rig)
		counts, speaks bool
	}{
		"it is the chosen one":              {func(*rig) {}, true, true},
		"the promotion is logged":           {func(r *rig) { logs(r, "c", true) }, true, false},
		"another change is logged":          {func(r *rig) { logs(r, "d", false) }, false, false},
		"another's promotion is logged":     {func(r *rig) { logs(r, "d", true) }, false, false},
		"the other voter is chosen":         {func(r *rig) { r.listing().TieBreak.Replica++ }, false, false},
		"another incarnation is chosen":     {func(r *rig) { r.listing().TieBreak.Incarnation++ }, false, false},
		"the group has changed":             {func(r *rig) { r.fake.applied.Group.Index++ }, false, false},
		"the demotion allows no tie-breaks": {func(r *rig) { r.fake.applied.Group.TieBreaks = false }, false, false},
		"the view is not saved":             {func(r *rig) { r.fake.saved = nil }, false, false},
		"it is recovering":                  {func(r *rig) { r.RecoverAgain() }, false, false},
	} {
		r := ofThree()
		r.fake.applied.Group = tiedGroup("abc")
		r.listing().TieBreak = &api.TieBreak{Replica: r.self, Incarnation: rigIncarnation, Group: 1}
		c.change(r)
		r.ReviewTieBreak()
		counts, speaks := len(r.VotersOf(r.fake.applied.Group)) == 3, r.answerTo(&wire.RejoinQuery{}, true).ForBothVoters
		if counts != c.counts || speaks != c.speaks {
			t.Errorf("if %s, it counts the demoted voter: %t, and answers for both: %t", name, counts, speaks)
		}
	}
}

// The third replica has helped to commit entries by a tie-break, and has yet to hear that it votes again.
func TestARecoveryFetchesWhatATieBreakMayHaveCommitted(t *testing.T) {
	promoted := &wire.Group{Voters: members("abc"), Unsealed: true, Index: 2}
	for name, c := range map[string]struct {
		secondHas *wire.Group
		lender    api.ReplicaID
	}{
		"the second knows of nothing":          {tiedGroup("abc"), 3},
		"the second has applied the promotion": {promoted, 3},
		"no tie-break was allowed":             {&wire.Group{Voters: members("abc"), Demoted: 3, Index: 2}, 0},
	} {
		r := ofThree()
		r.fake.applied.Group, r.meta.NormalIn = tiedGroup("abc"), 0
		r.RecoverAgain()
		r.answered(&wire.RejoinAnswer{
			From: 2, Vector: r.vector, Current: true, Group: c.secondHas, LastTerm: 1, LastIndex: 2,
		}, r.facts())
		r.answered(&wire.RejoinAnswer{
			From: 3, Vector: r.vector, Current: true, Group: tiedGroup("abc"), Unled: &wire.LogEnd{Term: 2, Index: 4},
		}, r.facts())
		if r.Lender() != c.lender {
			t.Errorf("if %s, it fetches from replica %d", name, r.Lender())
		}
	}
}
