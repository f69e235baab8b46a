package network

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/transport"
)

// link returns the two ends of a connection from node 0 to node 1.
func link(t *testing.T) (n *Network, near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	n = New()
	t.Cleanup(n.Close)
	n.SetAddresses([]string{"unused", listener.Addr().String()})
	proxy, err := n.Proxy(0)
	if err == nil {
		near, err = (&transport.Dialer{Proxy: proxy}).Dial(t.Context(), listener.Addr().String())
	}
	if err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return n, near, far
}

func receive(conn net.Conn, timeout time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestAOneWayCutHoldsBytesBackUntilItIsLifted(t *testing.T) {
	n, near, far := link(t)
	lift := n.Apply(func(from, _ int) (bool, time.Duration) { return from == 1, 0 })
	_, _ = near.Write([]byte{1})
	_, _ = far.Write([]byte{2})
	if err := receive(far, time.Minute); err != nil {
		t.Fatalf("the open direction: %v", err)
	}
	if err := receive(near, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the cut direction: %v", err)
	}
	lift()
	if err := receive(near, time.Minute); err != nil {
		t.Fatalf("after the cut: %v", err)
	}
}

func TestDelayAndReset(t *testing.T) {
	const delay = 50 * time.Millisecond
	n, near, far := link(t)
	n.Apply(func(int, int) (bool, time.Duration) { return false, delay })
	sent := time.Now()
	_, _ = near.Write([]byte{1})
	if err := receive(far, time.Minute); err != nil || time.Since(sent) < delay {
		t.Fatalf("after %v: %v", time.Since(sent), err)
	}
	n.Reset(1)
	if err := receive(near, time.Minute); !errors.Is(err, io.EOF) {
		t.Fatalf("after a reset: %v", err)
	}
}
