package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
)

// In these a table and its index are restored from backups of different ages. Every machine restarts, so both get new leaders.

func (x build) lost() bool { return x.shard().Report().Index.Lost }

func (x build) expectLost(want bool) {
	x.t.Helper()
	x.Run(2 * time.Second)
	x.expect(x.lost() == want, "lost is %v", x.lost())
}

func (s *scenario) openAll(ids []string) {
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
}

func TestNewWritesCannotHideThatAnIndexIsAheadOfItsTable(t *testing.T) {
	s := begin(t)
	x, ids := s.ready(openOrders()), s.neighbours("ann", 6)
	restore := s.home("ann").BackUp()
	s.home("ann").FailOver() // The lost changes and the new ones are of the same term.
	s.Run(time.Second)
	s.openAll(ids[:2])
	s.Run(tick)

	held := s.Hold(changes)
	restore()
	x.shard().FailOver()
	s.openAll(ids[2:])
	held.Release()
	x.expectLost(true)
	x.list().gets(api.Error_INDEX_NOT_READY)
	x.rebuild().finish().list().shows(ids[2:]...)
}

func TestAnIndexThatIsOlderThanItsTableCatchesUp(t *testing.T) {
	s := begin(t)
	x, ids := s.ready(openOrders()), s.neighbours("ann", 4)
	s.open(ids[0], 0).succeeds()
	s.Run(tick)
	restore := x.shard().BackUp()
	for i, id := range ids[1:] {
		s.home("ann").FailOver()
		s.open(id, 1+i).succeeds()
	}
	restore()
	x.expectLost(false)
	x.list().shows(ids...)
}

func TestAPushThatOvertakesItsFetchsReplyNamesItsTimeline(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	replies := s.Hold(of(s.home("ann"), answered(fetch)))
	s.home("ann").FailOver()
	replies.Await()
	s.open("ann", 2).succeeds()
	s.Run(tick)
	x.shard().FailOver()
	replies.Release()
	x.expectLost(false)
}

// The fetch names only what the index had before the push, so the restored source finds nothing wrong with it.
func TestALostChangeThatWasPushedWhileAFetchWasUnderWayIsNoticed(t *testing.T) {
	s := begin(t)
	x, ids := s.ready(openOrders()), s.neighbours("ann", 4)
	s.open(ids[0], 0).succeeds()
	restore := s.home("ann").BackUp()
	fetches := s.Hold(of(s.home("ann"), sent(fetch)))
	fetches.Await()
	s.open(ids[1], 1).succeeds()
	s.Run(tick)

	restore()
	s.openAll(ids[2:])
	fetches.Release()
	x.expectLost(true)
}

func TestAChunkFromALostFutureIsNoticed(t *testing.T) {
	s := begin(t)
	ids := s.neighbours("ann", 6)
	held := s.Hold(changes)
	x := s.define(openOrders())
	x.Paused = true
	x.becomes(api.Index_BUILDING)
	s.Run(tick)
	restore := s.home("ann").BackUp()
	s.openAll(ids[:2])
	x.Paused = false
	x.becomes(api.Index_BUILDING)
	s.Run(time.Second)

	restore()
	s.openAll(ids[2:])
	held.Steal()
	held.Release()
	x.shard().FailOver()
	x.expectLost(true)
}

func TestABuildThatHasLostChunksNeverBecomesReady(t *testing.T) {
	for name, until := range map[string]steps{"some": sent(scanDone), "all": func(*shardtest.Step) bool { return false }} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, func(s *scenario) { s.baseOptions.ChunkRows = 1 })
			s.openAll(s.neighbours("ann", 4))
			chunks, last := s.Hold(sent(chunk)), s.Hold(of(s.home("ann"), until))
			x := s.startBuild(openOrders())
			s.Run(time.Second)
			restore := x.shard().BackUp()
			chunks.Release()
			s.Run(time.Second)

			restore()
			last.Release()
			x.expectLost(true)
		})
	}
}

func TestAClaimFromALostTermIsNoticed(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	restore := s.home("ann").BackUp()
	s.home("ann").FailOver()
	s.home("ann").FailOver()
	held := s.Hold(commits(s.home("ann")))
	s.signUp("ann", "a@")
	held.Await()

	restore()
	held.Release()
	x.shard().FailOver()
	x.expectLost(true)
}

func TestAnIndexShardSleepsThroughHundredsOfElections(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	s.open("ann", 0).succeeds()
	s.Run(tick)
	x.shard().Crash()
	for range 300 {
		s.home("ann").FailOver()
		s.open("ann", 0).succeeds()
	}
	x.shard().Elect()
	x.expectLost(false)
	x.list().shows("ann")
}

func TestARestoredUniqueIndexWaitsForEverySource(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	restore := x.shard().BackUp()
	s.signUp("ann", "a@").succeeds()
	s.Run(tick)

	held := s.Hold(of(s.home("ann"), changes))
	restore()
	s.signUp("bob", "a@").gets(api.Error_UNAVAILABLE)
	login := x.lookUp("a@").waits(200 * time.Millisecond)
	held.Release()
	login.shows("ann")
	s.Run(tick)
	s.signUp("bob", "a@").gets(api.Error_DUPLICATE)
}

func TestARestoredUniqueIndexWaitsForAClaimThatItHasForgotten(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	restore := x.shard().BackUp()
	held := s.Hold(answered(intent))
	ann := s.signUp("ann", "a@")
	held.Await()
	grant := held.Steal()
	held.Release()

	restore()
	s.Run(500 * time.Millisecond)
	s.signUp("bob", "a@").gets(api.Error_UNAVAILABLE)
	takeAll(grant)
	ann.succeeds()
	s.Run(tick)
	s.signUp("bob", "a@").gets(api.Error_DUPLICATE)
}

func TestALastCopyRefusesWithoutHearingFromTheCatalog(t *testing.T) {
	s, x := annSignedUp(t)
	x.shard().MajorityGivenUp = true
	x.shard().FailOver()
	x.lookUp("b@x").gets(api.Error_INDEX_NOT_READY)
	s.signUp("bob", "b@x").gets(api.Error_INDEX_NOT_READY)
	x.expectLost(true)
}

func TestARestoredIndexShardGetsItsSpreadsBack(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	first := orders.bucket(doc(`"merchant":1`), 0)
	restore := first.BackUp()
	orders.spread(4).succeeds()
	s.Run(time.Second)
	ids := s.openMany(26)
	for _, id := range ids {
		s.home(id).FailOver() // The new leader knows of no spread.
	}

	restore()
	s.Hold(commits(first)) // A spread counts as soon as it has arrived.
	s.Run(4 * tick)
	orders.list().shows(ids...)
}

func TestAMarkThatARestoreForgetsLetsNoRowThrough(t *testing.T) {
	for name, step := range map[string]func(*scenario) steps{
		"while its commit is in flight":  func(s *scenario) steps { return commits(s.home("ann")) },
		"while its answer is on the way": func(*scenario) steps { return marksAnswered },
	} {
		t.Run(name, func(t *testing.T) {
			s, orders := twoOrders(t, openOrders())
			restore := orders.shard().BackUp()
			orders.shard().FailOver() // The leader after the restore has this term too.
			s.Run(4 * tick)
			held := s.Hold(step(s))
			closing := s.closeOrder("ann")
			held.Await()
			restore()
			s.Run(4 * tick)
			s.Hold(changes)
			held.Release()
			closing.succeeds()
			orders.list().shows("bob")
		})
	}
}

func TestARestoredIndexShardGetsLeasesThoughItsTermHasGoneBack(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	restore := orders.shard().BackUp()
	orders.shard().FailOver()
	orders.shard().FailOver()
	s.Run(4 * tick)
	restore()
	s.Run(time.Second)
	s.expect(orders.checks("ann", "bob") == 0, "rows are checked on read")
}

func TestALostChangeDoesNotPassForALaterCloseWithItsLSN(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	restore := s.home("ann").BackUp()
	s.put(s.neighbours("ann", 1)[0], `"merchant":2,"open":true,"at":0`).succeeds()
	s.Run(tick)

	s.Hold(changes) // The index has yet to find out that it is ahead.
	restore()
	s.closeOrder("ann").succeeds()
	orders.list().shows("bob")
}

func TestAClaimFromALostTermThatIsUsedAgainEnds(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	restore := s.home("ann").BackUp()
	s.home("ann").FailOver() // The leader after the restore has this term too.
	held := s.Hold(commits(s.home("ann")))
	s.signUp("ann", "a@")
	held.Await()

	restore()
	held.Release()
	x.shard().FailOver() // The claim's leader is logged with it.
	x.expectLost(true)
	x.rebuild().finish()
	s.signUp("bob", "a@").succeeds()
}

func TestAMarkFromALostTermIsNoticed(t *testing.T) {
	for name, elections := range map[string]int{"that is used again": 1, "that is not reached again": 2} {
		t.Run(name, func(t *testing.T) {
			s, orders := twoOrders(t, openOrders())
			s.ready(&api.IndexDefinition{Partition: []string{"at"}}) // A close then marks first.
			restore := s.home("ann").BackUp()
			for range elections {
				s.home("ann").FailOver()
			}
			fetches := s.Hold(of(s.home("ann"), changes)) // Only the mark tells of the term.
			held := s.Hold(commits(s.home("ann")))
			s.closeOrder("ann")
			held.Await()
			s.expect(orders.intents() == 1, "there are %d marks", orders.intents())

			restore()
			held.Release()
			fetches.Release()
			orders.expectLost(true)
		})
	}
}

func TestAUniqueRebuildWaitsForAnEmailThatHasComeBackToBeMended(t *testing.T) {
	s, x := annSignedUp(t)
	restore := s.home("ann").BackUp()
	s.signUp("ann", "b@x").succeeds()
	s.signUp("bob", "a@x").succeeds()
	restore()
	x.expectLost(true)
	x = x.rebuild()
	s.RunUntil(func() bool { return len(x.shard().Report().Index.GetDuplicates()) == 1 })
	s.Run(time.Minute)
	s.signUp("cat", "a@x").gets(api.Error_INDEX_NOT_READY)

	s.put("ann", `"name":"Ann"`).succeeds()
	x.finish().lookUp("a@x").shows("bob")
	s.expect(len(x.shard().Report().Index.Duplicates) == 0, "the duplicate is still listed")
	s.signUp("cat", "a@x").gets(api.Error_DUPLICATE)
}

func TestAUniqueRebuildWaitsForUnindexableRecordsThatHaveComeBackToBeMended(t *testing.T) {
	s := begin(t)
	ids := s.neighbours("ann", api.MaxListed+1)
	setAll := func(ids []string, fields string) {
		for _, id := range ids {
			s.put(id, "%s", fields).succeeds()
		}
	}
	s.signUp("ann", "a@x").succeeds()
	setAll(ids, `"email":"`+strings.Repeat("e", schema.MaxEntryKeyBytes-4)+`"`) // It is too large only together with the key.
	restore := s.home("ann").BackUp()
	setAll(ids, `"name":"none"`)
	x := s.ready(unique("email"))
	restore()
	x.expectLost(true)
	x = x.rebuild()

	for _, want := range []int{api.MaxListed, 1} {
		s.Run(10 * time.Second)
		listed := s.home("ann").Report().Base.Scans[0].Unindexable
		s.expect(len(listed) == want && !x.covered(), "%d are listed, want %d", len(listed), want)
		s.signUp("cat", "a@x").gets(api.Error_INDEX_NOT_READY)
		for _, u := range listed {
			s.write("ann", &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: u.Key}).succeeds()
		}
	}
	x.finish().lookUp("a@x").shows("ann")
}

// The index agrees with both shards, so nothing but the second entry shows it.
func TestAReadyUniqueIndexNoticesAnEmailThatHasComeBack(t *testing.T) {
	for name, shared := range map[string]bool{"shared": true, "only passed on": false} {
		t.Run(name, func(t *testing.T) {
			s, x := annSignedUp(t)
			s.Run(time.Second)
			restoreAnn, restoreIndex := s.home("ann").BackUp(), x.shard().BackUp()
			s.signUp("ann", "b@x").succeeds()
			s.signUp("bob", "a@x").succeeds()

			held := s.Hold(of(s.home("ann"), changes)) // So Bob's entry comes while Ann's is still there.
			if restoreIndex(); shared {
				restoreAnn()
			}
			s.Run(tick)
			x.shard().FailOver()
			held.Release()
			x.expectLost(shared)
		})
	}
}

func TestAUniqueRebuildServesTheValuesThatAreNotShared(t *testing.T) {
	s, x := annSignedUp(t)
	s.signUp("cat", "c@x").succeeds()
	restore := s.home("ann").BackUp()
	s.signUp("ann", "b@x").succeeds()
	s.signUp("bob", "a@x").succeeds()
	restore()
	x.expectLost(true)
	x = x.rebuild()
	x.finish()
	for range 2 {
		x.lookUp("c@x").shows("cat")
		x.lookUp("d@x").shows()
		x.lookUp("a@x").gets(api.Error_UNAVAILABLE)
		s.signUp("dan", "a@x").gets(api.Error_DUPLICATE)
		s.signUp("dan", "d@x").succeeds()
		s.delete("dan").succeeds()
		x.shard().FailOver()
		s.expect(len(x.shard().Report().Index.Duplicates) == 1, "a new leader lists no value")
	}
	s.signUp("bob", "e@x").succeeds()
	s.RunUntil(func() bool { return len(x.shard().Report().Index.Duplicates) == 0 })
	x.lookUp("a@x").shows("ann")
	x.expectLost(false)
}
