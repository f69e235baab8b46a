package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestARetryThatOvertakesItsFirstTryWritesOnce(t *testing.T) {
	s := begin(t)
	hold := s.Hold(commits(s.home("ann")))
	retry := s.write("ann", try(putOf("ann", `"n":1`), true))
	first := s.write("ann", try(putOf("ann", `"n":1`), false))
	hold.Release()
	s.expect(retry.version() == first.version(), "it was written twice")
}

func TestARetrysRefusalBindsAFirstTryThatIsStillOnItsWay(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	s.signUp("bob", "a@x").succeeds()
	retry := s.write("ann", try(putOf("ann", `"email":"a@x"`), true)).gets(api.Error_DUPLICATE)
	s.expect(retry.reply.Error.Logged, "the refusal is not logged")

	s.delete("bob").succeeds()
	s.home("ann").FailOver()
	s.write("ann", try(putOf("ann", `"email":"a@x"`), false)).gets(api.Error_DUPLICATE)
	s.get("ann").gets(api.Error_NOT_FOUND)
}

func TestTheLatchOutlastsItsCallersDeadline(t *testing.T) {
	s := begin(t)
	hold := s.Hold(commits(s.home("ann")))
	s.put("ann", `"n":1`).gets(api.Error_OUTCOME_UNKNOWN)
	insert := putOf("ann", `"n":2`)
	insert.IfAbsent = true
	second := s.write("ann", insert).waits(time.Second)
	hold.Release()
	second.gets(api.Error_CONDITION_FAILED)
}

func TestADeposedLeaderNeitherReadsNorRefuses(t *testing.T) {
	s := begin(t)
	hold := s.Hold(barriers(s.home("ann")))
	read, refused := s.get("ann"), s.delete("ann")
	s.home("ann").Elect()
	hold.Release()
	s.put("ann", `"n":1`).succeeds()
	read.gets(api.Error_UNAVAILABLE)
	refused.gets(api.Error_UNAVAILABLE)
}

func TestAResultIsKeptForTenMinutesAndThenGoes(t *testing.T) {
	s := begin(t)
	home := s.home("ann")
	early := s.neighbours("ann", 1)[0]
	s.write(early, try(putOf(early, `"n":0`), false)).succeeds()
	s.Run(5*time.Minute - time.Second) // The worst moment: its epoch is about to end.
	version := s.write("ann", try(putOf("ann", `"n":1`), false)).version()

	s.Run(4 * time.Minute)
	home.Suspended = time.Hour // No clock's jump shortens it.
	home.FailOver()
	s.Run(6 * time.Minute)
	s.expect(s.write("ann", try(putOf("ann", `"n":1`), true)).version() == version, "the retry wrote again")

	s.Run(2 * time.Minute)
	s.expect(results(home) == 0, "results are left")
}

func TestAWriteSentToTheWrongShardIsRefused(t *testing.T) {
	s := begin(t)
	s.write("bob", putOf("ann", `"n":1`)).gets(api.Error_INVALID)
}

func TestWritesThatWaitForALatchEndWithTheirTable(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	hold := s.Hold(answered(intent))
	first, second := s.signUp("ann", "a@x"), s.signUp("ann", "b@x")
	hold.Await()
	s.table.Dropping = true
	s.Publish(s.table)
	s.Run(tick)
	hold.Release()
	first.gets(api.Error_SHARD_GONE)
	second.gets(api.Error_SHARD_GONE)
}
