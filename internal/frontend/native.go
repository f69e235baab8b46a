package frontend

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/native"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

// serveNative shakes hands with a client that routes by itself, and then serves its session.
func (s *Server) serveNative(conn *transport.ClientConn) {
	defer contain.Panic(func(error) {}) // The connection ends.
	var hello api.NativeHello
	if conn.ReceiveHandshake(&hello) != nil {
		return
	}
	ctx := withOrigin(s.life, conn.RemoteAddr().String(), "native protocol", conn.TLS)
	ctx, end := context.WithCancelCause(s.withCaller(ctx, certs.RoleOf(conn.TLS), hello.ApiKey))
	defer end(nil)
	conn.EndWhenRevoked(ctx, end)
	session, refusal := s.admitSession(ctx, conn, &hello)
	welcome := &api.NativeReply{Error: refusal}
	if hello.Shard != 0 { // A client that knows nothing of lanes has been promised an empty answer.
		welcome.Lanes = uint32(s.Transport.Lanes())
	}
	if conn.SendHandshake(welcome) == nil && refusal == nil {
		conn.Near(hello.Shard)
		native.Serve(ctx, conn, session)
	}
}

func (s *Server) admitSession(ctx context.Context, conn *transport.ClientConn, hello *api.NativeHello) (session native.Config, refusal *api.Error) {
	gateway, authorize := hello.Gateway && (s.TLS == nil || certs.RoleOf(conn.TLS) == certs.Node), s.authorize
	if gateway {
		authorize = s.checkCredentials // The replicas judge its callers.
	}
	b, _, err := authorize(ctx, auth.AllTables, api.Grant_NONE)
	if err != nil {
		return session, shard.AsError(err)
	}
	session = native.Config{
		Host: b.Host, Requests: b.Requests, Memory: s.Memory, Throttle: &s.throttle, Caller: callerOf(ctx),
		Gateway: gateway, Rates: &s.Rates,
		Refuse: func(err *api.Error) *api.Error { return s.refuse(ctx, err) },
	}
	if session.Gateway {
		conn.Ingress.AdmitNode()
	} else {
		session.Exported = func(needs []auth.Need) context.Context { return s.noteExports(ctx, needs) }
		session.KeysUnconfirmed = func() bool { return s.keysUnconfirmed(b) } // A session outlasts a pause of the node.
		session.Account, refusal = s.admit(ctx, b, conn.Ingress)
	}
	if refusal == nil && hello.Cluster != b.Host.View().Cluster {
		refusal = api.Errorf(api.Error_UNAVAILABLE, "this node belongs to another cluster")
	}
	return session, refusal
}
