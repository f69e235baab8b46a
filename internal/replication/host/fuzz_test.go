package host

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// FuzzFrame gives a node what it takes from any peer: the frame itself, detours, heartbeats, rounds and replies. The protocols between a shard's replicas
// are left out. Those trust each other, and one that is told of entries that never were does right to stop.
func FuzzFrame(f *testing.F) {
	frameOf := func(e *wire.Envelope) []byte {
		return wire.Encode(&wire.Frame{Version: 2, Envelopes: []*wire.Envelope{e}})
	}
	for _, e := range []*wire.Envelope{
		{Body: &wire.Envelope_Heartbeat{Heartbeat: &wire.PeerHeartbeat{}}},
		{ToShard: ownShard, Call: 1, Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{}}},
		{ToShard: ownShard, Call: 1, Body: &wire.Envelope_Reply{Reply: &wire.Reply{}}},
		{ToShard: ownShard, Call: 1, Body: &wire.Envelope_Request{Request: &wire.Request{NextHop: 3}}},
		{ToShard: ownShard, Call: 1, Body: &wire.Envelope_Cancel{Cancel: true}},
	} {
		f.Add(frameOf(e), frameOf(e))
		for kind := range wire.Detour_Kind(4) {
			for _, path := range [][]api.NodeID{{3, 2, 1}, {2, 1, 3}, {2, 1}} {
				detour := frameOf(&wire.Envelope{Body: &wire.Envelope_Detour{Detour: &wire.Detour{Kind: kind, Path: path, Budget: 4, Frame: frameOf(e)}}})
				f.Add(detour, detour)
			}
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := newSite(t)
		s.cfg.View = s.cfg.View.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}})
		s.restart()
		for _, frame := range [][]byte{first, second} {
			if !betweenReplicas(frame) {
				_ = s.Receive(2, slices.Clone(frame)) // An error ends the connection.
			}
			for range 5 {
				s.now += shard.TickInterval
				s.settle()
			}
		}
	})
}

func betweenReplicas(data []byte) bool {
	var frame wire.Frame
	return frame.UnmarshalVTUnsafe(data) == nil && slices.ContainsFunc(frame.Envelopes, func(e *wire.Envelope) bool {
		switch body := e.Body.(type) {
		case *wire.Envelope_Detour:
			return betweenReplicas(body.Detour.GetFrame())
		case nil, *wire.Envelope_Heartbeat, *wire.Envelope_ReadIndex, *wire.Envelope_Reply, *wire.Envelope_Request, *wire.Envelope_Cancel:
			return false
		}
		return true
	})
}
