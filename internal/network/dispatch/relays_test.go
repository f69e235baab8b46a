package dispatch

import (
	"context"
	"net"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

func TestARefusalSendsAValuesQueriesToRelaysUntilAPageSaysOtherwise(t *testing.T) {
	const id = 0xabcdef << 20
	var r relays
	for i, step := range []struct {
		said uint32
		err  error
		want uint32
	}{
		{err: api.Errorf(api.Error_OVERLOADED, "full"), want: relaysAfterRefusal},
		{said: 13, want: 13},
		{err: api.Errorf(api.Error_OVERLOADED, "full"), want: 13},
		{err: api.Errorf(api.Error_NOT_CURRENT, "behind"), want: 13},
		{err: api.Errorf(api.Error_UNAVAILABLE, "down"), want: 0},
		{err: api.Errorf(api.Error_OVERLOADED, "full"), want: relaysAfterRefusal},
		{said: 0, want: 0},
	} {
		if r.learn(id, true, &api.QueryReply{Relays: step.said}, step.err); r.of(id) != step.want {
			t.Errorf("after step %d there are %d relays, want %d", i, r.of(id), step.want)
		}
	}
}

// hotNode answers every query, and says that its value has a relay.
type hotNode struct{ forwardingNode }

func (*hotNode) Submit(_ *api.NativeRequest, _ func() bool, respond func(*api.NativeReply)) {
	respond(&api.NativeReply{Query: &api.QueryReply{Relays: 1}})
}

func TestThePagesOfAHotValueGoOnBesideADeadRelay(t *testing.T) {
	req := &api.QueryRequest{Table: "t", Index: "i", Match: record.Doc{}.With("merchant", record.Int(1))}
	index := &api.Index{
		Name: "i", Build: 1, State: api.Index_READY, Definition: &api.IndexDefinition{Partition: []string{"merchant"}},
		Ranges: []*api.Range{{Shard: 7}, {Shard: 8, Start: 1 << 63}},
	}
	table := &api.Table{Id: 1, Name: "t", Key: []string{"id"}, Indexes: []*api.Index{index}}
	value, _ := schema.NewIndex(table, index.Definition).Value(req.Match)
	placed := func(bucket int, node api.NodeID) *api.Shard {
		return &api.Shard{Id: schema.BucketShard(index.Ranges, value, bucket), PreferredLeader: node, Members: []*api.Member{{Node: node}}}
	}
	view := new(topology.View).Apply(&api.Delta{
		Version: 1, Nodes: []*api.Node{{Id: 1}, {Id: 2}}, Tables: []*api.Table{table}, Shards: []*api.Shard{placed(0, 1), placed(1, 2)},
	})
	d := New(Config{
		Local:       &hotNode{forwardingNode{view: view}},
		ReadCatalog: func(context.Context, *topology.View) (*topology.View, error) { return view, nil },
		Dial:        func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	defer d.Close()
	for i := range 10 {
		if _, err := d.Query(t.Context(), req); err != nil {
			t.Fatalf("page %d: %v", i, err)
		}
	}
	outUntil, ended := &d.relays.outUntil[placed(1, 2).Id], make(chan error)
	if outUntil.Swap(0) == 0 {
		t.Error("the relay is still in the draw")
	}
	_ = d.StartQuery(Caller{Context: t.Context()}, req, func(_ *api.QueryReply, err error) { ended <- err })
	if err := <-ended; err != nil || outUntil.Load() == 0 {
		t.Errorf("an asynchronous page did not pass the relay: %v", err)
	}
}
