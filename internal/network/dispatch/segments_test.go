package dispatch

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// wideIndex is a node that leads all shards of an empty index, and notes which are asked, by their places.
type wideIndex struct {
	forwardingNode
	mu    sync.Mutex
	asked []int
	// widest and lagMs are what each of them says.
	widest, lagMs uint32
}

const wideShards, firstWideShard = 8, tableShard + 1

func (w *wideIndex) View() *topology.View { return w.view }

func (w *wideIndex) Submit(req *api.NativeRequest, _ func() bool, respond func(*api.NativeReply)) {
	w.mu.Lock()
	w.asked = append(w.asked, int(req.Shard-firstWideShard))
	w.mu.Unlock()
	respond(&api.NativeReply{Scan: &api.ScanReply{LagMs: new(w.lagMs), Widest: w.widest}})
}

func (w *wideIndex) shardsAskedFor(t *testing.T, segment, segments uint32) []int {
	table := ordersWith("open")
	index := table.Indexes[0]
	index.Ranges = nil
	catalog := &api.Delta{Version: 1, Format: version.Known.Newest, Nodes: []*api.Node{{Id: 1}}, Tables: []*api.Table{table}}
	for i := range uint32(wideShards) {
		id := firstWideShard + api.ShardID(i)
		index.Ranges = append(index.Ranges, &api.Range{Shard: id, Start: schema.Segment(i, wideShards).First})
		catalog.Shards = append(catalog.Shards, &api.Shard{Id: id, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}})
	}
	w.view = new(topology.View).Apply(catalog)
	bubble.EmptyPools()
	defer bubble.EmptyPools()
	d := New(Config{Local: w, ReadCatalog: func(context.Context, *topology.View) (*topology.View, error) { return w.view, nil }})
	defer d.Close()
	page, err := d.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "pending", Inexact: true, Segment: segment, Segments: segments})
	if err != nil || len(page.Cursor) > 0 {
		t.Fatal(page, err)
	}
	slices.Sort(w.asked)
	return slices.Compact(slices.Clone(w.asked))
}

func TestASegmentOfAnIndexAsksOnlyTheShardsThatMayHaveItsRows(t *testing.T) {
	all := []int{0, 1, 2, 3, 4, 5, 6, 7}
	for _, c := range []struct {
		segment, segments, widest uint32
		want                      []int
	}{
		{3, 8, 1, []int{3}},
		{63, 64, 1, []int{7}},
		{1, 3, 1, []int{2, 3, 4, 5}},
		{0, 1, 1, all},
		{3, 8, 2, []int{3, 4}},
		{3, 4, 3, []int{0, 1, 6, 7}},
		{3, 4, wideShards, all},
		{3, 8, 0, all}, // These are older nodes.
	} {
		w := &wideIndex{widest: c.widest}
		if asked := w.shardsAskedFor(t, c.segment, c.segments); !slices.Equal(asked, c.want) {
			t.Errorf("segment %d of %d, with a width of %d, asked shards %v and not %v", c.segment, c.segments, c.widest, asked, c.want)
		}
	}
}

// A try that falls short is made again, which only a page of several shards has any use for.
func TestAPageOfOneShardIsReadOnceHoweverFarItLags(t *testing.T) {
	for widest, again := range map[uint32]bool{1: false, 2: true} {
		w := &wideIndex{widest: widest, lagMs: 1000}
		if w.shardsAskedFor(t, 3, wideShards); len(w.asked) > int(2*widest-1) != again {
			t.Errorf("with a width of %d, the calls went to %v", widest, w.asked)
		}
	}
}
