package replica

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The simulation's returning replica is mostly found stale first, and shelved for that.
func TestOnlyAReplicaThatWasGivenUpIsShelvedWhenItLeaves(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		r := foundedBy(t, 1, 2, 3)
		if r.logs(2, nil); givenUp {
			r.rejoin.GiveUp(func(m *api.Member) bool { return m.Replica == r.id })
		}
		if r.set.partWith(r.replica); r.meta.Shelved != givenUp {
			t.Errorf("it was given up: %t, and is shelved: %t", givenUp, r.meta.Shelved)
		}
	}
}

// The node deletes what a repair has set aside once no replica is damaged. One that ends so has not got its entries back.
func TestDamagedFilesAreKeptForAReplicaThatIsNeverMended(t *testing.T) {
	for name, end := range map[string]func(r *replica){
		"leaves its shard": func(r *replica) { r.set.partWith(r) },
		"is shelved":       func(r *replica) { r.set.shelf.add(r) },
		"is found stale":   func(r *replica) { actions{logFacts{r}}.Empty() },
	} {
		for _, damaged := range []bool{false, true} {
			r := foundedBy(t, 1, 2, 3)
			if damaged {
				r.meta.MarkDamaged(nil)
			}
			if end(r.replica); r.keptFiles != damaged {
				t.Errorf("a replica that %s is damaged: %t, and has the files kept: %t", name, damaged, r.keptFiles)
			}
		}
	}
	alone := foundedBy(t, 1)
	alone.set.AcceptLoss = true
	if alone.goOnAlone(); !alone.keptFiles {
		t.Error("a shard's only replica goes on with the operator's consent, and the files are not kept")
	}
}

// In a dispute the follower's state may be the only right one.
func TestNoStateIsDiscardedInADispute(t *testing.T) {
	for _, disputed := range []bool{false, true} {
		r := foundedBy(t, 1, 2, 3)
		r.beginTerm()
		r.node.full, r.term.majorityHasRoom = 3, true
		r.applied.Consistency = &api.Consistency{NoMajority: disputed}
		if r.term.considerDiscard(3, &wire.Discard{From: 3, Rows: 1}); r.term.follower(3).proving == disputed {
			t.Errorf("there is a dispute: %t, and the leader is about to let a state go: %t", disputed, disputed)
		}
	}
}

// The leader's answer names an entry that a majority has. A follower whose log reaches that may be of the majority.
func TestAFollowerDiscardsOnlyIfTheProofWasCommittedWithoutIt(t *testing.T) {
	for committed, discards := range map[uint64]bool{2: false, 3: true} {
		r := foundedBy(t, 1, 2, 3)
		r.logs(2, nil)
		r.log.SetHardState(2, 0, 2)
		r.startRaft()
		r.set.discards.roomAt = -time.Minute
		if r.set.discards.carryOut(r.replica, &wire.Discard{Run: r.set.Run, Committed: committed}); r.closed != discards {
			t.Errorf("its log ends at 2, and for a proof at %d it discards its state: %t", committed, r.closed)
		}
	}
}

// With real processes its peers may find it stale first, and then only a table's replica is kept.
func TestAReplicaThatOnlyALostBranchMadeIsShelvedWhateverItsKind(t *testing.T) {
	for _, kind := range []api.Shard_Kind{api.Shard_BASE, api.Shard_INDEX, api.Shard_CATALOG} {
		r := foundedBy(t, 1, 2, 3)
		r.meta.Kind, r.meta.BornVersion = kind, 5
		r.set.Follow(new(topology.View).Apply(&api.Delta{Version: 9, Shards: []*api.Shard{{Id: api.CatalogShard, Eras: []*api.Era{{Id: 1, After: 4, First: 8}}}}}))
		if !r.meta.Shelved {
			t.Errorf("a replica of kind %v is not shelved", kind)
		}
	}
}

// The replica was given up in a history that the cluster has left, and the live one still lists it.
func TestAShelvedReplicaIsKeptWhenItsIDIsListedAgain(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.logs(2, nil)
	s, space := r.set, r.meta.Space
	s.shelf.add(r.replica)
	plan := s.View().Shard(rigShard)
	s.create(plan, plan.Members[0], 1)
	if len(s.shelf.replicas) != 1 || s.Counters.Shelved.Load() != 1 || s.byShard[rigShard] == nil {
		t.Fatalf("%d replicas are shelved, and %d are open", len(s.shelf.replicas), len(s.replicas))
	}
	kept, meta := s.shelf.replicas[0].log, &wire.ReplicaMeta{}
	if wire.MustDecode(meta, kept.Meta()); kept.ID() == uint64(r.id) || kept.LastIndex() != 2 || meta.Space != space {
		t.Errorf("the shelved log has the id %d, ends at %d, and names the space %d", kept.ID(), kept.LastIndex(), meta.Space)
	}
}
