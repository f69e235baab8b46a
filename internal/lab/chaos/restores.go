package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
)

// LongRestores names the restores that begin alone, and take ten seconds or more.
var LongRestores = []string{"restored-majority", "lost-majority", "unadopted-copy", "mistaken-copies"}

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

// lostMajority takes the disks of most of a shard's machines at once: each is restored, damaged or emptied. Other faults come between
// the backups and the loss, and are in force as the machines return. As in restoredMajority, some other machine has every write.
func (n *nemesis) lostMajority() (string, func()) {
	ctx := context.Background()
	if !n.beAlone(ctx) {
		return "", nil
	}
	shard, nodes := n.shard(api.Shard_CATALOG, api.Shard_BASE, api.Shard_INDEX)
	n.aim.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:len(nodes)/2+1]
	n.damaged, n.doubts = time.Now(), doubts{} // That keeps the other faults off the disks, and off the backups.
	for _, i := range nodes {
		n.Say("  %s", n.copyDisk(i))
		time.Sleep(time.Duration(n.aim.IntN(1500)) * time.Millisecond)
	}
	n.began = time.Now()
	n.beginOthers(1 + n.aim.IntN(3))
	time.Sleep(n.hold)
	if !n.beAlone(ctx) {
		return "", nil
	}
	if len(nodes) > 2 && !n.fiveEverywhere(ctx) {
		nodes = nodes[:2]
	}

	n.began, n.hold = time.Now(), time.Second+time.Duration(n.aim.IntN(4000))*time.Millisecond
	n.damaged, n.doubts = time.Now(), doubts{rebooted: slices.Clone(nodes)}
	first, last := nodes[:len(nodes)-1], nodes[len(nodes)-1]
	each(first, n.Cluster.PowerOff)
	if !n.catchUpWithout(ctx, first...) {
		n.Revive(first...)
		return "rebooted " + names(first...) + ", and lost nothing, since the others did not catch up meanwhile", func() {}
	}
	n.Cluster.PowerOff(last)
	for _, i := range nodes {
		n.Say("  %s", n.loseDisk(i))
	}
	n.beginOthers(n.aim.IntN(3))
	n.Revive(nodes...)
	return fmt.Sprintf("started %s again, which were chosen from shard %d", names(nodes...), shard), func() { n.damaged = time.Now() }
}

// beginOthers draws from those of the run's faults that need not be alone.
func (n *nemesis) beginOthers(count int) {
	others := slices.DeleteFunc(slices.Clone(n.faults), func(f fault) bool {
		return slices.Contains(LongRestores, f.name) || f.name == "broken-links"
	})
	for _, i := range n.aim.Perm(len(others)) {
		if count > 0 && n.begin(others[i]) {
			count--
		}
	}
}

// loseDisk harms the disk of a node that is down, and has a backup.
func (n *nemesis) loseDisk(i int) (did string) {
	dir := n.Cluster.Nodes()[i].Dir
	switch n.aim.IntN(5) {
	case 0:
		n.doubts.lost, n.doubts.emptied = append(n.doubts.lost, name(i)), true
		n.complain(os.RemoveAll(dir))
		return "emptied the disk of " + name(i)
	case 1:
		n.doubts.lost = append(n.doubts.lost, name(i))
		return "damaged the disk of " + name(i) + ": " + n.harmSome(i, false)
	}
	n.complain(replaceDir(dir, n.oldCopy(i)))
	return "restored " + name(i)
}

// fiveEverywhere gives the catalog and every table five replicas, and reports whether they all have them.
func (n *nemesis) fiveEverywhere(ctx context.Context) bool {
	whole, err := n.Admin().Catalog(ctx)
	for _, table := range append(whole.GetTables(), &api.Table{}) {
		err = errors.Join(err, n.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: table.Name, Replicas: api.MaxReplicas}}}))
	}
	return err == nil && workload.Await(ctx, n.whole) == nil && !slices.ContainsFunc(n.status.Shards, func(s *api.ShardStatus) bool {
		return len(s.Shard.Members) != api.MaxReplicas || len(s.Shard.Joining) > 0
	})
}

// catchUpWithout reports whether every voter that is not on a dead node has come to have what those had acknowledged.
func (n *nemesis) catchUpWithout(ctx context.Context, dead ...int) bool {
	const streak = 3 // A voter that is a few entries behind still counts as healthy.
	ctx, cancel := context.WithTimeout(ctx, awayAfter)
	defer cancel()
	for level := 0; workload.Sleep(ctx, 500*time.Millisecond); {
		status, err := n.Admin().Status(ctx, &api.StatusRequest{})
		if level++; err != nil || !levelWithout(status, strings.Fields(names(dead...))) {
			level = 0
		}
		if level == streak {
			return true
		}
	}
	return false
}

func levelWithout(status *api.StatusReply, dead []string) bool {
	for _, s := range status.Shards {
		others := 0
		for _, m := range s.Shard.Members {
			gone := slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Node.Id == m.Node && slices.Contains(dead, n.Node.Name) })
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
