package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// stepsOfASignUp are all that lie between Ann's request and the index's entry.
var stepsOfASignUp = []struct {
	name      string
	held      func(s *scenario, emails build) steps
	committed bool
}{
	{"the claim is on its way", func(*scenario, build) steps { return sent(intent) }, false},
	{"the claim is proposed", func(_ *scenario, x build) steps { return commits(x.shard()) }, false},
	{"the grant is on its way", func(*scenario, build) steps { return answered(intent) }, false},
	{"the commit is proposed", func(s *scenario, _ build) steps { return commits(s.home("ann")) }, false},
	{"the change is on its way", func(*scenario, build) steps { return sent(push) }, true},
}

func TestABaseLeaderDiesAtEveryStepOfASignUp(t *testing.T) {
	for _, step := range stepsOfASignUp {
		t.Run(step.name, func(t *testing.T) {
			s := begin(t)
			emails := s.ready(unique("email"))
			hold := s.Hold(step.held(s, emails))
			s.signUp("ann", "a@x")
			hold.Await()
			s.home("ann").FailOver()
			hold.Release()

			if step.committed {
				s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)
				emails.lookUp("a@x").shows("ann")
			} else {
				s.signUp("bob", "a@x").succeedsAtOnce()
				emails.lookUp("a@x").shows("bob")
				s.get("ann").gets(api.Error_NOT_FOUND)
			}
			s.Run(time.Second)
			s.expect(emails.intents() == 0, "a claim is left")
		})
	}
}

func TestAnIndexLeaderDiesAtEveryStepOfASignUp(t *testing.T) {
	for _, step := range stepsOfASignUp {
		t.Run(step.name, func(t *testing.T) {
			s := begin(t)
			emails := s.ready(unique("email"))
			hold := s.Hold(step.held(s, emails))
			ann := s.signUp("ann", "a@x")
			hold.Await()
			emails.shard().FailOver()
			hold.Release()

			ann.succeeds()
			s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)
			emails.lookUp("a@x").shows("ann")
		})
	}
}

func TestACommitThatOutlivesItsLeaderKeepsItsValue(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	hold := s.Hold(commits(s.home("ann")))
	ann := s.write("ann", try(putOf("ann", `"email":"a@x"`), false))
	commit := hold.Await()
	hold.Release()
	s.home("ann").Crash()
	commit.Take() // A majority had it.
	s.home("ann").Elect()

	ann.gets(api.Error_OUTCOME_UNKNOWN)
	s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)
	s.expect(s.write("ann", try(putOf("ann", `"email":"a@x"`), true)).version() == 1, "the retry wrote again")
	emails.lookUp("a@x").shows("ann")
}

// An absent record has no version, so only the attempt can tell that this insert is stale.
func TestADeposedLeadersStalledInsertIsRefused(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	hold := s.Hold(commits(s.home("ann")))
	stalled := s.signUp("ann", "a@x")
	commit := hold.Await()
	hold.Release()
	s.home("ann").Elect()

	s.signUp("ann", "other@x").succeeds()
	s.delete("ann").succeeds()
	s.signUp("bob", "a@x").succeeds()
	commit.Take()

	s.get("ann").gets(api.Error_NOT_FOUND)
	emails.lookUp("a@x").shows("bob")
	stalled.gets(api.Error_OUTCOME_UNKNOWN)
}

func TestAClaimIsNeverDroppedForItsAge(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	hold := s.Hold(commits(s.home("ann")))
	s.signUp("ann", "a@x").gets(api.Error_OUTCOME_UNKNOWN)
	s.Run(time.Minute)
	s.signUp("bob", "a@x").gets(api.Error_UNAVAILABLE)
	emails.lookUp("a@x").shows()

	hold.Release()
	s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)
}

func TestALaterCommitDoesNotRaiseTheWatermarkPastALiveClaim(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	granted := s.Hold(answered(intent))
	ann := s.signUp("ann", "a@x")
	granted.Await()
	s.put(s.neighbours("ann", 1)[0], `"n":1`).succeeds()
	bob := s.signUp("bob", "a@x").waits(time.Second)
	granted.Release()
	ann.succeeds()
	bob.gets(api.Error_DUPLICATE)
}

func TestTheLoserOfARaceIsToldAsSoonAsTheWinnersEntryIsThere(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	granted := s.Hold(answered(intent))
	ann := s.signUp("ann", "a@x")
	granted.Await()
	bob := s.signUp("bob", "a@x").waits(time.Millisecond)
	s.Hold(sent(fetch))
	granted.Release()
	ann.succeeds()
	bob.gets(api.Error_DUPLICATE)
}

func TestAHolderWhoseShardIsDownIsNeverGuessedAt(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	lost := s.Hold(sent(push))
	s.delete("ann").succeeds()
	s.home("ann").Crash()
	lost.Steal()

	s.signUp("bob", "a@x").gets(api.Error_UNAVAILABLE)
	emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
	s.home("ann").Elect()
	s.signUp("bob", "a@x").succeeds()
}

func TestAClaimThatArrivesAfterItsAbortHoldsNothing(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	hold := s.Hold(sent(intent))
	s.signUp("ann", "a@x").gets(api.Error_UNAVAILABLE)
	s.Run(moment)
	takeAll(hold.Steal())
	s.Run(moment)

	s.expect(emails.intents() == 0, "the late claim was placed")
	s.signUp("bob", "a@x").succeedsAtOnce()
}

func TestOneOfManySignUpsGetsTheEmail(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	var calls []*call
	for i := range 30 {
		calls = append(calls, s.signUp(fmt.Sprint("user", i), "a@x"))
	}
	var winners []string
	for i, c := range calls {
		if c.code() == ok {
			winners = append(winners, fmt.Sprint("user", i))
		} else {
			c.gets(api.Error_DUPLICATE)
		}
	}
	s.expect(len(winners) == 1, "winners: %q", winners)
	emails.lookUp("a@x").shows(winners...)
}

func TestARetryMeetsItsOwnClaim(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	feeds := s.Hold(changes)
	first := s.Hold(commits(s.home("ann")))
	s.signUp("ann", "a@x")
	first.Await()
	s.home("ann").FailOver()

	s.signUp("ann", "a@x")
	first.Await() // The retry has its grant, and has not committed.

	// The end of the first attempt must not end the claim that the second relies on.
	feeds.Release()
	bob := s.signUp("bob", "a@x").waits(time.Second)
	first.Release()
	bob.gets(api.Error_DUPLICATE)
	emails.lookUp("a@x").shows("ann")
}

func TestAReleasedEmailIsTakenBeforeTheIndexHasHeard(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	late := s.Hold(sent(push))
	s.signUp("ann", "b@x").succeeds()
	emails.lookUp("a@x").shows()
	emails.lookUp("b@x").shows("ann")

	s.signUp("bob", "a@x").succeedsAtOnce()
	late.Release()
	s.Run(moment)
	emails.lookUp("a@x").shows("bob")
}

func TestTwoAccountsCannotCrossEmails(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	s.signUp("bob", "b@x").succeeds()

	ann, bob := s.signUp("ann", "b@x"), s.signUp("bob", "a@x")
	ann.gets(api.Error_DUPLICATE)
	bob.gets(api.Error_DUPLICATE)
	emails.lookUp("a@x").shows("ann")
	emails.lookUp("b@x").shows("bob")
}

func TestALateDeleteDoesNotFreeARecreatedRecordsEmail(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	first := s.signUp("ann", "a@x").succeedsAtOnce().version()
	late := s.Hold(sent(push))
	s.delete("ann").succeeds()
	undecided := s.Hold(commits(s.home("ann")))
	again := s.signUp("ann", "a@x")
	undecided.Await()
	late.Release()

	bob := s.signUp("bob", "a@x").waits(time.Second)
	undecided.Release()
	bob.gets(api.Error_DUPLICATE)
	s.expect(again.version() > first, "the version fell")
	emails.lookUp("a@x").shows("ann")
}

// Whichever claim the network lets through first, neither write gets one value each.
func TestTwoUniqueFieldsInOppositeOrdersDoNotDeadlock(t *testing.T) {
	s := begin(t)
	emails, names := s.ready(unique("email")), s.ready(unique("name"))
	annsEmail := s.Hold(of(s.home("ann"), of(emails.shard(), sent(intent))))
	bobsName := s.Hold(of(s.home("bob"), of(names.shard(), sent(intent))))
	ann, bob := s.put("ann", `"name":"n","email":"a@x"`), s.put("bob", `"email":"a@x","name":"n"`)
	s.Run(moment)
	annsEmail.Release()
	ann.waits(moment)
	bobsName.Release()

	bob.succeedsAtOnce()
	ann.gets(api.Error_DUPLICATE)
	names.lookUp("n").shows("bob")
}

func TestAWriteRefusedItsSecondValueFreesItsFirst(t *testing.T) {
	s := begin(t)
	emails, _ := s.ready(unique("email")), s.ready(unique("name"))
	s.put("bob", `"name":"n"`).succeeds()
	s.put("ann", `"email":"a@x","name":"n"`).gets(api.Error_DUPLICATE)
	s.Run(moment)
	s.expect(emails.intents() == 0, "the first claim is left")
	s.signUp("cat", "a@x").succeedsAtOnce()
}

func TestOnlyAConfirmedLeaderSaysThatNobodyHasAnEmail(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	s.Hold(barriers(emails.shard()))
	emails.lookUp("a@x").shows("ann")
	emails.lookUp("b@x").gets(api.Error_UNAVAILABLE)

	emails.shard().Crash()
	emails.lookUp("a@x").shows("ann")
	emails.lookUp("b@x").gets(api.Error_NOT_LEADER)
}

func TestAWriteUnderWayMeetsAnIndexDefinedMeanwhile(t *testing.T) {
	s := begin(t)
	s.ready(unique("name"))
	s.signUp("bob", "a@x").succeeds()
	hold := s.Hold(answered(intent))
	ann := s.put("ann", `"name":"n","email":"a@x"`)
	hold.Await()
	s.RunUntil(s.startBuild(unique("email")).covered)

	hold.Release()
	ann.gets(api.Error_DUPLICATE)
}

func TestAClaimIsNotDroppedHoweverLongItsCommitTakes(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	undecided := s.Hold(commits(s.home("ann")))
	ann := s.signUp("ann", "a@x")
	undecided.Await()
	bob := s.signUp("bob", "a@x").waits(time.Second)
	undecided.Release()
	ann.succeeds()
	bob.gets(api.Error_DUPLICATE)
}
