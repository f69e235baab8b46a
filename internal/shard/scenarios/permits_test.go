package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func permit(r *wire.Request) bool { return r.GetPermit() }

func (s *scenario) busyEmails() build { return s.ready(unique("email")).signUpMany() }

// signUpMany gives a unique index so many claims that 0.2.0 would ask for permits.
func (x build) signUpMany() build {
	for i := range 20 {
		x.signUp(fmt.Sprint("user", i), fmt.Sprint(i, "@x")).succeeds()
	}
	x.Run(3 * tick)
	return x
}

// logPermit does for Ann's shard what a leader of 0.2.0 did.
func (x build) logPermit() {
	x.shard().Commit(wire.Encode(&wire.IndexCommand{SourceShard: x.home("ann").ID, Permit: wire.IndexCommand_BEGINS}))
}

// signUpUnlogged has Ann sign up as if a leader of 0.2.0 had granted her claim, and crashed before it was logged.
// The index shard then has no leader, and gets no change from her shard.
func (x build) signUpUnlogged() (feeds *shardtest.Hold) {
	claiming := x.Hold(sent(intent))
	feeds = x.Hold(of(x.home("ann"), changes))
	ann := x.signUp("ann", "a@x")
	claiming.Await().Request.Op = &wire.Request_Wake{Wake: true} // Its answer looks like a grant.
	claiming.Release()
	ann.succeedsAtOnce()
	x.shard().Crash()
	return feeds
}

func TestABusyUniqueIndexGrantsNoClaimBeforeItIsLogged(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	logging := s.Hold(commits(emails.shard()))
	ann := s.signUp("ann", "a@x").waits(moment)
	logging.Release()
	ann.succeeds()
}

func TestASourceThatHasJustFallenSilentHoldsUpNoNewLeader(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	s.home("bob").Crash()
	emails.shard().FailOver()
	s.signUp("ann", "a@x").succeedsAtOnce()
	emails.lookUp("nobody@x").shows()
}

func TestABusyUniqueIndexDeniesLoginsAtAStandstill(t *testing.T) {
	emails := begin(t).busyEmails()
	emails.shard().StandStillAfter()()
	emails.lookUp("nobody@x").shows()
}

func TestANewLeaderRecoversTheClaimsThatWereGrantedEarly(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	emails.logPermit()
	feeds := emails.signUpUnlogged()
	emails.shard().Elect()
	bob, login := s.signUp("bob", "a@x"), emails.lookUp("a@x")
	bob.waits(100 * time.Millisecond)
	login.waits(moment)
	emails.lookUp("7@x").shows("user7")
	feeds.Release()
	bob.gets(api.Error_DUPLICATE)
	login.shows("ann")

	s.Run(tick)
	s.home("ann").Crash()
	emails.shard().FailOver()
	s.signUp("cat", "c@x").succeedsAtOnce() // The permit has ended.
}

func TestAPermitOutlastsALeaderThatHasNotRecoveredIt(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	emails.logPermit()
	feeds := emails.signUpUnlogged()
	emails.shard().Elect()
	s.Run(time.Second)
	emails.shard().FailOver()
	bob := s.signUp("bob", "a@x").waits(time.Second)
	feeds.Release()
	bob.gets(api.Error_DUPLICATE)
}

func TestThePermitOfASlowSourceIsRecovered(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	emails.logPermit()
	answers := s.Hold(answered(permit))
	emails.shard().FailOver()
	login, first := emails.lookUp("nobody@x"), answers.Await()
	login.waits(2500 * time.Millisecond)
	first.Take()
	login.succeedsAtOnce().shows()
}

func TestAStandstillDeniesNoLoginWhileASourceIsPermitted(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	emails.logPermit()
	standStill := emails.shard().StandStillAfter()
	emails.signUpUnlogged()
	emails.shard().Elect()
	standStill()
	emails.lookUp("7@x").shows("user7")
	emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
}

// A leader of 0.2.0 logs no permit if it is told that a voter lags, and grants no claim early that names none.
func TestASourceGivesAnOlderLeaderNoPermit(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	emails.logPermit()
	answers, claims := s.Hold(answered(permit)), s.Hold(sent(intent))
	emails.shard().FailOver()
	s.expect(answers.Await().Reply.GetPermit().GetVoterLags(), "the permit may be used")
	s.signUp("ann", "a@x")
	s.expect(claims.Await().Request.GetIntent().Permit == 0, "the claim names a permit")
}
