package frontend

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

func TestAConnectionOverTheLimitWaitsUntilOneCloses(t *testing.T) {
	const limit = 256
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4 * limit, Max: files.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files)) }()

	for port, greeting := range []string{
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00", // with empty settings
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		t.Run([]string{"gRPC", "HTTP"}[port], func(t *testing.T) {
			_, addresses := listenAndServe(t)
			connect := func() net.Conn {
				conn, err := net.Dial("tcp", addresses[port])
				must(t, err)
				t.Cleanup(func() { _ = conn.Close() })
				_, err = io.WriteString(conn, greeting)
				must(t, err)
				return conn
			}
			answer := func(conn net.Conn, within time.Duration) error {
				must(t, conn.SetReadDeadline(time.Now().Add(within)))
				_, err := conn.Read(make([]byte, 1))
				return err
			}
			var last net.Conn
			for range limit {
				last = connect()
				must(t, answer(last, time.Minute))
			}
			// A slow machine can hide a missing limit here, but cannot fail the test.
			extra := connect()
			if err := answer(extra, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("a connection over the limit did not wait: %v", err)
			}
			must(t, last.Close())
			must(t, answer(extra, time.Minute))
		})
	}
}

func TestAStreamWithTooManyBytesInFlightRefusesRequests(t *testing.T) {
	host, stream := openDirect(t)
	const size = 4 << 20
	large := &api.DirectRequest{Shard: 2, Write: &api.WriteRequest{RequestId: make([]byte, size)}}
	for i := range maxInFlightBytes / size {
		if refused := ask(t, stream, 0, large); len(refused) != 0 {
			t.Fatalf("request %d fits, but got %v", i, refused)
		}
	}
	if refused := ask(t, stream, 1); len(refused) != 1 || refused[0].Error.GetCode() != api.Error_OVERLOADED {
		t.Fatalf("got %v", refused)
	}
	host.answerAll(nil)
	if replies := ask(t, stream, 1); len(replies) != maxInFlightBytes/size {
		t.Errorf("got %d replies, want those of the %d in flight and no refusal", len(replies), maxInFlightBytes/size)
	}
}

// watchedStream takes any reply, has no requests, and notes that it was asked for one.
type watchedStream struct {
	api.Records_DirectServer
	read atomic.Bool
}

func (*watchedStream) SendMsg(any) error { return nil }

func (w *watchedStream) RecvMsg(any) error {
	w.read.Store(true)
	return io.EOF
}

func TestAStreamIsNotReadWhileItsRepliesPileUp(t *testing.T) {
	for unsent, paused := range map[int]bool{pauseAtBytes - 1: false, pauseAtBytes: true} {
		synctest.Test(t, func(t *testing.T) {
			stream := &watchedStream{}
			s := &directStream{stream: stream, guest: guest{outbox: outbox.New()}, sent: make(chan struct{}, 1)}
			s.outbox.Put(unsent, func([]byte) {})
			go func() { _ = s.read(t.Context()) }()
			synctest.Wait()
			if stream.read.Load() == paused {
				t.Errorf("with %d bytes unsent, paused is %t", unsent, !paused)
			}
			go func() { _ = s.write(t.Context()) }()
			synctest.Wait()
			if !stream.read.Load() {
				t.Error("the stream is still paused, though its replies were sent")
			}
		})
	}
}

func TestHTTPHeadersOverTheLimitAreRefused(t *testing.T) {
	_, addresses := listenAndServe(t)
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	// net/http allows 4 KiB more than it is told to.
	for size, want := range map[int]int{64 << 10: http.StatusOK, 68 << 10: http.StatusRequestHeaderFieldsTooLarge} {
		req := httptest.NewRequest(http.MethodGet, "http://"+addresses[1]+"/healthz", nil)
		req.RequestURI = ""
		req.Header.Set("Padding", strings.Repeat("x", size))
		reply, err := client.Do(req)
		must(t, err)
		must(t, reply.Body.Close())
		if reply.StatusCode != want {
			t.Errorf("a header of %d bytes: got %s, want %d", size, reply.Status, want)
		}
	}
}

func TestAnHTTPBodyOverTheLimitIsRefused(t *testing.T) {
	s, _ := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	// Only a body that is parsed is found to have an unknown field.
	const body = `{"surplus": 1}`
	for size, want := range map[int]string{4 << 20: "surplus", 4<<20 + 1: "too large"} {
		reply := serveHTTP(s, http.MethodPost, "/v1/tables/t/put", body+strings.Repeat(" ", size-len(body)))
		if reply.Code != http.StatusBadRequest || !strings.Contains(reply.Body.String(), want) {
			t.Errorf("a body of %d bytes: got %d %s, want %q", size, reply.Code, reply.Body, want)
		}
	}
}
