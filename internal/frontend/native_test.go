package frontend

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// fakeClient is a client's end of a framed connection.
type fakeClient struct {
	*testing.T
	*framed.Conn
	raw net.Conn
}

// serveClients starts a server with a stand-in for the node's loop.
func serveClients(t *testing.T) (s *Server, host *heldHost, address string) {
	s, addresses := listenAndServe(t)
	host = &heldHost{}
	s.Attach(Backend{Host: host, Requests: metrics.NewRequests()})
	runLoop(t, s)
	return s, host, addresses[0]
}

func runLoop(t *testing.T, s *Server) {
	var loop sync.WaitGroup
	t.Cleanup(loop.Wait)
	loop.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
			s.Transport.Sockets(0).Poll()
			s.Transport.Sockets(0).Flush()
		}
	})
}

func dialAs(t *testing.T, address string, from byte) fakeClient {
	raw, err := net.Dial("tcp", address)
	must(t, err)
	must(t, raw.SetDeadline(time.Now().Add(time.Minute)))
	return fakeClient{t, framed.Open(t.Context(), raw, from, address, nil), raw}
}

func (g fakeClient) handshake(cluster uint64) *api.Error {
	must(g.T, g.SendHandshake(&api.NativeHello{Cluster: cluster}))
	return g.reply().Error
}

// The last release's documents promise an empty answer, and its clients name no shard.
func TestOnlyAHelloThatNamesAShardIsToldOfLanes(t *testing.T) {
	_, _, address := serveClients(t)
	for _, shard := range []api.ShardID{0, 2} {
		g := dialAs(t, address, framed.FromClient)
		must(t, g.SendHandshake(&api.NativeHello{Cluster: 7, Shard: shard}))
		if reply := g.reply(); reply.Error != nil || (reply.SizeVT() == 0) != (shard == 0) {
			t.Errorf("a hello for shard %d gets %v", shard, reply)
		}
	}
}

func admitted(t *testing.T, address string) fakeClient {
	g := dialAs(t, address, framed.FromClient)
	if err := g.handshake(7); err != nil {
		t.Fatal(err)
	}
	return g
}

func (g fakeClient) reply() *api.NativeReply {
	message, err := g.Receive(limits.MaxMessageBytes)
	must(g.T, err)
	reply := &api.NativeReply{}
	must(g.T, reply.UnmarshalVTUnsafe(message))
	return reply
}

func (g fakeClient) ask(gets int) []*api.NativeReply { return g.askWith(gets) }

// askWith sends some gets, the other requests and then a ping, and returns the replies that precede the ping's.
func (g fakeClient) askWith(gets int, others ...*api.NativeRequest) (replies []*api.NativeReply) {
	var all []*api.NativeRequest
	for id := range gets {
		all = append(all, &api.NativeRequest{Id: uint64(id + 1), Shard: 2, Get: &api.GetRequest{}})
	}
	out := outbox.New()
	for _, req := range append(append(all, others...), &api.NativeRequest{}) {
		framed.Put(out, req.SizeVT(), func(message []byte) { _, _ = req.MarshalToSizedBufferVT(message) })
	}
	must(g.T, g.Drain(out))
	for reply := g.reply(); reply.Id != 0; reply = g.reply() {
		replies = append(replies, reply)
	}
	return replies
}

// ends returns how many bytes came before the node hung up.
func (g fakeClient) ends() int64 {
	n, err := io.Copy(io.Discard, g.raw)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		g.Fatal("the connection stays open")
	}
	return n
}

func TestAFullFramedConnectionRefusesRequestsButAnswersPings(t *testing.T) {
	_, host, address := serveClients(t)
	fillWithGets(t, host, admitted(t, address).ask)
}

func TestAClientThatDoesNotReadIsCutOffAndBlocksNobody(t *testing.T) {
	_, host, address := serveClients(t)
	g, record := admitted(t, address), make([]byte, 256<<10)
	g.ask(4 * testMemory / len(record))
	host.answerWrites(record)
	admitted(t, address).ask(0)
	if n := g.ends(); n > testMemory {
		t.Errorf("%d bytes were kept", n)
	}
}

func TestAClientThatReadsPagesSlowlyIsRefusedSomeAndStaysConnected(t *testing.T) {
	row := make([]byte, 256<<10)
	for _, answer := range []*wire.Reply{
		{Result: &wire.Reply_Query{Query: &api.QueryReply{Records: [][]byte{row}}}},
		{Result: &wire.Reply_Get{Get: &api.GetReply{Record: row}}},
	} {
		_, host, address := serveClients(t)
		g, reads := admitted(t, address), 4*testMemory/len(row)
		g.ask(reads)
		host.answerAllWith(answer)
		replies := g.ask(0)
		if len(replies) != reads || replies[0].SizeVT() < len(row) || replies[reads-1].Error.GetCode() != api.Error_OVERLOADED {
			t.Errorf("got %d replies to %d requests, and the last says %v", len(replies), reads, replies[len(replies)-1].Error)
		}
	}
}

func TestBadBytesEndOnlyTheirFramedConnection(t *testing.T) {
	_, _, address := serveClients(t)
	bystander := admitted(t, address)
	for _, bytes := range [][]byte{{0, 0, 0, 2, 0x0a, 0xff}, binary.BigEndian.AppendUint32(nil, limits.MaxMessageBytes+1)} {
		for _, g := range []fakeClient{dialAs(t, address, framed.FromClient), admitted(t, address)} {
			_, err := g.raw.Write(bytes)
			must(t, err)
			g.ends()
			bystander.ask(0)
		}
	}
}

func TestAClientIsToldWhyItIsRefused(t *testing.T) {
	var address string
	limitFiles(t, 512, func() { _, _, address = serveClients(t) })
	wantCode(t, grpcutil.ToStatus(dialAs(t, address, framed.FromClient).handshake(8)), api.Error_UNAVAILABLE)
	for range 512 / 2 * 3 / 4 {
		admitted(t, address)
	}
	wantCode(t, grpcutil.ToStatus(dialAs(t, address, framed.FromClient).handshake(7)), api.Error_OVERLOADED)
}

// limitFiles lowers the open-file limit only while a server is made, so that the test itself has files to spare.
func limitFiles(t *testing.T, to uint64, makeServer func()) {
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: to, Max: files.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files)) }()
	makeServer()
}

// Otherwise strangers could take the files that the storage needs.
func TestConnectionsThatHaveNotShakenHandsMakeWay(t *testing.T) {
	const limit = 64
	for name, from := range map[string]byte{"nodes": framed.FromNode, "clients": framed.FromClient} {
		t.Run(name, func(t *testing.T) {
			var address string
			limitFiles(t, 8*limit, func() { _, _, address = serveClients(t) })
			// One of the older half whose first byte has not been read yet goes before the oldest.
			began, older := time.Now(), make(chan struct{}, limit)
			for i := range limit + 1 {
				if stranger := dialAs(t, address, from); i <= limit/2 {
					go func() {
						_, _ = io.Copy(io.Discard, stranger.raw)
						older <- struct{}{}
					}()
				}
			}
			admitted(t, address).ask(0)
			if <-older; time.Since(began) >= ingress.StrangerTimeout {
				t.Error("no old stranger has made way before its time ran out")
			}
		})
	}
}
