package scenarios

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAFullDiskRefusesGrowthButAnswersRetriesReadsAndDeletes(t *testing.T) {
	s := begin(t)
	s.put("bob", `"n":1`).succeeds()
	written := s.write("ann", try(putOf("ann", `"n":1`), false)).version()
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_EXHAUSTED}
	s.Run(time.Second)
	s.delete("ann").gets(api.Error_OVERLOADED)
	s.expect(s.write("ann", try(putOf("ann", `"n":1`), true)).version() == written, "the retry was not answered from its result")

	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.put("ann", `"n":2`).gets(api.Error_OVERLOADED)
	s.get("ann").succeeds()
	s.delete("ann").succeeds()

	s.home("ann").Disk = nil
	s.Run(time.Second)
	s.put("ann", `"n":3`).succeeds()
}

func TestAFullDiskAtAnIndexRefusesOnlyTheWritesBoundForIt(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	x.shard().Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.open("o1", 1).gets(api.Error_OVERLOADED)
	s.closeOrder("o2").succeeds()

	x.shard().Disk = nil
	s.Run(time.Second)
	s.open("o1", 1).succeeds()
}

func TestADeleteOnAFullDiskWritesLittleThoughARetryStillGetsItsRecord(t *testing.T) {
	s := begin(t, shortRetention)
	home := s.home("ann")
	s.write("ann", putOf("ann", `"filler":%q`, strings.Repeat("x", 100_000))).succeeds()
	id := schema.NewRequestID(s.Wall(), 1).Bytes()
	update := &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("ann"), Fields: doc(`"note":%q`, strings.Repeat("y", 30_000)), ReturnRecord: true}
	first := s.write("ann", under(id, update, false)).succeeds().reply.GetWrite()

	home.Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(100 * time.Millisecond)
	logged := 0
	s.Hold(func(step *shardtest.Step) bool {
		logged += len(step.Command)
		return false
	})
	s.delete("ann").succeeds()
	s.expect(logged > 0 && logged < 200, "the delete logged %d bytes", logged)
	home.FailOver()
	s.get("ann").gets(api.Error_NOT_FOUND)
	s.delete("ann").gets(api.Error_NOT_FOUND)
	s.expect(s.write("ann", under(id, update, true)).succeeds().reply.GetWrite().EqualVT(first), "the retry got another answer")

	s.Run(expiry)
	s.expect(home.Stored('r')+home.Stored('p')+home.Stored('t')+home.Stored('u') == 0, "the record's rows are left")
}

func TestAPurgeSparesARecordThatIsCreatedAgainMeanwhile(t *testing.T) {
	s := begin(t, shortRetention)
	home := s.home("ann")
	put := putOf("ann", `"n":1`)
	put.ReturnRecord = true
	s.write("ann", under(schema.NewRequestID(s.Wall(), 1).Bytes(), put, false)).succeeds()
	home.Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(100 * time.Millisecond)
	s.delete("ann").succeeds()
	home.Disk = nil

	purge := s.Hold(func(step *shardtest.Step) bool {
		var c wire.BaseCommand
		wire.MustDecode(&c, step.Command)
		return len(c.Purge) > 0
	})
	s.Run(expiry)
	again := s.put("ann", `"n":2`)
	s.Run(100 * time.Millisecond)
	s.expect(again.reply == nil, "the write overtook the purge")
	purge.Release()
	again.succeeds()
	s.Run(expiry)
	s.get("ann").succeeds()
}

func TestRecordsDeletedOnAFullDiskAreSeenOnlyByRetries(t *testing.T) {
	s, rng := begin(t, shortRetention), rand.New(rand.NewPCG(1, 2))
	type sent struct {
		at    time.Time
		id    string
		req   *api.WriteRequest
		reply *api.WriteReply
	}
	var all []sent
	ids, home, live, hidden := s.neighbours("ann", 40), s.home("ann"), map[string]string{}, 0
	for n := range 1200 {
		id := ids[rng.IntN(len(ids))]
		req := putOf(id, `"filler":%q`, strings.Repeat("x", rng.IntN(2)*3000))
		switch _, exists := live[id]; {
		case !exists:
		case rng.IntN(2) == 0:
			req = &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf(id), Fields: doc(`"n":%d`, n)}
		default:
			req = &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: keyOf(id)}
			home.Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
		}
		s.Run(shard.TickInterval)
		req.ReturnRecord = true
		reply := s.write(id, under(schema.NewRequestID(s.Wall(), uint64(n)).Bytes(), req, false)).succeeds().reply.GetWrite()
		all, home.Disk, hidden = append(all, sent{s.Wall(), id, req, reply}), nil, max(hidden, home.Stored('t'))
		if live[id] = string(reply.Record); req.Op == api.WriteRequest_DELETE {
			delete(live, id)
			s.get(id).gets(api.Error_NOT_FOUND)
		}
		if n%200 == 199 {
			home.FailOver()
		}
		if earlier := all[max(0, n-rng.IntN(60))]; s.Wall().Sub(earlier.at) < retention {
			again := s.write(earlier.id, under(earlier.req.RequestId, earlier.req, true)).succeeds().reply.GetWrite()
			s.expect(again.EqualVT(earlier.reply), "after write %d, a retry got another answer", n)
		}
		page := s.submit(home, &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Limit: 1000}}}).succeeds().reply.GetScan()
		want := slices.Collect(maps.Values(live))
		s.expect(len(page.Records) == len(want) && !slices.ContainsFunc(page.Records, func(r []byte) bool { return !slices.Contains(want, string(r)) }),
			"after write %d, a scan has other records", n)
	}
	s.Run(expiry)
	s.expect(hidden > 0 && home.Stored('t') == 0 && home.Stored('r') == len(live), "%d records were hidden at once, and %d still are", hidden, home.Stored('t'))
}

func TestANewIndexLeavesOutARecordThatWasDeletedOnAFullDisk(t *testing.T) {
	s := begin(t)
	s.open("o2", 2).succeeds()
	s.open("o1", 1).succeeds()
	s.write("o1", try(&api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("o1"), Fields: doc(`"n":1`), ReturnRecord: true}, false)).succeeds()
	s.home("o1").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.delete("o1").succeeds()
	s.home("o1").Disk = nil
	s.ready(openOrders()).query(&api.QueryRequest{}).shows("o2")
}

func TestAnExhaustedDiskLogsNoTransactionOfChecks(t *testing.T) {
	s := begin(t)
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.transact("ann", 1, checkAbsent("ann")).succeeds()
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_EXHAUSTED}
	s.Run(time.Second)
	s.transact("ann", 2, checkAbsent("ann")).gets(api.Error_OVERLOADED)
}
