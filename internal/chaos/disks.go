package chaos

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// fullDiskSlack lets a node whose disk is full still say so in its log.
const fullDiskSlack = 16 << 10

func (n *nemesis) emptyDisk() (string, func()) {
	if !n.damaged.IsZero() {
		return "", nil
	}
	i := n.node()
	n.damaged = time.Now()
	n.Kill(i)
	n.complain(os.RemoveAll(n.Cluster.Nodes()[i].Dir))
	return "killed " + name(i) + " and emptied its disk", n.reviveDamaged(i)
}

// oldDisk sets a node back to a copy of its disk: one from an earlier round if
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
	dir, old := n.Cluster.Nodes()[i].Dir, filepath.Join(n.cfg.Dir, "cluster", name(i)+".old")
	restore := func() {
		n.Kill(i)
		n.complain(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(old))))
	}
	if n.copied[i] {
		delete(n.copied, i)
		restore()
		return "killed " + name(i) + " and gave it its disk of an earlier round", n.reviveDamaged(i)
	}
	how := [...]string{"frozen", "stopped", "killed"}[n.aim.IntN(3)]
	map[string]func(int){"frozen": n.Cluster.Freeze, "stopped": n.Cluster.Terminate, "killed": n.Cluster.Kill}[how](i)
	time.Sleep(50 * time.Millisecond) // A system call that is under way outlasts the signal.
	n.complain(errors.Join(os.RemoveAll(old), os.CopyFS(old, os.DirFS(dir))))
	n.Revive(i)
	n.copied[i] = true
	n.hold += time.Second
	return fmt.Sprintf("copied the disk of %s while it was %s, to be restored at the end", name(i), how), func() {
		restore()
		n.reviveDamaged(i)()
	}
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
