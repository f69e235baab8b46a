package host

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Node 2 starts just after a give-up's check, while the lanes are busy. An answer to its round would let it serve.
func TestANodeIsNotHeededBetweenTheCheckOfAGiveUpAndItsTurn(t *testing.T) {
	s := newSite(t)
	s.now += time.Minute
	answers := func() bool {
		s.sent = nil
		round := &wire.Envelope{ToShard: ownShard, FromShard: ownShard, Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: 2, To: 1}}}
		s.check(s.Receive(2, appendEnvelope(nil, round, round.SizeVT())))
		return slices.ContainsFunc(s.sent, func(e *wire.Envelope) bool { return e.GetReadIndex().GetAck() })
	}
	end := s.ShutOut([]api.NodeID{2})
	if s.HeardWithin(2, time.Hour) {
		t.Fatal("a silent node has been heard")
	}
	if end(); answers() {
		t.Error("it is answered before the give-up has had its turn")
	}
	if !s.HeardWithin(2, time.Second) {
		t.Error("a frame without a heartbeat does not show that it runs")
	}
	if s.turns(); !answers() {
		t.Error("it stays shut out")
	}
}
