package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
	"github.com/ledgerline/ledgerline/record"
)

const (
	fakeCluster = 77
	// Table "t" has shard 2, its unique index "u" shard 3, and its index "x" shard 4.
	fakeTable = 1
)

// fake is three nodes that speak the real protocol, and answer as a test tells them to.
type fake struct {
	testing.TB
	servers map[api.NodeID]*grpc.Server

	// dialer is nil outside a bubble.
	dialer func(context.Context, string) (net.Conn, error)

	// lock guards the rest. An answer may sleep under it, and a bubble's time would not pass while others wait for a mutex.
	lock chan struct{}
	// catalog is what its leader has, and copied what the nodes have heard.
	catalog, copied *api.Delta
	catalogDown     bool
	freshReads      int
	frozen          map[api.NodeID]bool
	// told, unless zero, is the cluster's time.
	told time.Time
	// status, unless nil, says what a node reports.
	status func(api.NodeID) *api.StatusReply
	// answer returns nil to leave a request unanswered.
	answer func(node api.NodeID, req *api.NativeRequest) *api.NativeReply
	// welcome answers a handshake.
	welcome func(*api.NativeHello) *api.NativeReply
	// alterErrors are the answers to the next changes.
	alterErrors []*api.Error
	seenVersion uint64
	seen        []seen
	forget      bool
	seesCancels bool
	seesPings   bool
}

type seen struct {
	node api.NodeID
	// dialledFor is the shard that the connection's handshake named.
	dialledFor api.ShardID
	*api.NativeRequest
}

func newFake(t testing.TB) *fake {
	f := &fake{TB: t, servers: map[api.NodeID]*grpc.Server{}, frozen: map[api.NodeID]bool{}, answer: ledBy(1), lock: make(chan struct{}, 1)}
	f.welcome = func(*api.NativeHello) *api.NativeReply { return &api.NativeReply{} }
	index := func(build api.BuildID, name string, unique bool) *api.Index {
		return &api.Index{
			Build: build, Name: name, State: api.Index_READY, Ranges: []*api.Range{{Shard: api.ShardID(2 + build)}},
			Definition: &api.IndexDefinition{Partition: []string{"id"}, Unique: unique},
		}
	}
	f.catalog = &api.Delta{Cluster: fakeCluster, Version: 1, Format: version.Format4, Tables: []*api.Table{{
		Id: fakeTable, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}},
		Indexes: []*api.Index{index(1, "u", true), index(2, "x", false)},
	}}}
	for shard := api.ShardID(2); shard <= 9; shard++ {
		f.catalog.Shards = append(f.catalog.Shards, &api.Shard{Id: shard, PreferredLeader: 1, Members: []*api.Member{{Node: 1}, {Node: 2}, {Node: 3}}})
	}
	listen := func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }
	if bubble.Inside() {
		network := &bubble.Network{}
		f.dialer, listen = network.Dial, func() (net.Listener, error) { return network.Listen(), nil }
	}
	for id := api.NodeID(1); id <= 3; id++ {
		listener, err := listen()
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer(grpc.ForceServerCodecV2(grpcutil.Codec{}), grpc.WaitForHandlers(true))
		api.RegisterAdminServer(server, fakeNode{fake: f, id: id})
		life, end := context.WithCancel(context.Background())
		go server.Serve(sorter{listener, fakeNode{fake: f, id: id}, life, end})
		t.Cleanup(server.Stop)
		f.servers[id] = server
		f.catalog.Nodes = append(f.catalog.Nodes, &api.Node{Id: id, Name: fmt.Sprint("n", id), Address: listener.Addr().String()})
	}
	f.copied = f.catalog
	return f
}

// patient suspects no node. A call that takes 150 ms still brings further tries, so only a test in a bubble may count those.
var patient = Config{Silence: time.Hour}

func (f *fake) dial(config Config) *Client {
	f.Helper()
	config.Timeout, config.Dialer = 20*time.Second, f.dialer
	for _, node := range f.catalog.Nodes {
		config.Addresses = append(config.Addresses, node.Address)
	}
	c, err := Dial(f.Context(), config)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { c.Close() })
	return c
}

func (f *fake) with(change func()) {
	f.lock <- struct{}{}
	defer func() { <-f.lock }()
	change()
}

// alter changes the catalog, without the nodes hearing of it.
func (f *fake) alter(change func(*api.Delta)) {
	f.with(func() {
		f.catalog = f.catalog.CloneVT()
		f.catalog.Version++
		change(f.catalog)
	})
}

// requests returns what the nodes have received, but for pings.
func (f *fake) requests() (all []seen) {
	f.with(func() { all = slices.Clone(f.seen) })
	return all
}

func (f *fake) await(what string, holds func() bool) {
	f.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting until %s", what)
		}
	}
}

// ledBy answers as a healthy shard does. A version tells which node served.
func ledBy(leader api.NodeID) func(api.NodeID, *api.NativeRequest) *api.NativeReply {
	return func(node api.NodeID, _ *api.NativeRequest) *api.NativeReply {
		if node != leader {
			return notLeader(leader)
		}
		return served(node)
	}
}

func served(node api.NodeID) *api.NativeReply {
	version := api.LSN(node)
	return &api.NativeReply{Write: &api.WriteReply{Version: version}, Get: &api.GetReply{Version: version}, Query: &api.QueryReply{Versions: []api.LSN{version}}}
}

func notLeader(hint api.NodeID) *api.NativeReply {
	return &api.NativeReply{Error: &api.Error{Code: api.Error_NOT_LEADER, Leader: hint}}
}

func refusal(code api.Error_Code, logged bool) *api.NativeReply {
	return &api.NativeReply{Error: &api.Error{Code: code, Message: "no", Logged: logged}}
}

type fakeNode struct {
	api.UnimplementedAdminServer
	*fake
	id api.NodeID
}

// sorter serves a listener's framed connections until it is closed, and passes on the others.
type sorter struct {
	net.Listener
	node fakeNode
	life context.Context
	end  context.CancelFunc
}

func (s sorter) Accept() (net.Conn, error) {
	for {
		conn, err := s.Listener.Accept()
		if err != nil {
			s.end()
			return nil, err
		}
		first := make([]byte, 1)
		if _, err := conn.Read(first); err == nil && first[0] != framed.FromClient {
			return rewound{conn, io.MultiReader(bytes.NewReader(first), conn)}, nil
		}
		accepted, _, _ := framed.Accept(s.life, conn, nil)
		go s.node.serve(accepted)
	}
}

type rewound struct {
	net.Conn
	io.Reader
}

func (r rewound) Read(into []byte) (int, error) { return r.Reader.Read(into) }

func (n fakeNode) serve(conn *framed.Conn) {
	hello := &api.NativeHello{}
	if conn.ReceiveHandshake(hello) != nil || conn.SendHandshake(n.welcome(hello)) != nil {
		return
	}
	for out := outbox.New(); conn.Drain(out) == nil; {
		req, reply := &api.NativeRequest{}, &api.NativeReply{}
		if message, err := conn.Receive(dispatch.MaxRequestBytes + 1024); err != nil || req.UnmarshalVTUnsafe(message) != nil {
			return
		}
		n.with(func() {
			if req.Shard != 0 && !n.forget || req.Cancel && n.seesCancels || req.Shard == 0 && !req.Cancel && n.seesPings {
				n.seen = append(n.seen, seen{n.id, hello.Shard, req})
			}
			if n.frozen[n.id] {
				reply = nil
			} else if req.Shard != 0 {
				reply = n.answer(n.id, req)
			}
		})
		if reply != nil {
			reply.Id = req.Id
			framed.Put(out, reply.SizeVT(), func(message []byte) { reply.MarshalToSizedBufferVT(message) })
		}
	}
}

func (n fakeNode) Catalog(ctx context.Context, req *api.CatalogRequest) (delta *api.Delta, err error) {
	n.with(func() {
		if !n.told.IsZero() {
			_ = grpc.SetHeader(ctx, metadata.Pairs(clustertime.Header, strconv.FormatInt(n.told.UnixMilli(), 10)))
		}
		switch {
		case n.frozen[n.id]:
		case !req.Fresh:
			delta = n.copied
		case n.catalogDown:
			err = grpcutil.ToStatus(api.Errorf(api.Error_UNAVAILABLE, "the catalog is down"))
		default:
			n.freshReads++
			delta = n.catalog
		}
	})
	if delta == nil && err == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return delta, err
}

func (n fakeNode) Alter(ctx context.Context, req *api.AlterRequest) (reply *api.AlterReply, err error) {
	if req.GetRevokeApiKey() != "" {
		if _, err := n.Status(ctx, nil); err != nil {
			return nil, err
		}
	}
	n.with(func() {
		if n.seenVersion = req.SeenVersion; n.catalogDown {
			err = grpcutil.ToStatus(api.AlterUnknown(&api.Error{}))
		} else if len(n.alterErrors) > 0 {
			err, n.alterErrors = grpcutil.ToStatus(n.alterErrors[0]), n.alterErrors[1:]
		}
	})
	if err != nil {
		return nil, err
	}
	n.alter(func(d *api.Delta) {
		d.Tables = slices.DeleteFunc(d.Tables, func(t *api.Table) bool { return t.Name == req.GetDropTable() })
		reply = &api.AlterReply{Version: d.Version}
	})
	return reply, nil
}

func (n fakeNode) GiveUp(ctx context.Context, _ *api.GiveUpRequest) (*api.GiveUpReply, error) {
	_, err := n.Alter(ctx, &api.AlterRequest{})
	return &api.GiveUpReply{}, err
}

func key(id int64) record.Doc { return record.Doc{}.With("id", record.Int(id)) }

func put() *api.WriteRequest { return &api.WriteRequest{Table: "t", Fields: key(1)} }

func get() *api.GetRequest { return &api.GetRequest{Table: "t", Key: key(1)} }

func query(index string) *api.QueryRequest {
	return &api.QueryRequest{Table: "t", Index: index, Match: key(1)}
}

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}
