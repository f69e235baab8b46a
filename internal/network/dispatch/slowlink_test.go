package dispatch

import (
	"context"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestAConnectionIsKeptWhileItsBytesMove(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		requestBytes int
		move         func(net.Conn) (int, error)
	}{
		"a slow reply":   {0, func(conn net.Conn) (int, error) { return conn.Write([]byte{0}) }},
		"a slow request": {24 << 20, func(conn net.Conn) (int, error) { return conn.Read(make([]byte, 32<<10)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer node.Close()
			d := New(Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}})
			defer d.Close()
			d.Adopt(new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1, Address: node.Addr().String()}}}))
			l, k := d.link(1), d.newCall()
			k.request.Write = &api.WriteRequest{Fields: make([]byte, c.requestBytes)}
			id, refusal := l.send(k)
			if refusal != nil {
				t.Fatal(refusal)
			}
			l.withdraw(id, false) // The node still owes a word.

			conn, err := node.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			_, err = conn.Write(binary.BigEndian.AppendUint32(make([]byte, 4), 1<<20)) // An empty welcome, and the length of a reply.
			for began := time.Now(); err == nil && time.Since(began) < hangUpAfter+2*time.Second; time.Sleep(20 * time.Millisecond) {
				_, err = c.move(conn)
			}
			if err != nil || l.open.Load() == nil {
				t.Errorf("the client has hung up (%v)", err)
			}
		})
	}
}
