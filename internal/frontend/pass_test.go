package frontend

import (
	"context"
	"crypto/tls"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	document "github.com/ledgerline/ledgerline/record"
)

func TestTheLargestAnswersOfWritesLeaveRoomForOthers(t *testing.T) {
	s, _ := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}})
	records := make([]byte, 12<<20)
	refusal := (&api.Error{Code: api.Error_CONDITION_FAILED, Record: records}).OfPart(0)
	for _, c := range []struct {
		reply        *api.TransactReply
		err          error
		first, later api.Error_Code
	}{
		{err: refusal, first: api.Error_CONDITION_FAILED, later: api.Error_OVERLOADED},
		{reply: &api.TransactReply{Results: []*api.WriteReply{{Old: records}}}, later: api.Error_OUTCOME_UNKNOWN},
	} {
		// The first answer passes, however much its own request holds.
		for _, request := range []int{0, 8 << 20, 20 << 20} {
			pool := limits.NewPool(24 << 20)
			impatient, cancel := context.WithCancel(t.Context())
			cancel()
			for _, want := range []api.Error_Code{c.first, c.later, c.later} {
				ctx, err := limits.Begin(impatient, pool, 1)
				must(t, err)
				limits.ReservationOf(ctx).GrowLarge(0, request, 0)
				o := outcomeOf(limits.Outcome{Write: true}, nil, c.reply, c.err)
				_, err = settle(ctx, s, o, 0, c.reply, c.err)
				if got := outcomeOf(o, nil, nil, err).Err.GetCode(); got != want {
					t.Errorf("after a request of %d bytes: got %v, want %v", request, got, want)
				}
			}
			_, err := limits.Begin(t.Context(), pool, 2)
			must(t, err)
		}
	}
}

// revokingHost has an API key until it is told to revoke it.
type revokingHost struct {
	hostOfATable
	revoked atomic.Bool
}

func (h *revokingHost) View() *topology.View {
	if h.revoked.Load() {
		return h.view.Apply(&api.Delta{Cluster: 7, Since: 1, Version: 2, RemovedApiKeys: []uint32{1}})
	}
	return h.view
}

// serveATable attaches a gateway and a host with one shard, which the key "secret" may write.
func serveATable(t *testing.T, memory *quota.Pool) (*Server, *revokingHost) {
	s, addresses := serveWith(t, memory)
	host, requests := &revokingHost{}, metrics.NewRequests()
	host.view = new(topology.View).Apply(&api.Delta{
		Cluster: 7, Version: 1, Format: version.Format5, Nodes: []*api.Node{{Id: 1, Address: addresses[0]}},
		Tables:  []*api.Table{{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}}},
		Shards:  []*api.Shard{{Id: 2, Table: 1, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}}},
		ApiKeys: []*api.APIKey{{Id: 1, Hash: auth.Hash("secret"), Grants: []*api.Grant{{Table: "t", Right: api.Grant_ADMIN}}}},
	})
	own := gateway.New(gateway.Config{Node: 1, Host: host, Dialer: &transport.Dialer{}, Requests: requests})
	t.Cleanup(own.Close)
	s.Attach(Backend{Host: host, Gateway: own, Requests: requests})
	return s, host
}

func TestAKeyThatIsRevokedMeanwhileLearnsNothingFromChecksOrRefusals(t *testing.T) {
	key := document.Doc{}.With("id", document.Int(1))
	passed := &wire.Reply{Result: &wire.Reply_Transact{Transact: &api.TransactReply{Results: []*api.WriteReply{{}}}}}
	for _, c := range []struct {
		op     api.WriteRequest_Op
		answer *wire.Reply
		want   api.Error_Code
	}{
		{api.WriteRequest_CHECK, passed, api.Error_UNAUTHENTICATED},
		{api.WriteRequest_CHECK, &wire.Reply{Error: &api.Error{Code: api.Error_CONDITION_FAILED, Logged: true}}, api.Error_UNAUTHENTICATED},
		{api.WriteRequest_DELETE, &wire.Reply{Error: &api.Error{Code: api.Error_CONDITION_FAILED, Logged: true, Record: key}}, api.Error_UNAUTHENTICATED},
		{api.WriteRequest_DELETE, passed, 0},
	} {
		open, host := serveATable(t, quota.NewPool(testMemory))
		s := New(Config{Transport: open.Transport, Log: open.Log, Memory: open.Memory, TLS: &tls.Config{}})
		s.Attach(*open.backend.Load())
		done := make(chan error, 1)
		go func() {
			part := &api.WriteRequest{Table: "t", Op: c.op, Key: key, IfVersion: new(api.LSN(5))}
			_, err := records{Server: s}.Transact(s.withCaller(t.Context(), certs.None, "secret"), &api.TransactRequest{Writes: []*api.WriteRequest{part}})
			done <- err
		}()
		eventually(t, "the request", func() bool { return len(host.abandoned())+len(done) > 0 })
		host.revoked.Store(true)
		host.answerAllWith(c.answer)
		if err := <-done; outcomeOf(limits.Outcome{}, nil, nil, err).Err.GetCode() != c.want {
			t.Errorf("%v, answered by %v, got %v", c.op, c.answer, err)
		}
	}
}

func TestALargeWriteToADeadShardEndsOnceAnotherKeyNeedsItsTurn(t *testing.T) {
	const capacity = 4 << 20
	pool := limits.NewPool(capacity)
	new(pool.For(0)).Overdraw(capacity)
	s, host := serveATable(t, quota.NewPool(testMemory))
	patient, hangUp := context.WithTimeout(t.Context(), time.Hour)
	defer hangUp()
	ctx, err := limits.Begin(s.withCaller(patient, certs.None, ""), pool, 1)
	must(t, err)
	limits.ReservationOf(ctx).GrowLarge(quota.Body, capacity, 0)
	done := make(chan error, 1)
	go func() {
		fields := document.Doc{}.With("id", document.Int(1)).With("text", document.Text(strings.Repeat("x", 100_000)))
		_, err := records{Server: s}.Write(ctx, &api.WriteRequest{Table: "t", Op: api.WriteRequest_PUT, Fields: fields})
		done <- err
	}()
	eventually(t, "the write to end", func() bool {
		other := new(pool.For(2))
		defer other.Release()
		other.GrowLarge(quota.Body, capacity, 0)
		host.answerAllWith(&wire.Reply{Error: api.Errorf(api.Error_NOT_LEADER, "no leader")})
		pool.Tick()
		return len(done) > 0
	})
	if err := <-done; err == nil || !strings.Contains(err.Error(), "has no leader") {
		t.Errorf("got %v", err)
	}
}
