package catalog

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var edits = flag.Int("edits", 3, "how many moves, give-ups and the like a shard goes through before a give-up is judged")

// replicaSet has a bit for each replica, whose node has the same number.
type replicaSet uint32

func (s replicaSet) has(id api.ReplicaID) bool { return s&(1<<id) != 0 }

// moment is a shard as the catalog has it, as its leader's view has it, and as its log has it.
type moment struct {
	plan, seen *api.Shard
	group      *wire.Group
	last       api.ReplicaID
	// edits is how many more the catalog may begin.
	edits  int
	how    string
	before *moment
}

// health is what a leader sees while some replicas are long absent, and the others have caught up.
type health struct{ down, givenUp replicaSet }

func (h health) CaughtUp(id api.ReplicaID) bool { return h.Alive(id) }
func (h health) Alive(id api.ReplicaID) bool    { return !(h.down | h.givenUp).has(id) }
func (h health) Absent(id api.ReplicaID) bool   { return !h.Alive(id) }
func (h health) GivenUp(id api.ReplicaID) bool  { return h.givenUp.has(id) }
func (health) WantsToLead(api.NodeID) bool      { return true }
func (health) Zone(api.NodeID) string           { return "" }

func setOf(members []*api.Member, in func(*api.Member) bool) (set replicaSet) {
	for _, m := range members {
		if in(m) {
			set |= 1 << m.Replica
		}
	}
	return set
}

// heard returns the replicas that the shard knows to be given up.
func (m *moment) heard() replicaSet { return setOf(m.seen.Members, (*api.Member).GetGivenUp) }

func (m *moment) counted() []*api.Member {
	return slices.DeleteFunc(slices.Clone(m.group.Voting()), func(v *api.Member) bool { return m.heard().has(v.Replica) })
}

// next returns what may follow: a step of the real rules of membership, the news of one, or any edit that placement or an operator may make.
func (m *moment) next() (all []*moment) {
	then := func(how string) *moment {
		n := *m
		n.how, n.before = how, m
		all = append(all, &n)
		return &n
	}
	edit := func(cost int, how string, id api.ReplicaID) *moment {
		n := then(fmt.Sprint(how, " ", id))
		n.plan, n.edits = m.plan.CloneVT(), m.edits-cost
		n.plan.Version++
		return n
	}
	join := func(n *moment) {
		n.last++
		n.plan.Members, n.plan.Joining = append(n.plan.Members, &api.Member{Replica: n.last, Node: api.NodeID(n.last)}), append(n.plan.Joining, n.last)
	}
	if m.seen != m.plan {
		then("the view arrives").seen = m.plan
	}
	facts, taken := membership.Facts{Group: m.group, Plan: m.seen}, map[[2]uint32]bool{}
	for down := replicaSet(0); down < 2<<m.last && len(m.counted()) > 0; down += 2 {
		if bits.OnesCount32(uint32(down)) > 2 {
			continue
		}
		facts.Health = health{down, m.heard()}
		if c := facts.Next(); c != nil && !taken[[2]uint32{c.Kind, uint32(c.Member.GetReplica())}] {
			taken[[2]uint32{c.Kind, uint32(c.Member.GetReplica())}] = true
			then(fmt.Sprint("the shard logs ", c)).group = membership.After(m.group, c, 1)
		}
	}
	if removed, _ := facts.Progress(); !m.group.Unsealed {
		for _, id := range removed {
			if x := membership.Find(m.plan.Members, id); x != nil {
				p := edit(0, "the catalog drops", id).plan
				if x.GivenUp {
					p.WrittenOff = append(p.WrittenOff, id)
				}
				p.Members = slices.DeleteFunc(p.Members, func(x *api.Member) bool { return x.Replica == id })
			}
		}
		for _, id := range facts.Joined() {
			if slices.Contains(m.plan.Joining, id) {
				endJoin(edit(0, "the catalog ends the join of", id).plan, id)
			}
		}
	}
	if m.edits == 0 {
		return all
	}
	wanted, leaving := m.plan.WantedReplicas(), bits.OnesCount32(uint32(setOf(m.plan.Members, (*api.Member).GetLeaving)))
	staying, joining := len(m.plan.Members)-leaving, len(m.plan.Joining) > 0
	edit(1, "an operator no longer wants", api.ReplicaID(wanted)).plan.Replicas = uint32(3 + 5 - wanted)
	if staying < wanted {
		join(edit(1, "placement adds", m.last+1))
	}
	for _, x := range m.plan.Members {
		switch {
		case x.GivenUp:
			continue
		case x.Leaving && len(m.plan.Members) <= wanted:
			recall(edit(1, "the catalog recalls", x.Replica).plan, x.Replica)
		case x.Leaving:
		case slices.Contains(m.plan.Joining, x.Replica), staying > wanted && !joining && leaving == 0:
			leave(edit(1, "the catalog does without", x.Replica).plan, x.Node)
		case staying < wanted || staying == wanted && !joining:
			n := edit(1, "placement moves", x.Replica)
			leave(n.plan, x.Node)
			join(n)
		}
		if left, _ := survivors(m.plan, &wire.Lost{Replicas: []api.ReplicaID{x.Replica}}); left > 0 {
			p := edit(1, "an operator gives up", x.Replica).plan
			membership.Find(p.Members, x.Replica).GivenUp = true
			leave(p, x.Node)
		}
	}
	return all
}

// key is the same for moments that differ only in which replica is which, or in versions that compare alike.
func (m *moment) key() string {
	var replicas []string
	for id := range m.last + 1 {
		var facts []byte
		for _, s := range []*api.Shard{m.plan, m.seen} {
			x := membership.Find(s.Members, id)
			facts = appendFlags(facts, x != nil, x.GetLeaving(), x.GetRecalled(), x.GetGivenUp(), slices.Contains(s.Joining, id))
		}
		g := m.group
		facts = appendFlags(facts, membership.Find(g.Voters, id) != nil, membership.Find(g.Learners, id) != nil, g.Demoted == id, g.Outgoing == id, g.Incoming == id)
		replicas = append(replicas, string(facts))
	}
	slices.Sort(replicas)
	return fmt.Sprint(m.edits, len(m.plan.WrittenOff) > 0, m.plan.Replicas, m.seen.Replicas, m.plan == m.seen, m.group.Unsealed, m.group.PlacementVersion == m.seen.Version, replicas)
}

func appendFlags(to []byte, flags ...bool) []byte {
	var b byte
	for _, f := range flags {
		if b <<= 1; f {
			b++
		}
	}
	return append(to, b)
}

// misjudged returns replicas whose loss is called safe, although they may alone have a write: one from before the earlier give-ups, or from after.
func (m *moment) misjudged() (lost []api.ReplicaID) {
	for subset := range 1 << len(m.plan.Members) {
		lost = nil
		gone := setOf(m.plan.Members, (*api.Member).GetGivenUp)
		for i, x := range m.plan.Members {
			if subset&(1<<i) != 0 {
				lost, gone = append(lost, x.Replica), gone|1<<x.Replica
			}
		}
		if m.group.IsMajority(m.group.Voting(), gone.has) || m.group.IsMajority(m.counted(), gone.has) {
			if _, safe := survivors(m.plan, &wire.Lost{Replicas: lost}); safe && lost != nil {
				return lost
			}
		}
	}
	return nil
}

func founded(replicas, wanted int) *api.Shard {
	s := &api.Shard{Version: 1, Replicas: uint32(wanted)}
	for i := 1; i <= replicas; i++ {
		s.Members = append(s.Members, &api.Member{Replica: api.ReplicaID(i), Node: api.NodeID(i)})
	}
	s.Founders = s.Members
	return s
}

// The catalog hears of no demotion, and of each step of a move late. This goes through every group that a shard can have beside its plan.
func TestAGiveUpThatIsCalledSafeLeavesOneOfEveryMajority(t *testing.T) {
	for _, c := range []struct{ founders, replicas, wanted int }{{1, 1, 3}, {1, 3, 3}, {2, 2, 3}, {3, 3, 3}, {3, 5, 5}, {5, 5, 5}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			s := founded(c.replicas, c.wanted)
			group := membership.Founding(s)
			s.Founders = s.Founders[:c.founders]
			queue, known := []*moment{{plan: s, seen: s, group: group, last: api.ReplicaID(c.replicas), edits: *edits}}, map[string]bool{}
			for ; len(queue) > 0; queue = queue[1:] {
				if lost := queue[0].misjudged(); lost != nil {
					var steps []string
					for m := queue[0]; m.before != nil; m = m.before {
						steps = slices.Insert(steps, 0, m.how)
					}
					t.Fatalf("to give up %v is called safe after:\n%s", lost, strings.Join(steps, "\n"))
				}
				for _, n := range queue[0].next() {
					if key := n.key(); !known[key] {
						known[key], queue = true, append(queue, n)
					}
				}
			}
			t.Logf("%d moments", len(known))
		})
	}
}

func TestOrdinaryGiveUpsAreCalledSafe(t *testing.T) {
	moving := func(s *api.Shard, from ...api.NodeID) *api.Shard {
		for _, node := range from {
			id := api.ReplicaID(len(s.Members) + 1)
			s.Members, s.Joining = append(s.Members, &api.Member{Replica: id, Node: api.NodeID(id)}), append(s.Joining, id)
			leave(s, node)
		}
		return s
	}
	repaired := func(s *api.Shard) *api.Shard {
		s.WrittenOff = []api.ReplicaID{9}
		return s
	}
	for name, c := range map[string]struct {
		shard *api.Shard
		lost  []api.NodeID
	}{
		"one of two that were never more":     {founded(2, 3), []api.NodeID{1}},
		"one of three":                        {repaired(founded(3, 3)), []api.NodeID{1}},
		"one of three that is being replaced": {repaired(moving(founded(3, 3), 1)), []api.NodeID{1}},
		"one of three while another moves":    {moving(founded(3, 3), 2), []api.NodeID{1}},
		"one of the four that are left":       {repaired(founded(4, 5)), []api.NodeID{1}},
		"two of five":                         {repaired(founded(5, 5)), []api.NodeID{1, 2}},
		"two of five, one being replaced":     {repaired(moving(founded(5, 5), 1)), []api.NodeID{1, 2}},
		"two of five, both being replaced":    {repaired(moving(founded(5, 5), 1, 2)), []api.NodeID{1, 2}},
	} {
		if _, safe := survivors(c.shard, &wire.Lost{Nodes: c.lost}); !safe {
			t.Errorf("to give up %s is said to risk writes", name)
		}
	}
}

// Of five, n5 was demoted and n4 given up. So n1 and n2 were a majority.
func TestGivingUpHalfOfFourReplicasIsARiskAndRebuildsTheIndex(t *testing.T) {
	w := newWorld(t, 5)
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Replicas: 5}}}))
	w.do(w.createTable("orders", 1))
	w.do(w.createIndex(true))
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: "orders", Replicas: 5}}}))
	w.until("five replicas", func() bool {
		return every(w.view().Shards(), func(s *api.Shard) bool { return len(s.Members) == s.WantedReplicas() && len(s.Joining) == 0 })
	})
	giveUp := func(nodes ...api.NodeID) (risks []*api.Risk) {
		for _, node := range nodes {
			w.nodes[node-1].stop()
		}
		risks = Risks(w.view(), &wire.Lost{Nodes: nodes})
		w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: nodes}}})
		return slices.DeleteFunc(risks, func(r *api.Risk) bool { return r.Table == "" })
	}
	if risks := giveUp(4); len(risks) > 0 || w.orders().Indexes[0].Incomplete {
		t.Fatalf("one of five risks %v", risks)
	}
	w.until("n4 to be dropped", func() bool { return w.view().CountOn(4) == 0 })
	if risks := giveUp(1, 2); len(risks) != 2 || !w.orders().Indexes[0].Incomplete {
		t.Errorf("two of four risk %v, and the index is %v", risks, w.orders().Indexes[0])
	}
}

// n1 has its latest disk, n2 an old one, and n3 is lost. The first two do not answer each other before the catalog is up.
func TestStatusAdvisesGivingUpARunningNodeOnlyWhenNothingElseIsAwaited(t *testing.T) {
	w := worldWithOrders(t, 3)
	type nodes = []api.NodeID
	for name, c := range map[string]struct {
		catalogUp      bool
		catalog, table nodes
		damaged        api.ReplicaID
		want           string
	}{
		"the table waits for all":                    {catalog: nodes{3}, table: nodes{1, 2, 3}, want: "n3"},
		"the table waits for those that run":         {catalog: nodes{3}, table: nodes{1, 2}, want: "n3"},
		"the catalog waits for all":                  {catalog: nodes{1, 2, 3}, want: "n3"},
		"only the table still waits for all":         {catalogUp: true, table: nodes{1, 2, 3}, want: "n3"},
		"n2 has a damaged replica":                   {catalog: nodes{3}, table: nodes{1, 2, 3}, damaged: 5, want: "n2 n3"},
		"the table waits for a running node":         {catalogUp: true, table: nodes{2}, want: "stop"},
		"only the catalog knows that n3 is given up": {catalog: nodes{2}, table: nodes{1, 3}, want: "stop"},
	} {
		waiting := func(damaged api.ReplicaID) Heard {
			return Heard{Reports: []*wire.Report{{Shard: api.CatalogShard, WaitingFor: c.catalog}, {Shard: w.orders().Ranges[0].Shard, WaitingFor: c.table, WaitingDamaged: damaged}}}
		}
		var advised []string
		for _, p := range Status(w.view(), c.catalogUp, map[api.NodeID]Heard{1: waiting(0), 2: waiting(c.damaged)}).Problems {
			if _, command, found := strings.Cut(p, "ledgerline give-up "); found {
				names, _, _ := strings.Cut(command, " --")
				advised = append(advised, names)
			}
			if strings.Contains(p, " stop ") {
				advised = append(advised, "stop")
			}
		}
		if got := strings.Join(advised, ", "); got != c.want {
			t.Errorf("%s: the advice is %q", name, got)
		}
	}
}

// After a power cut n3 and n4 stay dark, and are given up one after the other. The catalog is down, so no view shows the first.
func TestTheRisksOfAGiveUpCountAnEarlierOneThatIsNotRecorded(t *testing.T) {
	catalog, table := founded(3, 3), founded(5, 3)
	catalog.Id, table.Id, table.Members = api.CatalogShard, 2, table.Members[2:]
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{catalog, table}})
	for name, c := range map[string]struct {
		reports []*wire.Report
		risks   int
	}{
		"is down":                   {nil, 1},
		"has yet to record it":      {[]*wire.Report{{Shard: api.CatalogShard, Term: 1, GivenUp: []api.ReplicaID{3}}}, 1},
		"knows that there was none": {[]*wire.Report{{Shard: api.CatalogShard, Term: 1}}, 0},
	} {
		lost := WithUnrecorded(view, &wire.Lost{Nodes: []api.NodeID{4}}, map[api.NodeID]Heard{1: {Reports: c.reports}, 2: {}})
		if risks := Risks(view, lost); len(risks) != c.risks {
			t.Errorf("the catalog %s, and the risks are %v", name, risks)
		}
	}
}

func TestADamagedReplicaIsLeftButVouchesForNoWrite(t *testing.T) {
	for name, c := range map[string]struct {
		replicas int
		kind     api.Shard_Kind
		lost     api.NodeID
		damaged  []api.ReplicaID
		risks    int
	}{
		"one of three":                 {3, api.Shard_BASE, 3, []api.ReplicaID{1}, 1},
		"both that are left":           {3, api.Shard_BASE, 3, []api.ReplicaID{1, 2}, 1},
		"one of five":                  {5, api.Shard_BASE, 3, []api.ReplicaID{1}, 0},
		"the lost node has no replica": {3, api.Shard_BASE, 4, []api.ReplicaID{1, 2}, 0},
		"an index is not rebuilt":      {3, api.Shard_INDEX, 3, []api.ReplicaID{1}, 0},
	} {
		s := founded(c.replicas, c.replicas)
		s.Id, s.Kind = 2, c.kind
		view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{s}})
		risks := Risks(view, &wire.Lost{Nodes: []api.NodeID{c.lost}}, c.damaged...)
		if len(risks) != c.risks || c.risks > 0 && len(risks[0].NoneLeft) > 0 {
			t.Errorf("%s: the risks are %v", name, risks)
		}
	}
}

// Both commands took their view before either was recorded, so the later learns of the earlier only from the catalog's reply.
func TestOfTwoGiveUpsAtOnceTheLaterHearsOfTheEarlier(t *testing.T) {
	w := worldWithOrders(t, 3)
	view, risks := w.view(), map[api.NodeID][]*api.Risk{}
	var replies []**wire.Reply
	for _, node := range []api.NodeID{2, 3} {
		replies = append(replies, w.send(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{node}}}}))
	}
	for i, node := range []api.NodeID{2, 3} {
		w.until("a reply", func() bool { return *replies[i] != nil })
		risks[node] = Risks(view, &wire.Lost{Nodes: []api.NodeID{node}, Replicas: (*replies[i]).GetCatalog().GetGivenUp()})
	}
	if !slices.ContainsFunc(slices.Concat(risks[2], risks[3]), func(r *api.Risk) bool { return r.Table == "orders" }) || len(risks[2]) > 0 && len(risks[3]) > 0 {
		t.Errorf("the risks are %v", risks)
	}
}

// The node starts at any moment around the order. It must not both hear that all is well, and be given up.
func TestANodeThatReturnsAsItIsGivenUpIsNotConfirmedAndGivenUpToo(t *testing.T) {
	order := &wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{3}}}}
	for _, returnsFirst := range []bool{true, false} {
		w := worldWithOrders(t, 3)
		w.machine.options.GiveUpSilence = api.GiveUpSilence(0)
		w.nodes[2].stop()
		if w.run(api.GiveUpWatch); returnsFirst {
			w.nodes[2].start(w.rng.Uint64())
			w.run(2 * shard.TickInterval)
			w.nodes[2].stop()
			w.run(time.Second)
			w.refused(w.ask(order).Error, api.Error_INVALID)
			continue
		}
		recorded := w.send(order)
		var reply *wire.Reply
		read := shard.NewRequest(&wire.Request{}, shard.Address{Node: 3}, w.now+time.Minute, func(r *wire.Reply) { reply = r })
		w.leader.(*leader).read(read, w.view().Read()) // Its barrier has ended just ahead of the give-up's commit.
		w.refused(reply.Error, api.Error_UNAVAILABLE)
		w.until("the give-up", func() bool { return *recorded != nil })
		w.must((*recorded).Error)
	}
}
