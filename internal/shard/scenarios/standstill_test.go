package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestAPageAtAStandstillChecksEveryRowAndKnowsNoLag(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	kept := s.open("bob", 2).token()
	s.Run(time.Second)
	standStill := orders.shard().StandStillAfter()
	s.closeOrder("ann").succeeds()
	missed := s.open("cat", 3).token()
	s.Run(time.Second)
	standStill()

	page := orders.list(kept).shows("bob")
	s.expect(page.reply.GetQuery().LagMs == nil, "a page that lacks a record reports a lag of %v", page.lag())
	orders.list(missed).gets(api.Error_NOT_CURRENT)
}

// The token's record moves from ahead of the scan to behind it, between two rounds of checks.
func TestAPageIsRefusedIfItsStandstillEndsMeanwhile(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	token := s.open("bob", 2).token()
	s.Run(time.Second)
	standStill := orders.shard().StandStillAfter()
	s.closeOrder("ann").succeeds()
	s.open("bob", 0).succeeds()
	s.Run(time.Second)
	goOn := standStill()

	checks := s.Hold(sent(check))
	page := orders.query(&api.QueryRequest{Tokens: []string{token}, Limit: 1}).waits(moment)
	goOn()
	checks.Release()
	page.gets(api.Error_UNAVAILABLE)
}

func TestALoginAtAStandstillIsDeniedOnlyIfNoUndecidedCommandBearsOnIt(t *testing.T) {
	s, emails := annSignedUp(t)
	s.signUp("cat", "c@x").succeeds()
	s.Run(time.Second)
	standStill := emails.shard().StandStillAfter()
	s.signUp("cat", "d@x").succeeds()
	s.Run(time.Second)
	s.Hold(changes) // Only its claim is logged.
	s.signUp("bob", "b@x").succeeds()
	standStill()

	emails.lookUp("a@x").shows("ann")
	emails.lookUp("nobody@x").shows()
	emails.lookUp("b@x").gets(api.Error_UNAVAILABLE)
	emails.lookUp("d@x").gets(api.Error_UNAVAILABLE)
}

func TestALoginAtAStandstillHasItsTokensJudgedByTheirShards(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	s.Run(time.Second)
	standStill := emails.shard().StandStillAfter()
	kept := []string{s.open("bob", 1).token(), s.open("cat", 1).token()}
	s.Run(time.Second)
	standStill()

	login := func(tokens ...string) *call {
		return emails.query(&api.QueryRequest{Match: doc(`"email":"a@x"`), Tokens: tokens})
	}
	login(kept...).shows("ann")
	login(kept[0], s.forged("cat")).gets(api.Error_INVALID)
	login(s.forged("bob"), kept[1]).gets(api.Error_INVALID)
}

func TestAnIndexAtAStandstillAnswersNothingBesideAnUndecidedSealOrEra(t *testing.T) {
	for name, happen := range map[string]func(*scenario, build){
		"seal": func(s *scenario, x build) {
			view := s.View()
			x.becomes(api.Index_DROPPING)
			s.Run(time.Second)
			x.shard().View = view
		},
		"era": func(s *scenario, _ build) {
			powerCut(s.home("ann"))
			s.Run(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, emails := annSignedUp(t)
			standStill := emails.shard().StandStillAfter()
			happen(s, emails)
			standStill()
			emails.lookUp("nobody@x").gets(api.Error_NOT_LEADER)
		})
	}
}
