package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/ledgerline/ledgerline/internal/certs"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// serve runs one incoming connection until it ends.
func (t *Transport) serve(raw net.Conn, serving *tls.Config) (err error) {
	life, hangUp := context.WithCancelCause(t.ctx)
	defer func() { hangUp(err) }()
	l := newLink(life, raw)
	if serving != nil {
		secured := tls.Server(l.socket, serving)
		if err := secured.Handshake(); err != nil {
			return err
		}
		if state := secured.ConnectionState(); certs.RoleOf(&state) != certs.Node {
			return errors.New("it has no node's certificate")
		}
		l.secure(secured)
	}
	var hello wire.Hello
	if err := l.receiveGreeting(&hello); err != nil {
		return err
	}
	c := t.newConnection(life, hangUp, l)
	if !t.accepts(&hello) {
		return l.sendGreeting(&wire.Welcome{Identity: t.Identity()})
	}
	p := t.peer(hello.From.Node.Id)
	p.offered.Store(c)
	defer p.offered.CompareAndSwap(c, nil)
	p.learn(hello.From.Node)
	if err := errors.Join(l.sendGreeting(&wire.Welcome{Identity: t.Identity(), Accepted: true}), raw.SetDeadline(time.Time{})); err != nil {
		return err
	}
	wait, err := t.poller.Serve(l.socket.Conn, p.receiver(c))
	if err != nil {
		return err
	}
	return wait(life)
}

func (t *Transport) accepts(hello *wire.Hello) bool {
	if hello.Store != t.Identity().Node.Store {
		return false
	}
	// A node that is about to serve would rather keep its caller waiting than pass for dead.
	select {
	case <-t.ready:
	case <-time.After(patience / 2):
		return false
	}
	self, from := t.Identity(), hello.From.GetNode()
	listed := t.host.View().Node(from.GetId())
	return hello.From.GetCluster() == self.Cluster && hello.Node == self.Node.Id &&
		from.GetId() != 0 && (listed == nil || listed.Store == from.Store)
}
