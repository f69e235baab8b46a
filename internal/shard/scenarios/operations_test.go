package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// These cross conditions, local indexes and expiry with full disks, standstills and the bounds on memory.

func withLocalIndex(s *scenario) {
	byN := &api.IndexDefinition{Partition: []string{"id"}, Sort: []string{"n"}, Local: true}
	s.table.PartitionFields, s.table.LocalIndexes = 1, []*api.Index{{Name: "by_n", Definition: byN}}
}

// partition queries a local index, or with no name the table itself.
func (s *scenario) partition(index, id string) *call {
	query := &api.QueryRequest{Index: index, Match: keyOf(id)}
	return s.submit(s.home(id), &wire.Request{Op: &wire.Request_Query{Query: query}})
}

func (s *scenario) fillDisk(id string) {
	s.home(id).Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(2 * tick)
}

func TestARecordThatExpiresOnAFullDiskLeavesItsLocalIndexAndExpiresOnce(t *testing.T) {
	s := begin(t, withLocalIndex)
	s.expireBy("until")
	home, put := s.home("ann"), try(putOf("ann", `"n":1,"until":5`), false)
	put.ReturnRecord = true // A retry will need the record, so its delete leaves a tombstone.
	s.write("ann", put).succeeds()
	s.fillDisk("ann")
	s.runTo(5)
	s.expect(home.Stored('t') == 1 && home.Stored('x') == 0, "there is no tombstone, or the entry is left")

	home.FailOver() // The next leader looks for timers, and meets the hidden record.
	again := s.Hold(barriers(home))
	s.runTo(8)
	s.expect(again.Count() == 0, "the leader tries to delete the hidden record")
	again.Release()
	s.partition("", "ann").shows()
	s.partition("by_n", "ann").shows()

	home.Disk = nil
	s.Run(time.Second)
	s.put("ann", `"n":2,"until":20`).succeeds()
	s.partition("by_n", "ann").shows("ann")
	s.runTo(20)
	s.get("ann").gets(api.Error_NOT_FOUND)
	s.expect(home.Stored('x') == 0, "an entry is left")
}

func TestTheRetryOfADeleteOnAFullDiskGetsTheOldRecord(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	s.fillDisk("ann")
	remove := func(retry bool) record.Doc {
		w := &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: keyOf("ann"), ReturnOld: true}
		return s.write("ann", try(w, retry)).succeeds().reply.GetWrite().Old
	}
	old := remove(false)
	s.Run(time.Minute)
	s.expect(len(old) > 0 && string(remove(true)) == string(old), "the retry got another record")
	s.home("ann").Disk = nil
	s.Run(time.Second)
	s.put("ann", `"n":2`).succeeds()
	s.expect(string(remove(true)) == string(old), "once the key was used again, the retry got another record")
}

func TestARefusalIsChargedForItsRecordAndNeedsRoomToLogIt(t *testing.T) {
	s := begin(t)
	s.write("ann", large("ann", 1)).succeeds()
	refused := func() *call {
		w := under(s.newID(0), putOf("ann", `"n":1`), true)
		w.IfAbsent, w.ReturnOnFailure = true, true
		return s.write("ann", w)
	}
	home := s.home("ann")
	home.Memory = quota.NewPool(64 << 20)
	unlogged, barrier := putOf("ann", `"n":1`), s.Hold(barriers(home))
	unlogged.IfAbsent, unlogged.ReturnOnFailure = true, true
	waiting := s.write("ann", unlogged).waits(moment)
	s.expect(home.Memory.Used() >= 409_000, "a first try is charged %d bytes", home.Memory.Used())
	barrier.Release()
	waiting.gets(api.Error_CONDITION_FAILED)

	held := s.Hold(commits(home))
	first := refused().waits(moment)
	s.expect(home.Memory.Used() >= 409_000, "it is charged %d bytes", home.Memory.Used())
	held.Release()
	first.gets(api.Error_CONDITION_FAILED)
	s.fillDisk("ann")
	refused().gets(api.Error_OVERLOADED)
}

func TestAPartitionIsReadAtAStandstillUnlessAWriteToItIsUndecided(t *testing.T) {
	s := begin(t, withLocalIndex)
	ids := s.neighbours("ann", 2)
	s.put(ids[0], `"n":1`).succeeds()
	standStill := s.home("ann").StandStillAfter()
	s.put(ids[1], `"n":1`).succeeds()
	standStill()
	for _, index := range []string{"", "by_n"} {
		s.partition(index, ids[0]).shows(ids[0])
		s.partition(index, ids[1]).gets(api.Error_UNAVAILABLE)
	}
}

func TestAnEntryOnANestedPathIncludesAllOfALargeRecord(t *testing.T) {
	s := begin(t)
	orders := s.ready(&api.IndexDefinition{Partition: []string{"merchant"}, Sort: []string{"meta.at"}, IncludeAll: true})
	w := withBody("ann", 1, 10_000)
	w.Fields = record.Doc(w.Fields).With("meta", record.Map(doc(`"at":1`)))
	rows := orders.list(s.write("ann", w).token()).succeeds().reply.GetQuery().Records
	s.expect(len(rows) == 1 && string(rows[0]) == string(w.Fields), "the row lacks some of the record")
}
