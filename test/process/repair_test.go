package process

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// awaitShares waits until exactly these nodes hold the shards, evenly and at rest.
func awaitShares(t *testing.T, c *client.Client, names ...string) {
	t.Helper()
	start := time.Now()
	must(t, localtest.Await(waitTimeout, 20*time.Millisecond, func() error {
		now := status(t, c)
		for _, s := range now.Shards {
			if len(s.Shard.Members) != 3 || s.HealthyReplicas != 3 {
				return fmt.Errorf("a shard is not whole: %v", s)
			}
		}
		share := 3 * len(now.Shards) / len(names)
		if slices.ContainsFunc(now.Nodes, func(n *api.NodeStatus) bool {
			if slices.Contains(names, n.Node.Name) {
				return !n.Up || int(n.Replicas) < share-1 || int(n.Replicas) > share+2
			}
			return n.Replicas > 0
		}) {
			return fmt.Errorf("the shares are not even: %v", now.Nodes)
		}
		return localtest.LeadersHome(now)
	}))
	t.Logf("%v hold the shards after %v", names, time.Since(start).Round(time.Millisecond))
}

// Every machine of the cluster is changed for another, each in a different way.
func TestTheClusterOutlivesAllItsDisks(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Args: func(int) []string { return []string{"--away-after", "6s"} }})
	c := connect(t, cluster)
	fill(t, c, "rows", 10)

	written := 10
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	var writer errgroup.Group
	writer.Go(func() error {
		for ; writing.Err() == nil; written++ {
			if _, err := c.Table("rows").Put(t.Context(), row{ID: written}); err != nil {
				return err
			}
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	add := func() {
		_, err := cluster.Add()
		must(t, err)
	}

	add()
	awaitShares(t, c, "n1", "n2", "n3", "n4")

	_, err := c.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: "n1"}})
	must(t, err)
	awaitShares(t, c, "n2", "n3", "n4")
	cluster.Terminate(0)

	wipe(t, cluster, 1)
	restart(t, cluster, 1)
	awaitShares(t, c, "n2", "n3", "n4")

	add()
	cluster.Kill(2)
	awaitShares(t, c, "n2", "n4", "n5")

	stop()
	must(t, writer.Wait())
	check(t, c, "rows", written)
}
