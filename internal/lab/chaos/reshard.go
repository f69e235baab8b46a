package chaos

import (
	"context"
	"fmt"
	"time"
)

// ReshardFailpoints are the stages of a split or a merge.
var ReshardFailpoints = []string{"child-filled", "parent-sealed", "child-serving", "index-cut-over"}

// mostResharded bounds the tables that are resharded. Hundreds of shards would be on the move for most of a run.
const mostResharded = 32

// reshardTable gives a table any number of shards, for the rest of the run. The round's other faults then strike
// its first wave. With failpoints, most often some nodes also die or stall at one of its stages.
func (n *nemesis) reshardTable() (string, func()) {
	tables := []string{n.Accounts, n.Accounts}
	if n.Shards <= mostResharded {
		tables = append(tables, n.Orders, n.Orders)
	}
	if n.trial != nil {
		tables = append(tables, n.trial.Table)
	}
	table, shards := tables[n.aim.IntN(len(tables))], 1+n.aim.Uint32N(uint32(min(max(n.Shards, 4), mostResharded)))
	did, undo := fmt.Sprintf("table %s is to have %d shards", table, shards), func() {}
	if n.cfg.Failpoints && n.aim.IntN(4) > 0 {
		var armed string
		armed, undo = n.arm(ReshardFailpoints[n.aim.IntN(len(ReshardFailpoints))]+failpointActions[n.aim.IntN(len(failpointActions))], n.some(1+n.aim.IntN(2)))
		did += ", with " + armed
	}
	n.hold += 2 * time.Second
	n.chores.Go(func() {
		// It is refused if too many nodes are away for the rest to carry it, or the table is being dropped.
		_ = n.Reshard(context.Background(), table, shards)
	})
	return did, undo
}
