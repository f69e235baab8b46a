package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// merging is a table of two shards that are being merged. The test says how far each shard has come.
type merging struct {
	*world
	first, second, child api.ShardID
	sealed, filled       map[api.ShardID]bool
	// logged, unless 0, is the version of the table that the parents have logged.
	logged   uint64
	caughtUp bool
	outrun   bool
}

func beginMerging(t *testing.T, nodes int) *merging {
	m := &merging{world: newWorld(t, nodes), sealed: map[api.ShardID]bool{}, filled: map[api.ShardID]bool{}}
	m.do(m.createTable("orders", 2))
	m.tamper = func(s *api.Shard, r *wire.Report) {
		switch {
		case r.Base == nil:
		case s.Child && !m.filled[s.Id]:
			r.Base = &wire.BaseReport{CaughtUp: m.caughtUp}
		case !s.Child:
			r.Base.Sealed, r.Base.DirtyLogFull = m.sealed[s.Id], m.outrun
			if m.logged != 0 {
				r.Base.TableVersion = m.logged
			}
		}
	}
	m.do(m.reshard("", 1))
	m.until("a step", func() bool { return m.step() != nil })
	m.first, m.second, m.child = m.step().Parents[0].Shard, m.step().Parents[1].Shard, m.step().Children[0].Shard
	return m
}

func (m *merging) step() *api.ReshardStep {
	if steps := m.orders().GetSteps(); len(steps) > 0 {
		return steps[0]
	}
	return nil
}

func (m *merging) cutsOver() {
	m.Helper()
	m.caughtUp = true
	m.until("the cutover", func() bool { return m.step().GetCutover() != 0 })
}

func (m *merging) giveUpWhole(id api.ShardID) (risk *api.Risk) {
	lost := &wire.Lost{}
	for _, member := range m.view().Shard(id).Members {
		lost.Replicas = append(lost.Replicas, member.Replica)
	}
	risk = Risks(m.view(), lost)[0]
	m.do(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}})
	return risk
}

func TestACatalogThatHasLostACutoverMakesItAgain(t *testing.T) {
	m := beginMerging(t, 3)
	m.sealed[m.first], m.sealed[m.second] = true, true
	m.until("the cutover", func() bool { return topology.Has(m.orders().Ranges, m.child) })
}

func TestACutoverListsItsParentsAsFormerShards(t *testing.T) {
	m := beginMerging(t, 3)
	if former := m.orders().FormerShards; len(former) > 0 {
		t.Errorf("before the cutover the former shards are %v", former)
	}
	m.cutsOver()
	if orders := m.orders(); !slices.Equal(orders.FormerShards, []api.ShardID{m.first, m.second}) || orders.FormerShardsFrom != 0 {
		t.Errorf("the table is %v", orders)
	}
}

// One parent has lost its seal, and may have taken writes since.
func TestAFilledChildIsReplacedIfItsParentServes(t *testing.T) {
	m := beginMerging(t, 3)
	m.filled[m.child] = true
	m.until("another child", func() bool { return m.view().Shard(m.child) == nil })
	if m.step().GetCutover() != 0 || !topology.Has(m.orders().Ranges, m.second) {
		t.Errorf("the catalog has cut over: %v", m.orders())
	}
	m.cutsOver()
}

func TestAStepIsCancelledOnlyOnceNoLostCutoverCanSealItsParents(t *testing.T) {
	m := beginMerging(t, 3)
	m.logged = m.orders().Version
	l := m.leader.(*leader)
	l.beginEra(l.ahead)
	m.outrun = true
	if m.run(10 * time.Second); m.view().Shard(m.child) == nil {
		t.Fatal("the child is removed, although its parents have logged nothing of this era")
	}
	m.logged = 0
	m.until("the child to go", func() bool { return m.view().Shard(m.child) == nil })
}

func TestAParentsLastCopiesAreGivenUpOnlyOnceItsChildIsFilled(t *testing.T) {
	m := beginMerging(t, 3)
	m.cutsOver()
	if risk := m.giveUpWhole(m.first); len(risk.NoneLeft) != 1 || topology.Abandoned(m.view().Shard(m.first)) {
		t.Fatalf("the only shard that has the records is given up, at the risk %v", risk)
	}
	m.filled[m.child] = true
	m.run(3 * time.Second)
	if risk := m.giveUpWhole(m.first); len(risk.NoneLeft) != 0 || !topology.Abandoned(m.view().Shard(m.first)) {
		t.Fatalf("a parent whose child has its records is not given up, at the risk %v", risk)
	}
}

func TestAStepThatFillsADiskIsCancelledAndWaitsForRoom(t *testing.T) {
	m := beginMerging(t, 3)
	m.nodes[2].disk = &api.Disk{State: api.Disk_FULL}
	m.until("the child to go", func() bool { return m.view().Shard(m.child) == nil })
	if m.run(time.Minute); m.step() != nil || m.orders().RestartedSteps != 1 {
		t.Fatalf("the step has begun again on a full disk: %v", m.orders())
	}
	m.hasProblem("have room for its new shards")
	m.nodes[2].disk = nil
	m.cutsOver()
}

func TestStatusNamesAShardThatWasRolledBackIntoAStepThatIsOver(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 1))
	w.tamper = func(_ *api.Shard, r *wire.Report) {
		if r.Base != nil {
			r.Base.Sealed = true
		}
	}
	w.run(3 * time.Second)
	w.hasProblem("the catalog has been rolled back to before that")
}

// The replica on the full disk is sent nothing, and the parents may be what fills that disk.
func TestAChildsReplicaOnAFullDiskDoesNotKeepItsParents(t *testing.T) {
	m := beginMerging(t, 3)
	m.cutsOver()
	m.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Child {
			r.Base.Filled = []api.ReplicaID{member(s, 1).Replica, member(s, 2).Replica}
		}
	}
	if m.run(10 * time.Second); m.step() == nil {
		t.Fatal("the parents have gone before a replica with room was filled")
	}
	m.nodes[2].disk = &api.Disk{State: api.Disk_FULL}
	m.until("the parents to go", func() bool { return m.step() == nil })
}

func TestATableThatHasLostOnlyAnInheritedParentCanBeCreatedAgain(t *testing.T) {
	m := beginMerging(t, 3)
	m.cutsOver()
	m.filled[m.child], m.logged = true, m.orders().Version
	m.run(3 * time.Second)
	m.giveUpWhole(m.first)
	m.giveUpWhole(m.second)
	m.do(m.dropTable("orders"))
	m.release()
	m.do(m.createTable("orders", 1))
}

func TestParentsStayUntilEveryIndexShardHasFollowedTheCutover(t *testing.T) {
	m := beginMerging(t, 3)
	baseShards, unfollowed := m.tamper, []api.ShardID{m.first}
	m.tamper = func(s *api.Shard, r *wire.Report) {
		if baseShards(s, r); r.Index != nil {
			r.Index.TableVersion, r.Index.FormerSources = m.orders().Version, unfollowed
		} else if m.filled[s.Id] {
			r.Base.Filled = []api.ReplicaID{member(s, 1).Replica, member(s, 2).Replica, member(s, 3).Replica}
		}
	}
	m.do(m.createIndex(false))
	m.settlesAt("READY")
	m.cutsOver()
	m.filled[m.child] = true
	if m.run(10 * time.Second); m.step() == nil {
		t.Fatal("the parents have gone before the index has their last changes")
	}
	unfollowed = nil
	m.until("the parents to go", func() bool { return m.step() == nil })
}

func TestAStepIsNotCutOverWhileAnIndexIsBeingBuilt(t *testing.T) {
	m := beginMerging(t, 3)
	baseShards, covered := m.tamper, false
	m.tamper = func(s *api.Shard, r *wire.Report) {
		if baseShards(s, r); r.Index != nil {
			r.Index.Covered = covered
		}
	}
	m.do(m.createIndex(false))
	m.settlesAt("BUILDING")
	m.caughtUp = true
	if m.run(10 * time.Second); m.step().GetCutover() != 0 {
		t.Fatal("the catalog has cut over during the build")
	}
	covered = true
	m.cutsOver()
}
