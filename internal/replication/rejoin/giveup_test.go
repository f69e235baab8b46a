package rejoin

import (
	"math"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAGiveUpIsCarriedOutOnlyOnceAViewWithItIsSaved(t *testing.T) {
	for name, hear := range map[string]func(*rig, uint64){
		"its view": func(r *rig, _ uint64) { r.HeedGiveUps() },
		"a peer": func(r *rig, version uint64) {
			given := []*wire.Incarnation{{Replica: 3, Number: math.MaxUint64, Nonce: version}}
			r.ReceiveVector(2, &wire.CrashVector{From: 2, To: r.self, Vector: given, Lineage: &wire.Lineage{Trusted: true}}, 0)
		},
	} {
		r := ofThree()
		r.fake.saved = r.fake.view
		whole := r.fake.view.Whole().CloneVT()
		whole.Version++
		whole.Shards[0].Members[2].GivenUp = true
		r.fake.view = new(topology.View).Apply(whole)
		if hear(r, whole.Version); r.IsGivenUp(3) {
			t.Errorf("it takes the give-up from %s, and has not saved it", name)
		}
		r.fake.saved = r.fake.view
		if hear(r, whole.Version); !r.IsGivenUp(3) {
			t.Errorf("it never takes the give-up from %s", name)
		}
	}
}

func TestAStaleReplicaDoesNotGiveWayToOneThatItsUnsavedViewGivesUp(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.meta.NormalIn, r.fake.standing = 0, shard.Standing{Confirmed: true}
	r.RecoverAgain()
	whole := r.fake.view.Whole().CloneVT()
	whole.Version++
	whole.Shards[0].Members[1].GivenUp = true
	r.fake.view = new(topology.View).Apply(whole)
	r.heedsSecond(&wire.Lineage{Trusted: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: r.meta.Nonces[0] + 1}}}}})
	if r.accuser == nil {
		t.Error("it does not wait for the save")
	}
}

// A restore has left only a replica of the catalog that was once given up, and it has gone on without the others.
func TestALastCopyOfTheCatalogDoesNotWithdrawForAnOldGiveUp(t *testing.T) {
	r := ofThree()
	r.record.Shard = api.CatalogShard
	r.markGivenUp(2, 1)
	r.markGivenUp(3, 1)
	version := uint64(shard.FirstTermAfter(2)) + 1
	r.fake.view = new(topology.View).Apply(&api.Delta{Version: version, Shards: []*api.Shard{{Id: r.record.Shard, Members: members("d"), WrittenOff: []api.ReplicaID{1}, Version: version}}})
	r.RecoverAgain()
	r.Advance()
	r.State = resume(r.self, r.Vector()) // It has had its answers.
	if r.HeedGiveUps(); r.IsGivenUp(1) {
		t.Error("it withdraws, and leaves the catalog without a copy")
	}
}

// Two such replicas would elect a leader beside the live one.
func TestAReplicaWithdrawsAsSoonAsItHearsThatItIsGivenUp(t *testing.T) {
	later := func(r *rig, change func(*api.Shard)) {
		whole := r.fake.view.Whole().CloneVT()
		whole.Version++
		change(whole.Shards[0])
		r.fake.view = new(topology.View).Apply(whole)
		r.HeedGiveUps()
	}
	for name, hear := range map[string]func(*rig){
		"a mark": func(r *rig) { later(r, func(s *api.Shard) { s.Members[0].GivenUp = true }) },
		"the list": func(r *rig) {
			later(r, func(s *api.Shard) { s.Members, s.WrittenOff = s.Members[1:], []api.ReplicaID{1} })
		},
		"a peer": func(r *rig) {
			given := []*wire.Incarnation{{Replica: 1, Number: math.MaxUint64, Nonce: 9}}
			r.ReceiveVector(2, &wire.CrashVector{From: 2, To: r.self, Vector: given, Lineage: &wire.Lineage{Trusted: true}}, 0)
		},
	} {
		r := ofThree()
		if hear(r); r.InRaft() {
			t.Errorf("it has heard by %s, and goes on", name)
		}
	}
}

func TestAReplicaThatIsFoundStaleLeavesRaftWhileItWaitsForItsView(t *testing.T) {
	r := ofThree()
	r.logs(2, nil)
	r.fake.view = new(topology.View).Apply(&api.Delta{Version: 2, Shards: []*api.Shard{{Id: r.record.Shard, Members: members("bcd")}}})
	r.heedsSecond(&wire.Lineage{Trusted: true, Restarts: []*wire.Restart{{Id: 8, Term: 3, Index: 9, Vector: []*wire.Incarnation{{Replica: r.self, Number: 1, Nonce: 7}}}}})
	if r.accuser == nil || r.InRaft() {
		t.Errorf("it is accused by %v, and in Raft: %t", r.accuser, r.InRaft())
	}
}

// The view has version 1, and the log a give-up of version 2. To shelve a sound replica could cost a last copy.
func TestWhichReplicasAreTorn(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*rig)
		torn   bool
	}{
		"the log has seen a later view": {func(*rig) {}, true},
		"the view is the latest saved":  {func(r *rig) { r.lastSavedView = 1 }, false},
		"the disk is current":           {func(r *rig) { r.meta.NormalIn = rigIncarnation }, false},
		"the view has the give-up":      {func(r *rig) { r.fake.saved.Shard(r.record.Shard).Members[2].GivenUp = true }, false},
		"it is the catalog's":           {func(r *rig) { r.record.Shard = api.CatalogShard }, false},
		"it withdrew before the save": {func(r *rig) {
			r.lastSavedView = 1
			r.markGivenUp(r.self, 2)
		}, true},
	} {
		r := ofThree()
		r.meta.NormalIn, r.lastSavedView = 0, 2
		r.markGivenUp(3, 2)
		if c.change(r); r.isTorn(r.fake.saved) != c.torn {
			t.Errorf("if %s, it is torn: %t", name, !c.torn)
		}
	}
}
