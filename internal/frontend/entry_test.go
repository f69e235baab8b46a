package frontend

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
)

func TestANodeThatIsStartingDoesNotDenyAnEarlierTry(t *testing.T) {
	s, conn := startServer(t)
	for retry, want := range map[bool]api.Error_Code{false: api.Error_UNAVAILABLE, true: api.Error_OUTCOME_UNKNOWN} {
		_, err := api.NewRecordsClient(conn).Write(t.Context(), &api.WriteRequest{Table: "t", RequestId: []byte("r"), Retry: retry})
		if grpcutil.FromStatus(err).GetCode() != want {
			t.Errorf("gRPC, retry %t: %v", retry, err)
		}
		reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/put", fmt.Sprintf(`{"record": {"id": 1}, "request_id": "r", "retry": %t}`, retry))
		if !strings.Contains(reply.Body.String(), `"`+want.Name()+`"`) {
			t.Errorf("HTTP, retry %t: %s", retry, reply.Body)
		}
	}
}

func TestAWriteThatIsCutShortDoesNotDenyAnEarlierTry(t *testing.T) {
	s, addresses := listenAndServe(t)
	check := func() {
		t.Helper()
		for op, want := range map[string]int{"put": http.StatusGatewayTimeout, "get": http.StatusServiceUnavailable} {
			for _, rest := range []string{"Content-Length: 99\r\n\r\n{", "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n"} {
				conn, err := net.Dial("tcp", addresses[1])
				must(t, err)
				_, err = fmt.Fprintf(conn, "POST /v1/tables/t/%s HTTP/1.1\r\nHost: localhost\r\n%s", op, rest)
				must(t, err)
				must(t, conn.(*net.TCPConn).CloseWrite())
				reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
				must(t, err)
				if reply.StatusCode != want {
					t.Errorf("%s with %q: got %s, want %d", op, rest, reply.Status, want)
				}
				must(t, reply.Body.Close())
				must(t, conn.Close())
			}
		}
	}
	check() // while the node is starting
	s.Attach(Backend{Host: &heldHost{}})
	check()
}

func TestACallerThatANodeRefusedWhileStartingIsServedOnceItHasStarted(t *testing.T) {
	s, conn := startServer(t)
	ask := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), ingress.StrangerTimeout/2)
		defer cancel()
		_, err := api.NewAdminClient(conn).GiveUp(ctx, &api.GiveUpRequest{})
		return err
	}
	for range 100 {
		wantCode(t, ask(), api.Error_UNAVAILABLE)
	}
	s.Attach(Backend{Host: &heldHost{}})
	wantCode(t, ask(), api.Error_INVALID)
}
