package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestADuplicateIsRefusedBeforeItsAbortIsLogged(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	aborts := s.Hold(commits(s.home("bob")))
	s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)

	// An earlier try of this one may still be on its way, and must meet the same end.
	retry := s.write("bob", try(putOf("bob", `"email":"a@x"`), true)).waits(time.Second)
	aborts.Release()
	retry.gets(api.Error_DUPLICATE)
	s.Run(time.Second)
	s.expect(emails.intents() == 0, "a claim is left")
}

func TestADuplicateIsRefusedOnlyByALeader(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	s.Hold(commits(s.home("bob")))
	s.Hold(barriers(s.home("bob")))
	s.signUp("bob", "a@x").waits(time.Second)
}

func TestTheLoserOfARaceIsToldBeforeTheIndexHasLoggedTheWinnersEntry(t *testing.T) {
	for name, winnerFirst := range map[string]bool{"the winner has committed": true, "the loser waits for it": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			emails := s.ready(unique("email"))
			granted := s.Hold(answered(intent))
			ann := s.signUp("ann", "a@x")
			granted.Await()
			s.Hold(commits(emails.shard()))
			if winnerFirst {
				granted.Release()
				ann.succeeds()
			}
			bob := s.signUp("bob", "a@x")
			if !winnerFirst {
				bob.waits(time.Millisecond)
				granted.Release()
			}
			bob.gets(api.Error_DUPLICATE)
		})
	}
}

func TestAnEntryWhoseDeleteIsNotYetLoggedRefusesNobody(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	s.Run(time.Second)
	logging := s.Hold(commits(emails.shard()))
	s.delete("ann").succeeds()
	bob := s.signUp("bob", "a@x").waits(100 * time.Millisecond)
	logging.Release()
	bob.succeeds()
}

// The index goes between the refusal of the claim and the abort, so the write is tried again, and needs no claim.
func TestADuplicateThatIsTriedAgainIsNotRefusedAsWell(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.signUp("ann", "a@x").succeedsAtOnce()
	home := s.home("bob")
	refused, barrier := s.Hold(answered(intent)), s.Hold(barriers(home))
	bob := s.signUp("bob", "a@x")
	refused.Await()
	emails.becomes(api.Index_FAILED)
	s.Run(time.Second)

	logging := s.Hold(commits(home))
	refused.Release()
	abort := logging.Await()
	logging.Steal()
	logging = s.Hold(commits(home))
	abort.Take()
	logging.Await() // That is the next attempt's commit.
	barrier.Release()
	bob.waits(time.Millisecond)
	logging.Release()
	bob.succeeds()
}
