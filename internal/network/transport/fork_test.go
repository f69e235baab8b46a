package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestOnlyErasCrossAFork(t *testing.T) {
	eras := &wire.Envelope{Body: &wire.Envelope_Request{Request: &wire.Request{Op: &wire.Request_Catalog{
		Catalog: &wire.CatalogRequest{Op: &wire.CatalogRequest_Eras{Eras: &wire.Eras{}}},
	}}}}
	vector := &wire.Envelope{ToShard: 2, Body: &wire.Envelope_CrashVector{CrashVector: &wire.CrashVector{}}}
	// An end reads frames as numbers, so the one that is to arrive is padded to a multiple of eight bytes.
	for eras.Call = 1; (&wire.Frame{Envelopes: []*wire.Envelope{eras}}).SizeVT()%8 != 0; {
		eras.Call <<= 7
	}
	sent, want := wire.Encode(&wire.Frame{Envelopes: []*wire.Envelope{vector, eras}}), wire.Encode(&wire.Frame{Envelopes: []*wire.Envelope{eras}})

	a, b := pair(t, &Dialer{})
	for era, e := range []*end{a, b} {
		catalog := &api.Shard{Id: api.CatalogShard, Eras: []uint64{uint64(era)}}
		e.view.Store(new(topology.View).Apply(&api.Delta{Cluster: cluster, Version: 1, Nodes: []*api.Node{a.node, b.node}, Shards: []*api.Shard{catalog}}))
	}
	for _, ends := range [][2]*end{{a, b}, {b, a}} {
		from, to := ends[0], ends[1]
		eventually(t, "a frame to arrive", func() bool {
			from.Send(to.node.Id, sent, 0)
			return len(to.numbers()) > 0
		})
		var got []byte
		for _, number := range to.numbers() {
			got = binary.BigEndian.AppendUint64(got, number)
		}
		if !bytes.HasPrefix(got, want) {
			t.Errorf("got %x, want %x", got, want)
		}
	}
}
