package frontend

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	testMemory = 32 << 20
	// share is what one account may hold of it.
	share = testMemory * 3 / 4
	// tooManyGets do not fit in that.
	tooManyGets = share/limits.RequestBytes + 3
)

// heldHost keeps requests until the test answers them.
type heldHost struct {
	Host
	mu   sync.Mutex
	held []func(*wire.Reply)
	// cancelled is as long as held.
	cancelled []func() bool
	// leaderless makes the node's own calls fail.
	leaderless bool
}

func (*heldHost) Attest(*api.AttestRequest) *api.Attestation { return nil }

func (h *heldHost) Call(_ api.ShardID, _ *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	if h.leaderless {
		done(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "no leader")})
	} else {
		done(&wire.Reply{})
	}
}

func (*heldHost) Started() bool  { return true }
func (*heldHost) CaughtUp() bool { return true }

func (*heldHost) View() *topology.View   { return &topology.View{Cluster: 7, Version: 1} }
func (*heldHost) ClusterTime() time.Time { return time.Now() }

func (h *heldHost) Submit(_ api.ShardID, _ *wire.Request, cancelled func() bool, respond func(*wire.Reply)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.held, h.cancelled = append(h.held, respond), append(h.cancelled, cancelled)
}

func (h *heldHost) answerAll(record []byte) {
	h.answerAllWith(&wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: record}}})
}

func (h *heldHost) answerAllWith(reply *wire.Reply) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, respond := range h.held {
		respond(reply)
	}
	h.held, h.cancelled = nil, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// listenAndServe returns a server, and its addresses for gRPC and for HTTP.
func listenAndServe(t *testing.T) (*Server, [2]string) {
	return serveWith(t, quota.NewPool(testMemory))
}

func serveWith(t *testing.T, memory *quota.Pool) (*Server, [2]string) {
	log := slog.New(slog.DiscardHandler)
	links, err := transport.New(&wire.Identity{Node: &api.Node{}}, 1, &transport.Dialer{}, log)
	must(t, err)
	s := New(Config{Transport: links, Log: log, Memory: memory})
	var listeners [2]net.Listener
	for i := range listeners {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		listeners[i] = l
	}
	served := make(chan error)
	go func() { served <- s.Serve(listeners[0], listeners[1]) }()
	t.Cleanup(func() {
		s.Stop(context.Background())
		must(t, <-served)
		links.Close()
	})
	return s, [2]string{listeners[0].Addr().String(), listeners[1].Addr().String()}
}

func startServer(t *testing.T) (*Server, *grpc.ClientConn) {
	s, addresses := listenAndServe(t)
	conn, err := grpc.NewClient(addresses[0], grpc.WithTransportCredentials(grpcutil.Credentials(nil)),
		grpc.WithStaticStreamWindowSize(1<<16), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcutil.Codec{})))
	must(t, err)
	t.Cleanup(func() { must(t, conn.Close()) })
	return s, conn
}

// openStream opens the one kind of stream in which a caller sends many messages.
func openStream(t *testing.T, conn *grpc.ClientConn) grpc_reflection_v1.ServerReflection_ServerReflectionInfoClient {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	stream, err := grpc_reflection_v1.NewServerReflectionClient(conn).ServerReflectionInfo(ctx)
	must(t, err)
	return stream
}

func wantCode(t *testing.T, err error, code api.Error_Code) {
	t.Helper()
	if got := grpcutil.FromStatus(err); got.GetCode() != code {
		t.Errorf("got %v, want %s", err, code.Name())
	}
}

func fillWithGets(t *testing.T, host *heldHost, ask func(gets int) []*api.NativeReply) {
	refused := ask(tooManyGets)
	taken := tooManyGets - len(refused)
	// A get is also charged its own few bytes, and the connection has its buffers.
	if len(refused) < 3 || taken < tooManyGets*98/100 {
		t.Fatalf("%d of %d were taken", taken, tooManyGets)
	}
	for _, reply := range refused {
		if reply.Error.GetCode() != api.Error_OVERLOADED {
			t.Fatalf("got %v", reply)
		}
	}
	host.answerAll(nil)
	if replies := ask(1); len(replies) != taken {
		t.Errorf("got %d replies, want those of the %d in flight and no refusal", len(replies), taken)
	}
}

// answerWrites gives replies that cannot be refused.
func (h *heldHost) answerWrites(record []byte) {
	h.answerAllWith(&wire.Reply{Result: &wire.Reply_Write{Write: &api.WriteReply{Record: record}}})
}

func TestIllFormedRequestsAreInvalid(t *testing.T) {
	_, _, address := serveClients(t)
	replies := admitted(t, address).askWith(0,
		&api.NativeRequest{Id: 1, Shard: 2, Get: &api.GetRequest{}, Write: &api.WriteRequest{}},
		&api.NativeRequest{Id: 2, Shard: api.CatalogShard, Get: &api.GetRequest{}},
		&api.NativeRequest{Id: 3, Get: &api.GetRequest{}})
	for i := range 3 {
		if replies[i].Error.GetCode() != api.Error_INVALID {
			t.Errorf("request %d got %v", i, replies[i])
		}
	}
}

type garbage struct{}

func (garbage) MarshalVT() ([]byte, error) { return []byte{0x0a, 0xff}, nil }

func TestMalformedProtobufIsInvalid(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	wantCode(t, conn.Invoke(t.Context(), api.Records_Get_FullMethodName, garbage{}, &api.GetReply{}), api.Error_INVALID)

	stream := openStream(t, conn)
	must(t, stream.SendMsg(garbage{}))
	_, err := stream.Recv()
	wantCode(t, err, api.Error_INVALID)
}

func TestHealthFollowsTheNodesLife(t *testing.T) {
	s, conn := startServer(t)
	want := func(status grpc_health_v1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		reply, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if reply.GetStatus() != status {
			t.Errorf("got %v, %v; want %v", reply, err, status)
		}
	}
	want(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	_, err := api.NewRecordsClient(conn).Get(t.Context(), &api.GetRequest{})
	wantCode(t, err, api.Error_UNAVAILABLE)
	host := &heldHost{}
	s.Attach(Backend{Host: host})
	want(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	once, cancel := context.WithCancel(t.Context())
	cancel()
	s.WatchReadiness(once)
	want(grpc_health_v1.HealthCheckResponse_SERVING)
	host.leaderless = true
	s.WatchReadiness(once)
	want(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	host.leaderless = false
	s.WatchReadiness(once)
	want(grpc_health_v1.HealthCheckResponse_SERVING)
	s.Withdraw()
	want(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
}

func TestReflectionDescribesEveryServiceThatItLists(t *testing.T) {
	_, conn := startServer(t)
	stream, err := grpc_reflection_v1.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context())
	must(t, err)
	ask := func(req *grpc_reflection_v1.ServerReflectionRequest) *grpc_reflection_v1.ServerReflectionResponse {
		must(t, stream.Send(req))
		reply, err := stream.Recv()
		must(t, err)
		return reply
	}
	listed := ask(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}})
	found := false
	for _, service := range listed.GetListServicesResponse().GetService() {
		found = found || service.Name == api.Records_ServiceDesc.ServiceName
		symbol := &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name}
		if reply := ask(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: symbol}); reply.GetErrorResponse() != nil {
			t.Errorf("%s: %v", service.Name, reply.GetErrorResponse())
		}
	}
	if !found {
		t.Errorf("got %v", listed)
	}
}
