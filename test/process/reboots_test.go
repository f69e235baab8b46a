package process

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

var fleetSize = flag.Int("fleet", 6, "how many nodes the rolling reboot has; try 300 on a large machine")

// One machine in a hundred stays dead. All others reboot under load, a few of one zone at a time. The operator stops
// each when its /readyz/stop allows, and waits for its /readyz after the start.
func TestARollingRebootBesideDeadMachinesFailsNoCall(t *testing.T) {
	t.Parallel()
	size := *fleetSize
	args := func(int) []string { return []string{"--away-after", "5s", "--shed-after", "200ms"} }
	cluster := localtest.Start(t, local.Config{Nodes: size, Zones: 3, Args: args})
	c, nodes := connect(t, cluster), cluster.Nodes()
	accounts := c.Table("accounts")
	byEmail := accounts.Index("by_email")
	must(t, accounts.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: size}))
	must(t, byEmail.Create(t.Context(), client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: size / 3}))
	must(t, byEmail.AwaitReady(t.Context(), nil))
	dead := withNoShardInCommon(awaitHealth(t, c, size), max(size/100, 1))

	var next atomic.Int64
	load, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for range 4 {
		callers.Go(func() {
			for ; load.Err() == nil; time.Sleep(50 * time.Millisecond) {
				id := int(next.Add(1) - 1)
				if err := signUp(t.Context(), c, row{ID: id, Email: fmt.Sprintf("%d@example.com", id)}); err != nil {
					t.Errorf("account %d: %v", id, err)
				}
			}
		})
	}

	var zones [3][]int
	for i, n := range nodes {
		if slices.Contains(dead, n.Name) {
			cluster.PowerOff(i)
		} else {
			zones[i%3] = append(zones[i%3], i)
		}
	}
	for _, zone := range zones {
		for batch := range slices.Chunk(zone, max(size/15, 1)) {
			rebootTogether(t, cluster, batch)
		}
	}
	stop()
	callers.Wait()
	check(t, c, "accounts", int(next.Load()))
}

func rebootTogether(t *testing.T, cluster *local.Cluster, batch []int) {
	t.Helper()
	nodes := cluster.Nodes()
	for _, i := range batch {
		awaitProbe(t, nodes[i], "/readyz/stop", http.StatusOK)
	}
	var stops sync.WaitGroup
	for _, i := range batch {
		stops.Go(func() {
			cluster.Terminate(i)
			cluster.PowerOff(i)
		})
	}
	stops.Wait()
	for _, i := range batch {
		must(t, cluster.Restart(i))
	}
	for _, i := range batch {
		awaitProbe(t, nodes[i], "/readyz", http.StatusOK)
	}
}

// withNoShardInCommon names so many nodes. Two that shared a shard would stop it, with or without a reboot.
func withNoShardInCommon(status *api.StatusReply, count int) (names []string) {
	partners := map[api.NodeID]bool{}
	for _, n := range slices.Backward(status.Nodes) {
		if partners[n.Node.Id] || len(names) == count {
			continue
		}
		names = append(names, n.Node.Name)
		for _, s := range status.Shards {
			if slices.ContainsFunc(s.Shard.Members, func(m *api.Member) bool { return m.Node == n.Node.Id }) {
				for _, m := range s.Shard.Members {
					partners[m.Node] = true
				}
			}
		}
	}
	return names
}
