package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

// GuestConn is the framed connection of a guest: a client that routes by itself.
// The node's loop reads and writes it along with the peers'.
type GuestConn struct {
	*framed.Conn
	// TLS is nil on a plain connection.
	TLS    *tls.ConnectionState
	Outbox *outbox.Queue

	t         *Transport
	raw       net.Conn
	admitted  func()
	unflushed atomic.Bool
}

func (t *Transport) acceptGuest(raw net.Conn, serving *tls.Config, serve func(*GuestConn), admitted func()) {
	life, hangUp := context.WithCancel(t.crew.Life)
	defer hangUp()
	conn, state, err := framed.Accept(life, raw, serving)
	if err != nil {
		t.refused(raw.RemoteAddr(), err)
		return
	}
	serve(&GuestConn{Conn: conn, TLS: state, Outbox: outbox.New(), t: t, raw: raw, admitted: admitted})
}

// Serve follows the greetings. It has the loop call receive, which must not block, for
// each message, until that or the connection fails or the context ends.
func (g *GuestConn) Serve(ctx context.Context, maxBytes uint32, receive func([]byte) error) error {
	g.admitted()
	if err := g.raw.SetDeadline(time.Time{}); err != nil {
		return err
	}
	wait, err := g.t.poller.Serve(g.Socket(), func() error {
		for {
			message, err := g.Receive(maxBytes)
			if err == nil {
				err = receive(message)
			}
			if err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	var pump sync.WaitGroup
	defer pump.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(g.t.crew.Life, end)()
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
