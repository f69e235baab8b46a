package frontend

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	document "github.com/ledgerline/ledgerline/record"
)

// abandoned returns, for each request that is held, whether its caller has gone.
func (h *heldHost) abandoned() (gone []bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, cancelled := range h.cancelled {
		gone = append(gone, cancelled())
	}
	return gone
}

func (g fakeClient) send(req *api.NativeRequest) { must(g.T, g.SendHandshake(req)) }

func awaitNothingHeld(t *testing.T, s *Server) {
	t.Helper()
	eventually(t, "all memory to be given back", func() bool { return s.Memory.Used() == 0 })
}

func TestCancellingOrHangingUpAbandonsAClientsRequests(t *testing.T) {
	s, host, address := serveClients(t)
	g := admitted(t, address)
	g.ask(3)
	g.send(&api.NativeRequest{Id: 2, Cancel: true})
	g.send(&api.NativeRequest{Id: 9, Cancel: true})
	if replies := g.ask(0); len(replies) != 0 || !slices.Equal(host.abandoned(), []bool{false, true, false}) {
		t.Fatalf("got %v, and abandoned are %v", replies, host.abandoned())
	}
	must(t, g.raw.Close())
	eventually(t, "the rest to be abandoned", func() bool { return !slices.Contains(host.abandoned(), false) })
	host.answerAll(make([]byte, 1<<16))
	awaitNothingHeld(t, s)
}

// hostOfATable is a heldHost whose node has the one shard of the table "t".
type hostOfATable struct {
	heldHost
	view *topology.View
}

func (*hostOfATable) Attest(*api.AttestRequest) *api.Attestation { return nil }

func (h *hostOfATable) View() *topology.View     { return h.view }
func (h *hostOfATable) Missed(api.NodeID)        {}
func (h *hostOfATable) Detoured(api.NodeID) bool { return false }
func (*hostOfATable) ClusterTime() time.Time     { return time.Now() }

func TestAScanIsChargedForWhatItHasWhileItWaitsForItsNextShard(t *testing.T) {
	s, addresses := listenAndServe(t)
	members := []*api.Member{{Node: 1}}
	host := &hostOfATable{view: new(topology.View).Apply(&api.Delta{
		Cluster: 7, Version: 1, Nodes: []*api.Node{{Id: 1, Address: addresses[0]}},
		Tables: []*api.Table{{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}, {Shard: 3, Start: 1 << 63}}}},
		Shards: []*api.Shard{{Id: 2, Table: 1, PreferredLeader: 1, Members: members}, {Id: 3, Table: 1, PreferredLeader: 1, Members: members}},
	})}
	own := gateway.New(gateway.Config{Node: 1, Host: host, Dialer: &transport.Dialer{}, Memory: s.Memory, Requests: metrics.NewRequests()})
	defer own.Close()
	ctx, hangUp := context.WithTimeout(t.Context(), time.Hour)
	defer hangUp()
	ctx, err := limits.Begin(ctx, s.Memory, loopback)
	must(t, err)
	go func() { _, _ = own.Scan(ctx, &api.ScanRequest{Table: "t"}) }()

	const size = 400_000
	asked := func() bool { return len(host.abandoned()) == 1 }
	eventually(t, "the first shard to be asked", asked)
	host.answerAllWith(&wire.Reply{Result: &wire.Reply_Scan{Scan: &api.ScanReply{Records: [][]byte{make([]byte, size)}, Versions: []api.LSN{1}}}})
	eventually(t, "the second to be", asked)
	if s.Memory.Used() < size {
		t.Errorf("%d bytes are charged", s.Memory.Used())
	}
}

func TestHangingUpOnAnHTTPOrUnaryCallAbandonsItAtTheShard(t *testing.T) {
	t.Run("on the gateway's own node", func(t *testing.T) { hangUpOnCalls(t, 1) })
	t.Run("on another", func(t *testing.T) { hangUpOnCalls(t, 2) })
}

func hangUpOnCalls(t *testing.T, gatewayNode api.NodeID) {
	s, addresses := listenAndServe(t)
	runLoop(t, s)
	host := &hostOfATable{view: new(topology.View).Apply(&api.Delta{
		Cluster: 7, Version: 1, Nodes: []*api.Node{{Id: 1, Address: addresses[0]}},
		Tables: []*api.Table{{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}}},
		Shards: []*api.Shard{{Id: 2, Table: 1, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}}},
	})}
	requests := metrics.NewRequests()
	own := gateway.New(gateway.Config{Node: gatewayNode, Host: host, Dialer: &transport.Dialer{}, Memory: s.Memory, Requests: requests})
	defer own.Close()
	s.Attach(Backend{Host: host, Gateway: own, Requests: requests})
	conn, err := grpc.NewClient(addresses[0], grpc.WithTransportCredentials(grpcutil.Credentials(nil)))
	must(t, err)
	defer conn.Close()

	for _, call := range []func(context.Context){
		func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, time.Hour)
			defer cancel()
			_, _ = api.NewRecordsClient(conn).Get(ctx, &api.GetRequest{Table: "t", Key: document.Doc{}.With("id", document.Int(1))})
		},
		func(ctx context.Context) {
			body := strings.NewReader(`{"key": {"id": 1}, "timeout_ms": 600000}`)
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addresses[1]+"/v1/tables/t/get", body)
			if reply, err := http.DefaultClient.Do(req); err == nil {
				_ = reply.Body.Close()
			}
		},
	} {
		ctx, hangUp := context.WithCancel(t.Context())
		go call(ctx)
		eventually(t, "the request", func() bool { return slices.Equal(host.abandoned(), []bool{false}) })
		hangUp()
		eventually(t, "it to be abandoned", func() bool { return host.abandoned()[0] })
		host.answerAll(nil)
		awaitNothingHeld(t, s)
	}
}

// emptyConditions is a query in which every two bytes would be decoded into a struct.
func emptyConditions(n int) []byte {
	return bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, 10, protowire.BytesType), nil), n)
}

type serialized []byte

func (s serialized) MarshalVT() ([]byte, error) { return s, nil }

func TestACostlyMessageIsRefusedUndecoded(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}}) // It has no gateway, so a query that got through would panic.
	wantCode(t, conn.Invoke(t.Context(), api.Records_Query_FullMethodName, serialized(emptyConditions(1<<20)), &api.QueryReply{}), api.Error_INVALID)
	for _, list := range []string{`"filter": [` + strings.Repeat("{},", 1<<20) + "{}]", `"tokens": [` + strings.Repeat(`"",`, 1<<20) + `""]`} {
		reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/indexes/x/query", `{"match": {}, `+list+"}")
		if !strings.Contains(reply.Body.String(), "at most 8000 elements") {
			t.Errorf("got %.200s", reply.Body)
		}
	}
	awaitNothingHeld(t, s)
}

func TestAFramedMessageThatIsTooLargeIsSkipped(t *testing.T) {
	s, _, address := serveClients(t)
	g, out := admitted(t, address), outbox.New()
	req := &api.NativeRequest{Id: 5, Shard: 2, Write: &api.WriteRequest{Fields: make([]byte, limits.MaxRequestBytes)}}
	framed.Put(out, req.SizeVT(), func(message []byte) { _, _ = req.MarshalToSizedBufferVT(message) })
	must(t, g.Drain(out))
	if replies := g.ask(0); len(replies) != 1 || replies[0].Id != 5 || replies[0].Error.GetCode() != api.Error_INVALID {
		t.Errorf("got %v", replies)
	}
	awaitNothingHeld(t, s)
}

func TestFramedMessagesThatNeverEndHoldOnlyAShare(t *testing.T) {
	s, _, address := serveClients(t)
	const size = 2 << 20
	begin := func() fakeClient {
		g := admitted(t, address)
		_, err := g.raw.Write(append(binary.BigEndian.AppendUint32(nil, size), make([]byte, 100)...))
		must(t, err)
		return g
	}
	for i := range share / size {
		begin()
		eventually(t, "the message to be charged", func() bool { return s.Memory.Used() == (i+1)*size })
	}
	if reply := begin().reply(); reply.Error.GetCode() != api.Error_OVERLOADED {
		t.Errorf("got %v", reply)
	}
}

func TestACallerThatHoardsLosesItsConnectionsOnceOthersAreRefused(t *testing.T) {
	s, _, address := serveClients(t)
	const size = 2 << 20
	for i := range share / size {
		_, err := admitted(t, address).raw.Write(append(binary.BigEndian.AppendUint32(nil, size), make([]byte, 100)...))
		must(t, err)
		eventually(t, "the message to be charged", func() bool { return s.Memory.Used() == (i+1)*size })
	}
	for key := range uint32(2) {
		for held := new(s.Memory.For(quota.OfKey(key + 1))); held.Grow(1 << 10); {
		}
	}
	full := s.Memory.Used()
	eventually(t, "the hoard to be taken back", func() bool {
		modest := s.Memory.For(quota.OfKey(9))
		modest.Grow(testMemory / 10)
		modest.Release()
		return s.Memory.Used() <= full-share/size*size
	})
}

func TestGRPCMessagesThatNeverEndHoldOnlyAShare(t *testing.T) {
	for _, method := range []string{api.Records_Get_FullMethodName, "/grpc.health.v1.Health/Check"} {
		s, addresses := listenAndServe(t)
		s.Attach(Backend{Host: &heldHost{}})
		conn, err := net.Dial("tcp", addresses[0])
		must(t, err)
		must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(conn, http2.ClientPreface)
		must(t, err)
		frames := http2.NewFramer(conn, conn)
		must(t, frames.WriteSettings())
		const streams, size = 64, 2 << 20
		for i := range uint32(streams) {
			var block bytes.Buffer
			fields := hpack.NewEncoder(&block)
			for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "x"}, {":path", method}, {"content-type", "application/grpc"}} {
				must(t, fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
			}
			must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
			must(t, frames.WriteData(2*i+1, false, binary.BigEndian.AppendUint32([]byte{0}, size)))
		}
		// A stream is either given the window for its message, or ended.
		invited := 0
		for ended := 0; invited+ended < streams; {
			frame, err := frames.ReadFrame()
			must(t, err)
			switch h := frame.Header(); {
			case h.Type == http2.FrameWindowUpdate && h.StreamID != 0:
				invited++
			case h.Type == http2.FrameHeaders:
				ended++
			}
		}
		if invited == 0 || invited*size > share {
			t.Errorf("%s: %d messages were asked for", method, invited)
		}
		must(t, conn.Close())
		awaitNothingHeld(t, s)
	}
}

func TestAnHTTPBodyIsReadOnlyAsFarAsThereIsRoom(t *testing.T) {
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}})
	leaveRoom(s, 1<<20)
	for _, c := range []struct {
		op, field string
		size      int
		want      int
	}{
		{"get", "surplus", 100 << 10, http.StatusBadRequest}, {"get", "surplus", 1 << 20, http.StatusTooManyRequests},
		{"put", "surplus", 1 << 20, http.StatusTooManyRequests}, {"put", "retry", 1 << 20, http.StatusGatewayTimeout},
	} {
		text := "{" + strings.Repeat(" ", c.size) + `"` + c.field + `": true}`
		// The second has no length that the client could announce.
		for _, body := range []io.Reader{strings.NewReader(text), io.MultiReader(strings.NewReader(text))} {
			reply, err := http.Post("http://"+addresses[1]+"/v1/tables/t/"+c.op, "", body)
			must(t, err)
			must(t, reply.Body.Close())
			if reply.StatusCode != c.want {
				t.Errorf("%s of %d bytes in a %T: got %s", c.op, c.size, body, reply.Status)
			}
			eventually(t, "the call to end", func() bool { return s.Memory.Used() == share-1<<20 })
		}
	}
}

func TestOneOfAGatewaysCallersCannotFillItsConnection(t *testing.T) {
	s, host, address := serveClients(t)
	g := dialAs(t, address, framed.FromClient)
	must(t, g.SendHandshake(&api.NativeHello{Cluster: 7, Gateway: true}))
	g.reply()
	const greedy = 200
	for id := range uint64(greedy + 1) {
		g.send(&api.NativeRequest{Id: id + 1, Shard: 2, Get: &api.GetRequest{}, Account: 1 + id/greedy})
	}
	g.ask(0)
	host.answerAllWith(&wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: make([]byte, 400<<10)}}})
	replies := g.ask(0)
	if replies[greedy-1].Error.GetCode() != api.Error_OVERLOADED || replies[greedy].Error != nil {
		t.Errorf("the greedy caller's last got %v, and the other's %v", replies[greedy-1].Error, replies[greedy].Error)
	}
	awaitNothingHeld(t, s)
}
