package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Replica 3, whose disk has lived through incarnation 6, tells an empty replica of an incarnation of replica 2.
func TestWhichEmptyReplicasForgetTheirVectors(t *testing.T) {
	wentOnFrom := func(nonce uint64) []*wire.Restart {
		return []*wire.Restart{{Id: 9, Vector: []*wire.Incarnation{{Replica: 3, Number: 1, Nonce: nonce}}}}
	}
	informant := &wire.Lineage{Nonces: []uint64{6}}
	relay := &wire.Lineage{Harmless: true, Informant: &wire.Informant{Replica: 3, Lineage: informant}}
	intact := &wire.Lineage{Harmless: true, Restarts: wentOnFrom(7)}
	for name, c := range map[string]struct {
		teller, judge *wire.Lineage
		before        func(*rig)
		forgets       bool
	}{
		"the shard went on from another copy": {informant, intact, nil, true},
		"an empty one has been told so":       {informant, &wire.Lineage{Harmless: true, Told: wentOnFrom(7)}, nil, true},
		"it came by way of an empty one":      {relay, intact, nil, true},
		"the shard went on from that disk":    {informant, &wire.Lineage{Harmless: true, Restarts: wentOnFrom(6)}, nil, false},
		"the judge may be old itself":         {informant, &wire.Lineage{Restarts: wentOnFrom(7)}, nil, false},
		"the teller was current":              {&wire.Lineage{Harmless: true}, intact, nil, false},
		"its own disk is current":             {informant, intact, func(r *rig) { r.meta.NormalIn = r.set.Incarnation }, false},
		"it has entries":                      {informant, intact, func(r *rig) { r.logs(2, nil) }, false},
		"the catalog has lost a word on the judge": {informant, &wire.Lineage{Restarts: wentOnFrom(7)}, func(r *rig) {
			r.meta.PlanAtGiveUp = &api.Shard{Id: r.shard, Version: 99, Members: []*api.Member{{Replica: 2}}}
			r.rejoin.GiveUp(2, 50)
		}, true},
		"an operator has given the judge up": {informant, intact, func(r *rig) {
			r.meta.PlanAtGiveUp = &api.Shard{Version: 99, Members: []*api.Member{{Replica: 2}}}
			r.rejoin.GiveUp(2, 99)
		}, false},
	} {
		r := foundedBy(t, 1, 2, 3)
		r.meta.NormalIn = 0
		r.rejoin.Recover(rejoin.Start{})
		r.noteInformant(3, c.teller, []api.ReplicaID{2})
		if c.before != nil {
			c.before(r)
		}
		if forgets := r.eitherIsMisinformed(2, 2, c.judge, nil); forgets != c.forgets {
			t.Errorf("if %s, it forgets: %t", name, forgets)
		}
	}
}

// Such a plan may be of a lost branch, in which the others were given up.
func TestAPlanFromBeyondTheViewIsDoubtedAndReported(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.set.standing = &shard.Standing{Confirmed: true}
	r.rejoin.Recover(rejoin.Start{})
	if r.planMayBeOld() {
		t.Fatal("it doubts a confirmed view")
	}
	r.meta.PlanAtGiveUp = &api.Shard{Id: r.shard, Version: r.set.View().Version + 1}
	if !r.planMayBeOld() || r.reportWaiting().GetFollowedVersion() != r.meta.PlanAtGiveUp.Version {
		t.Errorf("it goes by that plan, or reports only %v", r.reportWaiting())
	}
}

// An empty replica has passed this one's new incarnation on, and the shard has logged a restart that names it.
func TestAStaleReplicaStaysSoWhileItWaitsForItsView(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.logs(2, nil)
	r.meta.NormalIn = 0
	r.recoverAgain()
	naming := func(id, nonce uint64) *wire.Lineage {
		return &wire.Lineage{Harmless: true, Restarts: []*wire.Restart{{Id: id, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.id, Number: 1, Nonce: nonce}}}}}
	}
	if r.sharesHistory(2, 2, naming(8, r.meta.Nonces[0]+1)) {
		t.Fatal("it heeds a shard that has gone on from another copy of its disk")
	}
	r.unsynced, r.node.sent = 0, nil
	r.tickRejoin(0)
	r.tellVector(3, 3)
	if heeds := r.sharesHistory(2, 2, naming(9, r.meta.Nonces[0])); heeds || len(r.node.sent) > 0 {
		t.Errorf("it passes for a part of the live history: %t, and has sent %v", heeds, r.node.sent)
	}
}
