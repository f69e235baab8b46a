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

// clientReadsPerPoll bounds how much of the loop one client takes to read and decrypt.
const clientReadsPerPoll = 8

// ClientConn is the framed connection of a client that routes by itself.
// The node's loop reads and writes it along with the peers'.
type ClientConn struct {
	*framed.Conn
	// TLS is nil on a plain connection.
	TLS    *tls.ConnectionState
	Outbox *outbox.Queue
	// Ingress must be admitted before Serve.
	Ingress *ingress.Conn

	t         *Transport
	unflushed atomic.Bool
}

func (t *Transport) acceptClient(in *ingress.Conn, serving *tls.Config, serve func(*ClientConn)) {
	conn, state, err := framed.Accept(in.Life, in.Socket(), serving)
	if err != nil {
		t.refused(in.RemoteAddr(), err)
		return
	}
	t.heedRevocations(conn)
	serve(&ClientConn{Conn: conn, TLS: state, Outbox: outbox.New(), Ingress: in, t: t})
}

// Serve follows the handshake. It has the loop call read, as a poller does, until
// that or the connection fails or the context ends.
func (c *ClientConn) Serve(ctx context.Context, read func() error) error {
	c.Socket().ReadsPerPoll = clientReadsPerPoll
	wait, err := c.t.poller.Serve(c.Socket(), read)
	if err != nil {
		return err
	}
	var pump sync.WaitGroup
	defer pump.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(c.Ingress.Life, end)()
	pump.Go(func() {
		_ = c.Pump(ctx, c.Outbox) // Whatever failed, the client sends again what is unanswered.
		end()
	})
	return wait(ctx)
}

// Put queues a message for the next Flush.
func (c *ClientConn) Put(size int, fill func(message []byte)) {
	framed.Put(c.Outbox, size, fill)
	if c.unflushed.CompareAndSwap(false, true) {
		c.t.flushSoon(c)
	}
}

func (c *ClientConn) flush() {
	if c.unflushed.Store(false); !c.TryDrain(c.Outbox) {
		c.Outbox.Wake()
	}
}
