package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
)

// restoredMajority reboots two of a shard's three machines from backups of different ages. The checker excuses no lost write,
// so every write must be on some third machine. Hence it begins alone, and the two go down one after the other.
func (n *nemesis) restoredMajority() (string, func()) {
	ctx := context.Background()
	if !n.beAlone(ctx) {
		return "", nil
	}
	shard, nodes := n.shard(api.Shard_CATALOG, api.Shard_BASE, api.Shard_INDEX)
	if len(nodes) != 3 {
		return "", nil
	}
	n.aim.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	pair, knows := nodes[:2], nodes[2]
	for _, i := range pair {
		n.Say("  %s", n.copyDisk(i))
		time.Sleep(time.Duration(n.aim.IntN(1500)) * time.Millisecond)
	}
	undrain := func() {}
	if n.aim.IntN(2) == 0 {
		if did, undo := n.drain(); did != "" { // The backups then miss changes of the catalog, and of groups.
			n.Say("  %s", did)
			undrain = undo
			time.Sleep(time.Duration(n.aim.IntN(4000)) * time.Millisecond)
		}
	}

	n.Cluster.PowerOff(pair[0])
	n.doubts.rebooted = append(n.doubts.rebooted, pair...)
	n.damaged = time.Now()
	did := "rebooted " + name(pair[0]) + ", and restored nothing, since the others did not catch up without it"
	if n.catchUpWithout(ctx, pair[0]) {
		did = fmt.Sprintf("restored %s, a majority of shard %d", names(pair...), shard)
		n.Cluster.PowerOff(pair[1])
		for _, i := range pair {
			n.complain(replaceDir(n.Cluster.Nodes()[i].Dir, n.oldCopy(i)))
		}
		if n.aim.IntN(2) == 0 {
			n.Kill(knows)
			n.hold += 3 * time.Second // It outlasts the time for which a restored catalog listens.
			did += "; killed " + name(knows) + ", which alone has all of it"
		}
	}
	n.Revive(pair...)
	return did, func() {
		undrain()
		n.reviveDamaged(knows)()
	}
}

// catchUpWithout reports whether every voter that is not on a dead node has come to have what that one had acknowledged.
func (n *nemesis) catchUpWithout(ctx context.Context, dead int) bool {
	const streak = 3 // A voter that is a few entries behind still counts as healthy.
	ctx, cancel := context.WithTimeout(ctx, awayAfter)
	defer cancel()
	for level := 0; workload.Sleep(ctx, 500*time.Millisecond); {
		status, err := n.Admin().Status(ctx, &api.StatusRequest{})
		if level++; err != nil || !levelWithout(status, name(dead)) {
			level = 0
		}
		if level == streak {
			return true
		}
	}
	return false
}

func levelWithout(status *api.StatusReply, dead string) bool {
	for _, s := range status.Shards {
		others := 0
		for _, m := range s.Shard.Members {
			gone := slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Node.Id == m.Node && n.Node.Name == dead })
			if !gone && !slices.Contains(s.Shard.Joining, m.Replica) {
				others++
			}
		}
		if int(s.HealthyReplicas) < max(others, 2) {
			return false
		}
	}
	return status.CatalogUp
}
