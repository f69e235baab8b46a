package dispatch

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// forwardingNode is node 1. It follows node 2, and holds whatever it is to forward there.
type forwardingNode struct {
	view *topology.View
	mu   sync.Mutex
	held []func(*api.NativeReply)
}

func (*forwardingNode) Attest(*api.AttestRequest) *api.Attestation { return nil }

func (n *forwardingNode) ID() api.NodeID       { return 1 }
func (n *forwardingNode) View() *topology.View { return n.view }
func (*forwardingNode) ClusterTime() time.Time { return time.Now() }

func (n *forwardingNode) Missed(api.NodeID)        {}
func (n *forwardingNode) Detoured(api.NodeID) bool { return false }

func (n *forwardingNode) Submit(req *api.NativeRequest, _ func() bool, respond func(*api.NativeReply)) {
	if req.NextHop == 0 {
		respond(&api.NativeReply{Error: &api.Error{Code: api.Error_NOT_LEADER, Leader: 2}})
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held = append(n.held, respond)
}

// The node answers on a lane. If that waits for a caller who has gone, every replica on the lane stops, and the bubble reports a deadlock.
func TestAnswersToWithdrawnTriesDoNotBlockTheNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := &forwardingNode{view: new(topology.View).Apply(&api.Delta{
			Version: 1,
			Nodes:   []*api.Node{{Id: 1}, {Id: 2}},
			Shards:  []*api.Shard{{Id: 7, PreferredLeader: 2, Members: []*api.Member{{Node: 1}, {Node: 2}}}},
		})}
		d := New(Config{
			Local:       node,
			Timeout:     time.Minute,
			ReadCatalog: func(_ context.Context, have *topology.View) (*topology.View, error) { return have, nil },
			Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		defer d.Close()

		ctx, hangUp := context.WithCancel(t.Context())
		time.AfterFunc(30*time.Second, hangUp)
		k := d.newCall()
		room := cap(k.events)
		k.request.Get = &api.GetRequest{}
		_, err := k.do(ctx, func(*topology.View) (target, error) { return target{shard: 7}, nil })
		if err == nil || len(node.held) <= room {
			t.Fatalf("the call ended with %v, after only %d forwarded tries", err, len(node.held))
		}
		for _, respond := range node.held {
			respond(&api.NativeReply{Error: &api.Error{Code: api.Error_UNAVAILABLE}})
		}
	})
}

func TestAGatewayRefusesOnlyLargeWritesForALinkThatIsFull(t *testing.T) {
	d := New(Config{Local: &forwardingNode{view: new(topology.View)}})
	defer d.Close()
	l := d.link(2)
	l.hangUp, l.watching = func(error) {}, true // Its connection takes nothing, and is never suspected.
	send := func(bytes int) *api.Error {
		k := d.newCall()
		k.request.Write = &api.WriteRequest{Fields: make([]byte, bytes)}
		id, refusal := l.send(k)
		l.withdraw(id, false)
		return refusal
	}
	for send(300<<10) == nil {
		time.Sleep(20 * time.Millisecond)
	}
	if refusal := send(100); refusal != nil || l.queue.Bytes() > 8<<20 {
		t.Errorf("%d bytes are queued, and a small write gets %v", l.queue.Bytes(), refusal)
	}
}

// A batch is sent as single writes. Each may be too small to count as large, while together they fill the link.
// joinsTheLinkThatItHasFilled sends writes of one size until a link is full, and returns nil if one more is refused.
func joinsTheLinkThatItHasFilled(t *testing.T, writeBytes int) error {
	d := New(Config{Local: &forwardingNode{view: new(topology.View)}})
	defer d.Close()
	l := d.link(2)
	l.hangUp, l.watching = func(error) {}, true // Its connection takes nothing, and is never suspected.
	send := func(bytes int) *api.Error {
		k := d.newCall()
		k.request.Write = &api.WriteRequest{Fields: make([]byte, bytes)}
		id, refusal := l.send(k)
		l.withdraw(id, false)
		return refusal
	}
	for range 500 {
		_ = send(writeBytes) // Only the answer to the last one, below, is judged.
		time.Sleep(4 * time.Millisecond)
	}
	if refusal := send(17_000); refusal.GetCode() != api.Error_OVERLOADED {
		t.Fatalf("the link does not count as full: a large write gets %v", refusal)
	}
	if send(writeBytes).GetCode() != api.Error_OVERLOADED {
		return fmt.Errorf("a write of %d bytes joins a queue of %d, with a wait of %v", writeBytes, l.queue.Bytes(), l.queue.Wait())
	}
	return nil
}

func TestAGatewayRefusesMiddlingWritesThatHaveFilledALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := joinsTheLinkThatItHasFilled(t, 15_000); err != nil {
			t.Error(err)
		}
	})
}

func TestAGatewayRefusesSmallWritesThatHaveFilledALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		xfail.Known(t, "writes under 2 KiB are not refused on a saturated link", joinsTheLinkThatItHasFilled(t, 1500))
	})
}
