package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// The other restores adopt their copies, which then pass for block-exact snapshots. Here nobody does.

// restoreUnadopted puts the backup of a node that is down in its place, as new files or over the present ones.
func (n *nemesis) restoreUnadopted(i int) {
	ways := []func(dir, backup string) error{local.RestoreAsNewFiles, local.RestoreInPlace}
	n.complain(ways[n.aim.IntN(len(ways))](n.Cluster.Nodes()[i].Dir, n.oldCopy(i)))
	delete(n.copied, i)
}

// unadoptedCopy reboots one machine from an old copy, which must catch up unaided.
func (n *nemesis) unadoptedCopy() (string, func()) {
	ctx := context.Background()
	if !n.beAlone(ctx) {
		return "", nil
	}
	i := n.node()
	did := n.copyDisk(i)
	n.pause(ctx, 500, 2000)
	n.Cluster.PowerOff(i)
	n.restoreUnadopted(i)
	n.Revive(i)
	// If another machine rebooted before the copy has caught up, they would rightly wait for an operator.
	n.damaged = time.Now()
	n.beAlone(ctx)
	n.complain(workload.Await(ctx, func(context.Context) error {
		if datadir.IsCopy(n.Cluster.Nodes()[i].Dir) {
			return fmt.Errorf("the copy on %s has not caught up", name(i))
		}
		return nil
	}))
	return did + ", and rebooted it from that copy without adopting it", func() {}
}

// mistakenCopies starts every node on an old copy, and gives each its own disk back later. No running node has the
// writes in between, and the checker excuses none of them, so the copies must answer nothing.
func (n *nemesis) mistakenCopies() (string, func()) {
	ctx := context.Background()
	if !n.beAlone(ctx) {
		return "", nil
	}
	all := n.All()
	for _, i := range all {
		n.Say("  %s", n.copyDisk(i))
	}
	n.pause(ctx, 500, 2000)
	each(all, n.Cluster.Terminate) // That renews the fingerprints, so no backup is within their window.
	each(all, n.Cluster.PowerOff)
	endDowntime := n.BeginDowntime()
	dirOf := func(i int) string { return n.Cluster.Nodes()[i].Dir }
	for _, i := range all {
		n.complain(replaceDir(dirOf(i)+".own", dirOf(i)))
		n.restoreUnadopted(i)
	}
	n.Revive(all...)
	n.pause(ctx, 4000, 6000) // That outlasts the time for which a restored catalog listens.
	each(all, n.Cluster.PowerOff)
	for _, i := range all {
		n.complain(errors.Join(os.RemoveAll(dirOf(i)), os.Rename(dirOf(i)+".own", dirOf(i))))
	}
	n.damaged, n.doubts.rebooted = time.Now(), append(n.doubts.rebooted, all...)
	endDowntime()
	n.Revive(all...)
	return fmt.Sprintf("ran %s on old copies that nobody adopted, and then on their own disks", names(all...)), func() {}
}
