package chaos

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// fullDiskSlack lets a node whose disk is full still say so in its log.
const fullDiskSlack = 16 << 10

func (n *nemesis) emptyDisk() (string, func()) {
	if !n.damaged.IsZero() {
		return "", nil
	}
	i := n.node()
	if n.cfg.Founders == 1 && n.aim.IntN(2) == 0 {
		i = 0 // Its command line names no other node.
	}
	n.damaged = time.Now()
	n.Kill(i)
	n.complain(os.RemoveAll(n.Cluster.Nodes()[i].Dir))
	n.doubts.lost, n.doubts.emptied = []string{name(i)}, true
	return "killed " + name(i) + " and emptied its disk", n.reviveDamaged(i)
}

// oldDisk rolls a node back to a copy of its disk: one from an earlier round if
// there is one, and otherwise one that is taken now and restored when this round ends.
func (n *nemesis) oldDisk() (string, func()) {
	if !n.damaged.IsZero() {
		return "", nil
	}
	i := n.node()
	if copied := slices.Sorted(maps.Keys(n.copied)); len(copied) > 0 && n.aim.IntN(3) == 0 {
		i = copied[n.aim.IntN(len(copied))]
	}
	n.damaged = time.Now()
	if n.copied[i] {
		delete(n.copied, i)
		n.restoreDisk(i)
		return "killed " + name(i) + " and gave it its disk of an earlier round", n.reviveDamaged(i)
	}
	n.hold += time.Second
	return n.copyDisk(i) + ", to be restored at the end", func() {
		n.restoreDisk(i)
		n.reviveDamaged(i)()
	}
}

// forgetfulMajority leaves a shard with two replicas that both lack its last
// writes: one was down for them, and the other has an old disk.
func (n *nemesis) forgetfulMajority() (string, func()) {
	shard, nodes := n.shard(api.Shard_BASE)
	if !n.damaged.IsZero() || len(nodes) != 3 {
		return "", nil
	}
	n.damaged = time.Now()
	n.aim.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	old, knows, missed := nodes[0], nodes[1], nodes[2]
	copied := n.copyDisk(old)
	time.Sleep(time.Second) // For it to rejoin.
	n.Kill(missed)
	time.Sleep(2 * time.Second)
	n.Kill(old, knows)
	n.restoreDisk(old)
	n.Revive(old, missed)
	n.hold += time.Second
	return fmt.Sprintf("%s, and restored it after 2 s without %s; killed %s, which alone has all of shard %d", copied, name(missed), name(knows), shard),
		n.reviveDamaged(knows)
}

func (n *nemesis) oldCopy(i int) string { return n.Cluster.Nodes()[i].Dir + ".old" }

func (n *nemesis) copyDisk(i int) (did string) {
	how := [...]string{"frozen", "stopped", "killed"}[n.aim.IntN(3)]
	map[string]func(int){"frozen": n.Cluster.Freeze, "stopped": n.Cluster.Terminate, "killed": n.Cluster.Kill}[how](i)
	time.Sleep(50 * time.Millisecond) // A system call that is under way outlasts the signal.
	n.complain(replaceDir(n.oldCopy(i), n.Cluster.Nodes()[i].Dir))
	n.Revive(i)
	n.copied[i] = true
	return fmt.Sprintf("copied the disk of %s while it was %s", name(i), how)
}

// restoreDisk leaves the machine's marker, which shows that the log once went further.
func (n *nemesis) restoreDisk(i int) {
	n.doubts.lost = []string{name(i)}
	n.Kill(i)
	n.complain(replaceDir(n.Cluster.Nodes()[i].Dir, n.oldCopy(i)))
}

// replaceDir adopts the copy, so that it passes for a block-exact snapshot.
func replaceDir(dir, with string) error {
	if err := local.RestoreAsNewFiles(dir, with); err != nil || !datadir.Joined(dir) {
		return err
	}
	_, err := datadir.Adopt(dir)
	return err
}

func (n *nemesis) reviveDamaged(i int) func() {
	return func() {
		n.Revive(i)
		n.damaged = time.Now()
	}
}

// fullDisk fails a node's writes beyond a small offset in any file, some of them halfway.
func (n *nemesis) fullDisk() (string, func()) {
	i := n.node()
	node := n.Cluster.Nodes()[i]
	log, err := os.Stat(node.Log)
	if err != nil || !n.Cluster.Running(i) {
		return "", nil
	}
	n.excuse(i, true)
	if limitFiles(node.PID, uint64(log.Size())+fullDiskSlack) != nil {
		return "", nil
	}
	return "the disk of " + name(i) + " is full", func() {
		n.Kill(i)
		n.Revive(i)
	}
}
