package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestABusyLaneFinishesCatchingFollowersUpBeforeItBeginsWithMore(t *testing.T) {
	answers := func(refusal bool) waitingFollower {
		answer := &wire.RaftMessage{Type: uint32(raftpb.MsgAppResp), Reject: refusal}
		return waitingFollower{follower: &follower{sending: sending{answer: answer}}}
	}
	b := &backlog{waiting: []waitingFollower{answers(true)}, parcels: slices.Repeat([]parcel{{full: true}}, maxFullParcels)}
	if busy, idle := b.next(true), b.next(false); busy != -1 || idle != 0 {
		t.Errorf("the turn goes to %d on a busy lane, and to %d on another", busy, idle)
	}
	if b.waiting = append(b.waiting, answers(false)); b.next(true) != 1 {
		t.Error("the follower that has begun is held up")
	}
	if b.waiting, b.parcels = b.waiting[:1], b.parcels[1:]; b.next(true) != 0 {
		t.Error("no follower takes the place of one that has caught up")
	}
}
