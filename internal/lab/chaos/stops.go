package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// plannedReboot stops a node in good order, and has it lose its marker. One of its partners dies meanwhile.
func (n *nemesis) plannedReboot() (string, func()) {
	_, nodes := n.shard(api.Shard_BASE, api.Shard_INDEX, api.Shard_CATALOG)
	patched, dead := nodes[0], nodes[len(nodes)-1]
	n.Cluster.Terminate(patched)
	n.Cluster.PowerOff(patched)
	n.Kill(dead)
	n.Revive(patched)
	n.doubts.rebooted = append(n.doubts.rebooted, patched) // Its witnesses may be out of reach.
	return fmt.Sprintf("rebooted %s in good order, and killed %s meanwhile", name(patched), name(dead)), func() { n.Revive(dead) }
}

// redeemTwice takes a snapshot of a node during a planned stop. The node then commits with one other replica of a
// shard. Then the snapshot starts, with the same ticket, and finds only the third.
func (n *nemesis) redeemTwice() (string, func()) {
	shard, nodes := n.shard(api.Shard_BASE)
	if !n.damaged.IsZero() || len(nodes) != 3 || !n.Cluster.Running(nodes[0]) {
		return "", nil
	}
	n.damaged = time.Now()
	i, knows, missed := nodes[0], nodes[1], nodes[2]
	n.Cluster.Terminate(i)
	n.complain(replaceDir(n.oldCopy(i), n.Cluster.Nodes()[i].Dir))
	delete(n.copied, i)
	n.Cluster.Freeze(missed)
	n.Revive(i)
	time.Sleep(3 * time.Second)
	n.Cluster.Freeze(knows)
	n.Cluster.PowerOff(i)
	n.restoreDisk(i)
	n.Cluster.Thaw(missed)
	n.reviveDamaged(i)()
	n.hold += time.Second
	const did = "started %s twice from one planned stop; the second time with %s, which missed what it and %s did in shard %d"
	return fmt.Sprintf(did, name(i), name(missed), name(knows), shard), func() { n.Cluster.Thaw(knows) }
}

// darkMachine cuts all power, and leaves one machine off for a while.
func (n *nemesis) darkMachine() (string, func()) {
	if !n.beAlone(context.Background()) {
		return "", nil
	}
	all, dark := n.All(), n.node()
	each(all, n.Cluster.PowerOff)
	n.doubts.rebooted = append(n.doubts.rebooted, all...)
	n.Revive(slices.DeleteFunc(all, func(i int) bool { return i == dark })...)
	n.hold += 5 * time.Second
	return "cut all power, and left " + name(dark) + " dark", func() { n.Revive(dark) }
}
