package frontend

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

func TestAnAddressHasItsShareOfConnectionsUntilOneCloses(t *testing.T) {
	const files, share = 512, 512 / 2 * 3 / 4
	dials := map[string]func(addresses [2]string) (served bool, _ io.Closer){
		"gRPC": func(addresses [2]string) (bool, io.Closer) {
			conn, err := grpc.NewClient(addresses[0], grpc.WithTransportCredentials(grpcutil.Credentials(nil)))
			must(t, err)
			_, err = api.NewAdminClient(conn).Catalog(t.Context(), &api.CatalogRequest{})
			return grpcutil.FromStatus(err).GetCode() != api.Error_OVERLOADED, conn
		},
		"HTTP": func(addresses [2]string) (bool, io.Closer) {
			conn, err := net.Dial("tcp", addresses[1])
			must(t, err)
			_, err = io.WriteString(conn, "GET /v1/nothing HTTP/1.1\r\nHost: localhost\r\n\r\n")
			must(t, err)
			reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(t, err)
			must(t, reply.Body.Close())
			return reply.StatusCode != http.StatusTooManyRequests, conn
		},
	}
	for name, dial := range dials {
		t.Run(name, func(t *testing.T) {
			var s *Server
			var addresses [2]string
			limitFiles(t, files, func() { s, addresses = listenAndServe(t) })
			s.Attach(Backend{Host: &heldHost{}})
			connect := func(want bool) io.Closer {
				served, conn := dial(addresses)
				t.Cleanup(func() { _ = conn.Close() })
				if served != want {
					t.Fatalf("with %d connections, another: served %t", s.connections.Admitted(), served)
				}
				return conn
			}
			var last io.Closer
			for range share {
				last = connect(true)
			}
			connect(false)
			must(t, last.Close())
			eventually(t, "the connection to be counted out", func() bool { return s.connections.Admitted() < share })
			connect(true)
		})
	}
}

func TestASessionWithTooManyBytesInFlightRefusesRequests(t *testing.T) {
	_, host, address := serveClients(t)
	g := admitted(t, address)
	const size = 1 << 20
	large := &api.NativeRequest{Id: 1, Shard: 2, Write: &api.WriteRequest{RequestId: make([]byte, size)}}
	// Each is charged twice over, and a little more.
	const taken = share/(2*size) - 1
	for i := range taken {
		if refused := g.askWith(0, large); len(refused) != 0 {
			t.Fatalf("request %d fits, but got %v", i, refused)
		}
	}
	if refused := g.askWith(0, large); len(refused) != 1 || refused[0].Error.GetCode() != api.Error_OVERLOADED {
		t.Fatalf("got %v", refused)
	}
	host.answerAll(nil)
	if replies := g.askWith(0, large); len(replies) != taken {
		t.Errorf("got %d replies, want those of the %d in flight and no refusal", len(replies), taken)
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
		reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/put", body+strings.Repeat(" ", size-len(body)))
		if reply.Code != http.StatusBadRequest || !strings.Contains(reply.Body.String(), want) {
			t.Errorf("a body of %d bytes: got %d %s, want %q", size, reply.Code, reply.Body, want)
		}
	}
}
