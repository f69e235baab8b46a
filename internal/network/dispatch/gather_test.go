package dispatch

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/framed"
)

// echoNode answers each request of one connection with an empty reply, until that connection ends.
func echoNode(ctx context.Context, listener net.Listener) {
	raw, err := listener.Accept()
	if err != nil {
		return
	}
	_, _ = raw.Read(make([]byte, 1))
	conn, _, _ := framed.Accept(ctx, raw, nil)
	var req api.NativeRequest
	for err = conn.ReceiveHandshake(&api.NativeHello{}); err == nil; err = conn.ReceiveHandshake(&req) {
		_ = conn.SendHandshake(&api.NativeReply{Id: req.Id})
	}
}

func TestACrowdsRequestsAreAllSentAndNobodyStaysCounted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var node sync.WaitGroup
	defer node.Wait()
	defer listener.Close()
	node.Go(func() { echoNode(t.Context(), listener) })
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	// The silence is so long that no check of the link writes what a caller has left behind.
	d := New(Config{Timeout: time.Minute, Silence: time.Hour, Dial: dial})
	defer d.Close()
	d.Adopt(new(topology.View).Apply(&api.Delta{
		Version: 1,
		Nodes:   []*api.Node{{Id: 1, Address: listener.Addr().String()}},
		Shards:  []*api.Shard{{Id: 7, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}}},
	}))

	d.woken.Store(crowd)
	get := func(ctx context.Context) error {
		k := d.newCall()
		k.request.Get = &api.GetRequest{}
		_, err := k.do(ctx, func(*topology.View) (target, error) { return target{shard: 7}, nil })
		return err
	}
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for range 20 {
				// Some of these give up just as their reply comes.
				hasty, cancel := context.WithTimeout(t.Context(), time.Duration(caller)*20*time.Microsecond)
				_ = get(hasty)
				cancel()
				if err := get(t.Context()); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	d.Close()
	if left := d.woken.Load() - crowd; left != 0 {
		t.Errorf("%d callers are still counted", left)
	}
}
