package host

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Node 2 leads, and node 3 checks a row there. It would take a resumed leader's old row if node 1 confirmed the term.
func TestALeaderThatMayHaveBeenResumedIsConfirmedToNoThirdNode(t *testing.T) {
	s := newSite(t)
	leader := rollback.New(rollback.Config{Incarnation: 2, Run: 2})
	exchange := func() {
		leader.Take(1, s.rollbacks.Append(nil, 2), s.now)
		s.check(s.Receive(2, wire.Encode(&wire.Frame{Stamps: leader.Append(nil, 1)})))
	}
	meetChallenge := func() {
		exchange()
		leader.MeetChallenges(slices.Values([]api.NodeID{}), s.now)
		exchange()
	}
	confirms := func(want bool, when string) {
		t.Helper()
		s.sent = nil
		s.hears(3, &wire.Envelope{Call: 9, Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: 2, To: 1}}})
		if got := slices.ContainsFunc(s.sent, func(e *wire.Envelope) bool { return e.GetReadIndex().GetAck() }); got != want {
			t.Errorf("%s, the term is confirmed: %v", when, got)
		}
	}
	s.now++
	confirms(false, "before the leader's first frame")
	meetChallenge()
	confirms(true, "once it has met the challenge")
	s.now += rollback.SilenceBeforeChallenge
	confirms(false, "after a silence")
	exchange()
	confirms(false, "after a frame that meets only the old challenge")
	meetChallenge()
	confirms(true, "once it has met the new challenge")
}
