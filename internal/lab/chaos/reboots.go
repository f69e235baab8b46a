package chaos

import (
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A killed process finds its marker again, and goes on as plain Raft would. These faults leave it none.

// reboot takes the power from one machine, from a majority or from all.
func (n *nemesis) reboot() (string, func()) {
	nodes := n.some([...]int{1, n.Size()/2 + 1, n.Size()}[n.aim.IntN(3)])
	each(nodes, n.Cluster.PowerOff)
	n.doubts.rebooted = append(n.doubts.rebooted, nodes...)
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

// dieDuringOutage has one of a shard's machines off until it is demoted, and then takes the power from a second for the
// rest of the round. The first returns, and the shard must wait for the second.
func (n *nemesis) dieDuringOutage() (string, func()) {
	shard, nodes := n.shard(api.Shard_BASE, api.Shard_INDEX)
	if !n.damaged.IsZero() || len(nodes) != 3 {
		return "", nil
	}
	n.damaged = time.Now() // No disk may be lost meanwhile.
	n.aim.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	returner, dead, survivor := nodes[0], nodes[1], nodes[2]
	n.Arm("wait-before-demotion skip", dead, survivor) // Or the catalog would move the replicas away just as soon.
	n.Cluster.PowerOff(returner)
	time.Sleep(3 * time.Second)
	n.Disarm(dead, survivor)
	n.Cluster.PowerOff(dead)
	time.Sleep(time.Duration(n.aim.IntN(1500)) * time.Millisecond)
	n.Revive(returner)
	n.doubts.rebooted, n.doubts.demoted = append(n.doubts.rebooted, returner, dead), true
	n.hold += 3 * time.Second
	did := fmt.Sprintf("had %s off until shard %d demoted it, and brought it back once %s had lost power",
		name(returner), shard, name(dead))
	return did, n.reviveDamaged(dead)
}
