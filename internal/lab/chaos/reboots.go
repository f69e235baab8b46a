package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A killed process finds its marker again, and goes on as plain Raft would. These faults leave it none.

// reboot takes the power from one machine, from a majority or from all.
func (n *nemesis) reboot() (string, func()) {
	nodes := n.some([...]int{1, n.Size()/2 + 1, n.Size()}[n.aim.IntN(3)])
	each(nodes, n.Cluster.PowerOff)
	n.rebooted = true
	return "rebooted " + names(nodes...), func() { n.Revive(nodes...) }
}

// cloneAndWake starts a copy of a hung node's disk. The copy commits with one other replica of a shard,
// and then the original wakes to find only the third.
func (n *nemesis) cloneAndWake() (string, func()) {
	shard, nodes := n.shard(api.Shard_BASE)
	if !n.damaged.IsZero() || len(nodes) != 3 || !n.Cluster.Running(nodes[0]) {
		return "", nil
	}
	n.damaged = time.Now()
	hung, knows, missed := nodes[0], nodes[1], nodes[2]
	twin, err := n.Cluster.Clone(hung)
	if err != nil {
		n.complain(err)
		return "", nil
	}
	time.Sleep(2 * time.Second) // For the twin to rejoin.
	n.Cluster.Freeze(missed)
	time.Sleep(2 * time.Second)
	twin.Freeze()
	n.Cluster.Freeze(knows)
	n.Cluster.Thaw(hung)
	n.Cluster.Thaw(missed)
	n.hold += time.Second
	did := fmt.Sprintf("started a copy of %s while it hung; woke it with %s, which missed what the copy and %s did in shard %d", name(hung), name(missed), name(knows), shard)
	return did, func() {
		twin.Thaw()
		n.Cluster.Thaw(knows)
		time.Sleep(time.Duration(n.aim.IntN(2000)) * time.Millisecond)
		n.complain(twin.Remove())
		n.damaged = time.Now()
	}
}

// giveUpOnEmptied plays the operator, once every node runs again. A replica that has rebooted cannot do without the
// answer of a disk that was emptied meanwhile, and only an operator can know that no other disk is old.
func (n *nemesis) giveUpOnEmptied() {
	if n.emptied == "" || !n.rebooted {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for since := time.Now(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if n.whole(ctx) == nil && time.Since(since) > 5*time.Second {
			return
		}
		status, _ := n.Admin().Status(ctx, &api.StatusRequest{})
		if slices.ContainsFunc(status.GetProblems(), func(p string) bool { return strings.Contains(p, "waiting for node "+n.emptied+".") }) {
			reply, _ := n.Admin().GiveUp(ctx, &api.GiveUpRequest{Nodes: []string{n.emptied}})
			if reply.GetRecorded() {
				n.Say("  gave up the emptied disk of %s", n.emptied)
				return
			}
		}
	}
}
