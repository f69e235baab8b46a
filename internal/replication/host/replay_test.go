package host

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A leader that always has an entry in flight stays on the fast path for hundreds of them. Raft must then be able to
// read them all back, though they are older than what it may read for a follower. Otherwise the lane never returns.
func TestALeaderThatAlwaysHasAnEntryInFlightGoesOn(t *testing.T) {
	const commands, firstOwn = 1000, 2 + ledEntries
	l, applied := newLeading(t, 1), 0
	acknowledge := func(index uint64) {
		for _, node := range []api.NodeID{2, 3} {
			l.allHear(node, &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Term: 2, Index: index})
		}
	}
	acknowledge(firstOwn)
	for i := range uint64(commands) {
		l.workerOf(firstLed).lane.Post(func() { l.term.Propose([]byte("x"), func(any) { applied++ }) })
		l.settle()
		acknowledge(firstOwn + i)
	}
	acknowledge(firstOwn + commands)
	if l.pass(shard.TickInterval, 2, 3); applied != commands {
		t.Errorf("%d of %d commands were applied", applied, commands)
	}
}
