package native

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// heldHost keeps requests until the test answers them.
type heldHost struct{ held []func(*wire.Reply) }

func (*heldHost) View() *topology.View { return &topology.View{} }

func (*heldHost) Attest(*api.AttestRequest) *api.Attestation { return nil }

func (h *heldHost) Submit(_ api.ShardID, _ *wire.Request, _ func() bool, respond func(*wire.Reply)) {
	h.held = append(h.held, respond)
}

func testSession(host Host, replied func(message []byte)) *session {
	cfg := Config{Host: host, Requests: metrics.NewRequests(), Throttle: &limits.Throttle{}, Caller: auth.Caller{Trusted: true}}
	out := outbox.New()
	return newSession(cfg, out, func(api.ShardID) {
		batch, _ := out.Take()
		replied(batch.Bytes()[framed.Size(0):])
	}, nil)
}

func TestACostlyMessageIsRefusedUndecoded(t *testing.T) {
	for _, conditions := range []int{limits.MaxFields, 1 << 20, 4_000_000} {
		// Every two bytes of this query would be decoded into a struct.
		query := bytes.Repeat([]byte{10<<3 | 2, 0}, conditions)
		message := protowire.AppendBytes([]byte{1 << 3, 77, 2 << 3, 2, 8<<3 | 2}, query)
		var reply api.NativeReply
		s := testSession(nil, func(message []byte) { _ = reply.UnmarshalVTUnsafe(message) })
		var err error
		allocations := testing.AllocsPerRun(1, func() { err = s.receive(message) })
		if err != nil || reply.Id != 77 || reply.Error.GetCode() != api.Error_INVALID || allocations > 100 {
			t.Errorf("%d conditions: %v, %v, after %v allocations", conditions, err, &reply, allocations)
		}
	}
}

// OVERLOADED would tell the caller that nothing was written, and it would make the writes again under new ids.
func TestTheAnswerToABulkWriteNeverGivesWayToARefusal(t *testing.T) {
	var reply api.NativeReply
	host := &heldHost{}
	s := testSession(host, func(message []byte) { _ = reply.UnmarshalVTUnsafe(message) })
	s.Memory, s.Account = quota.NewPool(1<<20), quota.OfKey(1)
	s.buffered = s.Memory.For(s.Account)
	if err := s.receive(wire.Encode(&api.NativeRequest{Id: 1, Shard: 2, BulkWrite: &api.BulkWriteRequest{}})); err != nil {
		t.Fatal(err)
	}
	s.buffered.Another().Overdraw(1 << 20)

	made := &api.BatchWriteReply{}
	for range api.MaxBulkWrites {
		made.Results = append(made.Results, &api.WriteResult{Reply: &api.WriteReply{Token: strings.Repeat("t", 60)}})
	}
	host.held[0](&wire.Reply{Result: &wire.Reply_BulkWrite{BulkWrite: made}})
	if !reply.BulkWrite.EqualVT(made) {
		t.Errorf("the writes were made, and their caller is told: %v", reply.Error)
	}
}

func FuzzNativeRequest(f *testing.F) {
	for _, req := range []*api.NativeRequest{{}, {Shard: 2, Get: &api.GetRequest{Table: "t"}}, {Shard: 2, Query: &api.QueryRequest{Tokens: []string{"x"}}}} {
		message, _ := req.MarshalVT()
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		req, host := &api.NativeRequest{}, &heldHost{}
		if req.UnmarshalVTUnsafe(message) != nil || req.Cancel {
			return
		}
		replies := 0
		if err := testSession(host, func([]byte) { replies++ }).receive(message); err != nil {
			t.Fatal(err)
		}
		for _, respond := range host.held {
			respond(&wire.Reply{})
		}
		if replies != 1 {
			t.Errorf("%v got %d replies", req, replies)
		}
	})
}

func TestOneLargeReplyAtATimePassesAFullPool(t *testing.T) {
	const capacity = 24 << 20
	s := testSession(nil, func([]byte) {})
	s.Memory, s.Account = limits.NewPool(capacity), quota.OfKey(1)
	s.buffered = s.Memory.For(s.Account)
	new(s.Memory.For(0)).Overdraw(capacity)
	large := &api.NativeReply{Id: 1, Get: &api.GetReply{Record: make([]byte, limits.MaxRecordBytes)}}
	for range 3 {
		if first, second := s.put(large, 0, s.Account), s.put(large, 0, s.Account); first != nil || second == nil {
			t.Fatalf("the first gets %v, and the second %v", first, second)
		}
		if s.noteWritten(s.queued - s.written); s.Memory.Used() != capacity {
			t.Fatalf("%d bytes are never given back", s.Memory.Used()-capacity)
		}
	}
}

func TestChecksAreNotAnsweredOnceTheirKeyHasEnded(t *testing.T) {
	for op, want := range map[api.WriteRequest_Op]api.Error_Code{api.WriteRequest_CHECK: api.Error_UNAUTHENTICATED, api.WriteRequest_DELETE: 0} {
		var reply api.NativeReply
		host := &heldHost{}
		s := testSession(host, func(message []byte) { _ = reply.UnmarshalVTUnsafe(message) })
		s.start(&api.NativeRequest{Id: 1, Transact: &api.TransactRequest{Writes: []*api.WriteRequest{{Op: op}}}}, &wire.Request{}, 0, 0)
		s.Caller = auth.Caller{KeyHash: auth.Hash("revoked")}
		if host.held[0](&wire.Reply{}); reply.Error.GetCode() != want {
			t.Errorf("%v gets %v", op, reply.Error)
		}
	}
}
