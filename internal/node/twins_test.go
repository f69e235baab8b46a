package node

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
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

// twin is the port of another process of the same store.
type twin struct {
	wire.UnimplementedPeerServer
	run    uint64
	serves bool
	// exits says that it ends once it has been asked twice.
	exits bool
	asked atomic.Int32
	exit  func()
}

func (w *twin) Discover(context.Context, *wire.DiscoverRequest) (*wire.DiscoverReply, error) {
	reply := &wire.DiscoverReply{Identity: identityOfRun(w.run)}
	if w.serves {
		reply.Found = []*api.Node{reply.Identity.Node}
	}
	if w.asked.Add(1) == 2 && w.exits {
		go w.exit()
	}
	return reply, nil
}

func identityOfRun(run uint64) *wire.Identity {
	return &wire.Identity{Run: run, Node: &api.Node{Id: 1, Store: 7}}
}

// startBeside reports whether run 2 goes on beside a twin. It decides nothing if a look may have timed out, as on a busy machine.
func startBeside(t *testing.T, other *twin) (goesOn, decided bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(grpcutil.Codec{}))
	wire.RegisterPeerServer(server, other)
	other.exit = server.GracefulStop
	go func() { _ = server.Serve(listener) }() // It ends with this call.
	defer server.Stop()

	dialer := &transport.Dialer{}
	links, err := transport.New(identityOfRun(2), 1, dialer, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer links.Close()
	n := &node{dataDir: &datadir.Dir{}, transport: links, dialer: dialer}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1, Address: listener.Addr().String()}}})
	began := time.Now()
	goesOn = n.refuseCopy(t.Context(), 1, view) == nil
	if goesOn {
		return true, time.Since(began) < originalLook || other.asked.Load() > 1
	}
	return false, time.Since(began) < twinWait || !other.exits
}

// Both have opened their ports, and neither serves yet. They get there together if each has stood by for the other,
// and the copy was adopted, since each then starts again at its first look. A refusal ends the process.
func TestOneOfANodeAndItsAdoptedCopyRunsIfTheyStartTogether(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		run                   uint64
		serves, exits, goesOn bool
	}{
		"a higher run that exits":     {run: 3, exits: true, goesOn: true},
		"a lower run, which waits":    {run: 1, exits: true},
		"a higher run that serves":    {run: 3, serves: true, exits: true},
		"a higher run that stays put": {run: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for began := time.Now(); time.Since(began) < 5*time.Minute; {
				if goesOn, decided := startBeside(t, &twin{run: c.run, serves: c.serves, exits: c.exits}); decided {
					if goesOn != c.goesOn {
						t.Errorf("whether the process goes on is %t", goesOn)
					}
					return
				}
			}
			t.Fatal("every look has timed out")
		})
	}
}
