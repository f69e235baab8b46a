package host

import (
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Node 2 leads, and node 3 checks a row there. It would take a resumed leader's old row if node 1 confirmed the term.
func TestALeaderThatMayHaveBeenResumedIsConfirmedToNoThirdNode(t *testing.T) {
	s := newSite(t)
	leader := rollback.New(rollback.Config{Incarnation: 2, Run: 2})
	exchange := func() {
		leader.Take(1, s.rollbacks.Append(nil, 2), s.now)
		s.check(s.Receive(2, wire.Encode(&wire.Frame{Stamps: leader.Append(nil, 1)})))
	}
	meetChallenge := func() {
		exchange()
		leader.MeetChallenges(slices.Values([]api.NodeID{}), s.now)
		exchange()
	}
	confirms := func(want bool, when string) {
		t.Helper()
		s.sent = nil
		s.hears(3, &wire.Envelope{Call: 9, Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: 2, To: 1}}})
		if got := slices.ContainsFunc(s.sent, func(e *wire.Envelope) bool { return e.GetReadIndex().GetAck() }); got != want {
			t.Errorf("%s, the term is confirmed: %v", when, got)
		}
	}
	s.now++
	confirms(false, "before the leader's first frame")
	meetChallenge()
	confirms(true, "once it has met the challenge")
	s.now += rollback.SilenceBeforeChallenge
	confirms(false, "after a silence")
	exchange()
	confirms(false, "after a frame that meets only the old challenge")
	meetChallenge()
	confirms(true, "once it has met the new challenge")
}

// A rolling restart goes on once no node is rejoining. The next stop needs this node in its majorities.
func TestANodeIsRejoiningUntilItsFirstChallengesAreMet(t *testing.T) {
	s := newSite(t)
	s.now++
	peers := map[api.NodeID]*rollback.Detector{}
	exchange := func() {
		for id, peer := range peers {
			peer.Take(1, s.rollbacks.Append(nil, id), s.now)
			peer.MeetChallenges(slices.Values([]api.NodeID{}), s.now)
			s.check(s.Receive(id, wire.Encode(&wire.Frame{Stamps: peer.Append(nil, 1)})))
		}
		s.control.meetChallenges()
	}
	for _, id := range []api.NodeID{2, 3} {
		if exchange(); s.control.Rejoining() == 0 {
			t.Errorf("it is not rejoining before it has heard node %d", id)
		}
		peers[id] = rollback.New(rollback.Config{Incarnation: uint64(id), Run: uint64(id)})
		peers[id].Watch([]api.NodeID{1})
		exchange()
	}
	if exchange(); s.control.Rejoining() != 0 {
		t.Error("it is still rejoining")
	}
}

// The catalog's nodes keep dialling such a founder, which is usually switched off.
func TestNoChallengeWaitsForAFounderThatHoldsNothing(t *testing.T) {
	s := newSite(t)
	catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1, Replica: 4}, {Node: 2, Replica: 5}}}
	s.control.SetView(s.View().Apply(&api.Delta{Version: 2, Shards: []*api.Shard{catalog}, Nodes: []*api.Node{{Id: 9, Founder: true}}}))
	if dialled, awaited := slices.Sorted(maps.Keys(maps.Collect(s.control.monitor.Peers))), slices.Sorted(s.control.partners); !slices.Contains(dialled, 9) || slices.Contains(awaited, 9) {
		t.Errorf("the node dials %v, and waits for %v", dialled, awaited)
	}
}

func TestANodeThatItsHypervisorHasResumedHearsAndSaysNothing(t *testing.T) {
	s, resumed, ended := newSite(t), false, false
	s.Host.cfg.Resumed, s.Host.cfg.RolledBack = func() bool { return resumed }, func(api.NodeID) { ended = true }
	for _, resumed = range []bool{false, true} {
		s.sent = nil
		s.hears(2, &wire.Envelope{Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: 2, To: 1}}})
		if s.settle(); (len(s.sent) == 0) != resumed || ended != resumed {
			t.Errorf("resumed: %v; it has sent %v, and has ended its run: %v", resumed, s.sent, ended)
		}
	}
}
