package host

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const recordBytes = 400_000

func getFor(account uint64, keyBytes int) *wire.Request {
	return &wire.Request{Account: account, Op: &wire.Request_Get{Get: &api.GetRequest{Key: make([]byte, keyBytes)}}}
}

func recordOf(bytes int) *wire.Reply {
	return &wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: make([]byte, bytes)}}}
}

// crowded is a site with 8 MB for its clients, whose links have as much to send as the test says.
func crowded(t *testing.T) (s *site, queued *int) {
	s, queued = newSite(t), new(int)
	s.cfg.View = s.cfg.View.Apply(&api.Delta{Version: 2, Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}})
	s.cfg.Memory, s.cfg.Queued = quota.NewPool(8<<20), func(api.NodeID) int { return *queued }
	s.restart()
	return s, queued
}

// answers has node 2 ask for a record, and returns what is sent back.
func (s *site) answers(bytes int) *wire.Envelope {
	s.workers[0].serve = func(_ api.ShardID, req *shard.Request) { req.Reply(recordOf(bytes)) }
	s.sent = nil
	s.hears(2, &wire.Envelope{Call: 9, Body: &wire.Envelope_Request{Request: getFor(5, 1)}})
	s.turns()
	return s.sent[slices.IndexFunc(s.sent, func(e *wire.Envelope) bool { return e.Call == 9 })]
}

func TestLargeAnswersDoNotFillALink(t *testing.T) {
	s, queued := crowded(t)
	blocked := s.workers[0].lane.Reads.Blocked
	*queued = congestedBytes + 1
	for sent := 0; sent <= freeAnswerBytes; sent += recordBytes {
		if blocked(2) || s.answers(recordBytes).GetAccount() != 5 {
			t.Fatalf("after %d bytes a read waits, or its answer names no account", sent)
		}
	}
	if !blocked(2) || blocked(3) {
		t.Error("reads must now wait for the link to node 2, and only for that")
	}
	s.now += shard.TickInterval
	s.turns()
	if blocked(2) {
		t.Error("reads wait for as long as others keep the link busy")
	}
	*queued = fullLinkBytes + 1
	if large, small := s.answers(recordBytes).GetReply(), s.answers(100).GetReply(); large.Error.GetCode() != api.Error_OVERLOADED || small.Error != nil {
		t.Errorf("on a full link a large answer is %v, and a small one %v", large.Error, small.Error)
	}
}

func TestAForwardedWriteWhoseAnswerHasNoRoomIsInDoubt(t *testing.T) {
	s, queued := crowded(t)
	*queued, s.sent = fullLinkBytes+1, nil
	s.workers[0].serve = func(_ api.ShardID, req *shard.Request) {
		req.Reply(&wire.Reply{Result: &wire.Reply_Write{Write: &api.WriteReply{Record: make([]byte, recordBytes)}}})
	}
	s.hears(2, &wire.Envelope{Call: 9, Body: &wire.Envelope_Request{Request: write}})
	if s.turns(); len(s.sent) != 1 || s.sent[0].GetReply().Error.GetCode() != api.Error_OUTCOME_UNKNOWN {
		t.Errorf("%d envelopes were sent, and no refusal that leaves the write in doubt", len(s.sent))
	}
}

func TestAnswersThatWaitForTheirLaneAreCharged(t *testing.T) {
	s, _ := crowded(t)
	outcomes := map[api.Error_Code]int{}
	for range 100 {
		get := getFor(5, 1)
		get.NextHop = 2
		s.Submit(ownShard, get, nil, func(reply *wire.Reply) { outcomes[reply.Error.GetCode()]++ })
	}
	s.turns()
	for _, e := range s.sent {
		if e.GetRequest().GetGet() != nil {
			s.hears(2, &wire.Envelope{Call: e.Call, Account: new(uint64(5)), Body: &wire.Envelope_Reply{Reply: recordOf(recordBytes)}})
		}
	}
	s.turns()
	if kept := outcomes[0]; kept < 10 || kept*recordBytes > 8<<20 || kept+outcomes[api.Error_OVERLOADED] != 100 || s.cfg.Memory.Used() != 0 {
		t.Errorf("outcomes: %v, and %d bytes are still charged", outcomes, s.cfg.Memory.Used())
	}
}

func TestLargeRequestsBetweenNodesAreChargedAndDoNotFillALink(t *testing.T) {
	s, queued := crowded(t)
	served := 0
	s.workers[0].serve = func(api.ShardID, *shard.Request) { served++ }
	for call := range uint64(100) {
		s.hears(2, &wire.Envelope{Call: call + 1, Body: &wire.Envelope_Request{Request: getFor(5, recordBytes)}})
	}
	if s.turns(); served < 10 || served*recordBytes > 8<<20 {
		t.Errorf("%d requests are kept", served)
	}
	*queued, s.sent = fullLinkBytes+1, nil
	for _, req := range []*wire.Request{getFor(5, recordBytes), getFor(5, 1), getFor(0, recordBytes)} {
		s.workers[0].Send(2, &wire.Envelope{Body: &wire.Envelope_Request{Request: req}})
	}
	if s.workers[0].flush(); len(s.sent) != 2 {
		t.Errorf("%d requests went on a full link, want the small one and the cluster's own", len(s.sent))
	}
}

func TestACopyOfACallIsDroppedUntilThatIsAnswered(t *testing.T) {
	s, _ := crowded(t)
	var served []*shard.Request
	s.workers[0].serve = func(_ api.ShardID, req *shard.Request) { served = append(served, req) }
	hears := func(from api.NodeID, want int) {
		t.Helper()
		s.hears(from, &wire.Envelope{Call: 9, Body: &wire.Envelope_Request{Request: getFor(5, 1)}})
		if s.turns(); len(served) != want {
			t.Fatalf("%d requests were served, want %d", len(served), want)
		}
	}
	hears(2, 1)
	hears(2, 1)
	hears(3, 2)
	served[0].Reply(recordOf(1)) // That may be lost.
	hears(2, 3)
	for _, req := range served {
		req.Reply(recordOf(1))
	}
	if kept := len(s.workers[0].serving); kept != 0 {
		t.Errorf("%d answered calls are kept", kept)
	}
}
