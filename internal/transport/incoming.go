package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/ledgerline/ledgerline/internal/certs"
	"github.com/ledgerline/ledgerline/internal/poller"
	"github.com/ledgerline/ledgerline/internal/wire"
)

var errSuperseded = errors.New("a newer connection has taken over")

// serve runs one incoming connection until it ends.
func (t *Transport) serve(socket *poller.Conn, serving *tls.Config) error {
	var conn net.Conn = socket
	if serving != nil {
		secured := tls.Server(conn, serving)
		if err := secured.Handshake(); err != nil {
			return err
		}
		if state := secured.ConnectionState(); certs.RoleOf(&state) != certs.Node {
			return errors.New("it has no node's certificate")
		}
		conn = secured
	}
	l := newLink(conn, frameBufferBytes)
	var hello wire.Hello
	if err := l.receiveGreeting(&hello); err != nil {
		return err
	}
	// A peer dials again only after it has given up its last connection, and sends
	// frames only after the welcome. So among the connections that carry frames,
	// these numbers rise in the order in which the peer made them.
	number := t.accepted.Add(1)
	accepted := t.accepts(&hello)
	if accepted {
		t.Learn(hello.From.Node)
	}
	if err := l.sendGreeting(&wire.Welcome{Identity: t.Identity(), Accepted: accepted}); err != nil || !accepted {
		return err
	}

	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return t.poller.Serve(t.ctx, socket, t.peer(hello.From.Node.Id).receiver(l, number))
}

// receiver returns a function that delivers frames until reading fails. It can then be called again.
func (p *peer) receiver(l *link, connection uint64) func() error {
	acked, frames := time.Now(), 0
	return func() error {
		for {
			frame, err := l.receive(maxFrameBytes)
			if err != nil {
				return err
			}
			if frames++; frames >= ackFrames && time.Since(acked) >= ackInterval {
				acked, frames = time.Now(), 0
				if err := l.send(nil); err != nil {
					return err
				}
			}
			if err := p.deliver(connection, frame); err != nil {
				return err
			}
		}
	}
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

func (p *peer) deliver(connection uint64, frame []byte) error {
	p.incoming.Lock()
	defer p.incoming.Unlock()
	if connection < p.incoming.newest {
		return errSuperseded
	}
	p.incoming.newest = connection
	return p.t.host.Receive(p.id, frame)
}
