package frontend

import (
	"context"
	"crypto/x509"
	"errors"
	"math/big"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type heldCall struct {
	client shardrpc.Parent
	req    *wire.Request
	done   func(*wire.Reply)
}

// callingHost gives its calls to the test.
type callingHost struct {
	heldHost
	calls chan heldCall
}

func (*callingHost) View() *topology.View {
	return new(topology.View).Apply(&api.Delta{
		Cluster: 7, Version: 1, Shards: []*api.Shard{{Id: 2, Table: 1}},
		Tables: []*api.Table{{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}, Indexes: []*api.Index{{Name: "x", Build: 1, Ranges: []*api.Range{{Shard: 3}}}}}},
	})
}

func (h *callingHost) Call(_ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	h.calls <- heldCall{nil, req, done}
}

func (h *callingHost) CallFor(client shardrpc.Parent, _ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	h.calls <- heldCall{client, req, done}
}

func TestAdministrativeCallsNameTheirAccountAndEndWithTheirCaller(t *testing.T) {
	s, conn := startServer(t)
	host := &callingHost{calls: make(chan heldCall, 1)}
	s.Attach(Backend{Host: host})
	for method, req := range map[string]any{
		api.Admin_Alter_FullMethodName:         &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: "t"}},
		api.Admin_Catalog_FullMethodName:       &api.CatalogRequest{Fresh: true},
		api.Admin_IndexStatus_FullMethodName:   &api.IndexName{Table: "t", Index: "x"},
		api.Admin_CheckReplicas_FullMethodName: &api.CheckReplicasRequest{Shard: 2},
		api.Admin_Verify_FullMethodName:        &api.VerifyRequest{Table: "t", Build: 1, Shard: 3},
	} {
		ctx, hangUp := context.WithCancel(t.Context())
		go func() { _ = conn.Invoke(ctx, method, req, &api.Delta{}) }()
		call := <-host.calls
		if call.req.Account != uint64(loopback) || call.client == nil || call.client.Abandoned() {
			t.Fatalf("%s is made for account %d and client %v", method, call.req.Account, call.client)
		}
		hangUp()
		eventually(t, method+" to be abandoned", call.client.Abandoned)
		call.done(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled")})
		awaitNothingHeld(t, s)
	}
}

func TestAChangeNamesItsCertificateToTheCatalog(t *testing.T) {
	s, _ := startServer(t)
	host := &callingHost{calls: make(chan heldCall, 1)}
	s.Attach(Backend{Host: host})
	ctx := context.WithValue(s.withCaller(t.Context(), certs.Admin, ""), originKey{}, origin{certificate: &x509.Certificate{SerialNumber: big.NewInt(0xabc)}})
	account, _ := accountOf(ctx, host.View(), 1<<63|5)
	ctx = quota.NewContext(ctx, account)
	go func() {
		_, _ = admin{Server: s}.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: "t"}})
	}()
	call := <-host.calls
	for call.done(&wire.Reply{}); call.req.GetCatalog().GetAlter() == nil; call.done(&wire.Reply{}) {
		call = <-host.calls
	}
	if got := quota.Account(call.req.Account); got.Certificate() != quota.OfCertificate("abc") {
		t.Errorf("it names %x", got)
	}
}

type givingUpHost struct {
	callingHost
	told bool
}

func (h *givingUpHost) GiveUp(*wire.Lost) { h.told = true }

func TestANodeTakesNoGiveUpForRevokedCredentials(t *testing.T) {
	s, _ := startServer(t)
	host := &givingUpHost{}
	s.Attach(Backend{Host: host, Judge: func(req *wire.Request) *api.Error {
		if req.Account == 7 {
			return api.Errorf(api.Error_UNAUTHENTICATED, "revoked")
		}
		return nil
	}})
	for _, account := range []uint64{7, 8} {
		_, err := peer{Server: s}.GiveUp(t.Context(), &wire.Lost{Cluster: host.View().Cluster, Account: account})
		if host.told != (account == 8) || host.told != (err == nil) {
			t.Errorf("for account %d the host is told: %v, and the caller %v", account, host.told, err)
		}
	}
}

// droppingHost is one whose shards can all leave its view.
type droppingHost struct {
	callingHost
	dropped atomic.Bool
}

func (h *droppingHost) View() *topology.View {
	if h.dropped.Load() {
		return new(topology.View).Apply(&api.Delta{Cluster: 7, Version: 2})
	}
	return h.callingHost.View()
}

func TestACheckOfReplicasEndsWhenItsShardIsDropped(t *testing.T) {
	s, _ := startServer(t)
	host := &droppingHost{callingHost: callingHost{calls: make(chan heldCall, 1)}}
	s.Attach(Backend{Host: host})
	failure := make(chan error, 1)
	go func() {
		ctx := s.withCaller(t.Context(), certs.Admin, "")
		_, err := admin{Server: s}.CheckReplicas(ctx, &api.CheckReplicasRequest{Shard: 2})
		failure <- err
	}()
	call := <-host.calls
	if host.dropped.Store(true); !call.client.Abandoned() {
		t.Error("the call goes on, although no replica is left to answer it")
	}
	call.done(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled")})
	if refusal, _ := errors.AsType[*api.Error](<-failure); refusal.GetCode() != api.Error_NOT_FOUND {
		t.Errorf("the caller is told %v", refusal)
	}
}
