package host

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// No lane runs between the pause and the question, as when a call has waited in a socket.
func TestALongPauseLeavesKeysUnconfirmed(t *testing.T) {
	s := newSite(t)
	s.cfg.Uptime = s.Now
	s.restart()
	before, _ := s.control.Absence()
	s.control.ConfirmKeys(before)
	if s.settle(); s.KeysMayBeOld() {
		t.Fatal("the keys are not confirmed")
	}
	if s.now += time.Minute; !s.KeysMayBeOld() {
		t.Error("the node takes its keys after the pause")
	}
	s.control.ConfirmKeys(before)
	if s.settle(); !s.KeysMayBeOld() {
		t.Error("the node takes its keys by a confirmation from before the pause")
	}
}

func TestACopyDoesNotTellAnAbsentNodeThatItWasNotGivenUp(t *testing.T) {
	for origin, want := range map[fingerprint.Origin]int{fingerprint.Own: 1, fingerprint.Copied: 0} {
		s := newSite(t)
		s.origin.Store(uint32(origin))
		s.sent = nil
		s.hears(2, &wire.Envelope{Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: 2, To: 1, Round: 7}}})
		if len(s.sent) != want {
			t.Errorf("a store of origin %d sends %d answers", origin, len(s.sent))
		}
	}
}
