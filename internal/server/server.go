// Package server answers a node's two ports: gRPC for clients and for other
// nodes, and HTTP.
//
// It decides nothing about records. Records.Direct hands requests to the host,
// the other data calls go through the node's own client, and Admin asks the
// catalog. The ports are open from the start, so that a blank node can be found;
// until Attach, all else is "unavailable".
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/rpc"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/internal/transport"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// maxConnections is for each port. Further ones wait to be accepted.
	maxConnections = 16384
	// maxCalls bounds the unary calls and HTTP requests in progress.
	maxCalls                = 16384
	maxStreamsPerConnection = 4096
	// flowWindow is fixed, which spares the pings that gRPC would size it by.
	flowWindow       = 16 << 20
	handshakeTimeout = 10 * time.Second
	drainPoll        = 5 * time.Millisecond
)

// Host is what a server needs of the replica host.
type Host interface {
	View() *topology.View
	Submit(shard uint32, req *wire.Request, respond func(*wire.Reply))
	Call(shard uint32, req *wire.Request, timeout time.Duration, done func(*wire.Reply))
	Reports() (reports []*wire.Report, replicas int)
	GiveUp(node uint32)
}

// Backend is the part of a node that exists only once it has a cluster.
type Backend struct {
	Host   Host
	Client *client.Client
	// Pages serves the HTTP paths that this package does not: metrics and the console.
	Pages http.Handler
}

// Config is what a server has from the start.
type Config struct {
	Transport *transport.Transport
	Dialer    *transport.Dialer
	Log       *slog.Logger
}

// Server serves one node.
type Server struct {
	Config
	backend  atomic.Pointer[Backend]
	stopping atomic.Bool
	calls    atomic.Int64

	grpc   *grpc.Server
	http   *http.Server
	health *health.Server
}

// New returns a server that has no backend yet.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, health: health.NewServer()}
	s.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(rpc.Codec{}),
		grpc.MaxRecvMsgSize(transport.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.StaticStreamWindowSize(flowWindow), grpc.StaticConnWindowSize(flowWindow),
		grpc.SharedWriteBuffer(true),
		grpc.ConnectionTimeout(handshakeTimeout),
		// This only frees what a vanished caller holds. Callers watch for themselves.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	api.RegisterRecordsServer(registrar{s}, records{Server: s})
	api.RegisterAdminServer(registrar{s}, admin{Server: s})
	wire.RegisterPeerServer(registrar{s}, peer{Server: s})
	cfg.Transport.Register(registrar{s})
	s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	grpc_health_v1.RegisterHealthServer(s.grpc, s.health)
	reflection.Register(s.grpc)
	s.http = s.newHTTPServer()
	return s
}

// Attach makes the node ready.
func (s *Server) Attach(b Backend) {
	s.backend.Store(&b)
	s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_SERVING)
}

// Serve answers on both listeners until Stop, or until one of them fails.
func (s *Server) Serve(grpcListener, httpListener net.Listener) error {
	var g errgroup.Group
	g.Go(func() error {
		defer s.http.Close()
		return except(grpc.ErrServerStopped, s.grpc.Serve(netutil.LimitListener(grpcListener, maxConnections)))
	})
	g.Go(func() error {
		err := except(http.ErrServerClosed, s.http.Serve(netutil.LimitListener(httpListener, maxConnections)))
		if err != nil {
			s.grpc.Stop()
		}
		return err
	})
	return g.Wait()
}

// Withdraw tells load balancers to look elsewhere. The node still serves.
func (s *Server) Withdraw() {
	s.stopping.Store(true)
	s.health.Shutdown()
}

// Stop lets the calls in progress finish, for as long as the context lasts, and
// closes all connections. It does not wait for Direct streams: their clients
// send again whatever is left unanswered.
func (s *Server) Stop(ctx context.Context) {
	// HTTP goes first, since its calls may pass through this node's gRPC port.
	_ = s.http.Shutdown(ctx)
	_ = s.http.Close()
	var g errgroup.Group
	g.Go(func() error { s.grpc.GracefulStop(); return nil })
	for time.Sleep(drainPoll); s.calls.Load() > 0 && ctx.Err() == nil; {
		time.Sleep(drainPoll)
	}
	time.Sleep(drainPoll) // for the last replies to be written
	s.grpc.Stop()
	_ = g.Wait()
}

// attached returns the backend, or why there is none.
func (s *Server) attached() (*Backend, error) {
	if b := s.backend.Load(); b != nil {
		return b, nil
	}
	if s.Transport.Identity().Cluster == 0 {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "this node has not joined a cluster yet; ask another, or see its log")
	}
	return nil, api.Errorf(api.Error_UNAVAILABLE, "this node is starting; ask again")
}

// admit counts a call in, unless there are too many. An admitted call must leave.
func (s *Server) admit() *api.Error {
	if s.calls.Add(1) > maxCalls {
		s.leave()
		return overloaded("this node has too many calls in progress")
	}
	return nil
}

func (s *Server) leave() { s.calls.Add(-1) }

// registrar gives every method of a service the same treatment.
type registrar struct{ *Server }

func (r registrar) RegisterService(service *grpc.ServiceDesc, impl any) {
	desc := *service
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, m := range service.Methods {
		desc.Methods[i].Handler = r.unary(m.Handler)
	}
	for i, m := range service.Streams {
		desc.Streams[i].Handler = func(impl any, stream grpc.ServerStream) error {
			return rpc.ToStatus(m.Handler(impl, stream))
		}
	}
	r.grpc.RegisterService(&desc, impl)
}

func (s *Server) unary(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(impl any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := s.admit(); err != nil {
			return nil, rpc.ToStatus(err)
		}
		defer s.leave()
		reply, err := handler(impl, ctx, func(req any) error { return decode(receive, req) }, nil)
		return reply, rpc.ToStatus(err)
	}
}

// decode receives a request. Left to gRPC, a malformed one would be "internal".
func decode(receive func(any) error, req any) error {
	var data rpc.Raw
	if err := receive(&data); err != nil {
		return err
	}
	if err := rpc.Decode(data, req); err != nil {
		return api.Errorf(api.Error_INVALID, "the request is malformed protobuf: %v", err)
	}
	return nil
}

func overloaded(why string) *api.Error {
	err := api.Errorf(api.Error_OVERLOADED, "%s; send fewer at once", why)
	err.RetryAfterMs = 50
	return err
}

func except(expected, err error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
