package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func permit(r *wire.Request) bool { return r.GetPermit() }

// busyEmails returns a unique index that has had enough claims to ask for permits.
func (s *scenario) busyEmails() build {
	emails := s.ready(unique("email"))
	for i := range 20 {
		s.signUp(fmt.Sprint("user", i), fmt.Sprint(i, "@x")).succeeds()
	}
	s.Run(3 * tick)
	return emails
}

// signUpUnlogged has Ann sign up while the index shard logs nothing and gets no change.
func (x build) signUpUnlogged() (logging, feeds *shardtest.Hold) {
	logging, feeds = x.Hold(commits(x.shard())), x.Hold(of(x.home("ann"), changes))
	x.signUp("ann", "a@x").succeedsAtOnce()
	return logging, feeds
}

// takesTwoCommits reports whether a sign-up waits for the index shard's log.
func (x build) takesTwoCommits(id string) bool {
	logging := x.Hold(commits(x.shard()))
	signUp := x.signUp(id, id+"@x")
	x.Run(moment)
	waits := signUp.reply == nil
	logging.Release()
	signUp.succeeds()
	return waits
}

func TestAClaimThatIsGrantedEarlyBindsLoginsAndRivals(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	_, feeds := emails.signUpUnlogged()
	emails.lookUp("a@x").shows("ann")
	bob := s.signUp("bob", "a@x").waits(moment)
	feeds.Release()
	bob.gets(api.Error_DUPLICATE)
}

func TestANewLeaderRecoversTheClaimsThatWereGrantedEarly(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	logging, feeds := emails.signUpUnlogged()
	emails.shard().Crash()
	logging.Steal()
	emails.shard().Elect()
	bob, login := s.signUp("bob", "a@x"), emails.lookUp("a@x")
	bob.waits(100 * time.Millisecond)
	login.waits(moment)
	emails.lookUp("7@x").shows("user7")
	feeds.Release()
	bob.gets(api.Error_DUPLICATE)
	login.shows("ann")
	s.Run(time.Second)
	s.expect(!emails.takesTwoCommits("cat"), "the new leader has no permit")
}

func TestANewLeaderWaitsForAWriteThatRestsOnAnEarlyGrant(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	logging, committing := s.Hold(commits(emails.shard())), s.Hold(commits(s.home("ann")))
	ann := s.signUp("ann", "a@x")
	committing.Await()
	emails.shard().Crash()
	logging.Steal()
	emails.shard().Elect()
	bob := s.signUp("bob", "a@x").waits(2 * time.Second)
	committing.Release()
	ann.succeeds()
	bob.gets(api.Error_DUPLICATE)
}

func TestAnEarlyGrantThatArrivesAfterItsPermitHasEndedCountsForNothing(t *testing.T) {
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored ", restored), func(t *testing.T) {
			s := begin(t)
			emails := s.ready(unique("email"))
			restore := emails.shard().BackUp()
			for i := range 20 {
				s.signUp(fmt.Sprint("user", i), fmt.Sprint(i, "@x")).succeeds()
			}
			s.Run(3 * tick)
			logging, granting := s.Hold(commits(emails.shard())), s.Hold(answered(intent))
			ann := s.signUp("ann", "a@x")
			grant := granting.Await()
			logging.Steal()
			granting.Steal()
			if restored {
				restore()
			} else {
				emails.shard().FailOver()
				s.Run(tick)
				s.signUp("bob", "a@x").succeeds()
			}
			s.Run(tick)
			committing := s.Hold(commits(s.home("ann")))
			again := s.Hold(sent(intent))
			grant.Take()
			s.Run(moment)
			s.expect(committing.Count() == 0, "the write commits on the old grant")
			committing.Release()
			if again.Release(); !restored {
				ann.gets(api.Error_DUPLICATE)
			}
		})
	}
}

func TestAPermitIsUsedOnlyOnceThatIsLogged(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	asking := s.Hold(of(s.home("ann"), sent(permit)))
	for i := range 20 {
		s.signUp(fmt.Sprint("user", i), fmt.Sprint(i, "@x")).succeeds()
	}
	asking.Await()
	logging := s.Hold(commits(emails.shard()))
	asking.Release()
	s.Run(moment)
	ann := s.signUp("ann", "a@x").waits(moment)
	logging.Release()
	ann.succeeds()
}

func TestOnlyABusyShardBesideItsSourcesGrantsEarly(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*scenario)
		early  bool
	}{
		"as a rule":                        {func(*scenario) {}, true},
		"after the source's election":      {func(s *scenario) { s.home("ann").FailOver(); s.signUp(s.neighbours("ann", 1)[0], "n@x").succeeds() }, true},
		"after a split":                    {func(s *scenario) { s.split("ann").completes() }, true},
		"after a quiet time":               {func(s *scenario) { s.Run(11 * time.Second) }, false},
		"while a voter of the source lags": {func(s *scenario) { s.home("ann").VoterLags = true }, false},
		"once that has caught up": {func(s *scenario) {
			s.home("ann").VoterLags = true
			s.Run(time.Second)
			s.home("ann").VoterLags = false
			s.Run(5 * time.Second)
		}, true},
		"on other nodes": {func(s *scenario) {
			s.Change(s.home("ann").ID, func(listed *api.Shard) { listed.Members[0].Node = 7 })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			emails := s.busyEmails()
			c.change(s)
			s.Run(1500 * time.Millisecond)
			s.expect(emails.takesTwoCommits("ann") != c.early, "the claim is granted early: %t", !c.early)
		})
	}
}

func TestNoClaimIsGrantedEarlyBeforeFormat6(t *testing.T) {
	s := begin(t, func(s *scenario) { s.format = version.Format5 })
	asking := s.Hold(sent(permit))
	s.expect(s.busyEmails().takesTwoCommits("ann") && asking.Count() == 0, "a permit has been asked for")
}

func TestASourceThatHasFallenSilentHoldsUpNoNewLeader(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	s.home("bob").Crash()
	s.Run(2 * time.Second)
	emails.shard().FailOver()
	s.signUp("ann", "a@x").succeeds()
	emails.lookUp("nobody@x").shows()
}

// This is the test above, but the index shard loses its leader before the source's permit has ended.
func TestASourceThatHasJustFallenSilentHoldsUpNoNewLeader(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	s.home("bob").Crash()
	emails.shard().FailOver()
	s.Run(time.Minute)
	emails.lookUp("7@x").shows("user7")
	const bug = "two failures within a second hold up a busy unique index"
	xfail.Known(t, bug+": a sign-up", s.signUp("ann", "a@x").failsWithin(timeout))
	xfail.Known(t, bug+": a login of nobody", emails.lookUp("nobody@x").failsWithin(timeout))
}

func TestAStandstillDeniesNoLoginWhileASourceIsPermitted(t *testing.T) {
	s := begin(t)
	emails := s.busyEmails()
	standStill := emails.shard().StandStillAfter()
	logging, _ := emails.signUpUnlogged()
	logging.Steal()
	standStill()
	emails.lookUp("7@x").shows("user7")
	emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
}

func TestANewLeaderDoesNotWaitForASourceThatStalledAfterAVoterHadLagged(t *testing.T) {
	for name, lagging := range map[string]func(build) *shardtest.Shard{
		"the source's": func(x build) *shardtest.Shard { return x.home("ann") },
		"its own":      func(x build) *shardtest.Shard { return x.shard() },
	} {
		t.Run(name, func(t *testing.T) {
			emails := begin(t).busyEmails()
			lagging(emails).VoterLags = true
			emails.Run(6 * time.Second) // The source is asked again meanwhile.
			emails.Hold(of(emails.home("ann"), sent(permit)))
			emails.shard().FailOver()
			emails.Run(moment)
			emails.lookUp("nobody@x").shows()
		})
	}
}
