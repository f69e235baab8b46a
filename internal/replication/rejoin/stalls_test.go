package rejoin

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (*fake) Flush()   {}
func (f *fake) Leave() { f.left = true }

// restoredRig makes a replica whose machine has rebooted, on the node of its number. The catalog has confirmed its plan.
func restoredRig(self api.ReplicaID, plan *api.Shard, group *wire.Group, last uint64, term api.Term) *rig {
	nodes := []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}, {Id: 5}}
	view := new(topology.View).Apply(&api.Delta{Version: plan.Version, Format: version.Format5, Nodes: nodes, Shards: []*api.Shard{plan}})
	f := &fake{
		view: view, saved: view, watched: true, draws: uint64(self), commit: last,
		applied: &wire.Applied{Index: last, Term: term, Group: group}, terms: slices.Repeat([]api.Term{term}, int(last)+1),
	}
	f.standing.Confirmed = true
	meta := &wire.ReplicaMeta{Shard: plan.Id, Kind: plan.Kind}
	m := New(Config{
		Self: self, NodeID: api.NodeID(self), Incarnation: rigIncarnation,
		Record: OpenRecord(f, meta), Node: f, Log: f, Do: f, Logger: slog.New(slog.DiscardHandler),
	})
	m.Start()
	m.SetUnlisted(!contains(plan.Members, self))
	return &rig{m, f, meta}
}

// converse lets some replicas ask each other for a time, and delivers their messages as their hosts would. Any other node has nothing.
func converse(length time.Duration, rigs ...*rig) {
	for now := time.Duration(0); now < length; now += askInterval {
		rigs = slices.DeleteFunc(slices.Clone(rigs), func(r *rig) bool { return r.fake.left })
		for _, r := range rigs {
			r.fake.now = now
			for ; len(r.fake.awaitingSync) > 0; r.fake.awaitingSync = r.fake.awaitingSync[1:] {
				r.fake.awaitingSync[0]()
			}
			r.HeedGiveUps()
			r.Tick(now)
			sent, nodes := r.fake.sent, r.fake.sentTo
			r.fake.sent, r.fake.sentTo = nil, nil
			for i, e := range sent {
				if to := slices.IndexFunc(rigs, func(to *rig) bool { return api.NodeID(to.self) == nodes[i] }); to >= 0 {
					rigs[to].receive(api.NodeID(r.self), e)
				} else if q := e.GetRejoinQuery(); q != nil {
					r.ReceiveAnswer(nodes[i], absentAnswer(q, false))
				}
			}
		}
	}
}

func (r *rig) receive(from api.NodeID, e *wire.Envelope) {
	switch q := e.GetRejoinQuery(); {
	case e.GetRejoinAnswer() != nil:
		r.ReceiveAnswer(from, e.GetRejoinAnswer())
	case e.GetCrashVector().GetTo() == r.self:
		r.ReceiveVector(from, e.GetCrashVector(), e.VectorHash)
	case q.GetTo() == r.self:
		r.ReceiveQuery(from, q)
	case q != nil:
		node := Absentee{Held: r.Machine, ViewVersion: r.fake.view.Version, MayHaveLost: func(api.ReplicaID) bool { return false }}
		if a, _ := node.Answer(from, q); a != nil {
			r.sendAnswer(from, a)
		}
	}
}

// This is the state in which restore 810282 ended (journal/bugs/bug-stalls-after-uneven-restores.md). Replicas 2 and 3 are old,
// and know that 5 was given up. That one has a later restart, and its view has dropped it before it ever saw the mark.
func TestOldReplicasDoNotWaitForALaterOneThatTheyHaveGivenUp(t *testing.T) {
	on := func(replica api.ReplicaID, node api.NodeID) *api.Member {
		return &api.Member{Replica: replica, Node: node}
	}
	awaitedWith := func(restarts ...*wire.Restart) []api.NodeID {
		founders := []*api.Member{on(1, 1), on(2, 2), on(3, 3)}
		plan := &api.Shard{
			Id: rigShard, Kind: api.Shard_INDEX, Version: 90, Founders: founders,
			Members: []*api.Member{on(2, 2), on(6, 3), on(7, 5)}, WrittenOff: []api.ReplicaID{1, 5},
			Removals: []*api.Removal{
				{Replica: 3, Node: 3, Version: 10}, {Replica: 1, Node: 1, Version: 20},
				{Replica: 5, Node: 5, Version: 50}, {Replica: 4, Node: 4, Version: 60},
			},
		}
		later := &wire.Group{
			Voters: []*api.Member{on(2, 2), on(4, 4), on(5, 5)}, Index: 43, PlacementVersion: 30,
			Former: []api.ReplicaID{3, 1}, Restarts: restarts,
		}
		rigs := []*rig{restoredRig(5, plan, later, 50, 5)}
		for _, m := range founders[1:] {
			old := restoredRig(m.Replica, plan, &wire.Group{Voters: founders, Index: 1}, 5, 2)
			old.markGivenUp(5, 40)
			rigs = append(rigs, old)
		}
		converse(time.Minute, rigs...)
		return rigs[1].ReportWaiting().GetWaitingFor()
	}
	if awaited := awaitedWith(); slices.Contains(awaited, 5) {
		t.Fatalf("even without the restart it waits for nodes %v", awaited)
	}
	restart := &wire.Restart{Id: 9, Index: 34, Term: 5, Vector: []*wire.Incarnation{{Replica: 2, Number: 1, Nonce: 8}, {Replica: 3, Number: 1, Nonce: 9}}}
	var waits error
	if awaited := awaitedWith(restart); slices.Equal(awaited, []api.NodeID{5}) {
		waits = fmt.Errorf("it waits for nodes %v, though all nodes run", awaited)
	}
	xfail.Known(t, "old replicas wait for a given-up one that has a later restart", waits)
}
