package replica

import (
	"math"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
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

// The machines are restored one by one, and this one's backup is the latest.
func TestAnAccusationEndsWhenTheAccuserHasBeenRestored(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.logs(2, nil)
	r.meta.NormalIn = 0
	r.recoverAgain()
	r.sharesHistory(2, 2, &wire.Lineage{Harmless: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.id, Number: 1, Nonce: r.meta.Nonces[0] + 1}}}}})
	if accused := r.accuser != nil; !accused || !r.sharesHistory(2, 2, &wire.Lineage{Nonces: []uint64{5}}) || r.accuser != nil {
		t.Errorf("it was accused: %t, and still goes by %v", accused, r.accuser)
	}
}

func TestAnAccusationEndsWhenTheAccuserIsDown(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.logs(2, nil)
	r.meta.NormalIn = 0
	r.recoverAgain()
	r.sharesHistory(2, 2, &wire.Lineage{Harmless: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.id, Number: 1, Nonce: r.meta.Nonces[0] + 1}}}}})
	r.node.down = 2
	if r.tickRejoin(0); r.accuser != nil {
		t.Error("what may be the last copy will empty itself")
	}
}

func TestAGiveUpIsCarriedOutOnlyOnceAViewWithItIsSaved(t *testing.T) {
	for name, hear := range map[string]func(*rig, uint64){
		"its view": func(r *rig, _ uint64) { r.set.HeedGiveUps() },
		"a peer": func(r *rig, version uint64) {
			word := []*wire.Incarnation{{Replica: 3, Number: math.MaxUint64, Nonce: version}}
			r.receiveVector(2, &wire.CrashVector{From: 2, To: r.id, Vector: word, Lineage: &wire.Lineage{Harmless: true}}, 0)
		},
	} {
		r := foundedBy(t, 1, 2, 3)
		r.set.saved = r.set.View()
		whole := r.set.View().Whole().CloneVT()
		whole.Version++
		whole.Shards[0].Members[2].GivenUp = true
		r.node.view = new(topology.View).Apply(whole)
		if hear(r, whole.Version); r.rejoin.IsGivenUp(3) {
			t.Errorf("it takes the word from %s, and has not saved it", name)
		}
		r.set.saved = r.set.View()
		if hear(r, whole.Version); !r.rejoin.IsGivenUp(3) {
			t.Errorf("it never takes the word from %s", name)
		}
	}
}

func TestAStaleReplicaDoesNotGiveWayToOneThatItsUnsavedViewGivesUp(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.logs(2, nil)
	r.meta.NormalIn, r.set.standing = 0, &shard.Standing{Confirmed: true}
	r.recoverAgain()
	whole := r.set.View().Whole().CloneVT()
	whole.Version++
	whole.Shards[0].Members[1].GivenUp = true
	r.node.view = new(topology.View).Apply(whole)
	r.sharesHistory(2, 2, &wire.Lineage{Harmless: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.id, Number: 1, Nonce: r.meta.Nonces[0] + 1}}}}})
	if r.accuser == nil {
		t.Error("it does not wait for the save")
	}
}

// A restore has left only a replica of the catalog that was once given up, and it has gone on without the others.
func TestALastCopyOfTheCatalogDoesNotWithdrawForAnOldGiveUp(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.shard = api.CatalogShard
	r.rejoin.GiveUp(2, 1)
	r.rejoin.GiveUp(3, 1)
	version := uint64(shard.FirstTermOfEra(2)) + 1
	r.node.view = new(topology.View).Apply(&api.Delta{Version: version, Shards: []*api.Shard{{Id: r.shard, Members: members(4), WrittenOff: []api.ReplicaID{1}, Version: version}}})
	r.recoverAgain()
	r.advanceRejoin()
	r.rejoin = rejoin.Resume(r.id, r.rejoin.Vector()) // It has had its answers.
	if r.set.HeedGiveUps(); r.rejoin.IsGivenUp(1) {
		t.Error("it withdraws, and leaves the catalog without a copy")
	}
}

// Two such replicas would elect a leader beside the live one.
func TestAReplicaWithdrawsAsSoonAsItHearsThatItIsGivenUp(t *testing.T) {
	later := func(r *rig, change func(*api.Shard)) {
		whole := r.set.View().Whole().CloneVT()
		whole.Version++
		change(whole.Shards[0])
		r.node.view = new(topology.View).Apply(whole)
		r.set.HeedGiveUps()
	}
	for name, hear := range map[string]func(*rig){
		"a mark": func(r *rig) { later(r, func(s *api.Shard) { s.Members[0].GivenUp = true }) },
		"the list": func(r *rig) {
			later(r, func(s *api.Shard) { s.Members, s.WrittenOff = s.Members[1:], []api.ReplicaID{1} })
		},
		"a peer": func(r *rig) {
			word := []*wire.Incarnation{{Replica: 1, Number: math.MaxUint64, Nonce: 9}}
			r.receiveVector(2, &wire.CrashVector{From: 2, To: r.id, Vector: word, Lineage: &wire.Lineage{Harmless: true}}, 0)
		},
	} {
		r := foundedBy(t, 1, 2, 3)
		if hear(r); r.rejoin.InRaft() {
			t.Errorf("it has heard by %s, and goes on", name)
		}
	}
}

func TestAReplicaThatIsFoundStaleLeavesRaftWhileItWaitsForItsView(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.logs(2, nil)
	r.node.view = new(topology.View).Apply(&api.Delta{Version: 2, Shards: []*api.Shard{{Id: r.shard, Members: members(2, 3, 4)}}})
	r.sharesHistory(2, 2, &wire.Lineage{Harmless: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.id, Number: 1, Nonce: 7}}}}})
	if r.accuser == nil || r.rejoin.InRaft() {
		t.Errorf("it is accused by %v, and in Raft: %t", r.accuser, r.rejoin.InRaft())
	}
}
