package host

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestABusyFollowerOpensItsLinksToItsIndexesBeforeItWantsToLead(t *testing.T) {
	s, leaders := newSite(t), []api.NodeID{11, 12, 13}
	own, index := s.View().Shard(ownShard).CloneVT(), &api.Index{}
	own.Table = 1
	table := &api.Table{Id: 1, Indexes: []*api.Index{index}}
	delta := &api.Delta{Since: 1, Version: 2, Shards: []*api.Shard{own}, Tables: []*api.Table{table}}
	for _, node := range leaders {
		listed := &api.Shard{Id: api.ShardID(node), Kind: api.Shard_INDEX, Table: 1, PreferredLeader: node}
		delta.Shards, index.Ranges = append(delta.Shards, listed), append(index.Ranges, &api.Range{Shard: listed.Id})
	}
	delta.Nodes = []*api.Node{{Id: 1}}
	s.cfg.View = s.View().Apply(delta)
	s.restart()
	var probed []api.NodeID
	work := func(d time.Duration) (wantsToLead bool) {
		s.sent = nil
		for end := s.now + d; s.now < end; s.settle() {
			s.now += shard.TickInterval
			s.counters.Commands.Add(100)
		}
		for _, e := range s.sent {
			if path := e.GetDetour().GetPath(); len(path) == 2 && slices.Contains(leaders, path[1]) {
				probed = append(probed, path[1])
			} else if heartbeat := e.GetHeartbeat(); heartbeat != nil {
				wantsToLead = !heartbeat.Behind
			}
		}
		return wantsToLead
	}
	if work(2*time.Second) || !slices.Equal(probed, leaders) {
		t.Fatalf("it wants to lead already, or has probed %v", probed)
	}
	for _, node := range leaders {
		answer := &wire.Detour{Kind: wire.Detour_ANSWER, Path: []api.NodeID{node, 1}}
		s.hears(node, &wire.Envelope{Body: &wire.Envelope_Detour{Detour: answer}})
	}
	if !work(time.Second) {
		t.Error("it does not want to lead, though its links are open")
	}
}
