package topology

import (
	"math"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func even(first api.ShardID, count uint32) (ranges []*api.Range) {
	for i := range count {
		ranges = append(ranges, &api.Range{Shard: first + api.ShardID(i), Start: Boundary(i, count)})
	}
	return ranges
}

func TestProgressCountsTheRangesThatAreAsWanted(t *testing.T) {
	for wanted := uint32(1); wanted <= 100; wanted++ {
		for _, have := range []uint32{wanted, wanted + 1, 2 * wanted} {
			got := ReshardProgress(&api.Table{Ranges: even(1, have), WantedShards: wanted}, nil)
			if have == wanted && math.Abs(got-0.99) > 1e-9 || have != wanted && got != 0 {
				t.Errorf("with %d shards of %d wanted, the progress is %v", have, wanted, got)
			}
		}
	}
}

func TestProgressRisesWhileOneShardIsCopied(t *testing.T) {
	step := &api.ReshardStep{Parents: even(1, 1), Children: even(2, 2), Last: math.MaxUint64}
	table := &api.Table{Ranges: step.Parents, Steps: []*api.ReshardStep{step}, WantedShards: 2}
	expect := func(want float64, records ...uint64) {
		t.Helper()
		var shards []*api.ShardStatus
		for i, count := range records {
			shards = append(shards, &api.ShardStatus{Shard: &api.Shard{Id: api.ShardID(i + 1)}, Rows: count})
		}
		if got := ReshardProgress(table, shards); math.Abs(got-0.99*want) > 1e-9 {
			t.Errorf("with %v records the progress is %v", records, got)
		}
	}
	expect(0)
	expect(0.3, 100, 10, 20)
	expect(1, 100, 55, 50) // The parent's report is older.
	table.Ranges, step.Cutover = step.Children, 7
	expect(1, 100, 50, 50)
}
