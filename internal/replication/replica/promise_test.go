package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/replication/lease"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// blank is a machine with no state.
type blank struct{ shard.Machine }

func (blank) Read(shard.Replica) shard.Reader { return holder{} }
func (blank) State() []byte                   { return nil }

// loneNode has a view, and nothing else.
type loneNode struct {
	shardrpc.Node
	view *topology.View
}

func (n loneNode) View() *topology.View        { return n.view }
func (loneNode) Peer(api.NodeID) liveness.Peer { return liveness.Peer{} }

// The node's last run may have made the replica too, promised for it, and been killed before its log was synced.
func TestANewReplicaKeepsStillUntilAPromiseOfItsNodesLastRunHasEnded(t *testing.T) {
	store, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "log"})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	const incarnation = 7
	members := []*api.Member{{Replica: 1, Node: 1, Incarnation: incarnation}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}
	listed := &api.Shard{Id: 2, Members: members, Founders: members}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{listed}})
	l := new(sched.Loop).NewLane(1, nil, nil)
	l.Clock = stoppedClock{}
	s := NewSet(Site{
		Node: loneNode{view: view}, Self: 1, Run: incarnation + 1, Incarnation: incarnation, Lane: l, Logs: store.NewWriter(), Engine: memkv.New(),
		Open: func(api.ShardID, api.Shard_Kind, kv.Space, []byte) shard.Machine { return blank{} },
		Log:  slog.New(slog.DiscardHandler), Counters: &Counters{}, Terms: &Terms{},
	})
	s.saved = view
	s.create(listed, members[0], view.Version)
	if r := s.byShard[listed.Id]; !r.normal() || r.stopPromising() != lease.PromiseTime {
		t.Errorf("it is normal: %t, and keeps still for %v", r.normal(), r.stopPromising())
	}
}
