package frontend

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const largeRecord = 390 << 10

// busyServer has no room for a large request, in its pool or at a stage, until `endTurn` is called.
type busyServer struct {
	*Server
	host      *heldHost
	addresses [2]string
	hog, turn *quota.Reservation
	full      int
}

func serveBusily(t *testing.T, stage quota.Stage) *busyServer {
	b := &busyServer{host: &heldHost{}}
	b.Server, b.addresses = serveWith(t, limits.NewPool(testMemory))
	b.Attach(Backend{Host: b.host, Requests: metrics.NewRequests()})
	runLoop(t, b.Server)
	b.hog, b.turn = new(b.Memory.For(quota.OfKey(1))), new(b.Memory.For(quota.OfKey(2)))
	b.hog.Overdraw(testMemory)
	b.turn.GrowLarge(stage, testMemory/4, 0)
	b.full = b.Memory.Used()
	return b
}

// endTurn lets a request go on once it has a place in the queue.
func (b *busyServer) endTurn(t *testing.T) {
	eventually(t, "the request to wait", func() bool { return b.Memory.Used() >= b.full+largeRecord/2 })
	b.turn.Release()
}

func (b *busyServer) awaitNothingHeld(t *testing.T) {
	b.hog.Release()
	awaitNothingHeld(t, b.Server)
}

// The requests are malformed, so `invalid` shows that they were read.
func TestALargeCallWaitsForItsTurnAtAFullNode(t *testing.T) {
	post := func(wrap func(io.Reader) io.Reader) func(*testing.T, *busyServer) bool {
		return func(t *testing.T, b *busyServer) bool {
			reply, err := http.Post("http://"+b.addresses[1]+"/v1/tables/t/put", "", wrap(strings.NewReader(strings.Repeat("x", largeRecord))))
			if err != nil {
				t.Error(err)
				return false
			}
			defer reply.Body.Close()
			return reply.StatusCode == http.StatusBadRequest
		}
	}
	for name, call := range map[string]func(*testing.T, *busyServer) bool{
		"HTTP":           post(func(r io.Reader) io.Reader { return r }),
		"HTTP in chunks": post(func(r io.Reader) io.Reader { return io.MultiReader(r) }),
		"gRPC": func(t *testing.T, b *busyServer) bool {
			conn, err := grpc.NewClient(b.addresses[0], grpc.WithTransportCredentials(grpcutil.Credentials(nil)), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcutil.Codec{})))
			if err == nil {
				defer conn.Close()
				err = conn.Invoke(t.Context(), api.Records_Write_FullMethodName, serialized(make([]byte, largeRecord)), &api.WriteReply{})
			}
			return grpcutil.FromStatus(err).GetCode() == api.Error_INVALID
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, read := serveBusily(t, quota.Body), make(chan bool, 1)
			go func() { read <- call(t, b) }()
			if b.endTurn(t); !<-read {
				t.Error("the call is refused unread")
			}
			b.awaitNothingHeld(t)
		})
	}
}

func TestALargeReplyWaitsForItsTurnAtAFullNode(t *testing.T) {
	b, refusal := serveBusily(t, quota.Reply), make(chan error, 1)
	ctx, err := limits.Begin(context.Background(), b.Memory, quota.OfKey(3))
	must(t, err)
	go func() {
		defer limits.ReservationOf(ctx).Release()
		_, err := limits.ReserveReply(ctx, &api.GetReply{Record: make([]byte, largeRecord)})
		refusal <- err
	}()
	b.endTurn(t)
	must(t, <-refusal)
	b.awaitNothingHeld(t)
}

func TestALargeNativeRequestWaitsForItsTurnAndHoldsUpNoOther(t *testing.T) {
	for _, gateway := range []bool{false, true} {
		b := serveBusily(t, quota.Shard)
		g := dialAs(t, b.addresses[0], framed.FromClient)
		must(t, g.SendHandshake(&api.NativeHello{Cluster: 7, Gateway: gateway}))
		g.reply()
		write := &api.NativeRequest{Id: 5, Shard: 2, Account: 3, Write: &api.WriteRequest{Fields: make([]byte, largeRecord)}}
		if replies := g.askWith(0, write); len(replies) > 0 || len(b.host.abandoned()) > 0 {
			t.Fatalf("the write does not wait: %v", replies)
		}
		b.endTurn(t)
		eventually(t, "the shard to get it", func() bool { return len(b.host.abandoned()) == 1 })
		b.host.answerWrites(nil)
		if reply := g.reply(); reply.Id != 5 || reply.Error != nil {
			t.Errorf("got %v", reply)
		}
		b.awaitNothingHeld(t)
	}
}

func TestALargeNativeMessageThatIsNotServedGivesItsPlaceBack(t *testing.T) {
	b := serveBusily(t, quota.Shard)
	g := admitted(t, b.addresses[0])
	if replies := g.askWith(0, &api.NativeRequest{Id: 5, Write: &api.WriteRequest{Fields: make([]byte, largeRecord)}}); replies[0].Error.GetCode() != api.Error_INVALID {
		t.Errorf("got %v", replies)
	}
	eventually(t, "its place to be free", func() bool { return b.Memory.Used() == b.full })
	_, err := g.raw.Write(append([]byte{0, 4, 0, 0}, make([]byte, 100)...))
	must(t, err)
	b.endTurn(t)
	must(t, g.raw.Close())
	b.awaitNothingHeld(t)
}
