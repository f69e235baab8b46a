package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAStaleChunkUndoesNeitherANewerWriteNorADelete(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	s.open("bob", 2).succeeds()
	s.open("cat", 3).succeeds()
	stale := s.Hold(sent(chunk))
	orders := s.startBuild(openOrders())
	s.Run(time.Second)
	s.put("ann", `"merchant":1,"open":true,"at":1,"note":"new"`).succeedsAtOnce()
	s.delete("bob").succeedsAtOnce()
	s.open("cat", 0).succeedsAtOnce()
	s.Run(tick)
	stale.Release()

	page := orders.finish().list().shows("cat", "ann").reply.GetQuery()
	s.expect(string(page.Records[1]) == string(doc(`"id":"ann","merchant":1,"at":1,"open":true,"note":"new"`)), "Ann's row is the old one")
	s.expect(orders.shard().Stored('e') == 2 && orders.shard().Stored('t') == 0, "entries or tombstones are left over")
}

func TestAChunkAfterItsScanIsDoneIsRefused(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	hold := s.Hold(sent(chunk))
	orders := s.startBuild(openOrders())
	stale := hold.Await()
	hold.Release()
	orders.finish()
	s.delete("ann").succeeds()
	s.Run(tick)

	stale.Take()
	s.Run(moment)
	orders.list().shows()
}

func TestChangesOlderThanAChunkDoNotUndoIt(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	late := s.Hold(changes)
	orders := s.define(openOrders())
	orders.Paused = true
	orders.becomes(api.Index_BUILDING)
	s.Run(time.Second)
	s.closeOrder("ann").succeeds()
	s.open("ann", 1).succeeds()
	s.open("ann", 2).succeeds()
	orders.Paused = false
	orders.becomes(api.Index_BUILDING)
	s.Run(time.Second)
	s.expect(orders.shard().Stored('e') == 1 && !orders.covered(), "covered before the checkpoint reached the last chunk")

	late.Release()
	orders.finish().list().shows("ann")
	s.expect(orders.shard().Stored('e') == 1, "an old entry is left over")
}

// Once the shard has done its part the catalog may say "ready", and the shard's node may be the last to hear.
func TestARefusalIsFinalOnlyWhileTheShardHoldsUpTheBuild(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	unfinished := s.Hold(of(s.home("bob"), sent(scanDone)))
	orders := s.startBuild(openOrders())
	s.Run(time.Second)
	s.expect(orders.list().gets(api.Error_INDEX_NOT_READY).reply.Error.Logged, "the client must read the catalog")

	unfinished.Release()
	s.RunUntil(orders.covered)
	s.expect(!orders.list().gets(api.Error_INDEX_NOT_READY).reply.Error.Logged, "the shard speaks for the catalog")
}

func TestAnIndexRefusesQueriesUntilItCoversEverySource(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	unfinished := s.Hold(of(s.home("bob"), sent(scanDone)))
	orders := s.startBuild(openOrders())
	s.Run(time.Second)
	orders.list().gets(api.Error_INDEX_NOT_READY)
	orders.becomes(api.Index_READY) // Not even if the catalog says so.
	orders.list().gets(api.Error_INDEX_NOT_READY)

	unfinished.Release()
	orders.finish().list().shows("ann")
}

func TestABuildResumesThroughCrashesOnBothSides(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.ChunkRows = 2 })
	ids := s.openMany(26)
	orders := s.startBuild(fourShards())
	for round := 0; !orders.covered(); round++ {
		s.expect(round < 1000, "the build makes no progress")
		s.Run(50*time.Millisecond - s.Now()%(50*time.Millisecond) + time.Duration(round*7%40)*time.Microsecond)
		s.Shard(api.ShardID(11 + uint32(round)%7)).FailOver()
	}
	orders.finish().list().shows(ids...)
}

// scanning begins a build over 26 records, two to a chunk, and counts the entries that its chunks carry.
func scanning(t *testing.T) (s *scenario, orders build, ids []string, carried func() int) {
	s = begin(t, func(s *scenario) { s.baseOptions.ChunkRows = 2 })
	ids = s.openMany(26)
	seen, entries := map[*shardtest.Step]bool{}, 0
	s.Hold(func(step *shardtest.Step) bool {
		if sent(chunk)(step) && !seen[step] {
			seen[step], entries = true, entries+len(slices.Collect(step.Request.GetChunk().Puts))
		}
		return false
	})
	return s, s.startBuild(openOrders()), ids, func() int { return entries }
}

func TestAPausedBuildStandsStillAndThenScansOnlyTheRest(t *testing.T) {
	s, orders, ids, carried := scanning(t)
	held := s.Hold(sent(chunk))
	held.Await()
	orders.Paused = true
	orders.becomes(api.Index_BUILDING)
	s.Run(time.Second)
	held.Release()
	before := carried()
	s.Run(time.Minute)
	s.expect(before < len(ids) && carried() == before, "it went from %d to %d entries while paused", before, carried())

	orders.Paused = false
	orders.becomes(api.Index_BUILDING).finish().list().shows(ids...)
	s.expect(carried() == len(ids), "%d entries were sent for %d records", carried(), len(ids))
}

func TestACrashInABuildCostsEachSourceAChunkAtMost(t *testing.T) {
	s, orders, ids, carried := scanning(t)
	s.RunUntil(func() bool { return carried() >= len(ids)/2 })
	orders.shard().FailOver()
	for _, r := range orders.table.Ranges {
		s.Shard(r.Shard).FailOver()
	}
	orders.finish().list().shows(ids...)
	s.expect(carried() <= len(ids)+2*len(orders.table.Ranges), "%d entries were sent for %d records", carried(), len(ids))
}

func TestAUniqueBuildOverDuplicatesListsThem(t *testing.T) {
	s := begin(t)
	s.signUp("ann", "a@x").succeeds()
	s.signUp("bob", "a@x").succeeds()
	s.signUp("cat", "c@x").succeeds()
	emails := s.startBuild(unique("email"))
	s.Run(time.Second)
	report := emails.shard().Report().Index
	s.expect(!report.Covered && len(report.Duplicates) == 1 && len(report.Duplicates[0].Keys) == 2, "the report is %v", report)

	emails.becomes(api.Index_FAILED)
	s.Run(time.Second)
	s.signUp("cat", "a@x").succeedsAtOnce() // It gates nothing any more.
}

func TestAnEmailThatChangedHandsDuringTheBuildIsNoDuplicate(t *testing.T) {
	s := begin(t)
	s.signUp("ann", "a@x").succeeds()
	s.signUp("bob", "a@x").succeeds()
	unfinished := s.Hold(of(s.home("cat"), sent(scanDone)))
	emails := s.startBuild(unique("email"))
	s.Run(time.Second)
	s.Hold(sent(push))
	s.delete("ann").succeeds()
	unfinished.Release()
	emails.finish().lookUp("a@x").shows("bob")
}

func TestAnEmailThatChangedHandsBeyondTheListIsNotCounted(t *testing.T) {
	s := begin(t)
	const shared = api.MaxListed + 2
	for i := range 2 * shared {
		s.signUp(fmt.Sprint("user", i), fmt.Sprint(i/2, "@x")).succeeds()
	}
	s.signUp("ann", "z@x").succeeds()
	s.signUp("bob", "z@x").succeeds()
	unfinished := s.Hold(of(s.home("cat"), sent(scanDone)))
	emails := s.startBuild(unique("email"))
	s.Run(time.Second)
	s.Hold(sent(push))
	s.delete("ann").succeeds()
	unfinished.Release()
	s.RunUntil(func() bool { return len(emails.shard().Report().Index.Duplicates) > 0 })
	count := emails.shard().Report().Index.DuplicateCount
	s.expect(count == shared, "%d values are counted, and %d are shared", count, shared)
}

func TestAClaimGrantedBeforeTheScanFoundItsRivalHoldsUpTheBuild(t *testing.T) {
	s := begin(t)
	s.signUp("ann", "a@x").succeeds()
	unscanned := s.Hold(sent(chunk))
	emails := s.startBuild(unique("email"))
	s.Run(time.Second)
	undecided := s.Hold(commits(s.home("bob")))
	s.signUp("bob", "a@x")
	undecided.Await()
	unscanned.Release()
	s.Run(time.Second)
	s.expect(!emails.covered(), "ready, with two holders")

	undecided.Release()
	s.RunUntil(func() bool { return len(emails.shard().Report().Index.Duplicates) == 1 })
}

// The walk finds one entry, and by the time that it is back on the lane there is no claim any more.
func TestAClaimThatBecomesAnEntryDuringTheWalkFailsTheBuild(t *testing.T) {
	s := begin(t)
	s.signUp("ann", "a@x").succeeds()
	unscanned := s.Hold(sent(chunk))
	emails := s.startBuild(unique("email"))
	s.Run(time.Second)
	undecided := s.Hold(commits(s.home("bob")))
	rival := s.signUp("bob", "a@x")
	undecided.Await()
	walks := s.Hold(of(emails.shard(), func(s *shardtest.Step) bool { return s.Kind == shardtest.Aside }))
	unscanned.Release()
	s.Run(time.Second)
	walks.Await()

	undecided.Release()
	rival.succeeds()
	s.Run(time.Second)
	walks.Release()
	s.Run(time.Second)
	s.expect(len(emails.shard().Report().Index.Duplicates) == 1, "the walk has missed the duplicate")
}

func TestAnIndexThatFallsOffTheChangeLogSaysSoAndIsRebuilt(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.MaxLogBytes = 500 })
	orders := s.ready(openOrders())
	orders.shard().Crash()
	ids := s.neighbours("ann", 30)
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
	s.Run(2 * time.Second)
	s.expect(s.home("ann").Report().Base.LogBytes <= 500, "the log is over its bound")

	orders.shard().Elect()
	s.Run(moment)
	s.expect(orders.shard().Report().Index.Lost, "it has not noticed")
	orders.list().gets(api.Error_INDEX_NOT_READY)
	orders.rebuild().finish().list().shows(ids...)
	orders.list().gets(api.Error_SHARD_GONE)
}

// awaitDefinition returns once the base shards have logged the newest catalog, which may first have to wait out their leases.
func (s *scenario) awaitDefinition() {
	for _, r := range s.table.Ranges {
		s.RunUntil(func() bool { return s.Shard(r.Shard).Report().Base.TableVersion == s.View().Version })
	}
}

// unscannedEmail begins a scenario in which Ann's email has yet to reach the rebuild of its index.
func unscannedEmail(t *testing.T) (s *scenario, next build, release func()) {
	s = begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	unscanned := s.Hold(sent(chunk))
	next = emails.rebuild()
	s.awaitDefinition()
	s.Run(time.Second)
	return s, next, unscanned.Release
}

// The first draft granted them.
func TestAUniqueRebuildRefusesClaimsUntilItIsReady(t *testing.T) {
	s, next, release := unscannedEmail(t)
	s.signUp("bob", "a@x").gets(api.Error_INDEX_NOT_READY)
	s.put("ann", `"email":"a@x","n":1`).succeeds() // It gains no value.
	release()
	next.finish()
	s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)
	s.signUp("bob", "b@x").succeeds()
}

// The base shards wait out the old build's leases before they log the new one.
func TestAUniqueRebuildGrantsNoTakenValueAtAnyTimeAfterItBegins(t *testing.T) {
	for after := time.Duration(0); after <= 2*wire.SourceLeaseTime; after += wire.SourceLeaseTime / 8 {
		t.Run(after.String(), func(t *testing.T) {
			s := begin(t)
			emails := s.ready(unique("email"))
			s.signUp("ann", "a@x").succeeds()
			s.Hold(sent(chunk))
			emails.rebuild()
			s.Run(after)
			code := s.signUp("bob", "a@x").code()
			s.expect(code == api.Error_INDEX_NOT_READY || code == api.Error_DUPLICATE, "got %v", code)
		})
	}
}

func TestAUniqueRebuildThatIsItselfReplacedGrantsNothing(t *testing.T) {
	s, next, _ := unscannedEmail(t)
	s.home("bob").View = s.View() // It goes on claiming at the first rebuild.
	next.rebuild()
	s.signUp("bob", "a@x").gets(api.Error_INDEX_NOT_READY)
}

// It sees every holder, but the first build may still be telling someone that the value is free.
func TestAUniqueRebuildThatIsReplacedJustBeforeItIsReadyGrantsNothing(t *testing.T) {
	s, next, release := unscannedEmail(t)
	release()
	s.RunUntil(next.covered)
	s.home("bob").View = s.View()
	next.rebuild()
	s.signUp("bob", "b@x").gets(api.Error_INDEX_NOT_READY)
}

func TestAUniqueRebuildGrantsNothingOnANodeThatRestartedWithAnOldCatalog(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	saved := s.View()
	s.Hold(sent(chunk))
	next := emails.rebuild()
	s.awaitDefinition()
	s.Run(time.Second)
	next.shard().View = saved
	next.shard().FailOver()
	s.signUp("bob", "a@x").gets(api.Error_INDEX_NOT_READY)
}

// entryOf returns the entry that an open order would have.
func (x build) entryOf(id string, at int) schema.Entry {
	order := doc(`"id":%q,"merchant":1,"open":true,"at":%d`, id, at)
	entry, _, _ := schema.NewIndex(x.table, x.Definition).Entry(order, must(schema.Key(x.table, order)))
	return entry
}

// plant makes drift: the index shard logs this instead of the next change.
func (x build) plant(write func() *call, instead func(*wire.Mutation)) {
	hold := x.Hold(sent(push))
	write().succeeds()
	instead(hold.Await().Request.GetFeed().Mutations[0])
	hold.Release()
	x.Run(tick)
}

func (x build) repair(id string, at int) *call {
	e := x.entryOf(id, at)
	entry := &wire.Digest{Shard: x.shard().ID, Key: e.Key, RecordAt: uint32(e.RecordAt)}
	return x.submit(x.home(id), &wire.Request{Op: &wire.Request_Repair{Repair: &wire.Repair{Build: x.Build, Entry: entry}}})
}

func TestRepairsReachThePagesThatAreKeptInMemory(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	ignore := func(e *wire.Mutation) { e.Op = wire.Mutation_RELEASE }
	orders.plant(func() *call { return s.closeOrder("ann") }, ignore)
	orders.plant(func() *call { return s.open("cat", 3) }, ignore)
	orders.list().shows("ann", "bob")

	orders.list(orders.repair("ann", 1).token(), orders.repair("cat", 3).token()).shows("bob", "cat")
}

func TestARepairGoesByTheRecordAsItIsNow(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	closing := s.closeOrder("ann")
	repairs := []*call{orders.repair("ann", 1), orders.repair("bob", 2)}
	orders.list(closing.token(), repairs[0].token(), repairs[1].token()).shows("bob")
}

// Such chunks held a lane's background slots until they timed out, and stalled every build for minutes.
func TestNoChunkIsSentForABuildThatTheCatalogHasDropped(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	chunks := s.Hold(sent(chunk))
	orders := s.startBuild(openOrders())
	chunks.Await()
	s.Hold(commits(s.home("ann"))) // It goes on keeping the build.
	orders.becomes(api.Index_DROPPING)
	s.Run(10 * time.Second)
	s.expect(chunks.Count() == 1, "%d chunks were sent", chunks.Count())
}

func TestAnIndexCanBeRepairedThoughASourceNeverLoggedTheEndOfItsScan(t *testing.T) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	chunks := s.Hold(sent(chunk))
	orders := s.startBuild(openOrders())
	chunks.Await()
	progress := s.Hold(commits(s.home("ann")))
	chunks.Release()
	s.RunUntil(orders.covered)
	orders.becomes(api.Index_READY)
	s.Hold(sent(chunk))
	s.home("ann").FailOver()
	progress.Release()
	s.Run(5 * time.Second)
	orders.repair("ann", 1).succeeds()
}

// The second source's answer comes when the shard has already logged that it is lost.
func TestAnIndexThatHasFallenOffTwoChangeLogsStopsFetching(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.MaxLogBytes = 500 })
	orders := s.ready(openOrders())
	orders.shard().Crash()
	for i := range 200 {
		s.open(fmt.Sprint("order", i), i).succeeds()
	}
	s.Run(2 * time.Second)

	slow := s.Hold(sent(fetch))
	orders.shard().Elect()
	s.Run(moment)
	first := slow.Steal()
	takeAll(first[:1])
	s.RunUntil(func() bool { return orders.shard().Report().Index.Lost })
	takeAll(first[1:])
	s.Run(time.Second)
	again := s.Hold(sent(fetch))
	s.Run(time.Second)
	s.expect(len(first) > 1 && again.Count() == 0, "of %d sources, it still fetches from %d", len(first), again.Count())
}

// joining begins a second build while the first is half way through its scan.
func joining(t *testing.T) (s *scenario, first, second build, ids []string, carried func() int) {
	s, first, ids, carried = scanning(t)
	s.RunUntil(func() bool { return carried() >= len(ids)/2 })
	held := s.Hold(sent(chunk))
	held.Await()
	second = s.startBuild(fourShards())
	s.Run(time.Second)
	held.Release()
	return s, first, second, ids, carried
}

func TestABuildJoinsAScanUnderWayAndThenTakesWhatItMissed(t *testing.T) {
	s, first, second, ids, carried := joining(t)
	s.RunUntil(first.covered)
	s.expect(carried() > len(ids) && !second.covered(), "%d entries were sent by the end of the first build", carried())
	second.finish().list().shows(ids...)
	s.expect(carried() == 2*len(ids), "%d entries were sent for %d records", carried(), len(ids))
}

func TestABuildThatCannotDeliverLeavesTheScanThatItShared(t *testing.T) {
	s, first, second, ids, _ := joining(t)
	away := s.Hold(func(step *shardtest.Step) bool { return sent(chunk)(step) && step.To != first.Ranges[0].Shard })
	began := s.Now()
	s.RunUntil(first.covered)
	s.expect(s.Now()-began < 5*time.Second, "the first build took %v", s.Now()-began)
	for _, r := range first.table.Ranges {
		s.Shard(r.Shard).FailOver()
	}
	away.Release()
	second.finish().list().shows(ids...)
}

func TestAUniqueRebuildThatIsReadyTakesAClaimThoughItsNodeHearsOfThatLate(t *testing.T) {
	s, next, release := unscannedEmail(t)
	release()
	s.RunUntil(next.covered)
	next.shard().View = s.View()
	next.finish()
	signUp := s.signUp("bob", "b@x")
	s.Run(200 * time.Millisecond)
	next.shard().View = nil
	signUp.succeeds()
}
