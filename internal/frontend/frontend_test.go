package frontend

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/grpcapi"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// loopback is the account of every caller in these tests.
var loopback = quota.OfAddress(netip.MustParseAddr("127.0.0.1"))

// leaveRoom takes all but so many bytes of that account's share.
func leaveRoom(s *Server, bytes int) { new(s.Memory.For(loopback)).Overdraw(share - bytes) }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// serveHTTP gives a request to the handler, as from a connection of its own.
func serveHTTP(t *testing.T, s *Server, method, path, body string) *httptest.ResponseRecorder {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	caller, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer caller.Close()
	conn, err := s.connections.Listen(l).Accept()
	must(t, err)
	defer conn.Close()
	reply := httptest.NewRecorder()
	s.http.Handler.ServeHTTP(reply, httptest.NewRequestWithContext(s.http.ConnContext(t.Context(), conn), method, path, strings.NewReader(body)))
	return reply
}

func TestAFullNodeRefusesCallsUntilOneEnds(t *testing.T) {
	s, conn := startServer(t)
	// This page holds the last place while it makes further calls.
	page := func(w http.ResponseWriter, _ *http.Request) {
		for retry, want := range map[bool]api.Error_Code{false: api.Error_OVERLOADED, true: api.Error_OUTCOME_UNKNOWN} {
			_, err := api.NewRecordsClient(conn).Write(t.Context(), &api.WriteRequest{Table: "t", RequestId: []byte("r"), Retry: retry})
			if e := grpcutil.FromStatus(err); e.GetCode() != want || e.GetRetryAfterMs() == 0 {
				t.Errorf("gRPC, retry %t: got %v, want %s and a time to wait", retry, err, want.Name())
			}
			reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/put", fmt.Sprintf(`{"record": {"id": 1}, "request_id": "r", "retry": %t}`, retry))
			if !strings.Contains(reply.Body.String(), `"`+want.Name()+`"`) || reply.Header().Get("Retry-After") == "" {
				t.Errorf("HTTP, retry %t: got %v %s, want %s and a time to wait", retry, reply.Header(), reply.Body, want.Name())
			}
		}
		if reply := serveHTTP(t, s, http.MethodGet, "/healthz", ""); reply.Code != http.StatusOK {
			t.Errorf("a full node is alive, but says %s", reply.Body)
		}
		w.WriteHeader(http.StatusNoContent)
	}
	s.Attach(Backend{Host: &heldHost{}, Pages: http.HandlerFunc(page)})
	leaveRoom(s, limits.CallBytes+1<<10)

	// The second round shows that neither calls nor refusals keep a place, or free one too many.
	for range 2 {
		if reply := serveHTTP(t, s, http.MethodGet, "/page", ""); reply.Code != http.StatusNoContent {
			t.Fatalf("the last call that fits got %d %s", reply.Code, reply.Body)
		}
		// Only a call that is let in is found to be malformed.
		wantCode(t, conn.Invoke(t.Context(), api.Records_Get_FullMethodName, garbage{}, &api.GetReply{}), api.Error_INVALID)
	}
}

func TestAFullNodeRefusesStreamsUntilOneEnds(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	leaveRoom(s, limits.CallBytes+grpcapi.StreamWindow+1<<10)
	type stream = grpc_reflection_v1.ServerReflection_ServerReflectionInfoClient
	use := func(s stream) {
		must(t, s.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
		_, err := s.Recv()
		must(t, err)
	}
	finish := func(s stream) error {
		must(t, s.CloseSend())
		_, err := s.Recv()
		return err
	}
	for range 2 {
		last := openStream(t, conn)
		use(last)
		wantCode(t, finish(openStream(t, conn)), api.Error_OVERLOADED)
		use(last)
		if err := finish(last); !errors.Is(err, io.EOF) {
			t.Fatalf("the last stream that fits ended with %v", err)
		}
	}
}

// zeros is a malformed message of that many bytes.
type zeros int

func (n zeros) MarshalVT() ([]byte, error) { return make([]byte, n), nil }

func TestARequestOverTheSizeLimitIsRefusedUnread(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	// Up to the limit it is the node that refuses, and beyond it the protocol.
	for size, want := range map[zeros]codes.Code{8 << 20: codes.InvalidArgument, 8<<20 + 1: codes.ResourceExhausted} {
		if err := conn.Invoke(t.Context(), api.Records_Get_FullMethodName, size, &api.GetReply{}); status.Code(err) != want {
			t.Errorf("a call of %d bytes: got %v, want %v", size, err, want)
		}
		stream := openStream(t, conn)
		must(t, except(io.EOF, stream.SendMsg(size)))
		if _, err := stream.Recv(); status.Code(err) != want {
			t.Errorf("a stream's message of %d bytes: got %v, want %v", size, err, want)
		}
	}
}
