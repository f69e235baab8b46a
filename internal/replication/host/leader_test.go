package host

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	firstLed   = 10
	ledEntries = 8
	entryBytes = 60 << 10
)

// leading is a site that leads some shards in term 2. Node 3 lacks all their entries of term 1.
type leading struct {
	*site
	shards       []api.ShardID
	largestFrame int
	// term is that of the shard which it has last come to lead.
	term shard.Term
}

// idleLeader is a machine that can lead, and does nothing.
type idleLeader struct{ idle }

func (idleLeader) Begin(api.Term)                          {}
func (idleLeader) Apply([]byte) any                        { return nil }
func (l idleLeader) Lead(shard.Term) shard.Leader          { return l }
func (idleLeader) Prefetch(*shard.Request) func(kv.Reader) { return nil }
func (idleLeader) Report(*wire.Report)                     {}

// notedLeader lets a test use its term.
type notedLeader struct {
	idleLeader
	at *leading
}

func (n notedLeader) Lead(term shard.Term) shard.Leader {
	n.at.term = term
	return n
}

func replicaOf(id api.ShardID, node api.NodeID) api.ReplicaID {
	return api.ReplicaID(id)*10 + api.ReplicaID(node)
}

// newFollowing returns a site that is the preferred leader of some shards, and has yet to campaign.
func newFollowing(t *testing.T, shards api.ShardID) *leading {
	l, delta := &leading{site: newSite(t)}, &api.Delta{Version: 1}
	for id := api.ShardID(firstLed); id < firstLed+shards; id++ {
		members := []*api.Member{{Node: 1, Replica: replicaOf(id, 1), Incarnation: 1}, {Node: 2, Replica: replicaOf(id, 2)}, {Node: 3, Replica: replicaOf(id, 3)}}
		delta.Shards, l.shards = append(delta.Shards, &api.Shard{Id: id, PreferredLeader: 1, Members: members, Founders: members}), append(l.shards, id)
	}
	l.cfg.View, l.cfg.Network, l.cfg.Run, l.disk = new(topology.View).Apply(delta), l, 0, vfs.NewCrashableMem()
	l.cfg.Open = func(api.ShardID, api.Shard_Kind, kv.Space, []byte) shard.Machine { return notedLeader{at: l} }
	l.restart()
	return l
}

func newLeading(t *testing.T, shards api.ShardID) *leading {
	return newLeadingWith(t, shards, ledEntries, entryBytes)
}

func newLeadingWith(t *testing.T, shards api.ShardID, ledEntries, entryBytes int) *leading {
	l := newFollowing(t, shards)
	var entries []*wire.RaftEntry
	for range ledEntries {
		entries = append(entries, &wire.RaftEntry{Term: 1, Data: protowire.AppendBytes(nil, []byte("x"+string(make([]byte, entryBytes))))})
	}
	l.allHear(2, &wire.RaftMessage{Type: uint32(raftpb.MsgApp), Term: 1, LogTerm: 1, Index: 1, Entries: entries})
	l.pass(oldPromiseTime, 2, 3)
	l.allHear(2, &wire.RaftMessage{Type: uint32(raftpb.MsgTimeoutNow), Term: 1})
	l.allHear(2, &wire.RaftMessage{Type: uint32(raftpb.MsgVoteResp), Term: 2})
	if l.sent = nil; l.Stats().Elections != uint64(shards) {
		t.Fatalf("it leads %d shards", l.Stats().Elections)
	}
	return l
}

func (l *leading) Send(to api.NodeID, frame []byte, patience time.Duration) {
	if l.largestFrame = max(l.largestFrame, len(frame)); to == 3 {
		l.site.Send(to, append([]byte(nil), frame...), patience)
	}
}

func (l *leading) hear(from api.NodeID, id api.ShardID, m *wire.RaftMessage) {
	m.From, m.To = replicaOf(id, from), replicaOf(id, 1)
	e := &wire.Envelope{ToShard: id, FromShard: id, Body: &wire.Envelope_Raft{Raft: m}}
	l.check(l.Receive(from, appendEnvelope(nil, e, e.SizeVT())))
}

func (l *leading) allHear(from api.NodeID, m *wire.RaftMessage) {
	for _, id := range l.shards {
		l.hear(from, id, m)
	}
	l.settle()
}

// pass lets time go by, in which some nodes are heard to be alive.
func (l *leading) pass(d time.Duration, alive ...api.NodeID) {
	for end := l.now + d; l.now < end; l.now += shard.TickInterval {
		for _, node := range alive {
			e := &wire.Envelope{Body: &wire.Envelope_Heartbeat{Heartbeat: &wire.PeerHeartbeat{Run: 1, Hearing: true}}}
			l.check(l.Receive(node, appendEnvelope(nil, e, e.SizeVT())))
		}
		l.settle()
	}
}

// appends returns the messages with entries that node 3 has been sent since the last call, and their bytes.
func (l *leading) appends() (sent []*wire.Envelope, bytes int) {
	for _, e := range l.sent {
		if len(e.GetRaft().GetEntries()) > 0 {
			sent, bytes = append(sent, e), bytes+e.SizeVT()
		}
	}
	l.sent = nil
	return sent, bytes
}

func lacksAll() *wire.RaftMessage {
	return &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: 1 + ledEntries, Reject: true, RejectHint: 1, LogTerm: 1}
}

// A node whose disk hangs falls silent as a node, but its replicas answer Raft's heartbeats. They would keep whatever they are sent.
func TestAFollowerThatCountsAsDownIsSentNoEntries(t *testing.T) {
	l := newLeading(t, 1)
	l.allHear(3, lacksAll())
	answerHeartbeats := func(alive ...api.NodeID) (bytes int) {
		l.appends()
		for range 20 {
			l.allHear(3, &wire.RaftMessage{Type: uint32(raftpb.MsgHeartbeatResp), Term: 2})
			l.pass(shard.TickInterval, alive...)
		}
		_, bytes = l.appends()
		return bytes
	}
	l.pass(2*liveness.DefaultSilence, 2)
	if down, back := answerHeartbeats(2), answerHeartbeats(2, 3); down > 0 || back == 0 {
		t.Errorf("it was sent %d bytes while it was down, and %d once it was back", down, back)
	}
}

// Node 3 answers everything that it has been sent in one go, again and again, until it has every shard's entries.
func TestANodeThatIsBehindIsSentABoundedBacklogAtATime(t *testing.T) {
	const shards, mostAtOnce, largestFrame = 100, 8 << 20, 2 << 20
	l := newLeading(t, shards)
	l.allHear(3, lacksAll())
	reached := map[api.ShardID]uint64{}
	for sent, bytes := l.appends(); len(sent) > 0; sent, bytes = l.appends() {
		if bytes > mostAtOnce || l.largestFrame > largestFrame {
			t.Fatalf("it was sent %d bytes at once, and a frame had %d", bytes, l.largestFrame)
		}
		for _, e := range sent {
			reached[e.ToShard] = e.GetRaft().Index + uint64(len(e.GetRaft().Entries))
			l.hear(3, e.ToShard, &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: reached[e.ToShard]})
		}
		l.settle()
	}
	for _, id := range l.shards {
		if reached[id] != 2+ledEntries {
			t.Fatalf("shard %d was sent up to entry %d", id, reached[id])
		}
	}
}

func TestABacklogThatIsLostDoesNotHoldUpTheRest(t *testing.T) {
	l := newLeading(t, 100)
	l.allHear(3, lacksAll())
	l.pass(5*time.Second, 2, 3)
	if sent, _ := l.appends(); len(sent) < len(l.shards) {
		t.Errorf("only %d shards have had their turn", len(sent))
	}
}

func TestAFollowerThatLacksManySmallEntriesIsSentFewForEachAnswer(t *testing.T) {
	const entries, last, mostAtOnce = 3000, 3002, 400
	l := newLeadingWith(t, 1, entries, 300)
	l.allHear(2, &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: last})
	answer, reached := lacksAll(), uint64(0)
	for answer.Index = last - 1; reached < last; {
		l.allHear(3, answer)
		sent, _ := l.appends()
		before := reached
		for _, e := range sent {
			reached = e.GetRaft().Index + uint64(len(e.GetRaft().Entries))
		}
		if reached == before || reached > before+mostAtOnce {
			t.Fatalf("after entry %d it was sent those up to %d", before, reached)
		}
		answer = &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: reached}
	}
}

// If each granted the other's, both would vote for themselves.
func TestOfTwoPreVotesThatCrossTheFirstInRankGrantsNone(t *testing.T) {
	for rivalsLog, wanted := range map[uint64]bool{1: false, 2: true} {
		l := newFollowing(t, 1)
		for !l.hasSent(raftpb.MsgPreVote) {
			l.pass(shard.TickInterval, 3)
		}
		l.allHear(3, &wire.RaftMessage{Type: uint32(raftpb.MsgPreVote), Term: 2, LogTerm: 1, Index: rivalsLog})
		if granted := l.hasSent(raftpb.MsgPreVoteResp); granted != wanted {
			t.Errorf("for a rival whose log ends at %d, granted is %v", rivalsLog, granted)
		}
	}
}

func TestASilentPeerIsMissedWithoutWaitingForATick(t *testing.T) {
	l := newFollowing(t, 1)
	l.now += time.Millisecond
	l.pass(1, 3)
	for deadline := liveness.DefaultSilence + 2*time.Millisecond; l.now < deadline; l.settle() {
		l.now += time.Millisecond
	}
	if !l.control.Peer(3).Down {
		t.Error("it is still up")
	}
}
