package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// WatchReshards records the times in which a table's shards may have been split or merged, until the context ends.
func (c *Cluster) WatchReshards(ctx context.Context, table string) {
	const slack = 2 * history.Second // A node's copy of the catalog may be so old.
	last, lastAsked := "", history.Now()
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		asked := history.Now()
		s, err := c.status()
		if err != nil || !s.CatalogUp {
			continue
		}
		shards, count := "", 0
		for _, sh := range s.Shards {
			if sh.Table == table && sh.Kind == "base" {
				shards, count = shards+fmt.Sprint(" ", sh.ID), count+1
			}
		}
		isChanging := false // Parents and children are then both listed.
		for _, t := range s.Tables {
			isChanging = isChanging || t.Name == table && t.Shards != count
		}
		if isChanging || shards != last {
			c.Log.Add(history.Call{Sent: lastAsked - slack, Done: history.Now() + slack, Table: table, Resharded: true})
		}
		last, lastAsked = shards, asked
	}
	c.Log.Add(history.Call{Sent: lastAsked - slack, Done: history.Now() + slack, Table: table, Resharded: true})
}
