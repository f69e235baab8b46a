package native

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// readPaced gives a session one request when it is willing, as its reader would, and returns how often it paused first.
func readPaced(t *testing.T, s *session, req *api.NativeRequest, duringPause func()) (pauses int) {
	for wait := s.takeWait(); wait > 0; wait = s.takeWait() {
		pauses++
		duringPause()
		time.Sleep(wait)
	}
	message, _ := req.MarshalVT()
	if err := s.receive(message); err != nil {
		t.Fatal(err)
	}
	return pauses
}

func (h *heldHost) answerAll(reply *wire.Reply) {
	for _, respond := range h.held {
		respond(reply)
	}
	h.held = nil
}

var (
	anyQuery = &api.NativeRequest{Shard: 2, Query: &api.QueryRequest{}}
	invalid  = &wire.Reply{Error: api.Errorf(api.Error_INVALID, "forged")}
)

// makeSlow has a shard refuse more of a session's requests than its account is allowed at once.
func makeSlow(t *testing.T, s *session, host *heldHost) {
	for range 30 {
		readPaced(t, s, anyQuery, nil)
	}
	host.answerAll(invalid)
	if s.slowUntil.Load() == nil {
		t.Fatal("the session is not slow")
	}
}

func TestAFloodOfRefusalsKeepsItsRateWithFewPauses(t *testing.T) {
	for name, req := range map[string]*api.NativeRequest{
		"by a shard":     anyQuery,
		"by the session": {Shard: 2, Query: &api.QueryRequest{}, Get: &api.GetRequest{}},
	} {
		synctest.Test(t, func(t *testing.T) {
			host := &heldHost{}
			s := testSession(host, func([]byte) {})
			makeSlow(t, s, host)
			if req != anyQuery {
				s.slowUntil.Store(nil)
			}
			requests, pauses := 0, 0
			for began := time.Now(); time.Since(began) < time.Second && requests < 5000; requests++ {
				pauses += readPaced(t, s, req, func() { host.answerAll(invalid) })
			}
			if requests < 900 || requests > 1100 || pauses > 100 {
				t.Errorf("refused %s: %d requests and %d pauses in a second", name, requests, pauses)
			}
		})
	}
}

func TestASlowSessionIsNotPausedAtAModestRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &heldHost{}
		s := testSession(host, func([]byte) {})
		makeSlow(t, s, host)
		time.Sleep(slowPause) // It pays what it owes.
		for range 1000 {
			time.Sleep(time.Millisecond)
			if readPaced(t, s, anyQuery, func() {}) > 0 {
				t.Fatal("it was paused")
			}
			host.answerAll(&wire.Reply{})
		}
	})
}

func TestTheLoadsOfARestoreAreNotTakenForLargeLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &heldHost{}
		s := testSession(host, func([]byte) {})
		load := &api.NativeRequest{Shard: 2, Load: &api.LoadRequest{Records: [][]byte{make([]byte, 300_000)}}}
		for range 200 {
			if readPaced(t, s, load, func() {}) > 0 || len(host.held) != 1 {
				t.Fatal("a load was held up or refused")
			}
			host.answerAll(&wire.Reply{})
		}
	})
}
