package scenarios

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// keepChanges says whether the table has a change feed, and whether a backup holds it.
func (s *scenario) keepChanges(feed, backup bool) {
	s.table.Changes, s.table.Backups = nil, nil
	if feed {
		s.table.Changes = &api.ChangeRetention{KeepS: 3600}
	}
	if backup {
		s.table.Backups = []*api.BackupHold{{Backup: 1, Retention: &api.ChangeRetention{KeepS: 3600}}}
	}
	s.Publish(s.table)
}

// consumer reads the changes of the hashes that one shard had when it began.
type consumer struct {
	*scenario
	id     string
	backup bool
	at     *api.FeedPosition
}

// consume takes its position as soon as the shard has logged the table's definition.
func (s *scenario) consume(id string, start api.ChangesRequest_Start) *consumer {
	s.RunUntil(func() bool { return s.home(id).Report().Base.TableVersion == s.View().Table(s.table.Id).Version })
	ranges := s.table.Ranges
	n := topology.Locate(ranges, s.hash(id))
	c := &consumer{s, id, s.table.Changes == nil, &api.FeedPosition{First: ranges[n].Start, Last: topology.LastHash(ranges, n)}}
	c.at = c.ask(&api.ShardChangesRequest{Start: start}).succeeds().reply.GetChanges().To
	return c
}

func (c *consumer) ask(req *api.ShardChangesRequest) *call {
	req.From, req.Backup, req.Limit = c.at, c.backup, 100
	return c.submit(c.home(c.id), &wire.Request{Op: &wire.Request_Changes{Changes: req}})
}

func (c *consumer) next() *call { return c.ask(&api.ShardChangesRequest{}) }

// reads checks the ids in all that there is to read.
func (c *consumer) reads(want ...string) (all []*api.Change) {
	c.t.Helper()
	var ids []string
	for more := true; more; {
		reply := c.next().succeeds().reply.GetChanges()
		c.at, more, all = reply.To, reply.More, append(all, reply.Changes...)
	}
	for _, change := range all {
		v, found := record.Doc(change.Key).Get("id")
		if !found {
			v, _ = record.Doc(change.Record).Get("id")
		}
		id, _ := v.Text()
		ids = append(ids, id)
	}
	c.expect(slices.Equal(ids, want), "the feed has %q, want %q", ids, want)
	return all
}

func TestACursorOutlastsPowerCutsAndFailovers(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	c := s.consume("ann", api.ChangesRequest_NOW)
	var written []string
	for range 150 {
		powerCut(s.home("ann"))
		s.put("ann", `"n":1`).succeeds()
		s.home("ann").FailOver()
		s.put("ann", `"n":2`).succeeds()
		written = append(written, "ann", "ann")
	}
	c.reads(written...)
}

func TestACursorThatHasPassedALostChangeExpires(t *testing.T) {
	lostHistories(t, func(t *testing.T, beforeLostWrites func(*scenario)) {
		s := begin(t)
		s.keepChanges(true, false)
		early, late := s.consume("ann", api.ChangesRequest_NOW), s.consume("ann", api.ChangesRequest_NOW)
		restore := s.home("ann").BackUp()
		beforeLostWrites(s)
		s.put("ann", `"n":1`).succeeds()
		late.reads("ann")

		restore()
		s.put("ann", `"n":2`).succeeds()
		late.next().gets(api.Error_CURSOR_EXPIRED)
		early.reads("ann")
	})
}

// The two histories part within one era here, and the cursor has seen no lost change. It has only missed one.
func TestACursorExpiresIfARestoreMakesGoodACommitThatItHasPassed(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	c := s.consume("ann", api.ChangesRequest_NOW)
	s.Run(time.Second)
	held := s.Hold(commits(s.home("ann")))
	s.put("ann", `"n":1`)
	held.Await()
	restore := s.home("ann").BackUpWith(held.Steal()...)
	s.home("ann").FailOver()
	s.Run(time.Second)
	c.reads()

	restore()
	s.get("ann").succeeds()
	s.Run(time.Second)
	c.next().gets(api.Error_CURSOR_EXPIRED)
}

func TestACursorExpiresIfTheStartOfItsFeedIsLost(t *testing.T) {
	s := begin(t)
	restore := s.home("ann").BackUp()
	s.put("ann", `"n":1`).succeeds()
	s.keepChanges(true, false)
	c := s.consume("ann", api.ChangesRequest_SNAPSHOT)
	c.reads("ann")

	restore()
	s.Run(time.Second)
	c.next().gets(api.Error_CURSOR_EXPIRED)
}

func TestASnapshotThatBeganInALostEraGivesNoVersionTwice(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.Run(time.Second)
	restore := s.home("ann").BackUp()
	for range 20 { // The LSNs jump far, and no leader lasts long enough to move the shard's time on.
		powerCut(s.home("ann"))
		s.get("ann").gets(api.Error_NOT_FOUND)
	}
	c := s.consume("ann", api.ChangesRequest_SNAPSHOT)

	restore()
	s.put("ann", `"n":1`).succeeds()
	c.reads("ann")
}

func TestAFeedThatWasSwitchedOffExpiresItsCursorsButNotABackups(t *testing.T) {
	s := begin(t)
	s.keepChanges(false, true)
	backup := s.consume("ann", api.ChangesRequest_NOW)
	s.keepChanges(true, true)
	before := s.consume("ann", api.ChangesRequest_NOW)
	s.keepChanges(false, true)
	s.Run(tick)
	s.put("ann", `"n":1`).succeeds()
	s.keepChanges(true, true)
	s.Run(tick)
	s.put("ann", `"n":2`).succeeds()

	before.next().gets(api.Error_CURSOR_EXPIRED)
	s.expect(s.consume("ann", api.ChangesRequest_OLDEST).reads("ann")[0].Old != nil, "the change lacks its old record")
	backup.reads("ann", "ann")
}

func TestACursorOfASecondFeedOutlastsAMergeAndOneOfTheFirstExpires(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.Run(time.Second)
	first := s.consume("ann", api.ChangesRequest_NOW)
	s.put("bob", `"n":1`).succeeds() // So the shards' times differ.
	s.keepChanges(false, false)
	s.Run(tick)
	s.keepChanges(true, false)
	c := s.consume("ann", api.ChangesRequest_NOW)
	s.put("ann", `"n":1`).succeeds()
	first.next().gets(api.Error_CURSOR_EXPIRED)
	s.mergeAll().completes()
	first.next().gets(api.Error_CURSOR_EXPIRED)
	s.put("ann", `"n":2`).succeeds()
	c.reads("ann", "ann")
}

func TestAMergeWithABusyShardKeepsAnIdleShardsReader(t *testing.T) {
	s := begin(t)
	s.table.Changes = &api.ChangeRetention{KeepS: 3600, MaxShardBytes: 1000}
	s.Publish(s.table)
	c := s.consume("ann", api.ChangesRequest_NOW)
	s.Run(time.Second)
	for range 50 {
		s.put("bob", `"n":1`).succeeds()
	}
	merge := s.mergeAll().catchesUp()
	s.Run(time.Second)
	c.reads()
	merge.completes()
	c.reads()
}

func TestADeleteOnAFullDiskStoresNoRecordForABackupAndStaysDeleted(t *testing.T) {
	s := begin(t)
	s.keepChanges(false, true)
	early := s.consume("ann", api.ChangesRequest_NOW)
	put := try(putOf("ann", `"filler":%q`, strings.Repeat("x", 100_000)), false)
	put.ReturnRecord = true // Its retry needs the record, so the delete leaves a tombstone.
	s.write("ann", put).succeeds()
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	logged := 0
	s.Hold(func(step *shardtest.Step) bool {
		logged += len(step.Command)
		return false
	})
	s.delete("ann").succeeds()
	s.expect(logged < 300 && s.home("ann").Stored('t') == 1, "the delete logged %d bytes, or left no tombstone", logged)
	early.reads("ann", "ann")
	s.consume("ann", api.ChangesRequest_SNAPSHOT).reads()
}

func TestAFullDiskRefusesADeleteWhoseRecordTheFeedWouldKeep(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.put("ann", `"n":1`).succeeds()
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	refusal := s.delete("ann").gets(api.Error_OVERLOADED).reply.Error
	s.expect(strings.Contains(refusal.Message, "change feed"), "the refusal names no remedy: %v", refusal)
	s.keepChanges(false, false)
	s.Run(tick)
	s.delete("ann").succeeds()
}

func TestAFeedWithholdsARecordThatAUniqueIndexMayDeny(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	x := s.ready(unique("email"))
	changes := s.consume("ann", api.ChangesRequest_NOW)
	s.signUp("ann", "a@x").succeeds()
	snapshot := s.consume("ann", api.ChangesRequest_SNAPSHOT)
	restore := s.home("ann").BackUp()
	s.delete("ann").succeeds()
	s.Run(time.Second)

	s.Hold(of(x.shard(), sent(func(*wire.Request) bool { return true })))
	restore()
	changes.next().waits(time.Second).gets(api.Error_UNAVAILABLE)
	snapshot.next().gets(api.Error_UNAVAILABLE)
}

func TestAReadOfChangesIsChargedAndKeepsToItsRoom(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	c := s.consume("ann", api.ChangesRequest_NOW)
	s.put("ann", `"filler":%q`, strings.Repeat("x", 300_000)).succeeds()
	reply := c.ask(&api.ShardChangesRequest{MaxBytes: 1000}).succeeds().reply.GetChanges()
	s.expect(len(reply.Changes) == 0 && reply.More && reply.NextBytes > 300_000, "got %v", reply)

	s.home("ann").Memory = quota.NewPool(200_000)
	c.next().gets(api.Error_OVERLOADED)
	s.home("ann").Memory = quota.NewPool(64 << 20)
	c.reads("ann")
	s.expect(s.home("ann").Memory.Used() == 0, "the read is still charged")
}

func TestACutAtTheEndOfTimeIsRefused(t *testing.T) {
	s := begin(t)
	s.keepChanges(false, true)
	c := s.consume("ann", api.ChangesRequest_NOW)
	c.ask(&api.ShardChangesRequest{UntilUs: math.MaxInt64}).gets(api.Error_INVALID)
	s.put("ann", `"n":1`).succeeds()
	c.reads("ann")
}

func restoredAfter(version api.LSN) func(*scenario) {
	return func(s *scenario) { s.table.Origin = &api.Origin{From: "a backup", AfterVersion: version} }
}

// Two restores of one backup begin from the same place, as the shards of one restore do.
func TestRestoredVersionsJumpAtRandom(t *testing.T) {
	const after = 1 << 50
	s := begin(t, restoredAfter(after))
	a, b := s.put("ann", `"n":1`).version(), s.put("bob", `"n":1`).version()
	s.expect(min(a, b) > after && max(a, b)-min(a, b) > 1<<32, "the versions are %d and %d", a, b)
}

func TestRestoredVersionsStayExactInJSON(t *testing.T) {
	s := begin(t, restoredAfter(1<<53-1))
	version := s.put("ann", `"n":1`).version()
	s.expect(version < 1<<52, "version %d leaves no room for eras", version)
}

func TestALoadIsChargedAndMayBeRepeatedButNotAfterTheRestore(t *testing.T) {
	s := begin(t, restoredAfter(1), func(s *scenario) { s.table.Restoring = true })
	record := doc(`"id":"ann","filler":%q`, strings.Repeat("x", 300_000))
	load := func() *call {
		op := &wire.Request_Load{Load: &api.LoadRequest{Table: s.table.Id, Records: [][]byte{record}}}
		return s.submit(s.home("ann"), &wire.Request{Op: op})
	}
	s.home("ann").Memory = quota.NewPool(200_000)
	load().gets(api.Error_OVERLOADED)
	s.home("ann").Memory = quota.NewPool(64 << 20)
	load().succeeds()
	powerCut(s.home("ann"))
	load().succeeds()
	s.expect(s.rows() == 1 && s.home("ann").Memory.Used() == 0, "the load counts twice, or is still charged")

	s.table.Restoring = false
	s.Publish(s.table)
	s.Run(tick)
	s.delete("ann").succeeds()
	load().gets(api.Error_CONDITION_FAILED)
	s.get("ann").gets(api.Error_NOT_FOUND)
}

// The record that lets the value go is written by a clock that is ahead, and the one that takes it by a right one.
func TestAClaimCommitsAtALaterTimeThanTheReleaseOfItsValue(t *testing.T) {
	s := begin(t)
	s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	s.keepChanges(true, false)
	giver, taker := s.consume("ann", api.ChangesRequest_NOW), s.consume("bob", api.ChangesRequest_NOW)
	s.ClockError = 5 * time.Second
	s.signUp("ann", "b@x").succeeds()
	s.ClockError = 0
	s.signUp("bob", "a@x").succeeds()
	released, taken := giver.reads("ann")[0].TimeUs, taker.reads("bob")[0].TimeUs
	s.expect(taken > released, "the value has two owners at commit time %d", taken)
}

func TestAFeedGivesTheChangesBeforeAnUndecidedTransaction(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	c, earlier := s.consume("bob", api.ChangesRequest_NOW), s.neighbours("bob", 2)[1]
	s.put(earlier, `"n":1`).succeeds()
	s.put("bob", `"n":1`).succeeds()
	undecided := s.Hold(commits(s.home("ann")))
	transaction := s.transact("ann", 1, addOne("ann"), addOne("bob"))
	s.Run(200 * time.Millisecond)
	s.put(earlier, `"n":2`).succeeds()

	reply := c.next().succeeds().reply.GetChanges()
	s.expect(len(reply.Changes) == 2 && reply.More, "got %d changes (more: %v)", len(reply.Changes), reply.More)
	c.at = reply.To
	c.next().waits(200 * time.Millisecond)
	undecided.Release()
	transaction.succeeds()
	reply = c.next().succeeds().reply.GetChanges()
	s.expect(len(reply.Changes) == 2 && !reply.More, "then got %d changes (more: %v)", len(reply.Changes), reply.More)
}
