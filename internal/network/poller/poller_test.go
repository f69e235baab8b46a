package poller

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// node is a poller with a loop that nothing but Readable wakes.
type node struct {
	*Poller
	t *testing.T
	// read counts the bytes of all sockets, and flushed is what it was at the end of the last cycle.
	read, flushed atomic.Int64
	workers       sync.WaitGroup
}

func start(t *testing.T) *node {
	n := &node{Poller: must(New()), t: t}
	n.workers.Go(func() {
		for t.Context().Err() == nil {
			n.Poll()
			n.flushed.Store(n.read.Load())
			select {
			case <-n.Readable():
			case <-t.Context().Done():
			}
		}
	})
	t.Cleanup(func() {
		n.workers.Wait()
		n.Close()
	})
	return n
}

// connect serves a new connection, and returns its other end and what Serve comes to.
func (n *node) connect(ctx context.Context, secure bool, got func()) (net.Conn, <-chan error) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	far, socket := must(net.Dial("tcp", l.Addr().String())), Wrap(must(l.Accept()))
	n.t.Cleanup(func() { _ = far.Close() })
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	near, sender, ended := net.Conn(socket), far, make(chan error, 1)
	if secure {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		server, client := tls.Server(socket, certified.TLS), tls.Client(far, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // Both ends are this test.
		n.workers.Go(func() { _ = client.Handshake() })
		near, sender = server, client
		must(0, server.Handshake())
	}
	buffer := make([]byte, 1000)
	wait := must(n.Serve(socket, func() error {
		for {
			size, err := near.Read(buffer)
			if err != nil {
				return err
			}
			n.read.Add(int64(size))
			got()
		}
	}))
	n.workers.Go(func() { ended <- wait(ctx) })
	return sender, ended
}

func (n *node) await(what string, holds func() bool) {
	n.t.Helper()
	for limit := time.Now().Add(20 * time.Second); !holds(); time.Sleep(50 * time.Microsecond) {
		if time.Now().After(limit) {
			n.t.Fatal("gave up waiting for " + what)
		}
	}
}

func plainAndSecure(t *testing.T, test func(t *testing.T, secure bool)) {
	t.Run("plain", func(t *testing.T) { test(t, false) })
	t.Run("TLS", func(t *testing.T) { test(t, true) })
}

// A host answers some frames as it reads them, and only a cycle sends those answers.
func TestEveryByteIsReadAndThenACycleEnds(t *testing.T) {
	plainAndSecure(t, func(t *testing.T, secure bool) {
		n := start(t)
		sender, ended := n.connect(t.Context(), secure, func() {})
		var sent int64
		for range 20 {
			for _, size := range []int{1, 999, 1000, 1001, 16 << 10, 64_000, 1 << 20} {
				sent += int64(must(sender.Write(make([]byte, size))))
				n.await("a cycle after the last byte", func() bool { return n.flushed.Load() == sent })
			}
		}
		_ = sender.Close()
		if err := <-ended; !errors.Is(err, io.EOF) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestASocketThatIsNeverEmptyStarvesNoOtherAndCanBeStopped(t *testing.T) {
	plainAndSecure(t, func(t *testing.T, secure bool) {
		n := start(t)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		reads := 0
		flood, ended := n.connect(ctx, secure, func() {
			if reads++; reads%16 == 0 { // A poll makes up to 1,000 reads, and each sleep may last for milliseconds.
				time.Sleep(time.Millisecond)
			}
		})
		refused := make(chan struct{})
		go func() {
			defer close(refused)
			for piece, err := make([]byte, 64<<10), error(nil); err == nil; {
				_, err = flood.Write(piece)
			}
		}()
		n.await("the flood", func() bool { return n.flushed.Load() > 0 })

		var heard atomic.Bool
		quiet, _ := n.connect(t.Context(), secure, func() { heard.Store(true) })
		must(quiet.Write([]byte{1}))
		n.await("the quiet socket", heard.Load)

		stop()
		<-ended
		<-refused // So the poller's copy of the socket is closed too.
	})
}
