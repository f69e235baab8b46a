package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Steps end in any order, and the wanted number may change on the way.
func TestStepsLeadToRangesOfEqualWidth(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	table, last := &api.Table{Ranges: []*api.Range{{Shard: 1}}}, api.ShardID(1)
	for range 300 {
		wanted, patience := 1+rng.Uint32N(1<<rng.IntN(8)), 1+rng.IntN(2000)
		for ; patience > 0; patience-- {
			for _, step := range planSteps(table, wanted, 1+rng.IntN(4)) {
				for _, child := range step.Children {
					last++
					child.Shard = last
				}
				table.Steps = append(table.Steps, step)
			}
			if len(table.Steps) == 0 {
				break
			}
			at := rng.IntN(len(table.Steps))
			table.Ranges = topology.CutOver(table.Ranges, table.Steps[at])
			table.Steps = slices.Delete(table.Steps, at, at+1)
		}
		if patience == 0 {
			continue
		}
		for i, r := range table.Ranges {
			if len(table.Ranges) != int(wanted) || r.Start != topology.Boundary(uint32(i), wanted) {
				t.Fatalf("on the way to %d shards, the steps ended at %v", wanted, table.Ranges)
			}
		}
	}
}
