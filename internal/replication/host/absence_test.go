package host

import (
	"testing"
	"time"
)

// No lane runs between the pause and the question, as when a call has waited in a socket.
func TestALongPauseCastsDoubtOnKeys(t *testing.T) {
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
