package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestALargeTransactionWithACheckIsRepeatedAfterAMerge(t *testing.T) {
	s := begin(t)
	var parts []*api.WriteRequest
	for _, home := range words("ann bob cat") {
		for _, id := range s.neighbours(home, 7) {
			s.write(id, filled(id, 0, 380_000)).succeeds()
			part := addOne(id)
			part.ReturnRecord, parts = true, append(parts, part)
		}
	}
	parts = append(parts, checkAbsent("ann"), checkAbsent("zoe"))
	first := s.transact("ann", 1, parts...).succeeds().reply.GetTransact()
	s.mergeAll().completes()
	again := s.tryTransaction("ann", 1, true, parts...).succeeds().reply.GetTransact()
	for i, result := range first.Results {
		s.expect(result.EqualVT(again.Results[i]), "part %d has another result", i)
	}
}

func TestAnIndexThatIsReshardedCountsOnceInATransaction(t *testing.T) {
	s := begin(t)
	def := &api.IndexDefinition{Partition: []string{"n"}, IncludeAll: true, Shards: 1}
	x := s.ready(def)
	shadow := s.define(def.CloneVT())
	shadow.Replaces = x.Build
	shadow.becomes(api.Index_BUILDING)
	s.Run(tick)
	var parts []*api.WriteRequest
	ids := s.neighbours("ann", api.MaxTransaction)
	for _, id := range ids {
		parts = append(parts, filled(id, 0, 25_000))
	}
	s.transact(ids[0], 1, parts...).succeeds()
}

func TestATransactionStaysValidOnceAMergeHasBroughtItsRecordsTogether(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	var parts []*api.WriteRequest
	for _, home := range words("ann bob cat") {
		for _, id := range s.neighbours(home, 5) {
			s.write(id, filled(id, 0, 380_000)).succeeds()
			parts = append(parts, addOne(id))
		}
	}
	s.ready(&api.IndexDefinition{Partition: []string{"n"}, IncludeAll: true, Shards: 1})
	s.transact("ann", 1, parts...).succeeds()
	s.mergeAll().completes()
	s.Run(time.Second)
	s.transact("ann", 2, parts...).succeeds()
}
