package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/trust"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// rig is replica 1 of a base shard, on a node that only notes what it sends. Each replica is on the node of its number.
// No time passes, and nothing is synced. It serves for rules that the simulation meets too seldom.
type rig struct {
	*replica
	node *loneNode
	// keptFiles says that the replica has asked for damaged files to be kept.
	keptFiles bool
}

const rigShard, rigIncarnation = 2, 7

// blank is a machine with no state.
type blank struct{ shard.Machine }

func (blank) Read(shard.Replica) shard.Reader { return holder{} }
func (blank) State() []byte                   { return nil }
func (blank) Begin(api.Term)                  {}

// noOwner lets a test run a lane's timers, and flushes nothing.
type noOwner struct{ sched.Owner }

func (noOwner) Flush() {}

type loneNode struct {
	shardrpc.Node
	view *topology.View
	sent []*wire.Envelope
	// full is a peer whose disk is.
	full api.NodeID
	down api.NodeID
	sick api.NodeID
}

func (n *loneNode) View() *topology.View                { return n.view }
func (n *loneNode) Send(_ api.NodeID, e *wire.Envelope) { n.sent = append(n.sent, e.CloneVT()) }

func (n *loneNode) Peer(node api.NodeID) (peer liveness.Peer) {
	if peer.Down, peer.Sick = node == n.down, node == n.sick; node == n.full {
		peer.Disk = api.Disk_FULL
	}
	return peer
}

func members(ids ...api.ReplicaID) (all []*api.Member) {
	for _, id := range ids {
		all = append(all, &api.Member{Replica: id, Node: api.NodeID(id), Incarnation: rigIncarnation})
	}
	return all
}

// newRig makes the replica, which is normal. It is empty unless it is among the founders.
func newRig(t *testing.T, plan *api.Shard) *rig {
	plan.Id, plan.Kind, plan.Version = rigShard, api.Shard_BASE, 1
	return rigOf(t, plan, plan.Members[0], 1)
}

// rigOf makes any member of any shard, on some node.
func rigOf(t *testing.T, plan *api.Shard, member *api.Member, node api.NodeID) *rig {
	return rigAt(t, 0, plan, member, node)
}

// rigAt is rigOf in a cluster of some data format. Format 0 has every feature.
func rigAt(t *testing.T, format uint32, plan *api.Shard, member *api.Member, node api.NodeID) *rig {
	store, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "log"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	g := &rig{node: &loneNode{view: new(topology.View).Apply(&api.Delta{Version: plan.Version, Format: format, Shards: []*api.Shard{plan}})}}
	lane := new(sched.Loop).NewLane(1, nil, noOwner{})
	lane.Clock = stoppedClock{}
	s := NewSet(Site{
		Node: g.node, Self: node, Run: rigIncarnation + 1, Start: trust.Verdict{Incarnation: rigIncarnation}, Lane: lane, Logs: store.NewWriter(), Engine: memkv.New(),
		Open: func(api.ShardID, api.Shard_Kind, kv.Space, []byte) shard.Machine { return blank{} },
		Log:  slog.New(slog.DiscardHandler), Counters: &Counters{}, Terms: &Terms{},
		KeepDamagedFiles: func() { g.keptFiles = true }, Fatal: func(err error) { t.Fatal(err) },
	})
	s.saved = g.node.view
	s.create(plan, member, plan.Version)
	g.replica = s.byShard[plan.Id]
	return g
}

func (stoppedClock) Wall() time.Time { return time.Time{} }

func foundedBy(t *testing.T, ids ...api.ReplicaID) *rig {
	return newRig(t, &api.Shard{Members: members(ids...), Founders: members(ids...)})
}

// logs adds an entry that is not known to be committed. It is empty unless it holds a change.
func (g *rig) logs(term uint64, change *wire.GroupChange) {
	e := &raftpb.Entry{Index: new(g.log.LastIndex() + 1), Term: &term}
	if change != nil {
		e.Type = raftpb.EntryConfChange.Enum()
		e.Data, _ = proto.Marshal(&raftpb.ConfChange{Context: wire.Encode(change)}) // It cannot fail.
	}
	g.log.Append([]*raftpb.Entry{e})
	g.log.SetHardState(term, 0, g.applied.Index)
	g.startRaft()
}

func change(kind membership.Change, id api.ReplicaID) *wire.GroupChange {
	return &wire.GroupChange{Kind: uint32(kind), Member: members(id)[0]}
}

// hears gives the replica a message of Raft, and ends the turn.
func (g *rig) hears(kind raftpb.MessageType, from api.ReplicaID, term api.Term) {
	last := g.lastEntry()
	g.receiveRaft(api.NodeID(from), &wire.RaftMessage{Type: uint32(kind), From: from, To: g.id, Term: term, LogTerm: last.Term, Index: last.Index})
	g.flush()
}
