package dispatch

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// A try for a node that is cut off is soon answered by another replica, and withdrawn. Its connection must not be left to TCP's back-off.
func TestANodeOwesAWordAlsoForATryThatIsWithdrawn(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	d := New(Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	defer d.Close()
	d.Adopt(new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1, Address: silent.Addr().String()}}}))

	l := d.link(1)
	id, refusal := l.send(d.newCall())
	if refusal != nil {
		t.Fatal(refusal)
	}
	l.withdraw(id, false)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp != nil && !l.owes() {
		t.Error("nobody watches the connection")
	}
}

// TCP's pauses between its attempts double, so a dial that went on would find a mended network only much later.
func TestADialEndsBeforeItsPausesGrow(t *testing.T) {
	patience := make(chan time.Duration, 1)
	d := New(Config{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		deadline, _ := ctx.Deadline()
		patience <- time.Until(deadline)
		return nil, net.ErrClosed
	}})
	defer d.Close()
	if _, _, err := d.openFramed(context.Background(), "nowhere", &api.NativeHello{}); err == nil {
		t.Fatal("it has connected")
	}
	if left := <-patience; left < -time.Minute || left > 2*time.Second {
		t.Errorf("the dial may take %v", left)
	}
}

// fullLane keeps what it is to run soon.
type fullLane struct {
	Lane
	due []func()
}

func (l *fullLane) Full() bool    { return true }
func (l *fullLane) Soon(f func()) { l.due = append(l.due, f) }

// A ping must not wait for the lane, or a slow lane would make its gateway suspect another node.
func TestAFullLaneWritesAGatewaysRequestsTogether(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	d := New(Config{})
	defer d.Close()
	l, lane := d.link(1), &fullLane{}
	open := &connection{parts: new(warm.List), conn: framed.Open(t.Context(), near, framed.FromClient, "", nil), queue: l.queue}
	open.readBy(lane)
	l.open.Store(open)
	for round := 1; round <= 2; round++ {
		for range 3 {
			l.put(&api.NativeRequest{Id: 1})
			open.flushSoon()
		}
		if len(lane.due) != round || l.queue.Bytes() == 0 {
			t.Fatalf("the lane has been asked %d times, and %d bytes are queued", len(lane.due), l.queue.Bytes())
		}
		if lane.due[round-1](); l.queue.Bytes() > 0 {
			t.Fatal("the lane has not written them")
		}
	}
	l.put(&api.NativeRequest{})
	if l.watch(); l.queue.Bytes() > 0 {
		t.Error("a ping waits for the lane")
	}
}
