package frontend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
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
