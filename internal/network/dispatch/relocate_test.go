package dispatch

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// refusingNode refuses every try, and keeps it. Its catalog may change meanwhile.
type refusingNode struct {
	forwardingNode
	latest atomic.Pointer[topology.View]
	onTry  func(api.ShardID)
	tries  sync.Map // the last transaction for each shard
}

func (n *refusingNode) View() *topology.View { return n.latest.Load() }

func (n *refusingNode) Submit(req *api.NativeRequest, _ func() bool, respond func(*api.NativeReply)) {
	n.tries.Store(req.Shard, req.Transact)
	n.onTry(req.Shard)
	respond(&api.NativeReply{Error: &api.Error{Code: api.Error_NOT_LEADER}})
}

// A probe may be sending the request while its call is located again, so that must not write to it. The race detector
// sees such a write only by luck. Here the format rises in between, so that the write would change what is sent.
func TestATransactionIsNotWrittenToWhenItIsLocatedAgain(t *testing.T) {
	const parent, child api.ShardID = 7, 8
	node := &refusingNode{}
	place := func(shard api.ShardID, format uint32) {
		node.latest.Store(new(topology.View).Apply(&api.Delta{
			Version: uint64(shard), Format: format, Nodes: []*api.Node{{Id: 1}},
			Shards: []*api.Shard{{Id: shard, Table: 1, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}}},
			Tables: []*api.Table{{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: shard}}}},
		}))
	}
	place(parent, version.Format5-1)
	d := New(Config{
		Local: node, Timeout: time.Minute,
		ReadCatalog: func(context.Context, *topology.View) (*topology.View, error) { return node.View(), nil },
		Dial:        func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	defer d.Close()
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	node.onTry = func(shard api.ShardID) {
		if shard == parent {
			place(child, version.Format5)
		} else {
			hangUp()
		}
	}

	write := &api.WriteRequest{Table: "t", Op: api.WriteRequest_DELETE, Key: record.Doc{}.With("id", record.Int(1))}
	_, err := d.Transact(ctx, &api.TransactRequest{Writes: []*api.WriteRequest{write}, MaxReplyBytes: 1 << 20})
	first, _ := node.tries.Load(parent)
	second, _ := node.tries.Load(child)
	if first == nil || second == nil {
		t.Fatalf("the transaction did not reach both shards: %v", err)
	}
	if a, b := first.(*api.TransactRequest), second.(*api.TransactRequest); a.MaxReplyBytes != b.MaxReplyBytes {
		t.Errorf("the request changed under way, from %v to %v", a, b)
	}
}
