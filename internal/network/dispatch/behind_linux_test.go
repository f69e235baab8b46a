package dispatch

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// The test stands in for the link's reader, which a busy process may not run for long.
func TestOtherReplicasAreAskedOnlyOnceTheLeadersAnswersHaveBeenRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	followerDialled := make(chan struct{})
	d := New(Config{
		Timeout:     time.Minute,
		ReadCatalog: func(_ context.Context, have *topology.View) (*topology.View, error) { return have, nil },
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			close(followerDialled)
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	d.Adopt(new(topology.View).Apply(&api.Delta{
		Version: 1,
		Nodes:   []*api.Node{{Id: 1}, {Id: 2}},
		Shards:  []*api.Shard{{Id: 7, PreferredLeader: 1, Members: []*api.Member{{Node: 1}, {Node: 2}}}},
	}))
	leader := d.link(1)
	conn := framed.Open(t.Context(), near, framed.FromClient, "", nil)
	leader.hangUp = func(error) {}
	leader.open.Store(&connection{parts: new(warm.List), conn: conn, queue: leader.queue})
	if _, err := far.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	for !leader.hasUnread() {
		time.Sleep(time.Millisecond)
	}

	ended := make(chan struct{})
	go func() {
		defer close(ended)
		k := d.newCall()
		k.request.Get = &api.GetRequest{}
		_, _ = k.do(t.Context(), func(*topology.View) (target, error) { return target{shard: 7}, nil })
	}()
	defer func() { d.Close(); <-ended }()
	select {
	case <-followerDialled:
		t.Fatal("a follower was asked, though the leader had spoken")
	case <-time.After(400 * time.Millisecond): // It outlasts both a silence and a slow call.
	}
	if _, err := io.ReadFull(near, make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	select {
	case <-followerDialled:
	case <-time.After(30 * time.Second):
		t.Fatal("no follower was asked, though the leader has fallen silent")
	}
}
