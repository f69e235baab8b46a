package framed

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/ledgerline/ledgerline/internal/network/certs"
)

func TestNoMessageIsTakenOnceItsCertificateIsRevoked(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ca, err := certs.OpenOrCreate(t.TempDir())
	check(err)
	load := func(host string) *certs.Credentials {
		_, err := ca.Add(certs.Node, host)
		check(err)
		own, err := certs.LoadNode(ca.Dir(certs.Node, host), host)
		check(err)
		return own
	}
	node, thief := load("db1"), load("db2")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	sent := make(chan error, 1)
	go func() {
		c := Open(t.Context(), near, FromNode, "db1:1", thief.Dialling())
		sent <- errors.Join(c.Send([]byte("before")), c.Send([]byte("after")))
	}()
	far, err := listener.Accept()
	check(err)
	_, err = io.ReadFull(far, make([]byte, 1))
	check(err)
	c, _, err := Accept(t.Context(), far, node.Serving())
	check(errors.Join(err, <-sent))
	c.CountRevoked = node.CountRevoked
	_, err = c.Receive(100)
	check(err)

	lists, err := ca.Revoke(certs.Serial(thief.Own()))
	check(err)
	_, err = node.Learn(lists)
	check(err)
	if message, err := c.Receive(100); !errors.As(err, new(*certs.RefusedError)) {
		t.Errorf("got %q, %v", message, err)
	}
}
