package node

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// discoverable is the port of a process that only says who it is.
type discoverable struct {
	wire.UnimplementedPeerServer
	identity *wire.Identity
}

func (d discoverable) Discover(context.Context, *wire.DiscoverRequest) (*wire.DiscoverReply, error) {
	return &wire.DiscoverReply{Identity: d.identity}, nil
}

func servePeer(t *testing.T, peer wire.PeerServer) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(grpcutil.Codec{}))
	wire.RegisterPeerServer(server, peer)
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// A copy has superseded its original in some shard, but has yet to hear the catalog. It finds the original just before
// that closes its ports. The test stages that order by hand, and runs the real decision of each process.
func TestANodeAndItsCopyDoNotBothGiveWay(t *testing.T) {
	t.Parallel()
	log, dialer := slog.New(slog.DiscardHandler), &transport.Dialer{}
	identity := func(run uint64) *wire.Identity { return &wire.Identity{Run: run, Node: &api.Node{Id: 1, Store: 7}} }
	links, err := transport.New(identity(2), 1, dialer, log)
	if err != nil {
		t.Fatal(err)
	}
	defer links.Close()
	copied := &node{dataDir: &datadir.Dir{}, transport: links, dialer: dialer}
	copied.dataDir.Node = 1
	listed := &api.Node{Id: 1, Address: servePeer(t, discoverable{identity: identity(1)})}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{listed}})

	// A look can time out on a busy machine, and then the next link takes another.
	var ended error
	for deadline := time.Now().Add(time.Minute); ended == nil && time.Now().Before(deadline); {
		_ = copied.lookAgain(view, func(err error) { ended = err })(t.Context(), &api.Node{Id: 2})
	}

	gone := servePeer(t, wire.UnimplementedPeerServer{}) // Every call to it fails at once.
	ctx, cancel := context.WithCancel(t.Context())
	copyStarts := make(chan bool)
	go func() { copyStarts <- superseded{identity(2), gone, dialer, true}.standBy(ctx, log) }()
	time.Sleep(standByLook) // The copy has a head start.
	if !(superseded{identity(1), gone, dialer, false}).standBy(ctx, log) {
		t.Error("the original does not start again")
	}
	if cancel(); ended == nil || <-copyStarts {
		t.Errorf("the original does not start again before its copy, which has ended with %v", ended)
	}
}
