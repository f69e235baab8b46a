package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Replica 3, whose disk has lived through incarnation 6, tells an empty replica of an incarnation of replica 2.
func TestWhichEmptyReplicasForgetTheirVectors(t *testing.T) {
	wentOnFrom := func(nonce uint64) []*wire.Restart {
		return []*wire.Restart{{Id: 9, Vector: []*wire.Incarnation{{Replica: 3, Number: 1, Nonce: nonce}}}}
	}
	informant := &wire.Lineage{Nonces: []uint64{6}}
	relay := &wire.Lineage{Trusted: true, Informant: &wire.Informant{Replica: 3, Lineage: informant}}
	intact := &wire.Lineage{Trusted: true, Restarts: wentOnFrom(7)}
	for name, c := range map[string]struct {
		teller, judge *wire.Lineage
		before        func(*rig)
		forgets       bool
	}{
		"the shard went on from another copy": {informant, intact, nil, true},
		"an empty one has been told so":       {informant, &wire.Lineage{Trusted: true, Told: wentOnFrom(7)}, nil, true},
		"it came by way of an empty one":      {relay, intact, nil, true},
		"the shard went on from that disk":    {informant, &wire.Lineage{Trusted: true, Restarts: wentOnFrom(6)}, nil, false},
		"the judge may be old itself":         {informant, &wire.Lineage{Restarts: wentOnFrom(7)}, nil, false},
		"the teller was current":              {&wire.Lineage{Trusted: true}, intact, nil, false},
		"its own disk is current":             {informant, intact, func(r *rig) { r.meta.NormalIn = rigIncarnation }, false},
		"it has entries":                      {informant, intact, func(r *rig) { r.logs(2, nil) }, false},
		"the catalog has lost a give-up of the judge": {informant, &wire.Lineage{Restarts: wentOnFrom(7)}, func(r *rig) {
			r.meta.PlanAtGiveUp = &api.Shard{Id: r.record.Shard, Version: 99, Members: []*api.Member{{Replica: 2}}}
			r.markGivenUp(2, 50)
		}, true},
		"an operator has given the judge up": {informant, intact, func(r *rig) {
			r.meta.PlanAtGiveUp = &api.Shard{Version: 99, Members: []*api.Member{{Replica: 2}}}
			r.markGivenUp(2, 99)
		}, false},
	} {
		r := ofThree()
		r.meta.NormalIn = 0
		r.recover(Start{})
		r.noteInformant(peer{replica: 3, lineage: c.teller}, []api.ReplicaID{2})
		if c.before != nil {
			c.before(r)
		}
		if forgets := judge(r.observe(peer{node: 2, replica: 2, lineage: c.judge})) == forgetVector; forgets != c.forgets {
			t.Errorf("if %s, it forgets: %t", name, forgets)
		}
	}
}

// Such a plan may be of a lost branch, in which the others were given up.
func TestAPlanFromBeyondTheViewIsDoubtedAndReported(t *testing.T) {
	r := ofThree()
	r.fake.standing = shard.Standing{Confirmed: true}
	r.recover(Start{})
	if r.planMayBeOld() {
		t.Fatal("it doubts a confirmed view")
	}
	r.meta.PlanAtGiveUp = &api.Shard{Id: r.record.Shard, Version: r.fake.view.Version + 1}
	if !r.planMayBeOld() || r.ReportWaiting().GetFollowedVersion() != r.meta.PlanAtGiveUp.Version {
		t.Errorf("it goes by that plan, or reports only %v", r.ReportWaiting())
	}
}

// An empty replica has passed this one's new incarnation on, and the shard has logged a restart that names it.
func TestAStaleReplicaStaysSoWhileItWaitsForItsView(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.meta.NormalIn = 0
	r.RecoverAgain()
	naming := func(id, nonce uint64) *wire.Lineage {
		return &wire.Lineage{Trusted: true, Restarts: []*wire.Restart{{Id: id, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: nonce}}}}}
	}
	if r.heedsSecond(naming(8, r.meta.Nonces[0]+1)) {
		t.Fatal("it heeds a shard that has gone on from another copy of its disk")
	}
	r.unsynced, r.fake.sent = 0, nil
	r.Tick(0)
	r.tellVector(3, 3)
	if heeds := r.heedsSecond(naming(9, r.meta.Nonces[0])); heeds || len(r.fake.sent) > 0 {
		t.Errorf("it passes for a part of the live history: %t, and has sent %v", heeds, r.fake.sent)
	}
}

// The machines are restored one by one, and this one's backup is the latest.
func TestAnAccusationEndsWhenTheAccuserHasBeenRestored(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.meta.NormalIn = 0
	r.RecoverAgain()
	r.heedsSecond(&wire.Lineage{Trusted: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: r.meta.Nonces[0] + 1}}}}})
	if accused := r.accuser != nil; !accused || !r.heedsSecond(&wire.Lineage{Nonces: []uint64{5}}) || r.accuser != nil {
		t.Errorf("it was accused: %t, and still goes by %v", accused, r.accuser)
	}
}

func TestAnAccusationEndsWhenTheAccuserIsDown(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.meta.NormalIn = 0
	r.RecoverAgain()
	r.heedsSecond(&wire.Lineage{Trusted: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: r.meta.Nonces[0] + 1}}}}})
	r.fake.down = 2
	if r.Tick(0); r.accuser != nil {
		t.Error("what may be the last copy will empty itself")
	}
}
