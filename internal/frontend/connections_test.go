package frontend

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"
)

func TestAConnectionHasALimitOnItsStreams(t *testing.T) {
	_, addresses := listenAndServe(t)
	conn, err := net.Dial("tcp", addresses[0])
	must(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, http2.ClientPreface)
	must(t, err)
	frame, err := http2.NewFramer(conn, conn).ReadFrame()
	must(t, err)
	// gRPC enforces what it announces.
	if limit, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams); limit != 4096 {
		t.Errorf("the limit is %d", limit)
	}
}

func TestAnHTTPCallerThatStallsIsHungUpOn(t *testing.T) {
	s, _ := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	for sent, want := range map[string]time.Duration{
		"":                          10 * time.Second,
		"GET /healthz HTTP/1.1\r\n": 10 * time.Second,
		"POST /v1/tables/t/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{": 30 * time.Second,
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n":                                2 * time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			listener, server := bufconn.Listen(1<<16), s.newHTTPServer()
			go func() { _ = server.Serve(s.connections.Listen(listener)) }()
			defer server.Close()
			conn, err := listener.Dial()
			must(t, err)
			defer conn.Close()
			began := time.Now()
			must(t, conn.SetReadDeadline(began.Add(time.Hour)))
			_, err = io.WriteString(conn, sent)
			must(t, err)
			_, err = io.ReadAll(conn)
			if took := time.Since(began); err != nil || took < want || took > want+time.Second {
				t.Errorf("after %q the connection lasted %v, not %v: %v", sent, took, want, err)
			}
		})
	}
}
