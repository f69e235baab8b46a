package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// underToken signs a try of some call now. All have the same ClientRequestToken, and add one to each record.
func (s *scenario) underToken(call uint64, retry bool, ids ...string) *wire.Request {
	var parts []*api.WriteRequest
	for _, id := range ids {
		parts = append(parts, addOne(id))
	}
	req := transactionOf(s.table, 0, parts...)
	whole := req.GetTransact()
	whole.RequestId, whole.Stamped, whole.Retry, whole.TokenCall = s.stamped(1, false).RequestId, true, retry, call
	if !retry {
		whole.Invocation = call
	}
	return req
}

func (s *scenario) sendUnderToken(call uint64, retry bool, ids ...string) *call {
	return s.submit(s.home(ids[0]), s.underToken(call, retry, ids...))
}

func (s *scenario) expectCount(id string, want int64) {
	s.t.Helper()
	n, _ := record.Doc(s.get(id).succeeds().reply.GetGet().Record).Get("n")
	got, _ := n.Int()
	s.expect(got == want, "%s has %d, want %d", id, got, want)
}

func TestATokenIsNewAfterTenMinutesButNoCallCountsTwice(t *testing.T) {
	for name, disturb := range map[string]func(*scenario){
		"calm":     func(*scenario) {},
		"failover": func(s *scenario) { s.home("ann").FailOver() },
		"split":    func(s *scenario) { s.split("ann").completes() },
		"merge":    func(s *scenario) { s.mergeAll().completes() },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Run(time.Second)
			lateCopy := s.underToken(1, false, "ann", "bob")
			s.sendUnderToken(1, false, "ann", "bob").succeeds()
			s.Run(schema.TokenLife(0) - 5*time.Second)
			s.sendUnderToken(2, false, "ann", "bob").succeeds()
			s.sendUnderToken(3, false, "ann").gets(api.Error_INVALID)
			s.Run(10 * time.Second)
			s.sendUnderToken(1, true, "bob", "ann").gets(api.Error_INVALID)
			s.sendUnderToken(1, true, "ann", "bob").succeeds()
			s.sendUnderToken(0, true, "ann", "bob").succeeds()
			s.expectCount("ann", 1)

			// The first try of the new call is late.
			lateFirst := s.underToken(4, false, "ann", "bob")
			s.sendUnderToken(4, true, "ann", "bob").succeeds()
			s.expectCount("ann", 2)
			disturb(s)
			s.submit(s.home("bob"), lateFirst).succeeds()
			s.submit(s.home("bob"), lateCopy).succeeds()
			s.sendUnderToken(1, true, "ann", "bob").succeeds()
			s.sendUnderToken(5, false, "ann", "bob").succeeds()
			s.Run(schema.TokenLife(0) + time.Minute)
			s.sendUnderToken(4, true, "ann", "bob").succeeds()
			s.expectCount("ann", 2)
			s.expectCount("bob", 2)

			s.sendUnderToken(6, false, "bob").succeeds()
			s.sendUnderToken(6, true, "bob").succeeds()
			s.expectCount("bob", 3)
		})
	}
}

// A result of format 6 names neither its call nor its time, so the new call looks like a late try of the old one.
func TestATokenFromBeforeFormat7IsNewAfterTenMinutes(t *testing.T) {
	s := begin(t, func(s *scenario) { s.format = version.Format6 })
	s.Run(time.Second)
	s.sendUnderToken(0, false, "ann").succeeds()
	s.SetFormat(version.Format7)
	s.Run(schema.TokenLife(0) + 10*time.Second)
	before := s.get("ann").succeeds().reply.GetGet().Version
	s.sendUnderToken(2, true, "ann").succeeds()
	var swallowed error
	if s.get("ann").succeeds().reply.GetGet().Version == before {
		swallowed = errors.New("the new call has the old one's answer")
	}
	xfail.Known(t, "a token from before format 7 outlasts its ten minutes", swallowed)
}

func TestARepeatThatTheClocksCannotPlaceIsRefused(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	s.sendUnderToken(1, false, "ann", "bob").succeeds()
	s.Run(schema.TokenLife(0) - 5*time.Second)
	late := s.underToken(2, false, "ann", "bob")
	s.Run(10 * time.Second)
	s.submit(s.home("ann"), late).gets(api.Error_UNAVAILABLE)
	s.Disputed = time.Minute
	s.sendUnderToken(3, false, "ann", "bob").gets(api.Error_UNAVAILABLE)
	s.expectCount("ann", 1)
	s.Disputed = 0
	s.sendUnderToken(3, true, "ann", "bob").succeeds()
	s.expectCount("ann", 2)
}

// A node that has just started goes by its own clock, however wrong that is.
func TestALeaderThatHasOnlyItsOwnClockNeitherDatesNorJudgesAToken(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	unsure := func(off time.Duration, req *wire.Request) *call {
		s.ClockError, s.Unsure = off, true
		defer func() { s.ClockError, s.Unsure = 0, false }()
		c := s.submit(s.home("ann"), req)
		s.Run(time.Second)
		return c
	}
	unsure(time.Hour, s.underToken(1, false, "ann", "bob")).gets(api.Error_UNAVAILABLE)
	s.sendUnderToken(1, true, "ann", "bob").succeeds()
	unsure(time.Hour, s.underToken(1, true, "ann", "bob")).succeeds()
	s.Run(schema.TokenLife(0) + 10*time.Second)
	unsure(-time.Minute, s.underToken(2, false, "ann", "bob")).gets(api.Error_UNAVAILABLE)
	signed := s.underToken(2, true, "ann", "bob")
	s.ClockError = -time.Hour // The vote has followed that clock.
	s.submit(s.home("ann"), signed).gets(api.Error_UNAVAILABLE)
	s.ClockError = 0
	s.sendUnderToken(2, true, "ann", "bob").succeeds()
	s.expectCount("ann", 2)
}

// The first try came before the upgrade, or was made by the cluster that a standby has followed.
func TestARetryMayHaveATokenHolderThatItsFirstTryLacked(t *testing.T) {
	s := begin(t)
	s.Run(time.Second)
	s.sendUnderToken(1, false, "ann").succeeds()
	retry := s.underToken(1, true, "ann")
	whole := retry.GetTransact()
	holder := &api.WriteRequest{Table: s.table.Name, Op: api.WriteRequest_CHECK, Key: keyOf("bob"), IfAbsent: true}
	whole.Writes, whole.TokenHolders = append(whole.Writes, holder), 1
	s.submit(s.home("bob"), retry.CloneVT()).succeeds()
	s.expectCount("ann", 1)
	for _, whole.TokenHolders = range []uint32{2, 3} {
		s.submit(s.home("bob"), retry.CloneVT()).gets(api.Error_INVALID)
	}
}
