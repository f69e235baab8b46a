package host

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// newServing returns a site whose Leader has begun. It answers nothing, so any answer is a refusal.
func newServing(t *testing.T) *leading {
	l := newLeading(t, 1)
	l.allHear(2, &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: 2 + ledEntries})
	return l
}

func (l *leading) refuses(bytes int) (refused bool) {
	write := &wire.Request{Op: &wire.Request_Write{Write: &api.WriteRequest{Fields: make([]byte, bytes)}}}
	l.Submit(firstLed, write, nil, func(reply *wire.Reply) { refused = reply.Error.GetCode() == api.Error_OVERLOADED })
	l.settle()
	return refused
}

func TestALeaderRefusesWritesWhileItsLogIsFarAheadOfItsFollowers(t *testing.T) {
	const entries = 30
	l := newServing(t)
	for range entries {
		l.term.Propose(append([]byte("x"), make([]byte, 300<<10)...), nil)
	}
	if l.refuses(1) {
		t.Error("a burst is refused before the followers have had any time")
	}
	if l.pass(time.Second, 2, 3); !l.refuses(1) {
		t.Error("a write is taken behind 9 MB that do not move")
	}
	l.allHear(2, &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: 1 + ledEntries + entries}) // The last one is still gathering.
	if l.refuses(1) {
		t.Error("the refusals outlast their cause")
	}
}

func TestWritesAreRefusedWhileEveryMajorityNeedsAFullLink(t *testing.T) {
	const full, fuller = 500 * time.Millisecond, 2 * time.Second
	l := newServing(t)
	for _, c := range []struct {
		waits        map[api.NodeID]time.Duration
		small, large bool
	}{
		{waits: map[api.NodeID]time.Duration{3: fuller}},
		{waits: map[api.NodeID]time.Duration{2: full, 3: fuller}, large: true},
		{waits: map[api.NodeID]time.Duration{2: fuller, 3: fuller}, small: true, large: true},
		{},
	} {
		l.Host.cfg.LinkWait = func(node api.NodeID) time.Duration { return c.waits[node] }
		l.pass(2*shard.TickInterval, 2, 3)
		if small, large := l.refuses(100), l.refuses(100<<10); small != c.small || large != c.large {
			t.Errorf("with waits of %v it refuses small writes: %t, and large ones: %t", c.waits, small, large)
		}
	}
}

// A transaction's home judges only its own links, but each participant must replicate its part too.
func TestAParticipantRefusesANewTransactionWhileItsLinksAreFull(t *testing.T) {
	const recordBytes = 75_000
	l, waits := newServing(t), map[api.NodeID]time.Duration{2: time.Minute, 3: time.Minute}
	l.Host.cfg.LinkWait = func(node api.NodeID) time.Duration { return waits[node] }
	if l.pass(2*shard.TickInterval, 2, 3); !l.refuses(recordBytes) {
		t.Fatal("the links do not count as full: a plain write is taken")
	}
	first := &wire.TxnStep{Id: &wire.TxnID{}, Goal: wire.TxnStep_PREPARED, Parts: []*wire.TxnPart{
		{Key: []byte("key"), Write: &api.WriteRequest{Fields: make([]byte, recordBytes)}},
	}}
	taken := errors.New("a first step with 75 KB is taken, though a plain write of that size is refused")
	l.Submit(firstLed, &wire.Request{Op: &wire.Request_TxnStep{TxnStep: first}}, nil, func(reply *wire.Reply) {
		if reply.Error.GetCode() == api.Error_OVERLOADED {
			taken = nil
		}
	})
	l.settle()
	if taken != nil {
		t.Error(taken)
	}
}

func TestAHomeOnBusyLinksTakesNoMoreLargeTransactionsThanItFinishes(t *testing.T) {
	l := newServing(t)
	l.Host.cfg.LinkWait = func(api.NodeID) time.Duration { return time.Millisecond }
	refuses := func(bytes int) (refused bool) {
		writes := &api.TransactRequest{Writes: []*api.WriteRequest{{Fields: make([]byte, bytes)}}}
		l.Submit(firstLed, &wire.Request{TimeoutMs: 5000, Op: &wire.Request_Transact{Transact: writes}}, nil, func(reply *wire.Reply) {
			refused = reply.Error.GetCode() == api.Error_OVERLOADED
		})
		l.settle()
		return refused
	}
	l.pass(2*shard.TickInterval, 2, 3)
	for range 10 {
		if refuses(300_000) {
			t.Fatal("a burst is refused")
		}
	}
	if l.pass(time.Second, 2, 3); !refuses(300_000) || refuses(100) {
		t.Error("behind 3 MB that do not move, a large transaction is to be refused, and a small one taken")
	}
	if l.pass(5*time.Second, 2, 3); refuses(300_000) {
		t.Error("the refusals outlast their cause")
	}
}

func TestLargeFramesExcuseLateHeartbeatsForAWhile(t *testing.T) {
	l := newServing(t)
	l.Host.cfg.Arriving = func(node api.NodeID) bool { return node == 2 }
	if l.pass(time.Second); l.control.Peer(2).Down || !l.control.Peer(3).Down {
		t.Error("only the peer that sends nothing is to be down")
	}
	if l.pass(2 * time.Second); !l.control.Peer(2).Down {
		t.Error("a peer that withholds its heartbeats stays up")
	}
}

func TestANodeCountsAsDownWhileItsEnginesWritesHang(t *testing.T) {
	for behind, after := range map[float64]time.Duration{0: 10 * time.Second, 1: 3 * time.Second} {
		l, hangs := newServing(t), true
		l.Host.cfg.WritesReturn, l.Host.cfg.Behind = func() bool { return !hangs }, func() float64 { return behind }
		l.pass(after-time.Second, 2, 3)
		early := l.control.DiskStuck()
		l.pass(2*time.Second, 2, 3)
		late := l.control.DiskStuck() && !l.refuses(1) // Its callers are sent elsewhere.
		hangs = false
		if l.pass(time.Second, 2, 3); early || !late || l.control.DiskStuck() {
			t.Errorf("it is stuck before %v: %t, after that: %t, and in the end: %t", after, early, late, l.control.DiskStuck())
		}
	}
}

func TestANodeWhoseReadsTakeASecondStopsLeading(t *testing.T) {
	l := newServing(t)
	l.Host.cfg.ReadsReturn = func() bool { return l.now%time.Second < shard.TickInterval }
	if l.pass(30*time.Second, 2, 3); !l.control.monitor.Sick() || l.control.DiskStuck() {
		t.Error("it is not sick after 30 s, or counts as down")
	}
}

func TestANodeCountsAsDownWhileALaneHangs(t *testing.T) {
	l := newServing(t)
	for end := l.now + 12*time.Second; l.now < end; l.now += shard.TickInterval {
		l.control.noteProgress()
	}
	if !l.control.DiskStuck() {
		t.Error("it still sends heartbeats")
	}
}
