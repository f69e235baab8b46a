package topology

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestOnlyEqualRangesAreShared(t *testing.T) {
	first := &api.Table{}
	for i := range uint32(minSharedRanges) {
		first.Ranges = append(first.Ranges, &api.Range{Shard: api.ShardID(i + 2), Start: Boundary(i, minSharedRanges)})
	}
	same, other := first.CloneVT(), first.CloneVT()
	other.Ranges[minSharedRanges-1].Shard++
	for _, table := range []*api.Table{first, other, same} {
		ShareRanges(table)
	}
	if same.Ranges[0] != first.Ranges[0] || other.EqualVT(first) {
		t.Error("equal ranges are not shared, or different ones are")
	}
}
