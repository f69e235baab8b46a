package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// tiedGroup has demoted the last of some voters, and sealed that at entry 1.
func tiedGroup(voters string) *wire.Group {
	return &wire.Group{Voters: members(voters), Demoted: replica(voters[2:]), TieBreaks: true, Index: 1}
}

// Version 0.1.0 has logged the demotion. The voter has rebooted, and the other voter knows of no promotion.
func TestAVoterThatMayHaveForgottenATieBreakWaitsForTheDemotedOne(t *testing.T) {
	for name, c := range map[string]struct {
		granted            *api.TieBreak
		viewIsFresh, waits bool
	}{
		"the catalog shows one":           {&api.TieBreak{Replica: 1, Group: 1}, true, true},
		"its view may be too old to tell": {nil, false, true},
		"the catalog shows none":          {nil, true, false},
	} {
		r := ofThree()
		r.fake.applied.Group, r.meta.NormalIn, r.fake.down = tiedGroup("abc"), 0, 3
		r.listing().TieBreak = c.granted
		if c.viewIsFresh {
			r.fake.view = new(topology.View).Apply(&api.Delta{
				Version: 2, Shards: []*api.Shard{r.listing()}, Nodes: []*api.Node{{Id: 1, Incarnation: rigIncarnation}},
			})
		}
		r.RecoverAgain()
		r.answered(&wire.RejoinAnswer{
			From: 2, Vector: r.vector, Current: true, Group: tiedGroup("abc"), LastTerm: 1, LastIndex: 1,
		}, r.facts())
		if waits := len(r.unanswered(r.facts())) > 0; waits != c.waits {
			t.Errorf("if %s, it waits for the demoted voter: %t", name, waits)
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

// During an upgrade, a catalog of version 0.1.0 may still show a grant.
func TestADemotedVoterNeverCountsBesideAnother(t *testing.T) {
	r := ofThree()
	r.fake.applied.Group = tiedGroup("abc")
	r.listing().TieBreak = &api.TieBreak{Replica: r.self, Incarnation: rigIncarnation, Group: 1}
	if len(r.VotersOf(r.fake.applied.Group)) != 2 {
		t.Error("it counts the demoted voter")
	}
}
