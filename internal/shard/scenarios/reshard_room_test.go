package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestARecordThatWasDeletedOnAFullDiskStaysDeletedInTheChildren(t *testing.T) {
	bothWays(t, func(s *scenario, duringCopy bool) {
		put := func(retry bool) *call {
			w := putOf("ann", `"n":1`)
			w.ReturnRecord = true
			return s.write("ann", try(w, retry)).succeeds()
		}
		first, parent := put(false).reply.GetWrite(), s.home("ann")
		parent.Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
		s.Run(time.Second)
		var r step
		if duringCopy {
			r = s.split("ann").catchesUp()
		}
		s.delete("ann").succeeds()
		s.expect(parent.Stored('t') == 1, "the delete has left no tombstone")
		if !duringCopy {
			r = s.split("ann")
		}
		r.completes()
		s.mergeAll().completes()

		s.get("ann").gets(api.Error_NOT_FOUND)
		s.expect(s.rows() == 0, "the table counts %d records", s.rows())
		s.expect(put(true).reply.GetWrite().EqualVT(first), "a retry does not get the record that its first try got")
		s.put("ann", `"n":2`).succeeds()
		s.expect(s.rows() == 1 && s.home("ann").Stored('t') == 0, "the record is not created again")
	})
}

func TestAChildCopiesOntoAFullDiskOnlyAfterTheCutover(t *testing.T) {
	s := begin(t)
	r := s.mergeAll().catchesUp()
	child := s.Shard(r.Children[0].Shard)
	child.Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.put("ann", `"n":1`).succeeds()
	s.Run(2 * time.Second)
	s.expect(child.Stored('r') == 0, "the child goes on filling its disk")
	r.cutsOver()
	s.get("ann").succeeds()
}

func TestAPullIsChargedToItsParentsNode(t *testing.T) {
	s := begin(t)
	parent := s.home("ann")
	s.write("ann", large("ann", 1)).succeeds()
	parent.Memory = quota.NewPool(64 << 10)
	r := s.mergeAll()
	s.Run(2 * time.Second)
	s.expect(s.Shard(r.Children[0].Shard).Stored('r') == 0, "a node without memory has answered a pull")
	parent.Memory = nil
	r.completes()
	s.get("ann").succeeds()
}

func TestAChildLogsLargeRecordsAFewAtATime(t *testing.T) {
	s := begin(t)
	r := s.mergeAll().catchesUp()
	held := s.Hold(sent(pull))
	s.Run(time.Second)
	ids := append(s.neighbours("ann", 10), s.neighbours("bob", 10)...)
	for _, id := range ids {
		s.write(id, large(id, 1)).succeeds()
	}
	largest := 0
	s.Hold(func(step *shardtest.Step) bool {
		largest = max(largest, len(step.Command))
		return false
	})
	held.Release()
	s.Run(time.Second)
	r.completes()
	s.expect(int(s.rows()) == len(ids), "the child has %d records", s.rows())
	s.expect(0 < largest && largest < 1_500_000, "the largest command has %d bytes", largest)
}

// Such a commit stores a batch of the change log at once, which is no row of any record.
func TestAParentTakesLargeIndexEntriesWhileItIsCopied(t *testing.T) {
	s := begin(t)
	x := s.including(1)
	r := s.split("ann").catchesUp()
	token := s.write("ann", large("ann", 1)).token()
	r.completes()
	x.list(token).shows("ann")
	s.get("ann").succeeds()
}
