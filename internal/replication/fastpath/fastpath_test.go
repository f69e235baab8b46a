package fastpath

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// group is some replicas on a network that loses, repeats and reorders messages, with disks that sync when told to.
type group struct {
	*testing.T
	members  []*member
	inFlight []*raftpb.Message
	// agreed has what was first applied at each index.
	agreed               map[uint64][]byte
	fastLed, fastAppends int
}

type member struct {
	*Node
	group            *group
	log              *raft.MemoryStorage
	durable, applied uint64
	afterSync        []func()
}

func newGroup(t *testing.T, size int) *group {
	g, voters := &group{T: t, agreed: map[uint64][]byte{}}, []uint64{1, 2, 3, 4, 5}[:size]
	for _, id := range voters {
		m := &member{group: g, log: raft.NewMemoryStorage(), durable: 1, applied: 1}
		first := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}
		first.ConfState = &raftpb.ConfState{Voters: voters}
		g.must(m.log.ApplySnapshot(&raftpb.Snapshot{Metadata: first}))
		g.must(m.log.SetHardState(&raftpb.HardState{Term: first.Term, Commit: first.Index}))
		var err error
		m.Node, err = New(&raft.Config{
			ID: id, Storage: m.log, Applied: 1, HeartbeatTick: 1, ElectionTick: 10, PreVote: true, AsyncStorageWrites: true,
			MaxSizePerMsg: 64 << 10, MaxInflightMsgs: 256, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		}, func([]Follower) {})
		g.must(err)
		g.members = append(g.members, m)
	}
	return g
}

func (g *group) must(err error) {
	if err != nil {
		g.Fatal(err)
	}
}

func (m *member) send(kind raftpb.MessageType, to api.ReplicaID, index uint64, e *raftpb.Entry) *raftpb.Message {
	out := &raftpb.Message{Type: &kind, From: new(uint64(m.id)), To: new(uint64(to)), Term: e.Term, Index: &index}
	m.group.inFlight = append(m.group.inFlight, out)
	return out
}

func (m *member) append(entries []*raftpb.Entry, synced func()) {
	if len(entries) > 0 {
		m.durable = min(m.durable, entries[0].GetIndex()-1)
		m.group.must(m.log.Append(entries))
	}
	m.afterSync = append(m.afterSync, synced)
}

func (m *member) sync() {
	m.durable, _ = m.log.LastIndex()
	for len(m.afterSync) > 0 {
		next := m.afterSync[0]
		m.afterSync = m.afterSync[1:]
		next()
	}
	m.work()
}

func (m *member) propose(data []byte) {
	if last, _ := m.log.LastIndex(); m.applied == last && len(m.afterSync) == 0 {
		m.Lead(func(id api.ReplicaID) api.NodeID { return api.NodeID(id) })
	}
	e := m.Propose(data)
	if e == nil {
		// A hand-over drops it.
		_ = m.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Data: data}}})
		return
	}
	m.group.fastLed++
	m.append([]*raftpb.Entry{e}, func() { m.Synced(e.GetIndex()) })
	for _, f := range m.Followers() {
		out := m.send(raftpb.MsgApp, f.ID, e.GetIndex()-1, e)
		out.LogTerm, out.Commit, out.Entries = e.Term, new(m.Commit()), []*raftpb.Entry{e}
	}
}

func (m *member) receive(in *raftpb.Message) {
	defer m.work()
	w := &wire.RaftMessage{
		Type: uint32(in.GetType()), From: api.ReplicaID(in.GetFrom()), Term: api.Term(in.GetTerm()),
		LogTerm: api.Term(in.GetLogTerm()), Index: in.GetIndex(), Commit: in.GetCommit(), Reject: in.GetReject(),
	}
	for _, e := range in.Entries {
		w.Entries = append(w.Entries, &wire.RaftEntry{Term: api.Term(e.GetTerm()), Data: e.Data})
	}
	if Plain(w) && (m.Fast() || len(m.afterSync) == 0 && m.Follow()) {
		if entries := m.Append(nil, w); entries != nil {
			m.group.fastAppends++
			e := entries[len(entries)-1]
			m.append(entries, func() {
				m.Synced(e.GetIndex())
				m.send(raftpb.MsgAppResp, w.From, e.GetIndex(), e)
			})
			return
		}
	}
	if !m.Acknowledge(w) {
		_ = m.Step(in) // A forwarded proposal may be dropped.
	}
}

func (m *member) work() {
	if m.role == leading {
		m.apply(m.entries(m.applied, m.Commit()))
	}
	if m.ReplayDue() {
		m.Leave()
	}
	for !m.Fast() && m.HasReady() {
		for _, out := range m.Ready().Messages {
			switch out.GetType() {
			case raftpb.MsgStorageAppend:
				m.append(out.Entries, func() { m.deliver(out.Responses...) })
			case raftpb.MsgStorageApply:
				m.apply(out.Entries)
				m.deliver(out.Responses...)
			default:
				m.deliver(out)
			}
		}
	}
}

func (m *member) deliver(messages ...*raftpb.Message) {
	for _, out := range messages {
		if out.GetTo() == uint64(m.id) {
			m.group.must(m.Step(out))
		} else {
			m.group.inFlight = append(m.group.inFlight, out)
		}
	}
}

func (m *member) apply(entries []*raftpb.Entry) {
	g := m.group
	for _, e := range entries {
		index, copies := e.GetIndex(), 0
		for _, other := range g.members {
			if term, _ := other.log.Term(index); term == e.GetTerm() && other.durable >= index {
				copies++
			}
		}
		switch first, seen := g.agreed[index]; {
		case index != m.applied+1 || index > m.durable:
			g.Fatalf("replica %d applies entry %d after %d, and has synced %d", m.id, index, m.applied, m.durable)
		case 2*copies <= len(g.members):
			g.Fatalf("entry %d is applied, and only %d replicas have synced it", index, copies)
		case seen && !bytes.Equal(first, e.Data):
			g.Fatalf("entry %d is applied as %q and as %q", index, first, e.Data)
		}
		g.agreed[index], m.applied = e.Data, index
	}
}

func (g *group) take(at int) *raftpb.Message {
	m := g.inFlight[at]
	g.inFlight = slices.Delete(g.inFlight, at, at+1)
	return m
}

// settle delivers and syncs until nothing is left to do. A replica that is down hears nothing.
func (g *group) settle(down uint64) {
	for len(g.inFlight) > 0 || slices.ContainsFunc(g.members, func(m *member) bool { return len(m.afterSync) > 0 }) {
		for len(g.inFlight) > 0 {
			if m := g.take(0); m.GetTo() != down {
				g.members[m.GetTo()-1].receive(m)
			}
		}
		for _, m := range g.members {
			m.sync()
		}
	}
}

func (g *group) elect() *member {
	leader := g.members[0]
	g.must(leader.Campaign())
	leader.work()
	g.settle(0)
	return leader
}

// The library's own check of each replay is part of this test.
func TestReplicasAgreeWhereverTheyLeaveTheFastPath(t *testing.T) {
	t.Parallel()
	led, appends := 0, 0
	for seed := range uint64(200) {
		g, chance := newGroup(t, 1+int(seed%5)), rand.New(rand.NewPCG(seed, 0))
		g.elect()
		for step := range 3000 {
			m := g.members[chance.IntN(len(g.members))]
			leads := m.BasicStatus().RaftState == raft.StateLeader
			switch n := chance.IntN(1000); {
			case n < 2:
				g.must(m.Campaign())
			case n < 4 && leads:
				m.TransferLeader(1 + chance.Uint64N(uint64(len(g.members))))
			case n < 15 && leads:
				m.Tick()
			case n < 30:
				m.Leave()
			case n < 60:
				g.settle(0)
			case n < 300 && leads:
				m.propose(fmt.Append(nil, step))
			case n < 450 || len(g.inFlight) == 0:
				m.sync()
			case n < 455:
				g.take(0)
			case n < 470:
				again := g.inFlight[chance.IntN(len(g.inFlight))]
				g.members[again.GetTo()-1].receive(again)
			default:
				next := g.take(0)
				g.members[next.GetTo()-1].receive(next)
			}
			m.work()
		}
		led, appends = led+g.fastLed, appends+g.fastAppends
	}
	if led < 10_000 || appends < 10_000 {
		t.Errorf("only %d entries were led on the fast path, and %d appended", led, appends)
	}
}

func TestASteadyGroupStaysOnTheFastPath(t *testing.T) {
	t.Parallel()
	const entries = 1000
	for _, down := range []uint64{0, 3} {
		g := newGroup(t, 3)
		leader := g.elect()
		leader.ReportUnreachable(down)
		for i := range entries {
			leader.propose(fmt.Append(nil, i))
			leader.work()
			g.settle(down)
		}
		if len(g.agreed) <= entries || g.fastLed < entries-1 || g.fastAppends < entries-1 {
			t.Errorf("with replica %d down, %d entries were applied, %d led fast, and %d appended fast",
				down, len(g.agreed), g.fastLed, g.fastAppends)
		}
		if behind := leader.applied - g.members[1].applied; behind > replayEntries+1 {
			t.Errorf("a follower has %d entries to apply", behind)
		}
	}
}

func TestAGroupThatASnapshotShowsToBeJointIsLeftToTheLibrary(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4)
	for _, m := range g.members {
		joint := &raftpb.ConfState{Voters: []uint64{1, 2, 4}, VotersOutgoing: []uint64{1, 2, 3}}
		at := &raftpb.SnapshotMetadata{Index: new(uint64(5)), Term: new(uint64(1)), ConfState: joint}
		snapshot := &raftpb.Snapshot{Metadata: at}
		g.must(m.Step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(uint64(9)), Term: at.Term, Snapshot: snapshot}))
		g.must(m.log.ApplySnapshot(snapshot))
		m.applied = at.GetIndex()
		m.work()
		m.sync()
	}
	g.inFlight = nil
	leader := g.elect()
	leader.propose([]byte("x"))
	leader.work()
	if g.settle(0); g.fastLed > 0 || string(g.agreed[leader.applied]) != "x" {
		t.Errorf("%d entries were led on the fast path, and the last applied is %q", g.fastLed, g.agreed[leader.applied])
	}
}
