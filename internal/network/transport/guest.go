package transport

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

// guestReadsPerPoll bounds how much of the loop one guest takes to read and decrypt.
const guestReadsPerPoll = 8

// GuestConn is the framed connection of a guest: a client that routes by itself.
// The node's loop reads and writes it along with the peers'.
type GuestConn struct {
	*framed.Conn
	// TLS is nil on a plain connection.
	TLS    *tls.ConnectionState
	Outbox *outbox.Queue
	// Ingress must be admitted before Serve.
	Ingress *ingress.Conn

	t         *Transport
	unflushed atomic.Bool
}

func (t *Transport) acceptGuest(in *ingress.Conn, serving *tls.Config, serve func(*GuestConn)) {
	conn, state, err := framed.Accept(in.Life, in.Conn, serving)
	if err != nil {
		t.refused(in.RemoteAddr(), err)
		return
	}
	serve(&GuestConn{Conn: conn, TLS: state, Outbox: outbox.New(), Ingress: in, t: t})
}

// Serve follows the greetings. It has the loop call read, as a poller does, until
// that or the connection fails or the context ends.
func (g *GuestConn) Serve(ctx context.Context, read func() error) error {
	g.Socket().ReadsPerPoll = guestReadsPerPoll
	wait, err := g.t.poller.Serve(g.Socket(), read)
	if err != nil {
		return err
	}
	var pump sync.WaitGroup
	defer pump.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(g.Ingress.Life, end)()
	pump.Go(func() {
		_ = g.Pump(ctx, g.Outbox) // Whatever failed, the client sends again what is unanswered.
		end()
	})
	return wait(ctx)
}

// Put queues a message for the next Flush.
func (g *GuestConn) Put(size int, fill func(message []byte)) {
	framed.Put(g.Outbox, size, fill)
	if g.unflushed.CompareAndSwap(false, true) {
		g.t.flushSoon(g)
	}
}

func (g *GuestConn) flush() {
	if g.unflushed.Store(false); !g.TryDrain(g.Outbox) {
		g.Outbox.Wake()
	}
}
