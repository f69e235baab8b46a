package topology

import (
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/api"
)

// Each replica of a base shard keeps its table's definition, which lists all the table's shards. So a node's memory,
// and its collector's work, would grow with the square of their number. Its replicas therefore share those lists.

// Lists of at least minSharedRanges are shared, and the latest maxSharedLists are remembered for that.
const minSharedRanges, maxSharedLists = 32, 32

var shared struct {
	sync.Mutex
	lists [][]*api.Range
}

// ShareRanges has a table use the lists of ranges of others that have equal ones. Nobody may change them afterwards.
func ShareRanges(t *api.Table) {
	t.Ranges = sharedList(t.Ranges)
	for _, x := range t.Indexes {
		x.Ranges = sharedList(x.Ranges)
	}
}

func sharedList(ranges []*api.Range) []*api.Range {
	if len(ranges) < minSharedRanges {
		return ranges
	}
	shared.Lock()
	defer shared.Unlock()
	for _, list := range shared.lists {
		if slices.EqualFunc(list, ranges, (*api.Range).EqualVT) {
			return list
		}
	}
	ranges = slices.Clip(ranges)
	shared.lists = slices.Insert(shared.lists[:min(len(shared.lists), maxSharedLists-1)], 0, ranges)
	return ranges
}
