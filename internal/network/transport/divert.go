package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"

	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
)

// Divert takes a listener's connections for frames, and returns a listener of
// the others. With TLS settings, frames are taken only from a node's certificate.
// A client's connection is given to serveClient, and closed when that returns.
// The listener bounds how many connections wait here, and for how long.
func (t *Transport) Divert(l *ingress.Listener, serving *tls.Config, serveClient func(*ClientConn)) net.Listener {
	d := &diverter{Listener: l, t: t, serving: serving, serveClient: serveClient, others: make(chan arrival)}
	d.open, d.close = context.WithCancel(t.crew.Life)
	t.crew.Go(d.acceptAll)
	return d
}

type diverter struct {
	net.Listener
	t           *Transport
	serving     *tls.Config
	serveClient func(*ClientConn)
	others      chan arrival
	open        context.Context
	close       context.CancelFunc
}

// arrival is the result of one Accept.
type arrival struct {
	conn net.Conn
	err  error
}

func (d *diverter) Accept() (net.Conn, error) {
	select {
	case a := <-d.others:
		return a.conn, a.err
	case <-d.open.Done():
		return nil, net.ErrClosed
	}
}

// Close leaves the connections for frames open. They end with the transport.
func (d *diverter) Close() error {
	d.close()
	return d.Listener.Close()
}

func (d *diverter) acceptAll() {
	context.AfterFunc(d.open, func() { _ = d.Listener.Close() })
	for d.open.Err() == nil {
		conn, err := d.Listener.Accept()
		if err != nil {
			// Whoever accepts from us decides whether to back off or to give up.
			d.pass(d.open, arrival{err: err})
		} else if !d.t.crew.Go(func() { d.sort(conn.(*ingress.Conn)) }) {
			_ = conn.Close()
		}
	}
}

func (d *diverter) sort(conn *ingress.Conn) {
	defer context.AfterFunc(d.t.crew.Life, func() { _ = conn.Close() })()
	first := make([]byte, 1)
	switch _, err := io.ReadFull(conn, first); {
	case err != nil:
	case first[0] == framed.FromNode:
		d.t.log.Debug("a peer's connection has ended", "from", conn.RemoteAddr(), "reason", d.t.servePeer(conn, d.serving))
	case first[0] == framed.FromClient:
		d.t.acceptClient(conn, d.serving, d.serveClient)
	case d.pass(conn.Life, arrival{conn: &rewoundConn{conn, first}}):
		return
	}
	_ = conn.Close()
}

func (d *diverter) pass(ctx context.Context, a arrival) bool {
	select {
	case d.others <- a:
		return true
	case <-ctx.Done():
	case <-d.open.Done():
	}
	return false
}

// rewoundConn gives back what was read from a connection too early.
type rewoundConn struct {
	net.Conn
	unread []byte
}

func (c *rewoundConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
