package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	cluster         = 77
	connectionLimit = 8
)

// end is a transport with a host that only takes notes. Its frames are numbers.
type end struct {
	*Transport
	node *api.Node
	stop func()

	view         atomic.Pointer[topology.View]
	disconnected atomic.Int64
	supplanted   atomic.Bool
	revoked      revoked
	mu           sync.Mutex
	received     []uint64
	// readers holds the lane that has read each of them.
	readers []int
}

func (e *end) View() *topology.View    { return e.view.Load() }
func (e *end) Disconnected(api.NodeID) { e.disconnected.Add(1) }

func (e *end) Met(api.NodeID)        {}
func (e *end) Supplanted(api.NodeID) { e.supplanted.Store(true) }

func (e *end) ReceiveOn(lane int, _ api.NodeID, frame []byte) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for number := range slices.Chunk(frame, 8) {
		e.received = append(e.received, binary.BigEndian.Uint64(number))
		e.readers = append(e.readers, lane)
	}
	return nil
}

func (e *end) numbers() []uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clip(e.received) // A copy of millions would keep Receive from its lock.
}

func (e *end) knows(nodes ...*api.Node) {
	e.view.Store(new(topology.View).Apply(&api.Delta{Cluster: cluster, Version: 1, Nodes: nodes}))
}

func (e *end) Send(to api.NodeID, frame []byte, patience time.Duration) {
	e.Sockets(0).Send(to, frame, patience)
}

func (e *end) send(to *end, number uint64) {
	e.Send(to.node.Id, binary.BigEndian.AppendUint64(nil, number), 0)
}

// reach sends a number until it arrives.
func (e *end) reach(t *testing.T, to *end, number uint64) {
	t.Helper()
	eventually(t, "a frame to arrive", func() bool {
		e.send(to, number)
		return slices.Contains(to.numbers(), number)
	})
}

func start(t *testing.T, cluster uint64, node *api.Node, dialer *Dialer) *end {
	return startLanes(t, cluster, node, 1, dialer)
}

func startLanes(t *testing.T, cluster uint64, node *api.Node, lanes int, dialer *Dialer) *end {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node.Address = l.Addr().String()
	transport, err := New(&wire.Identity{Cluster: cluster, Node: node}, lanes, dialer, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	transport.sideSilence = time.Hour // On a busy machine any side link may seem silent.
	e := &end{node: node, Transport: transport}
	e.knows()
	e.Carry(&e.revoked)
	if cluster != 0 {
		e.Attach(e)
	}
	e.Divert(ingress.NewRegistry(ingress.Limits{Strangers: connectionLimit}).Listen(l), nil, nil)
	stopping := make(chan struct{})
	var loops sync.WaitGroup
	for _, s := range e.sockets {
		loops.Go(func() {
			for {
				s.Poll()
				s.Flush()
				select {
				case <-s.Readable():
				case <-time.After(time.Millisecond):
				case <-stopping:
					return
				}
			}
		})
	}
	e.stop = sync.OnceFunc(func() {
		close(stopping)
		loops.Wait()
		e.Close()
	})
	t.Cleanup(e.stop)
	return e
}

func pair(t *testing.T, dialer *Dialer) (a, b *end) { return pairWithLanes(t, 1, 1, dialer) }

func pairWithLanes(t *testing.T, lanesOfA, lanesOfB int, dialer *Dialer) (a, b *end) {
	a = startLanes(t, cluster, &api.Node{Id: 1, Name: "a", Store: 11}, lanesOfA, dialer)
	b = startLanes(t, cluster, &api.Node{Id: 2, Name: "b", Store: 22}, lanesOfB, &Dialer{})
	a.knows(a.node, b.node)
	b.knows(a.node, b.node)
	return a, b
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func TestFramesArriveInOrderFromTheFirst(t *testing.T) {
	a, b := pair(t, &Dialer{})
	const count = 300_000 // several batches
	for i := range uint64(count) {
		a.send(b, i)
	}
	eventually(t, "every frame", func() bool { return len(b.numbers()) == count })
	if !slices.IsSorted(b.numbers()) || a.disconnected.Load() != 0 {
		t.Error("frames were reordered, or the connection broke")
	}
}

func TestAPeerThatTheViewLacksIsAnswered(t *testing.T) {
	a, b := pair(t, &Dialer{})
	b.knows(b.node)
	a.reach(t, b, 1)
	b.reach(t, a, 2)
}

func TestAPeerAnswersByTheCallersConnection(t *testing.T) {
	a, b := pair(t, &Dialer{})
	a.reach(t, b, 1)
	const count = 3_000_000 // more than the sockets hold
	for i := range uint64(count / 1000) {
		b.Send(1, bytes.Repeat(binary.BigEndian.AppendUint64(nil, i), 1000), 0)
	}
	eventually(t, "every frame", func() bool { return len(a.numbers()) == count })
	if !slices.IsSorted(a.numbers()) || a.peer(2).offered.Load() != nil {
		t.Error("frames were reordered, or the peer dialled")
	}
	a.stop()
	eventually(t, "Disconnected", func() bool { return b.disconnected.Load() > 0 })
}

func TestTwoThatDialAtOnceLoseNothing(t *testing.T) {
	for range 20 {
		a, b := pair(t, &Dialer{})
		const count = 1000
		for i := range uint64(count) {
			a.send(b, i)
			b.send(a, i)
		}
		eventually(t, "every frame", func() bool { return len(a.numbers())+len(b.numbers()) == 2*count })
		if !slices.IsSorted(a.numbers()) || !slices.IsSorted(b.numbers()) || a.disconnected.Load()+b.disconnected.Load() != 0 {
			t.Error("frames were reordered, or a connection broke")
		}
	}
}

func TestAPeerThatHasMovedIsFollowed(t *testing.T) {
	a, b := pair(t, &Dialer{})
	b.knows(&api.Node{Id: 1, Name: "a", Store: 11, Address: "127.0.0.1:1"}, b.node)
	a.reach(t, b, 1)
	b.reach(t, a, 2)
}

func TestAPeerIsFoundAgainWhenACopyOfItHasGone(t *testing.T) {
	a, b := pair(t, &Dialer{})
	b.Learn(&wire.Identity{Cluster: cluster, Node: &api.Node{Id: 1, Name: "a", Store: 11, Address: "127.0.0.1:1"}})
	b.reach(t, a, 1)
}

func TestABrokenConnectionIsReportedWithoutASend(t *testing.T) {
	a, b := pair(t, &Dialer{})
	a.reach(t, b, 1)
	b.stop()
	eventually(t, "Disconnected", func() bool { return a.disconnected.Load() > 0 })
}

func TestOnlyTheStoreThatWasMeantGetsFrames(t *testing.T) {
	for name, c := range map[string]struct {
		cluster uint64
		found   *api.Node
	}{
		"another cluster":               {cluster + 1, &api.Node{Id: 2, Name: "b", Store: 22}},
		"the name in another cluster":   {cluster + 1, &api.Node{Id: 2, Name: "b", Store: 33}},
		"another node":                  {cluster, &api.Node{Id: 3, Name: "c", Store: 33}},
		"the same store, not joined":    {0, &api.Node{Name: "b", Store: 22}},
		"the name with a new store":     {cluster, &api.Node{Id: 3, Name: "b", Store: 33}},
		"the name with a blank new one": {0, &api.Node{Name: "b", Store: 33}},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := pair(t, &Dialer{})
			found := start(t, c.cluster, c.found, &Dialer{})
			a.knows(a.node, &api.Node{Id: 2, Name: "b", Store: 22, Address: found.node.Address})
			a.Send(2, make([]byte, 8), 0)
			eventually(t, "Disconnected", func() bool { return a.disconnected.Load() > 0 })
			if len(found.numbers()) > 0 {
				t.Errorf("frames delivered: %d", len(found.numbers()))
			}
		})
	}
}

func TestAnotherStoreCannotSpeakUnderANodesID(t *testing.T) {
	a, b := pair(t, &Dialer{})
	b.knows(&api.Node{Id: 1, Name: "a", Store: 99}, b.node)
	a.send(b, 1)
	eventually(t, "Disconnected", func() bool { return a.disconnected.Load() > 0 })
	if len(b.numbers()) > 0 {
		t.Error("the frame was delivered")
	}
}

// Nobody accepts the port's other connections here, as when it has all the clients that it takes.
func TestWaitingClientsDoNotKeepANodeOut(t *testing.T) {
	t.Parallel()
	a, b := pair(t, &Dialer{})
	for range connectionLimit {
		conn, err := net.Dial("tcp", b.node.Address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, "PRI")
	}
	a.reach(t, b, 1)
}

func TestTheQueueIsBounded(t *testing.T) {
	p := newProxy(t)
	a, b := pair(t, &Dialer{Proxy: p.address})
	a.reach(t, b, 1)
	p.hold()
	frame := make([]byte, 1<<20)
	for range 4 * maxQueuedBytes / len(frame) {
		a.Send(2, frame, 0)
		if queued := a.peer(2).outbox.Bytes(); queued > maxQueuedBytes+4+len(frame) {
			t.Fatalf("%d bytes are queued", queued)
		}
	}
}

// A connection falls silent without breaking. It is replaced, and what it still
// held is not delivered once the new one has been used.
func TestASilentConnectionIsReplacedAndNeverOvertakes(t *testing.T) {
	t.Parallel()
	p := newProxy(t)
	a, b := pair(t, &Dialer{Proxy: p.address})
	a.reach(t, b, 0)
	old := p.hold()
	var next uint64
	eventually(t, "frames over a new connection", func() bool {
		next++
		a.send(b, next)
		return slices.Max(b.numbers()) > 0
	})
	if a.disconnected.Load() == 0 {
		t.Error("the host was not told")
	}
	old.release()
	a.reach(t, b, next+1)
	if !slices.IsSorted(b.numbers()) {
		t.Errorf("frames arrived out of order: %v", b.numbers())
	}
}

// A busy connection's socket is full within moments of a cut. No further write then begins, so the watchdog is never set.
func TestAConnectionThatStallsInTheMiddleOfAWriteIsGivenUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked to notice this")
	}
	t.Parallel()
	p := newProxy(t)
	a, b := pair(t, &Dialer{Proxy: p.address})
	a.reach(t, b, 1)
	stalled := p.latest.Load()
	stalled.mu.Lock()
	defer stalled.mu.Unlock()
	for range 24 {
		a.Send(2, make([]byte, 1<<20), 0)
	}
	eventually(t, "the host to be told", func() bool { return a.disconnected.Load() > 0 })
	a.reach(t, b, 2)
}

// proxy is an HTTP CONNECT proxy that can hold back what its latest caller sends.
type proxy struct {
	address string
	latest  atomic.Pointer[tunnel]
}

type tunnel struct {
	mu      sync.Mutex
	to      net.Conn
	holding bool
	held    bytes.Buffer
	ended   chan struct{}
}

func newProxy(t *testing.T) *proxy {
	p := &proxy{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		to, err := net.Dial("tcp", r.Host)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		from, _, _ := http.NewResponseController(w).Hijack()
		tun := &tunnel{to: to, ended: make(chan struct{})}
		p.latest.Store(tun)
		_, _ = io.WriteString(from, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(from, to)
			_, _ = io.Copy(io.Discard, to)
			_, _ = from.Close(), to.Close()
			close(tun.ended)
		}()
		_, _ = io.Copy(tun, from)
	}))
	t.Cleanup(server.Close)
	p.address = server.Listener.Addr().String()
	return p
}

func (p *proxy) hold() *tunnel {
	tun := p.latest.Load()
	tun.mu.Lock()
	defer tun.mu.Unlock()
	tun.holding = true
	return tun
}

func (t *tunnel) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holding {
		return t.held.Write(data)
	}
	return t.to.Write(data)
}

// resume passes on what was held, and all that follows.
func (t *tunnel) resume() {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, _ = t.held.WriteTo(t.to)
	t.holding = false
}

// release passes on what was held, and waits for the receiver to hang up.
func (t *tunnel) release() {
	t.mu.Lock()
	_, _ = t.to.Write(t.held.Bytes())
	t.mu.Unlock()
	_ = t.to.(*net.TCPConn).CloseWrite()
	<-t.ended
}

// revoked is revocations that are only counted.
type revoked struct{ count atomic.Int64 }

func (r *revoked) CountRevoked() int { return int(r.count.Load()) }
func (r *revoked) Lists() []byte     { return bytes.Repeat([]byte("-----"), r.CountRevoked()) }

func (r *revoked) Hear(_ api.NodeID, lists []byte) {
	r.count.Store(max(r.count.Load(), int64(len(lists)/5)))
}

func TestRevocationsTravelAheadOfFrames(t *testing.T) {
	a, b := pair(t, &Dialer{})
	known, heard := &a.revoked, &b.revoked
	for number := range uint64(50) {
		known.count.Store(int64(number))
		if a.reach(t, b, number); heard.CountRevoked() != int(number) {
			t.Fatalf("a frame has come with %d revocations of %d", heard.CountRevoked(), number)
		}
		if c := a.peer(b.node.Id).current.Load(); number%10 == 0 && c != nil {
			c.hangUp(io.EOF)
		}
	}
}

func TestAHostIsToldOfAnotherStoreUnderAPeersName(t *testing.T) {
	a := start(t, cluster, &api.Node{Id: 1, Name: "a", Store: 11}, &Dialer{})
	blank := start(t, 0, &api.Node{Name: "b", Store: 13}, &Dialer{})
	a.knows(a.node, &api.Node{Id: 2, Name: "b", Store: 12, Address: blank.node.Address})
	eventually(t, "the news", func() bool {
		a.Send(2, make([]byte, 8), 0)
		return a.supplanted.Load()
	})
}
