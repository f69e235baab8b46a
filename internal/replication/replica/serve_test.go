package replica

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// holder is a machine that takes every request and answers none.
type holder struct{}

func (holder) Read(*shard.Request) bool { return true }

type stoppedClock struct{ sched.Clock }

func (stoppedClock) Now() time.Duration { return 0 }

func TestAFullShardRefusesRequestsUntilSomeAreAnswered(t *testing.T) {
	l := new(sched.Loop).NewLane(1, nil, nil)
	l.Clock = stoppedClock{}
	r := &replica{rejoining: rejoining{rejoin: rejoined()}, set: NewSet(Site{Counters: &Counters{}, CutOff: func() bool { return false }, Lane: l}), reader: holder{}}
	r.inquiry.r = r
	ask := func() (refusal *api.Error) {
		r.serve(shard.NewRequest(&wire.Request{}, shard.Address{}, time.Hour, func(reply *wire.Reply) { refusal = reply.Error }))
		return refusal
	}
	for i := range maxOpen {
		if err := ask(); err != nil {
			t.Fatalf("request %d fits, but got %v", i, err)
		}
	}
	if err := ask(); err.GetCode() != api.Error_OVERLOADED || err.GetRetryAfterMs() == 0 {
		t.Fatalf("got %v, want overloaded and a time to wait", err)
	}
	for _, req := range r.followed[:maxOpen/4] {
		req.Reply(&wire.Reply{})
	}
	if err := ask(); err != nil {
		t.Errorf("there is room again, but got %v", err)
	}
}

func TestOneAccountCannotTakeAllPlacesAndGivesThemBackByHangingUp(t *testing.T) {
	l := new(sched.Loop).NewLane(1, nil, nil)
	l.Clock = stoppedClock{}
	r := &replica{rejoining: rejoining{rejoin: rejoined()}, set: NewSet(Site{Counters: &Counters{}, CutOff: func() bool { return false }, Lane: l}), reader: holder{}}
	r.inquiry.r = r
	hungUp := false
	fill := func(account uint64) (taken int) {
		for ; ; taken++ {
			req := shard.NewRequest(&wire.Request{Account: account}, shard.Address{}, time.Hour, func(*wire.Reply) {})
			req.Cancelled = func() bool { return hungUp && account == 1 }
			if r.serve(req); req.Answered() {
				return taken
			}
		}
	}
	if first, second := fill(1), fill(2); first != maxOpen*3/4 || second != maxOpen*3/16 {
		t.Fatalf("they took %d and %d places", first, second)
	}
	r.expireRequests(0)
	if more := fill(1); more != 0 {
		t.Errorf("after a tick the first took %d more", more)
	}
	hungUp = true
	r.expireRequests(0)
	if r.open() != maxOpen*3/16 {
		t.Errorf("%d places are taken after the hang-up", r.open())
	}
}

func TestAFollowerThatIsCutOffTakesNoReadAlthoughItHearsItsLeader(t *testing.T) {
	l := new(sched.Loop).NewLane(1, nil, nil)
	l.Clock = stoppedClock{}
	r := &replica{rejoining: rejoining{rejoin: rejoined()}, set: NewSet(Site{Counters: &Counters{}, CutOff: func() bool { return true }, Lane: l}), reader: holder{}}
	r.inquiry.r = r
	r.leader, r.sender, r.senderNode = 2, 2, 7
	var refusal *api.Error
	r.serve(shard.NewRequest(&wire.Request{}, shard.Address{}, time.Hour, func(reply *wire.Reply) { refusal = reply.Error }))
	if refusal.GetCode() != api.Error_NOT_LEADER || refusal.GetLeader() != 7 {
		t.Errorf("got %v, and not the leader's name", refusal)
	}
}

func TestAnAdoptedRequestGivesItsMemoryBackWithTheLeadersOthers(t *testing.T) {
	r, req := &replica{}, shard.NewRequest(&wire.Request{}, shard.Address{}, time.Hour, func(*wire.Reply) {})
	req.Memory = quota.NewPool(8 << 20)
	env{r: r}.Adopt(req)
	if !req.Reserve(nil, 1<<20) {
		t.Fatal("there is no room")
	}
	if r.dismissServed(); req.Memory.Used() != 0 {
		t.Errorf("%d bytes are still held", req.Memory.Used())
	}
}

// Nobody is charged for a request that has been answered, and a queue that does not move would keep it.
func TestQueuesForgetRequestsThatHaveEnded(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.beginTerm()
	for _, ended := range []bool{true, false} {
		req := shard.NewRequest(&wire.Request{Op: &wire.Request_Write{Write: &api.WriteRequest{}}}, shard.Address{}, time.Hour, func(*wire.Reply) {})
		r.term.Barrier(req, func() {})
		if ended {
			req.Reply(&wire.Reply{})
		}
	}
	r.term.tickRounds(0)
	if barriers := len(r.term.rounds.waiting); barriers != 1 {
		t.Errorf("for one open request %d barriers wait", barriers)
	}
}

// rejoined returns the restart rule of a replica that is normal, and has no node.
func rejoined() *rejoin.Machine {
	return rejoin.New(rejoin.Config{Self: 1, Record: rejoin.OpenRecord(nil, &wire.ReplicaMeta{})})
}

func TestAClientsRequestIsNotBegunAfterItsDeadline(t *testing.T) {
	l := new(sched.Loop).NewLane(1, nil, nil)
	l.Clock = stoppedClock{}
	set := NewSet(Site{Counters: &Counters{}, Lane: l})
	set.byShard[7] = &replica{} // Any use of it would panic.
	var refusal *api.Error
	set.Serve(7, shard.NewRequest(&wire.Request{Account: 1}, shard.Address{}, -time.Millisecond, func(reply *wire.Reply) { refusal = reply.Error }))
	if refusal.GetCode() != api.Error_UNAVAILABLE {
		t.Errorf("got %v", refusal)
	}
}
