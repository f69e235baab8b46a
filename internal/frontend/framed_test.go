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
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// fakeGuest is a client's end of a framed connection.
type fakeGuest struct {
	*testing.T
	*framed.Conn
	raw net.Conn
}

// serveGuests starts a server with a stand-in for the node's loop.
func serveGuests(t *testing.T) (s *Server, host *heldHost, address string) {
	s, addresses := listenAndServe(t)
	host = &heldHost{}
	s.Attach(Backend{Host: host, Requests: metrics.NewRequests()})
	var loop sync.WaitGroup
	t.Cleanup(loop.Wait)
	loop.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
			s.Transport.Poll()
			s.Transport.Flush()
		}
	})
	return s, host, addresses[0]
}

func dialAs(t *testing.T, address string, from byte) fakeGuest {
	raw, err := net.Dial("tcp", address)
	must(t, err)
	must(t, raw.SetDeadline(time.Now().Add(time.Minute)))
	return fakeGuest{t, framed.Open(t.Context(), raw, from, address, nil), raw}
}

func (g fakeGuest) greet(cluster uint64) *api.Error {
	must(g.T, g.SendGreeting(&api.DirectHello{Cluster: cluster}))
	return g.reply().Error
}

func admitted(t *testing.T, address string) fakeGuest {
	g := dialAs(t, address, framed.FromClient)
	if err := g.greet(7); err != nil {
		t.Fatal(err)
	}
	return g
}

func (g fakeGuest) reply() *api.DirectReply {
	message, err := g.Receive(maxRequestBytes)
	must(g.T, err)
	reply := &api.DirectReply{}
	must(g.T, reply.UnmarshalVTUnsafe(message))
	return reply
}

// ask sends some gets and then a ping, and returns the replies that precede the ping's.
func (g fakeGuest) ask(gets int) (replies []*api.DirectReply) {
	out := outbox.New()
	for id := range gets + 1 {
		req := &api.DirectRequest{}
		if id < gets {
			req = &api.DirectRequest{Id: uint64(id + 1), Shard: 2, Get: &api.GetRequest{}}
		}
		framed.Put(out, req.SizeVT(), func(message []byte) { _, _ = req.MarshalToSizedBufferVT(message) })
	}
	must(g.T, g.Drain(out))
	for reply := g.reply(); reply.Id != 0; reply = g.reply() {
		replies = append(replies, reply)
	}
	return replies
}

// ends returns how many bytes came before the node hung up.
func (g fakeGuest) ends() int64 {
	n, err := io.Copy(io.Discard, g.raw)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		g.Fatal("the connection stays open")
	}
	return n
}

func TestAFullFramedConnectionRefusesRequestsButAnswersPings(t *testing.T) {
	_, host, address := serveGuests(t)
	g := admitted(t, address)
	if refused := g.ask(maxInFlight + 3); len(refused) != 3 || refused[0].Error.GetCode() != api.Error_OVERLOADED {
		t.Fatalf("got %v", refused)
	}
	host.answerAll(nil)
	if replies := g.ask(1); len(replies) != maxInFlight {
		t.Errorf("got %d replies, want those of the %d in flight and no refusal", len(replies), maxInFlight)
	}
}

func TestAGuestThatDoesNotReadIsCutOffAndBlocksNobody(t *testing.T) {
	_, host, address := serveGuests(t)
	g, record := admitted(t, address), make([]byte, 256<<10)
	g.ask(4 * maxUnsentBytes / len(record))
	host.answerAll(record)
	admitted(t, address).ask(0)
	if n := g.ends(); n > 3*maxUnsentBytes {
		t.Errorf("%d bytes were kept", n)
	}
}

func TestAGuestThatReadsPagesSlowlyIsRefusedSomeAndStaysConnected(t *testing.T) {
	_, host, address := serveGuests(t)
	g, row := admitted(t, address), make([]byte, 256<<10)
	pages := 4 * maxUnsentBytes / len(row)
	g.ask(pages)
	host.answerAllWith(&wire.Reply{Result: &wire.Reply_Query{Query: &api.QueryReply{Records: [][]byte{row}}}})
	replies := g.ask(0)
	if len(replies) != pages || replies[0].Query == nil || replies[pages-1].Error.GetCode() != api.Error_OVERLOADED {
		t.Errorf("got %d replies to %d requests, and the last says %v", len(replies), pages, replies[len(replies)-1].Error)
	}
}

func TestBadBytesEndOnlyTheirFramedConnection(t *testing.T) {
	_, _, address := serveGuests(t)
	bystander := admitted(t, address)
	for _, bytes := range [][]byte{{0, 0, 0, 2, 0x0a, 0xff}, binary.BigEndian.AppendUint32(nil, maxRequestBytes+1)} {
		for _, g := range []fakeGuest{dialAs(t, address, framed.FromClient), admitted(t, address)} {
			_, err := g.raw.Write(bytes)
			must(t, err)
			g.ends()
			bystander.ask(0)
		}
	}
}

func TestAGuestIsToldWhyItIsRefused(t *testing.T) {
	s, _, address := serveGuests(t)
	wantCode(t, grpcutil.ToStatus(dialAs(t, address, framed.FromClient).greet(8)), api.Error_UNAVAILABLE)
	s.guests.Store(guestLimit())
	wantCode(t, grpcutil.ToStatus(dialAs(t, address, framed.FromClient).greet(7)), api.Error_OVERLOADED)
}

// Otherwise strangers could take the files that the storage needs.
func TestConnectionsThatHaveNotGreetedAreLimited(t *testing.T) {
	const limit = 128
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4 * limit, Max: files.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files)) }()

	for name, from := range map[string]byte{"nodes": framed.FromNode, "clients": framed.FromClient} {
		t.Run(name, func(t *testing.T) {
			_, _, address := serveGuests(t)
			var last fakeGuest
			for range limit {
				last = dialAs(t, address, from)
			}
			extra := dialAs(t, address, framed.FromClient)
			must(t, extra.SendGreeting(&api.DirectHello{Cluster: 7}))
			// A slow machine can hide a missing limit here, but cannot fail the test.
			must(t, extra.raw.SetDeadline(time.Now().Add(100*time.Millisecond)))
			if _, err := extra.raw.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("a connection over the limit did not wait: %v", err)
			}
			must(t, last.raw.Close())
			must(t, extra.raw.SetDeadline(time.Now().Add(time.Minute)))
			extra.reply()
		})
	}
}

func FuzzDirectRequest(f *testing.F) {
	for _, req := range []*api.DirectRequest{{}, {Shard: 2, Get: &api.GetRequest{Table: "t"}}, {Shard: 2, Query: &api.QueryRequest{Tokens: []string{"x"}}}} {
		message, _ := req.MarshalVT()
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		req, host := &api.DirectRequest{}, &heldHost{}
		if req.UnmarshalVTUnsafe(message) != nil {
			return
		}
		replies := 0
		s := &guest{host: host, requests: metrics.NewRequests(), outbox: outbox.New(), enqueue: func(int, func([]byte)) { replies++ }}
		s.caller.Trusted = true
		s.submit(req)
		if host.answerAll(nil); replies != 1 {
			t.Errorf("%v got %d replies", req, replies)
		}
	})
}
