package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// annSignedUp begins a scenario in which Ann's entry has arrived, under a lease.
func annSignedUp(t *testing.T) (*scenario, build) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	s.Run(time.Second)
	return s, emails
}

// logsIn demands that a lookup returns just what a get of Ann does, and returns how many base shards it asked.
func (x build) logsIn() int {
	x.t.Helper()
	hold := x.Hold(sent(check))
	login := x.lookUp("a@x")
	x.Run(moment)
	asked := hold.Count()
	hold.Release()
	got, want := login.shows("ann").reply.GetQuery(), x.get("ann").succeeds().reply.GetGet()
	x.expect(slices.Equal(got.Records[0], want.Record) && got.Versions[0] == want.Version, "a login gave %v, and a get %v", got, want)
	return asked
}

func TestALoginAsksTheBaseShardOnlyWhileAWriteIsUnderWay(t *testing.T) {
	s, emails := annSignedUp(t)
	s.expect(emails.logsIn() == 0, "an unmarked entry was checked")

	// The second write changes nothing but the version.
	for range 2 {
		late := s.Hold(changes)
		s.put("ann", `"email":"a@x","password":"new"`).succeeds()
		s.expect(emails.logsIn() == 1, "an outdated entry must be checked")
		late.Release()
		s.Run(tick)
		s.expect(emails.logsIn() == 0 && emails.intents() == 0, "the mark outlived its change")
	}
}

func TestAnEarlierWritesChangeDoesNotEndALaterWritesMark(t *testing.T) {
	s, emails := annSignedUp(t)
	s.Hold(sent(fetch))
	late := s.Hold(sent(push))
	s.put("ann", `"email":"a@x","n":1`).succeeds()
	first := late.Steal()
	s.Hold(sent(push))
	s.put("ann", `"email":"a@x","n":2`).succeeds()
	takeAll(first)
	s.Run(tick)
	s.expect(emails.logsIn() == 1, "the first change ended the second write's mark")
}

func TestAnOldEmailLogsNobodyIn(t *testing.T) {
	s, emails := annSignedUp(t)
	s.Hold(changes)
	s.signUp("ann", "new@x").succeeds()
	emails.lookUp("a@x").shows()
	emails.lookUp("new@x").shows("ann")
}

func TestALargeRecordIsReadAtItsBaseShardAndWrittenWithoutAMark(t *testing.T) {
	s, emails := annSignedUp(t)
	large := strings.Repeat("x", schema.MaxCarriedBytes)
	s.put("ann", `"email":"a@x","photo":%q`, large).succeeds()
	s.Run(tick)
	s.expect(emails.logsIn() == 1, "a large record was carried")

	marks := s.Hold(sent(intent))
	s.put("ann", `"email":"a@x","photo":%q,"n":1`, large).succeedsAtOnce()
	s.put("ann", `"email":"a@x"`).succeedsAtOnce()
	marks.Release()
	s.Run(tick)
	s.expect(emails.logsIn() == 0, "a record that has shrunk is not carried")
}

func TestAnEntryAnswersOnlyUnderItsSourcesLeaseAndAfterABarrier(t *testing.T) {
	s, emails := annSignedUp(t)
	unconfirmed := s.Hold(barriers(emails.shard()))
	emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
	unconfirmed.Release()

	s.Hold(changes)
	s.Run(wire.SourceLeaseTime)
	s.expect(emails.logsIn() == 1, "an entry was trusted without a lease")
}

func TestAFollowerTrustsNoEntry(t *testing.T) {
	s, emails := annSignedUp(t)
	emails.shard().Crash()
	s.put("ann", `"email":"a@x","n":1`).succeeds()
	s.expect(emails.logsIn() == 1, "a follower answered from its entry")
}

func TestOnlyAConfirmedLeaderMissesInAnIndexThatCarriesRecords(t *testing.T) {
	s, emails := annSignedUp(t)
	s.Hold(barriers(emails.shard()))
	emails.lookUp("b@x").gets(api.Error_UNAVAILABLE)
	emails.shard().Crash()
	emails.lookUp("a@x").shows("ann")
	emails.lookUp("b@x").gets(api.Error_NOT_LEADER)
}

// The catalog goes on once the shard's leader has logged its seal, so only another replica can have missed the drop.
func TestAReplicaThatNeverHearsOfTheDropAnswersFromNoEntry(t *testing.T) {
	for name, depose := range map[string]func(build){
		"a follower":       func(x build) { x.shard().Crash() },
		"a deposed leader": func(x build) { x.Hold(barriers(x.shard())) },
	} {
		t.Run(name, func(t *testing.T) {
			s, emails := annSignedUp(t)
			emails.shard().View = s.View()
			depose(emails)
			emails.becomes(api.Index_RETIRING)
			s.Run(tick)
			emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
			emails.becomes(api.Index_DROPPING)
			s.Run(tick)
			s.signUp("bob", "a@x").succeeds()
			emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
		})
	}
}

// Its source's lease has not run out.
func TestALeaderThatHasLoggedItsSealAnswersFromNoEntry(t *testing.T) {
	s, emails := annSignedUp(t)
	emails.becomes(api.Index_RETIRING)
	s.Run(2 * tick)
	emails.lookUp("a@x").gets(api.Error_SHARD_GONE)
}

// A rebuild, unlike a drop, does not wait for the old build's seals.
func TestAReplacedIndexIsMarkedUntilItsLeasesHaveEnded(t *testing.T) {
	s, emails := annSignedUp(t)
	emails.shard().View = s.View() // It never hears of the rebuild.
	emails.rebuild()
	s.Run(2 * tick)
	s.Hold(changes)
	s.put("ann", `"email":"a@x","password":"new"`).succeeds()
	s.expect(emails.logsIn() == 1, "an outdated entry was trusted")
}

func TestALoginUsesAnUnloggedUpdateOnlyIfThatIsTheLatest(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@").succeeds()
	s.Run(tick)
	s.Hold(commits(emails.shard()))
	seesNextUpdate := func() {
		t.Helper()
		want := s.signUp("ann", "a@").version()
		s.Run(moment)
		got := emails.lookUp("a@").succeedsAtOnce().reply.GetQuery().Versions[0]
		s.expect(got == want, "the login has version %d, want %d", got, want)
	}
	checks := s.Hold(sent(check))
	seesNextUpdate()
	seesNextUpdate()
	checks.Release()

	s.Hold(changes)
	seesNextUpdate() // Only its mark arrives.
}

func TestALoginUsesNoUnloggedUpdateWithoutALease(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@").succeeds()
	s.Run(tick)
	s.Hold(commits(emails.shard()))
	s.signUp("ann", "a@").succeedsAtOnce()
	emails.cutOff()
	s.delete("ann").succeeds()
	emails.lookUp("a@").shows()
}
