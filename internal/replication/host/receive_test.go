package host

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/admission"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var (
	write  = &wire.Request{Op: &wire.Request_Write{Write: &api.WriteRequest{}}}
	lookup = &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{}}}
)

func TestAnAnsweredRequestIsNoLongerOpen(t *testing.T) {
	s, answered := newSite(t), 0
	for _, id := range []api.ShardID{ownShard, ownShard + 1} {
		s.Submit(id, lookup, nil, func(*wire.Reply) { answered++ })
	}
	s.now += defaultTimeout
	s.settle()
	if open := s.workers[0].admission.Open(); answered != 2 || open != 0 {
		t.Errorf("%d answered, %d open", answered, open)
	}
}

func TestAnOverloadedLaneRefusesOnlyTheAccountsThatLoadIt(t *testing.T) {
	w := newSite(t).workers[0]
	w.host.cfg.Memory = quota.NewPool(1 << 20)
	for account, held := range map[quota.Account]int{1: 100_000, 2: 1000} {
		new(w.host.cfg.Memory.For(account)).Grow(held)
	}
	for tick := range time.Duration(100) {
		for range 100 {
			_, _ = w.admit(lookup), w.admit(write)
		}
		w.admission.Tick((tick+1)*shard.TickInterval, time.Second)
	}
	heavy, light := w.admit(&wire.Request{Account: 1, Op: write.Op}), w.admit(&wire.Request{Account: 2, Op: write.Op})
	if heavy.GetCode() != api.Error_OVERLOADED || heavy.RetryAfterMs == 0 || light != nil {
		t.Errorf("the heavy account got %v, and the light one %v", heavy, light)
	}
}

// Those that are refused hold nothing, so by memory alone nobody would stand out.
func TestALaneThatManyAccountsOverloadServesOneWithFewRequests(t *testing.T) {
	s := newSite(t)
	w := s.workers[0]
	s.Host.cfg.Memory = quota.NewPool(1 << 20)
	for account := range uint64(640) {
		s.Submit(ownShard, &wire.Request{Account: 1 + account%20, Op: lookup.Op}, nil, func(*wire.Reply) {})
	}
	for tick := range time.Duration(100) {
		for range 100 {
			_, _ = w.admit(lookup), w.admit(write)
		}
		w.admission.Tick((tick+1)*shard.TickInterval, time.Second)
	}
	if many, few := w.admit(&wire.Request{Account: 1, Op: write.Op}), w.admit(&wire.Request{Account: 99, Op: write.Op}); many == nil || few != nil {
		t.Errorf("an account with many requests got %v, and one with few %v", many, few)
	}
}

func TestAFloodThatFillsALaneLeavesRoomForAQuietAccount(t *testing.T) {
	s := newSite(t)
	w := s.workers[0]
	flood, quiet := &wire.Request{Account: 1, Op: lookup.Op}, &wire.Request{Account: 2, Op: lookup.Op}
	for i := range 40_000 {
		if s.Submit(ownShard, flood, nil, func(*wire.Reply) {}); i%100 == 0 {
			s.Submit(ownShard, quiet, nil, func(*wire.Reply) {})
		}
	}
	w.accounts.Tick()
	if first, second := w.admit(flood), w.admit(quiet); first == nil || second != nil {
		t.Errorf("the flood got %v, and the quiet account %v", first, second)
	}
}

func TestAFullLaneRefusesLookups(t *testing.T) {
	w := newSite(t).workers[0]
	for range 1 << 17 {
		w.lane.Post(func() {})
	}
	if refusal := w.admit(lookup); refusal.GetCode() != api.Error_OVERLOADED {
		t.Errorf("got %v", refusal)
	}
}

func TestACancelEndsOnlyItsOwnCall(t *testing.T) {
	s := newSite(t)
	for _, call := range [][2]int{{2, 5}, {2, 6}, {3, 5}} {
		s.hears(api.NodeID(call[0]), &wire.Envelope{Call: uint64(call[1]), Body: &wire.Envelope_Request{Request: lookup}})
	}
	s.hears(2, &wire.Envelope{Call: 5, Body: &wire.Envelope_Cancel{Cancel: true}})
	s.settle()
	s.now += 2 * shard.TickInterval // They wait for an election for longer than this.
	s.settle()
	answers := slices.DeleteFunc(s.sent, func(e *wire.Envelope) bool { return e.GetReply() == nil })
	if len(answers) != 1 || answers[0].Call != 5 || answers[0].GetReply().Error.GetCode() != api.Error_UNAVAILABLE {
		t.Errorf("got %v", answers)
	}
}

// overload has the first lane refuse all writes.
func (s *site) overload() {
	w := s.workers[0]
	for tick := range time.Duration(100) {
		for range 100 {
			_, _ = w.admit(lookup), w.admit(write)
		}
		w.admission.Tick(s.now+(tick+1)*shard.TickInterval, time.Second)
	}
}

func TestAnOverloadedNodeSaysWhoLeads(t *testing.T) {
	var reply *wire.Reply
	follower := newSite(t)
	follower.hears(2, &wire.Envelope{VectorHash: follower.terms.Attest(1).GetVectorHash(), Body: &wire.Envelope_Raft{
		Raft: &wire.RaftMessage{Type: uint32(raftpb.MsgHeartbeat), From: 2, To: 1, Term: 5},
	}})
	follower.settle()
	follower.overload()
	if follower.Submit(ownShard, write, nil, func(r *wire.Reply) { reply = r }); reply.Error.Code != api.Error_NOT_LEADER || reply.Error.Leader != 2 {
		t.Errorf("a follower says %v", reply)
	}
	follower.sick.Store(true)
	follower.now += time.Second
	follower.workers[0].lane.MeasureDelay()
	reply = nil
	follower.workers[0].admission = admission.New(admission.DefaultShedAfter, 1)
	if follower.Submit(ownShard, write, nil, func(r *wire.Reply) { reply = r }); !reply.GetError().GetAvoid() || reply.Error.Leader != 2 {
		t.Errorf("without its lane, a sick follower says %v", reply)
	}
	leader := newLeading(t, 1)
	leader.overload()
	if leader.Submit(firstLed, write, nil, func(r *wire.Reply) { reply = r }); reply.Error.Code != api.Error_OVERLOADED || reply.Leader != 1 {
		t.Errorf("a leader says %v", reply)
	}
}

func TestPeersAreHelplessOnlyIfMostOfTheHealthyOnesSaySo(t *testing.T) {
	s, _ := crowded(t)
	s.control.monitor.Watch([]api.NodeID{2, 3}, s.now)
	for node, want := range []bool{false, true} {
		from := api.NodeID(node + 2)
		s.rooms.hear(from, []*wire.LaneRoom{{Helpless: true}})
		if got := s.control.peersAreHelpless(); got != want {
			t.Errorf("once node %d has said so too: %t", from, got)
		}
	}
}
