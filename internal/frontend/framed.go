package frontend

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// serveFramed is the hot path: a guest on a framed connection, which the
// node's loop reads and writes. No goroutine wakes for a request.
func (s *Server) serveFramed(conn *transport.GuestConn) {
	var hello api.DirectHello
	if conn.ReceiveGreeting(&hello) != nil {
		return
	}
	ctx := withOrigin(s.life, conn.RemoteAddr().String(), "native protocol", conn.TLS)
	ctx, end := context.WithCancelCause(s.withCaller(ctx, certs.RoleOf(conn.TLS), hello.ApiKey))
	defer end(nil)
	conn.EndWhenRevoked(ctx, end)
	g := &guest{outbox: conn.Outbox, enqueue: conn.Put, end: end}
	if err := s.admitGuest(ctx, g, api.ClusterName(hello.Cluster)); err != nil {
		_ = conn.SendGreeting(&api.DirectReply{Error: shard.AsError(err)})
		return
	}
	defer s.guests.Add(-1)
	if conn.SendGreeting(&api.DirectReply{}) != nil {
		return
	}
	// However it ends, the client sends again what is unanswered.
	_ = conn.Serve(ctx, maxRequestBytes, func(message []byte) error {
		req := &api.DirectRequest{} // It points into the message, and shards keep parts of it.
		err := req.UnmarshalVTUnsafe(message)
		if err == nil {
			g.submit(req)
		}
		return err
	})
}
