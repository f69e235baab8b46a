package host

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestOnlyHistoriesCrossAFork(t *testing.T) {
	s := newSite(t)
	catalog := &api.Shard{Id: api.CatalogShard, Eras: []*api.Era{{Id: 5, After: 10, First: 100}}}
	s.control.SetView(s.View().Apply(&api.Delta{Since: 1, Version: 100, Shards: []*api.Shard{catalog}}))
	request := func(to api.ShardID, op *wire.CatalogRequest) *wire.Envelope {
		return &wire.Envelope{ToShard: to, Body: &wire.Envelope_Request{Request: &wire.Request{Op: &wire.Request_Catalog{Catalog: op}}}}
	}
	history := request(0, &wire.CatalogRequest{Op: &wire.CatalogRequest_History{History: &wire.History{}}})
	passes := func(from api.NodeID, era, version uint64) []*wire.Envelope {
		return s.filter(from, &wire.Frame{CatalogEra: era, Version: version, Envelopes: []*wire.Envelope{
			{ToShard: ownShard, Body: &wire.Envelope_CrashVector{CrashVector: &wire.CrashVector{}}},
			{Body: &wire.Envelope_Heartbeat{Heartbeat: &wire.PeerHeartbeat{}}},
			request(api.CatalogShard, &wire.CatalogRequest{Op: &wire.CatalogRequest_Heartbeat{Heartbeat: &wire.Heartbeat{}}}),
			history,
		}})
	}
	for name, c := range map[string]struct {
		era, version uint64
		want         int
	}{
		"the same era": {5, 200, 4}, "an earlier copy": {0, 10, 4}, "the lost branch": {0, 11, 1}, "another era": {6, 100, 1},
	} {
		if got := passes(2, c.era, c.version); len(got) != c.want || got[len(got)-1] != history {
			t.Errorf("of a frame from %s, %v pass", name, got)
		}
	}
	s.control.SetStanding(&shard.Standing{Heeded: map[api.NodeID]bool{2: true}})
	if len(passes(2, 5, 100)) != 4 || len(passes(3, 5, 100)) != 0 {
		t.Error("a node that is bound does not heed just those that have spoken")
	}
}

// asker is an agent that notes whom it is to ask.
type asker struct {
	idle
	met *[]api.NodeID
}

func (a asker) Met(node api.NodeID) { *a.met = append(*a.met, node) }

// The later view may give this node up, so that holds without certificates too.
func TestANodeWithoutACatalogAsksForALaterViewAtOnce(t *testing.T) {
	s := newSite(t)
	var met []api.NodeID
	s.cfg.View = s.cfg.View.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}})
	s.cfg.Agent = func(shard.AgentEnv) shard.Agent { return asker{met: &met} }
	s.restart()
	s.filter(2, &wire.Frame{Version: 2})
	s.filter(3, &wire.Frame{Version: 3})
	if s.settle(); len(met) != 1 || met[0] != 3 {
		t.Errorf("it asks nodes %v", met)
	}
}

// A frame that takes a detour is filtered like any other.
func TestADetourDoesNotGetRoundTheFilter(t *testing.T) {
	for era, wantAnswer := range map[uint64]bool{0: true, 6: false} {
		s := newSite(t)
		s.cfg.View = s.cfg.View.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 1}}})
		s.restart()
		s.sent = nil
		query := &wire.Envelope{ToShard: ownShard, FromShard: ownShard, Body: &wire.Envelope_RejoinQuery{RejoinQuery: &wire.RejoinQuery{From: 2, To: 1}}}
		detour := &wire.Detour{Path: []api.NodeID{2, 3, 1}, Frame: wire.Encode(&wire.Frame{CatalogEra: era, Version: 2, Envelopes: []*wire.Envelope{query}})}
		s.check(s.Receive(3, wire.Encode(&wire.Frame{Envelopes: []*wire.Envelope{{Body: &wire.Envelope_Detour{Detour: detour}}}})))
		s.settle()
		answered := false
		for _, e := range s.sent {
			answered = answered || e.GetRejoinAnswer() != nil
		}
		if answered != wantAnswer {
			t.Errorf("a question of era %d is answered: %v", era, answered)
		}
	}
}
