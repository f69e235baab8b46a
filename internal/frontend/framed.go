package frontend

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// messagesPerPoll bounds how long one session keeps the node's loop.
const messagesPerPoll = 256

// framedSession is the hot path: a session on a framed connection, which the
// node's loop reads and writes. No goroutine wakes for a request.
type framedSession struct {
	session
	conn *transport.ClientConn
	// arriving is what has been reserved for the message that is coming in.
	arriving int
}

func (s *Server) serveFramed(conn *transport.ClientConn) {
	var hello api.NativeHello
	if conn.ReceiveHandshake(&hello) != nil {
		return
	}
	ctx := withOrigin(s.life, conn.RemoteAddr().String(), "native protocol", conn.TLS)
	ctx, end := context.WithCancelCause(s.withCaller(ctx, certs.RoleOf(conn.TLS), hello.ApiKey))
	defer end(nil)
	conn.EndWhenRevoked(ctx, end)
	g := &framedSession{conn: conn}
	g.outbox, g.enqueue, g.queuedSize, g.end = conn.Outbox, conn.Put, framed.Size, end
	if err := s.welcomeFramed(ctx, g, &hello); err != nil {
		_ = conn.SendHandshake(&api.NativeReply{Error: err})
		return
	}
	defer g.leave()
	conn.Screen, conn.Written = g.screen, g.noteWritten
	if conn.SendHandshake(&api.NativeReply{}) == nil {
		_ = conn.Serve(ctx, g.read) // However it ends, the client sends again what is unanswered.
	}
}

func (s *Server) welcomeFramed(ctx context.Context, g *framedSession, hello *api.NativeHello) *api.Error {
	b, _, err := s.authorize(ctx, auth.AllTables, api.Grant_NONE)
	if err != nil {
		return shard.AsError(err)
	}
	g.gateway = hello.Gateway && (s.TLS == nil || certs.RoleOf(g.conn.TLS) == certs.Node)
	if g.gateway {
		g.conn.Ingress.AdmitNode()
		return s.welcome(ctx, b, &g.session, api.ClusterName(hello.Cluster))
	}
	account, full := s.admit(ctx, b, g.conn.Ingress)
	if full != nil {
		return full
	}
	return s.welcome(quota.NewContext(ctx, account), b, &g.session, api.ClusterName(hello.Cluster))
}

// read runs on the node's loop.
func (g *framedSession) read() error {
	for range messagesPerPoll {
		if wait := g.takeWait(); wait > 0 {
			return poller.Pause(wait)
		}
		message, err := g.conn.Receive(maxRequestBytes)
		if errors.Is(err, framed.ErrSkipped) {
			continue
		} else if err != nil {
			return err
		}
		if g.arriving > 0 {
			g.buffered.Shrink(g.arriving)
			g.arriving = 0
		}
		if err := g.receive(message); err != nil {
			return err
		}
	}
	return poller.Pause(0)
}

// screen refuses a large message by its size alone, or reserves room for it.
func (g *framedSession) screen(size int, start []byte) bool {
	err := checkSize(size, 0)
	if err == nil && !g.buffered.Grow(size) {
		err = noMemory()
	}
	if err != nil {
		g.turnAway(idOf(start), size, err)
		return false
	}
	g.arriving = size
	return true
}
