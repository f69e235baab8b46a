package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/ledgerline/internal/network/framed"
)

// firstByteTimeout bounds how long a connection may be open without saying what it is for.
const firstByteTimeout = 10 * time.Second

// Divert takes a listener's connections for frames, and returns a listener of
// the others. With TLS settings, frames are taken only from a node's certificate.
// A guest's connection is given to serveGuest, and closed when that returns.
//
// It holds at most limit connections, not counting those that it has passed on, or of guests that are being served.
// One that nobody accepts in time is closed, so that clients cannot keep nodes out.
func (t *Transport) Divert(l net.Listener, serving *tls.Config, limit int, serveGuest func(*GuestConn)) net.Listener {
	d := &diverter{Listener: l, t: t, serving: serving, serveGuest: serveGuest, others: make(chan arrival), held: semaphore.NewWeighted(int64(limit))}
	d.open, d.close = context.WithCancel(t.crew.Life)
	t.crew.Go(d.acceptAll)
	return d
}

type diverter struct {
	net.Listener
	t          *Transport
	serving    *tls.Config
	serveGuest func(*GuestConn)
	others     chan arrival
	held       *semaphore.Weighted
	open       context.Context
	close      context.CancelFunc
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
	for d.held.Acquire(d.open, 1) == nil {
		conn, err := d.Listener.Accept()
		if err != nil {
			// Whoever accepts from us decides whether to back off or to give up.
			d.pass(arrival{err: err})
			d.held.Release(1)
		} else if !d.t.crew.Go(func() { d.sort(conn) }) {
			_ = conn.Close()
		}
	}
}

func (d *diverter) sort(conn net.Conn) {
	release := sync.OnceFunc(func() { d.held.Release(1) })
	defer release()
	defer context.AfterFunc(d.t.crew.Life, func() { _ = conn.Close() })()
	first := make([]byte, 1)
	_ = conn.SetDeadline(time.Now().Add(firstByteTimeout))
	switch _, err := io.ReadFull(conn, first); {
	case err != nil:
	case first[0] == framed.FromNode:
		d.t.log.Debug("a peer's connection has ended", "from", conn.RemoteAddr(), "reason", d.t.servePeer(conn, d.serving))
	case first[0] == framed.FromClient:
		d.t.acceptGuest(conn, d.serving, d.serveGuest, release)
	case conn.SetDeadline(time.Time{}) == nil && d.pass(arrival{conn: &rewoundConn{conn, first}}):
		return
	}
	_ = conn.Close()
}

func (d *diverter) pass(a arrival) bool {
	select {
	case d.others <- a:
		return true
	case <-time.After(firstByteTimeout):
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
