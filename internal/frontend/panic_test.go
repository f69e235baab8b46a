package frontend

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

func TestAPanicEndsOnlyItsRequest(t *testing.T) {
	defer contain.On.Store(contain.On.Swap(true))
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}}) // With no gateway and no metrics, every get panics.
	runLoop(t, s)
	conn, err := grpc.NewClient(addresses[0], grpc.WithTransportCredentials(grpcutil.Credentials(nil)))
	must(t, err)
	defer conn.Close()
	for range 2 {
		if _, err := api.NewRecordsClient(conn).Get(t.Context(), &api.GetRequest{Table: "t"}); status.Code(err) != codes.Internal {
			t.Errorf("gRPC: got %v", err)
		}
		if reply, err := http.Post("http://"+addresses[1]+"/v1/tables/t/get", "", strings.NewReader(`{"key": {"id": 1}}`)); err == nil {
			t.Errorf("HTTP: got %s", reply.Status)
			must(t, reply.Body.Close())
		}
		awaitNothingHeld(t, s)
	}
	g := admitted(t, addresses[0])
	g.send(&api.NativeRequest{Id: 1, Shard: 2, Get: &api.GetRequest{}})
	g.ends()
	admitted(t, addresses[0]).ask(0)
}
