package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func powerCut(sh *shardtest.Shard) { sh.BackUp()() }

// lostHistories runs a scenario whose lost writes do or do not follow a power cut, which makes their LSNs jump too.
func lostHistories(t *testing.T, play func(t *testing.T, beforeLostWrites func(*scenario))) {
	t.Run("plain", func(t *testing.T) { play(t, func(*scenario) {}) })
	t.Run("after power cuts", func(t *testing.T) {
		play(t, func(s *scenario) {
			for range 20 { // So that the lost LSNs lie beyond the new ones.
				powerCut(s.home("ann"))
				s.Run(tick)
			}
		})
	})
}

func TestALostChangeDoesNotPassForALaterWritesToken(t *testing.T) {
	lostHistories(t, func(t *testing.T, beforeLostWrites func(*scenario)) {
		s := begin(t)
		x, ids := s.ready(openOrders()), s.neighbours("ann", 2)
		restore := s.home("ann").BackUp()
		beforeLostWrites(s)
		s.put(ids[0], `"merchant":2,"open":true,"at":0`).succeeds()
		s.Run(time.Second)

		held := s.Hold(changes) // The index has yet to find out that it is ahead.
		restore()
		token := s.open(ids[1], 1).token()
		x.list(token).gets(api.Error_NOT_CURRENT)
		held.Release()
		x.expectLost(true)
		x.rebuild().finish().list(token).shows(ids[1])
	})
}

func TestTheTokenOfALostWriteIsRefused(t *testing.T) {
	lostHistories(t, func(t *testing.T, beforeLostWrites func(*scenario)) {
		s := begin(t)
		orders, emails, ids := s.ready(openOrders()), s.ready(unique("email")), s.neighbours("ann", 4)
		kept := s.open(ids[0], 0).token()
		s.Run(time.Second)
		restores := []func(){s.home("ann").BackUp(), orders.shard().BackUp(), emails.shard().BackUp()}
		beforeLostWrites(s)
		lost := s.open(ids[1], 1).token()
		for _, restore := range restores {
			restore()
		}

		s.open(ids[2], 2).succeeds()
		later := s.open(ids[3], 3).token()
		for range 2 {
			orders.list(kept, later).shows(ids[0], ids[2], ids[3])
			orders.list(lost).gets(api.Error_INVALID)
			orders.list(lost, later).gets(api.Error_INVALID)
			s.Run(time.Second)
			emails.query(&api.QueryRequest{Match: doc(`"email":"a@x"`), Tokens: []string{kept, later}}).shows()
			emails.query(&api.QueryRequest{Match: doc(`"email":"a@x"`), Tokens: []string{lost}}).gets(api.Error_INVALID)
			orders.shard().FailOver()
			emails.shard().FailOver()
		}
	})
}

func TestTokensOutlastPowerCutsAndElections(t *testing.T) {
	s := begin(t)
	x, ids := s.ready(openOrders()), s.neighbours("ann", 6)
	var tokens []string
	for i, id := range ids {
		tokens = append(tokens, s.open(id, i).token())
		if i%2 == 0 {
			powerCut(s.home(id))
		} else {
			s.home(id).FailOver()
		}
	}
	x.list(tokens...).shows(ids...)
	x = x.rebuild().finish()
	s.Hold(changes) // A good token needs nothing from its source.
	x.list(tokens...).succeedsAtOnce().shows(ids...)
}

func TestTheVersionOfALostWriteIsNotGivenOutAgain(t *testing.T) {
	for name, between := range map[string]func(*shardtest.Shard){"plain": func(*shardtest.Shard) {}, "after a power cut": powerCut} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.put("ann", `"n":1`).succeeds()
			restore := s.home("ann").BackUp()
			between(s.home("ann"))
			lost := s.put("ann", `"n":2`).version()
			restore()
			version := s.put("ann", `"n":3`).version()
			s.expect(version < 1<<50, "version %d leaves too few that JSON keeps exact", version)

			stale := putOf("ann", `"n":4`)
			stale.IfVersion = &lost
			s.write("ann", stale).gets(api.Error_CONDITION_FAILED)
		})
	}
}

// Two boots of one backup differ only in what they draw, so their versions are equal only if their draws are.
// journal/bugs/bug-versions-after-a-restore.md has the chance of that.
func TestRestoresOfOneBackupGiveOutDifferentVersions(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	restore := s.home("ann").BackUp()
	writeAfterRestore := func(seed uint64, n int) api.LSN {
		s.Reseed(seed)
		restore()
		return s.put("ann", `"n":%d`, n).version()
	}
	var lost []api.LSN
	for seed := range uint64(20) {
		version := writeAfterRestore(seed, int(seed))
		for _, earlier := range lost {
			stale := putOf("ann", `"n":99`)
			stale.IfVersion = &earlier
			s.write("ann", stale).gets(api.Error_CONDITION_FAILED)
		}
		lost = append(lost, version)
	}
	spread := slices.Max(lost) - slices.Min(lost)
	s.expect(spread > 1<<47, "the versions of 20 restores lie within %d of each other", spread)

	writeAfterRestore(1, 20)
	stale := putOf("ann", `"n":99`)
	stale.IfVersion = &lost[1]
	var broken error
	if s.write("ann", stale).code() == ok {
		broken = errors.New("the version of a lost write passed for another's")
	}
	xfail.Known(t, "two restores that draw the same numbers give out the same versions", broken)
}

func TestAVersionDoesNotPassInTheNextTableOfItsName(t *testing.T) {
	s := begin(t)
	for range 3 {
		old := s.write("ann", under(s.newID(0), putOf("ann", `"n":1`), false)).version()
		s.createAgain("id")
		s.write("ann", under(s.newID(0), putOf("ann", `"n":2`), false)).succeeds()
		s.Run(tick)
		stale := putOf("ann", `"n":3`)
		stale.IfVersion = &old
		s.write("ann", under(s.newID(0), stale, false)).gets(api.Error_CONDITION_FAILED)
	}
}

// The catalog no longer knows that there was such a table.
func TestAVersionOfATableThatARestoreHasLostDoesNotPassInTheNext(t *testing.T) {
	s := begin(t)
	lost := s.put("ann", `"n":1`).version()
	s.BeginCatalogEra()
	s.table = &api.Table{Id: s.table.Id + 1, Name: "t", Key: s.table.Key, Ranges: s.ranges(0)}
	s.Publish(s.table)
	s.Run(tick)
	token := s.open("ann", 1).token()
	stale := putOf("ann", `"n":3`)
	stale.IfVersion = &lost
	s.write("ann", stale).gets(api.Error_CONDITION_FAILED)
	s.ready(openOrders()).list(token).shows("ann")
}

func TestACheckOnReadDoesNotDropTheRowOfALostWritesToken(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	restore := s.home("ann").BackUp()
	lost := s.open("ann", 1).token()
	s.Run(tick)

	s.Hold(changes) // The index has yet to find out that it is ahead.
	restore()
	s.Run(wire.SourceLeaseTime)
	x.list(lost).gets(api.Error_INVALID)
}

func TestARestoredShardWaitsOutTheLeasesOfAnIndexThatHasItsLostChanges(t *testing.T) {
	s := begin(t)
	emails, orders := s.ready(unique("email")), s.ready(openOrders())
	restore := s.home("ann").BackUp()
	s.put("ann", `"email":"a@x","merchant":1,"open":true,"at":0`).succeeds()
	s.Run(tick)

	cut := s.Hold(of(s.home("ann"), func(step *shardtest.Step) bool { return step.From != step.To }))
	restore()
	s.home("ann").FailOver() // The next leader must wait too.
	s.get("ann").gets(api.Error_NOT_FOUND)
	login, page := emails.lookUp("a@x").waits(tick), orders.list().waits(tick)
	cut.Release()
	s.expect(login.code() != ok || len(login.ids()) == 0, "the login finds a record that a get has denied")
	s.expect(page.code() != ok || len(page.ids()) == 0, "the page has a record that a get has denied")
}

func TestARestoredShardWithholdsARecordThatAUniqueIndexMayDeny(t *testing.T) {
	s, emails := annSignedUp(t)
	handles, other := s.ready(unique("handle")), s.neighbours("ann", 1)[0]
	s.put("ann", `"email":"a@x","handle":"ann"`).succeeds()
	s.Run(time.Second)
	restores := []func(){s.home("ann").BackUp(), handles.shard().BackUp()}
	s.signUp("ann", "b@x").succeeds()
	s.Run(tick)

	cut := s.Hold(of(s.home("ann"), of(emails.shard(), func(*shardtest.Step) bool { return true })))
	for _, restore := range restores {
		restore()
	}
	for range 2 {
		s.Run(time.Minute)
		emails.lookUp("a@x").shows() // So nothing may show that Ann has it.
		s.get("ann").gets(api.Error_UNAVAILABLE)
		s.put("ann", `"email":"a@x","n":1`).gets(api.Error_UNAVAILABLE)
		s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{}}}).gets(api.Error_UNAVAILABLE)
		handles.lookUp("ann").gets(api.Error_UNAVAILABLE)
		s.put(other, `"name":"no email"`).succeedsAtOnce()
		s.get(other).succeedsAtOnce()
		s.home("ann").FailOver()
	}

	cut.Release()
	s.get("ann").succeeds()
	emails.lookUp("a@x").gets(api.Error_INDEX_NOT_READY)
	s.signUp("bob", "a@x").gets(api.Error_INDEX_NOT_READY)
}

func TestAfterAPowerCutAShardWaitsOnlyUntilItsIndexesHaveAnswered(t *testing.T) {
	s, emails := annSignedUp(t)
	powerCut(s.home("ann"))
	s.Run(2 * tick)
	s.get("ann").succeedsAtOnce()
	emails.shard().Crash()
	s.home("ann").FailOver()
	s.get("ann").succeedsAtOnce()
}

func TestARestoredShardWithholdsARecordUntilItsUniqueIndexHasCaughtUp(t *testing.T) {
	s, emails := annSignedUp(t)
	s.Run(time.Second)
	held := s.Hold(changes)
	powerCut(s.home("ann"))
	s.get("ann").gets(api.Error_UNAVAILABLE)
	held.Release()
	s.Run(2 * tick)
	s.get("ann").succeedsAtOnce()
	emails.lookUp("a@x").shows("ann")
}

func TestALoginWithALostWritesTokenIsRefusedBeforeItsIndexHasHeardOfTheLoss(t *testing.T) {
	login := func(emails build, token string) *call {
		return emails.query(&api.QueryRequest{Match: doc(`"email":"a@x"`), Tokens: []string{token}})
	}
	t.Run("the index has the write", func(t *testing.T) {
		s := begin(t)
		emails := s.ready(unique("email"))
		restore := s.home("ann").BackUp()
		lost := s.signUp("ann", "a@x").token()
		s.Run(tick)
		s.Hold(changes)
		restore()
		s.Run(wire.SourceLeaseTime)
		login(emails, lost).gets(api.Error_INVALID)
	})
	t.Run("the index is restored too", func(t *testing.T) {
		s := begin(t)
		emails := s.ready(unique("email"))
		restoreTable, restoreIndex := s.home("ann").BackUp(), emails.shard().BackUp()
		lost := s.signUp("ann", "a@x").token()
		restoreTable()
		restoreIndex()
		login(emails, lost).gets(api.Error_INVALID)
	})
	t.Run("the former owner is at another shard", func(t *testing.T) {
		s := begin(t)
		emails := s.ready(unique("email"))
		s.expect(s.home("ann") != s.home("bob"), "they share a shard")
		s.signUp("ann", "a@x").succeeds()
		s.Run(time.Second)
		restores := []func(){s.home("ann").BackUp(), s.home("bob").BackUp(), emails.shard().BackUp()}
		s.signUp("ann", "new@x").succeeds()
		lost := s.signUp("bob", "a@x").token()
		held := s.Hold(changes)
		for _, restore := range restores {
			restore()
		}
		early := login(emails, lost).waits(tick)
		held.Release()
		early.gets(api.Error_INVALID)
	})
}

// The backup has a commit that its leader had logged, and that the next leader abandoned.
func TestAnAbandonedCommitThatARestoreBringsBackDoesNotPassForALostWrite(t *testing.T) {
	for name, before := range map[string]func(*scenario){
		"the shard's first":         func(*scenario) {},
		"its leader's first":        func(s *scenario) { s.open("ann", 0).succeeds(); s.home("ann").FailOver() },
		"the first after a give-up": func(s *scenario) { s.open("ann", 0).succeeds(); s.home("ann").GiveUpOne() },
		"one after many elections": func(s *scenario) {
			for range 1100 {
				s.home("ann").FailOver()
			}
		},
		"a later one": func(s *scenario) { s.open("ann", 0).succeeds() },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			home, x := s.home("ann"), s.ready(openOrders())
			before(s)
			s.Run(time.Second)
			held := s.Hold(func(step *shardtest.Step) bool {
				var c wire.BaseCommand
				if commits(home)(step) {
					wire.MustDecode(&c, step.Command)
				}
				return c.Commit != nil
			})
			s.open("ann", 1)
			restores := []func(){home.BackUpWith(held.Await()), x.shard().BackUp()}
			held.Steal()
			home.FailOver()
			lost := s.open("ann", 2).succeeds()
			s.expect(lost.version() < 1<<40, "versions would soon be too large for a reader of JSON")

			for _, restore := range restores {
				restore()
			}
			x.list(lost.token()).gets(api.Error_INVALID)
			stale := putOf("ann", `"n":4`)
			stale.IfVersion = new(lost.version())
			s.write("ann", stale).gets(api.Error_CONDITION_FAILED)
		})
	}
}

// LSNs jump at an election, so an eighth of them may be all of the log.
func TestALogThatIsOverItsBoundIsTrimmedByItsBytes(t *testing.T) {
	const bound = 20_000
	s := begin(t, func(s *scenario) { s.baseOptions.MaxLogBytes = bound })
	s.ready(openOrders()).shard().Crash()
	home, full := s.home("ann"), false
	for i, id := range s.neighbours("ann", 600) {
		if i%100 == 99 {
			home.FailOver()
		}
		s.open(id, i).succeeds()
		s.Run(200 * time.Millisecond)
		size := home.Report().Base.LogBytes
		full = full || size > bound*3/4
		s.expect(size <= bound && (!full || size > bound*3/4), "the log holds %d bytes after write %d", size, i)
	}
	s.expect(full, "the log never filled")
}
