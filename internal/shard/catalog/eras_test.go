package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The last copy of the log is older than the key, which only the nodes' copies of the catalog have.
func TestNoIDIsGivenOutAgainAfterTheLogHasLostChanges(t *testing.T) {
	w := newWorld(t, 3)
	createKey := func(name string) {
		key := &api.APIKey{Name: name, Hash: auth.Hash(name), Grants: []*api.Grant{{Table: "orders", Right: api.Grant_READ}}}
		w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}))
	}
	old := wire.Encode(&wire.CatalogChange{Delta: w.view().Whole(), Last: w.machine.last})
	createKey("shop")
	w.do(w.createTable("orders", 2))
	w.rest()
	lost := w.view()

	w.space = memkv.New().Space(1)
	w.machine = Open(w.space, nil, Options{}).(*machine)
	w.machine.Apply(old)
	w.term = shard.FirstTermAfter(2)
	w.failOver()
	createKey("reports")
	w.do(w.createTable("users", 2))
	if keys := w.view().APIKeys(); len(keys) != 2 || keys[1].Id < keys[0].Id+skipped {
		t.Errorf("the keys are %v", keys)
	}
	if id := w.view().TableNamed("users").Id; id < w.orders().Id+skipped {
		t.Errorf("the new table has id %d, which the lost changes may have used", id)
	}
	before, after := w.orders().Id, w.view().TableNamed("users").Id
	for id, want := range map[api.TableID]bool{before: false, before + 1: true, after - 1: true, after: false} {
		if w.view().History().SkippedTable(id) != want {
			t.Errorf("between tables %d and %d, the era is wrong about %d", before, after, id)
		}
	}
	if whole := w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: &api.CatalogRequest{Since: w.view().Version, Era: 99}}}); whole.GetCatalog().Delta.Since != 0 {
		t.Error("a reader from another era is sent only the changes")
	}
	if !w.view().History().Has(0, lost.Version) {
		t.Error("the era does not go on from the nodes' copy")
	}
}

func TestStatusSaysWhenAGiveUpRisksNothing(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.rest()
	waiting := Heard{}
	for _, s := range w.view().Shards() {
		waiting.Reports = append(waiting.Reports, &wire.Report{Shard: s.Id, WaitingFor: []api.NodeID{3}})
	}
	safe := func(heard map[api.NodeID]Heard) bool {
		return slices.ContainsFunc(Status(w.view(), false, heard).Problems, func(p string) bool { return strings.Contains(p, "risks nothing") })
	}
	if !safe(map[api.NodeID]Heard{1: waiting, 2: waiting}) {
		t.Error("two of three are left, and the give-up is not said to be safe")
	}
	said := strings.Join(Status(w.view(), false, map[api.NodeID]Heard{1: waiting, 2: waiting}).Problems, " ")
	if _, command, _ := strings.Cut(said, "ledgerline give-up "); !strings.HasPrefix(command, "n3 --if-no-loss`") {
		t.Errorf("the first command is not the harmless one: %s", said)
	}
	damaged := waiting
	damaged.Damage = &api.Damage{Replicas: 1}
	if safe(map[api.NodeID]Heard{1: waiting, 2: damaged}) || safe(map[api.NodeID]Heard{1: waiting}) {
		t.Error("a give-up that may lose writes is said to be safe")
	}
}

// The catalog may not have heard yet that 4 has taken the place of 1, nor that any one is demoted.
func TestAGiveUpDuringAMoveRisksWhatEitherGroupHolds(t *testing.T) {
	for _, c := range []struct {
		joining []api.ReplicaID
		lost    []api.NodeID
		safe    bool
	}{
		{nil, []api.NodeID{2, 3}, false},
		{nil, []api.NodeID{2, 4}, false},
		{nil, []api.NodeID{1, 4}, false},
		{nil, []api.NodeID{1, 2}, false},
		{nil, []api.NodeID{1}, true},
		{nil, []api.NodeID{2}, true},
		{[]api.ReplicaID{4}, []api.NodeID{2, 4}, false},
		{[]api.ReplicaID{4}, []api.NodeID{1, 2}, false},
		{[]api.ReplicaID{4}, []api.NodeID{1, 4}, false},
		{[]api.ReplicaID{4}, []api.NodeID{2}, true},
	} {
		s := &api.Shard{Joining: c.joining}
		for i := range 4 {
			s.Members = append(s.Members, &api.Member{Replica: api.ReplicaID(i + 1), Node: api.NodeID(i + 1), Leaving: i == 0})
		}
		if _, safe := survivors(s, &wire.Lost{Nodes: c.lost}); safe != c.safe {
			t.Errorf("with %v joining, is it safe to give up %v? %v", c.joining, c.lost, safe)
		}
	}
}

func TestAShardIsFoundedWithALongAbsentNodeDemoted(t *testing.T) {
	w := newWorld(t, 3)
	w.nodes[2].stop()
	w.run(5 * time.Second)
	w.do(w.createTable("soon", 1))
	w.run(shard.DefaultAbsentAfter)
	w.do(w.createTable("late", 1))
	for name, demoted := range map[string]bool{"soon": false, "late": true} {
		s := w.view().Shard(w.view().TableNamed(name).Ranges[0].Shard)
		if (s.AbsentFounder == member(s, 3).Replica) != demoted {
			t.Errorf("table %s has the shard %v", name, s)
		}
	}
}

func TestAShardIsFoundedWithANodeDemotedThatTheTermHasNeverHeard(t *testing.T) {
	w := newWorld(t, 3)
	w.tamper = func(s *api.Shard, r *wire.Report) { // No shard tells of the node.
		if s.Id == api.CatalogShard {
			*r = wire.Report{Shard: s.Id}
		}
	}
	w.nodes[2].stop()
	w.run(shard.DefaultAbsentAfter)
	w.failOver()
	w.do(w.createTable("orders", 1))
	if s := w.view().Shard(w.view().TableNamed("orders").Ranges[0].Shard); s.AbsentFounder != member(s, 3).Replica {
		t.Errorf("the table has the shard %v", s)
	}
}

// The node's other shards keep its vote, as they do during a planned stop, or in the first seconds of any other.
func TestAShardIsFoundedWithAVoterThatItsOtherShardsStillCount(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		w := worldWithOrders(t, 3)
		w.tamper = func(_ *api.Shard, r *wire.Report) { r.Demoted = 0 }
		w.nodes[2].stop()
		if w.run(shard.DefaultAbsentAfter + time.Second); failsOver {
			w.failOver()
		}
		w.do(w.createTable("late", 1))
		if s := w.view().Shard(w.view().TableNamed("late").Ranges[0].Shard); s.AbsentFounder != 0 {
			t.Errorf("with a failover: %v, the table has the shard %v", failsOver, s)
		}
	}
}

// Its leader was lost before it could say so, and a give-up would otherwise take the shard for one that has no copy left.
func TestAJoinerThatVotesIsBelievedWithoutALeader(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.rest()
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Kind == api.Shard_BASE {
			*r = wire.Report{Shard: s.Id, Term: r.Term, HealthyReplicas: r.HealthyReplicas}
		}
	}
	w.join("n4")
	var moving *api.Shard
	w.until("a move", func() bool {
		for _, s := range w.view().Shards() {
			if s.Kind == api.Shard_BASE && len(s.Joining) > 0 {
				moving = s
			}
		}
		return moving != nil
	})
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == moving.Id {
			*r = wire.Report{Shard: s.Id}
		}
	}
	w.nodes[3].also = &wire.Report{Shard: moving.Id, Joined: moving.Joining}
	w.until("the join to end", func() bool { return len(w.view().Shard(moving.Id).Joining) == 0 })
}

func TestStatusDoesNotAdviseGivingUpBothOfTwoHistories(t *testing.T) {
	w := worldWithOrders(t, 3)
	waiting := func(nodes ...api.NodeID) Heard {
		return Heard{Reports: []*wire.Report{{Shard: w.orders().Ranges[0].Shard, WaitingFor: nodes, OtherHistory: nodes}}}
	}
	said := strings.Join(Status(w.view(), true, map[api.NodeID]Heard{1: waiting(3), 2: waiting(3), 3: waiting(1, 2)}).Problems, "\n")
	if strings.Contains(said, "ledgerline give-up") || !strings.Contains(said, "2 pairs (n1 - n3, n2 - n3) hold different histories") {
		t.Error(said)
	}
}

func TestStatusAdvisesNoGiveUpAcrossAFork(t *testing.T) {
	w := worldWithOrders(t, 3)
	waiting := func(rivals []string, nodes ...api.NodeID) Heard {
		return Heard{Reports: []*wire.Report{{Shard: w.orders().Ranges[0].Shard, WaitingFor: nodes}}, OtherHistories: &api.OtherHistories{Rivals: rivals}}
	}
	heard := map[api.NodeID]Heard{1: waiting([]string{"n2", "n3"}, 2, 3), 2: waiting([]string{"n1"}, 1), 3: waiting([]string{"n1"}, 1)}
	if said := strings.Join(Status(w.view(), false, heard).Problems, "\n"); strings.Contains(said, "ledgerline give-up") || !strings.Contains(said, "has forked") {
		t.Error(said)
	}
}

// The shard heard of a give-up from a view that no node had saved when the power failed.
func TestAGiveUpThatOnlyItsShardRemembersIsFinished(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.rest()
	s := w.view().Shard(w.orders().Ranges[0].Shard)
	lost := s.Members[slices.IndexFunc(s.Members, func(m *api.Member) bool { return m.Node != s.PreferredLeader })].Replica
	w.tamper = func(of *api.Shard, report *wire.Report) {
		if of.Id == s.Id {
			report.GivenUp = []api.ReplicaID{lost}
		}
	}
	w.until("the replica to be replaced", func() bool {
		return !slices.ContainsFunc(w.view().Shard(s.Id).Members, func(m *api.Member) bool { return m.Replica == lost })
	})
}

// Otherwise the give-up would stay disputed, and an old disk of that replica could contest it.
func TestAGiveUpOfAFormerMemberThatItsShardGoesOnByIsRecorded(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.rest()
	const former = 999
	id := w.orders().Ranges[0].Shard
	w.tamper = func(of *api.Shard, report *wire.Report) {
		if of.Id == id {
			report.GivenUp = []api.ReplicaID{former}
		}
	}
	w.until("the give-up to be recorded", func() bool { return slices.Contains(w.view().Shard(id).WrittenOff, former) })
}

func TestStatusSaysThatEveryReplicaOfAShardIsEmpty(t *testing.T) {
	w := worldWithOrders(t, 3)
	empty := Heard{Reports: []*wire.Report{{Shard: w.orders().Ranges[0].Shard, Empty: true}}}
	says := func(third Heard) bool {
		return strings.Contains(strings.Join(Status(w.view(), true, map[api.NodeID]Heard{1: empty, 2: empty, 3: third}).Problems, "\n"), "Every replica of shard")
	}
	if !says(empty) || says(Heard{}) {
		t.Error("it is said of the wrong shards")
	}
	s := w.view().Shard(w.orders().Ranges[0].Shard).CloneVT()
	member(s, 3).GivenUp = true
	view := w.view().Apply(&api.Delta{Since: w.view().Version, Version: w.view().Version + 1, Shards: []*api.Shard{s}})
	if !strings.Contains(strings.Join(Status(view, true, map[api.NodeID]Heard{1: empty, 2: empty}).Problems, "\n"), "Every replica of shard") {
		t.Error("it is not said beside a member that was given up")
	}
}

func TestThePlanNamesTheLastReplicaThatWasRemoved(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.rest()
	s := w.view().Shard(w.orders().Ranges[0].Shard)
	leaver := s.Members[0]
	w.tamper = func(of *api.Shard, report *wire.Report) {
		if of.Id == s.Id {
			report.RemovedBy = 7
		}
	}
	w.do(w.drain(w.view().Node(leaver.Node).Name))
	w.until("the note of the removal", func() bool {
		return slices.ContainsFunc(w.view().Shard(s.Id).Removals, (&api.Removal{Replica: leaver.Replica, Node: leaver.Node, Version: 7}).EqualVT)
	})
}

// The log is older than some eras, which only the nodes' copies have.
func TestNoTableGetsAnIDThatAnAdoptedEraHasPassedOver(t *testing.T) {
	w := newWorld(t, 3)
	old := wire.Encode(&wire.CatalogChange{Delta: w.view().Whole(), Last: w.machine.last})
	for era := range 3 {
		w.term = shard.FirstTermAfter(2) * api.Term(era+1)
		w.failOver()
		w.rest()
	}
	w.space = memkv.New().Space(1)
	w.machine = Open(w.space, nil, Options{}).(*machine)
	w.machine.Apply(old)
	w.failOver()
	w.do(w.createTable("orders", 2))
	if history := w.view().History(); len(history.Eras) < 4 || history.SkippedTable(w.orders().Id) {
		t.Errorf("the table has id %d, and the eras are %v", w.orders().Id, history.Eras)
	}
}

// rebooted is a term most of whose replicas have rebooted, and so may be on old disks.
type rebooted struct{ shard.Term }

func (rebooted) MayHaveForgotten([]*wire.Incarnation) bool { return true }

func (rebooted) CrashVector() []*wire.Incarnation {
	return []*wire.Incarnation{{Replica: 1, Number: 1}, {Replica: 2, Number: 1}}
}

func TestACatalogWhoseMajorityHasRebootedBeginsAnEra(t *testing.T) {
	w := newWorld(t, 3)
	w.rest()
	l, era := w.leader.(*leader), w.view().History().CatalogEra()
	l.term = rebooted{l.term}
	w.until("a new era", func() bool { return w.view().History().CatalogEra() != era })
}
