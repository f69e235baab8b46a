package transport

import (
	"context"
	"crypto/tls"
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// clientReadsPerPoll bounds how much of the loop one client takes to read and decrypt.
const clientReadsPerPoll = 8

// ClientConn is the framed connection of a client that routes by itself.
// One lane's loop reads it, and any may write it.
type ClientConn struct {
	*framed.Conn
	// TLS is nil on a plain connection.
	TLS    *tls.ConnectionState
	Outbox *outbox.Queue
	// Ingress must be admitted before Serve.
	Ingress *ingress.Conn

	t      *Transport
	reader *Sockets
}

func (t *Transport) acceptClient(in *ingress.Conn, serving *tls.Config, serve func(*ClientConn)) {
	conn, state, err := framed.Accept(in.Life, in.Socket(), serving)
	if err != nil {
		t.refused(in.RemoteAddr(), err)
		return
	}
	t.heedRevocations(conn)
	serve(&ClientConn{Conn: conn, TLS: state, Outbox: outbox.New(), Ingress: in, t: t, reader: t.NextSockets()})
}

// Near has the connection read by the lane of a shard, unless that is 0. It must precede Serve.
func (c *ClientConn) Near(shard api.ShardID) { c.reader = c.socketsOf(shard) }

func (c *ClientConn) socketsOf(shard api.ShardID) *Sockets {
	if shard == 0 {
		return c.reader
	}
	return c.t.SocketsOf(shard)
}

// Serve follows the handshake. It has the loop call read, as a poller does, until
// that or the connection fails or the context ends.
func (c *ClientConn) Serve(ctx context.Context, read func() error) error {
	c.Socket().ReadsPerPoll = clientReadsPerPoll
	parts := &c.Socket().Parts
	warm.Add(parts, c)
	warm.Add(parts, c.Outbox)
	c.ListParts(parts)
	wait, err := c.reader.Serve(c.Socket(), read)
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

// FlushSoon follows a message into the Outbox. The lane of the shard that it comes from writes
// it, so that no other need wake for that. For shard 0 the reader's does.
func (c *ClientConn) FlushSoon(from api.ShardID) { c.socketsOf(from).flushSoon(c) }

// Flush writes the Outbox at once. It never waits.
func (c *ClientConn) Flush() { c.flush() }

func (c *ClientConn) flush() {
	if c.Outbox.Bytes() > 0 && !c.TryDrain(c.Outbox) {
		c.Outbox.Wake()
	}
}
