package transport

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// No loop runs here, so only the lane that the test polls or flushes can have done the work.
func TestAClientIsReadByTheLaneThatItNamesAndAnsweredByItsShards(t *testing.T) {
	const lanes, named, asked = 4, 3, 4
	reader, writer := api.LaneOf(named, lanes), api.LaneOf(asked, lanes)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := New(&wire.Identity{Node: &api.Node{}}, lanes, &Dialer{}, slog.New(slog.DiscardHandler))
	must(err)
	defer node.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	echoed := false
	node.Divert(ingress.NewRegistry(ingress.Limits{Strangers: connectionLimit}).Listen(l), nil, func(c *ClientConn) {
		c.Ingress.AdmitNode()
		c.Near(named)
		_ = c.Serve(t.Context(), func() error {
			for {
				request, err := c.Receive(100)
				if err != nil {
					return err
				}
				framed.Put(c.Outbox, len(request), func(reply []byte) { copy(reply, request) })
				c.FlushSoon(asked)
				echoed = true
			}
		})
	})

	raw, err := net.Dial("tcp", l.Addr().String())
	must(err)
	must(raw.SetDeadline(time.Now().Add(time.Minute)))
	client := framed.Open(t.Context(), raw, framed.FromClient, "", nil)
	must(client.Send([]byte("hello")))
	eventually(t, "the request", func() bool {
		node.Sockets(reader).Poll()
		return echoed
	})
	node.Sockets(writer).Flush()
	if reply, err := client.Receive(100); string(reply) != "hello" || reader == writer {
		t.Errorf("lane %d has read, and lane %d has written %q (%v)", reader, writer, reply, err)
	}
}
