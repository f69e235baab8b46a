package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
)

// reshardIndex gives an index up to twice the shards that it began with, for the rest of the run. The round's other
// faults then strike its shadow while that is being built or, half the time, as it is about to take the name.
func (n *nemesis) reshardIndex() (string, func()) {
	indexes := n.FirstIndexes()
	index := indexes[n.aim.IntN(len(indexes))]
	change := &api.Reshard{Table: index.Name.Table, Index: index.Name.Index, Shards: 1 + n.aim.Uint32N(2*index.Definition.Shards)}
	n.chores.Go(func() {
		// It is refused if too many nodes are away for the rest to carry it.
		_ = n.Alter(context.Background(), &api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: change}})
	})
	if n.aim.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		for workload.Sleep(ctx, 50*time.Millisecond) {
			if status, _ := n.Admin().IndexStatus(ctx, index.Name); status.GetReshardProgress() > 0.9 {
				break
			}
		}
	}
	return fmt.Sprintf("index %s is to have %d shards", change.Index, change.Shards), func() {}
}
