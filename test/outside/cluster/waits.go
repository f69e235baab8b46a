package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// backupFromBeforeAReImaging restores a store that the cluster has replaced, just as a partner reboots. That loses the
// node's present store. The rebooted disk could be a snapshot, so the shards of both must wait for an operator.
func backupFromBeforeAReImaging(nodes []*Node, away time.Duration) {
	c, restored := nodes[0].cluster, nodes[0]
	copyDisks(nodes[:1])
	if c.Heal() != nil {
		return // Shake reports that.
	}
	emptyDisk(nodes[:1], away)
	time.Sleep(5 * time.Second) // Until then the status may not show that the disk is gone.
	if c.Heal() != nil {
		return
	}
	before, err := c.status()
	must(err)
	shares := func(sh shard, n *Node) bool { return before.isOn(sh, restored) && before.isOn(sh, n) }
	rebooted := nodes[1+slices.IndexFunc(nodes[1:], func(n *Node) bool {
		return slices.ContainsFunc(before.Shards, func(sh shard) bool { return shares(sh, n) })
	})]

	c.Log.Eventf("%v is restored, and %v reboots", restored, rebooted)
	powerOff([]*Node{restored, rebooted})
	adopt(nodes[:1])
	rebooted.start()
	time.Sleep(25 * time.Second) // That outlasts a demotion, and the watch before a new disk replaces an old one.
	if err := c.checkWait(restored, rebooted); err != nil {
		c.Log.Breachf("waits", "%v", err)
	}
	_, err = c.Command(context.Background(), "give-up", restored.Name, "--accept-data-loss", "--timeout", "60s")
	if err != nil {
		c.Log.Breachf("waits", "%v", err)
	}
}

// checkWait fails unless the shards of two nodes have no leaders, and status offers to give up the one that is lost.
func (c *Cluster) checkWait(lost, rebooted *Node) error {
	s, err := c.status()
	for _, sh := range s.Shards {
		if sh.Leader != 0 && s.isOn(sh, lost) && s.isOn(sh, rebooted) && len(sh.Nodes) == 3 {
			err = fmt.Errorf("%+v has gone on without the store of %v", sh, lost)
		}
	}
	if said := strings.Join(s.Problems, " "); !strings.Contains(said, "give-up "+lost.Name+" --") {
		err = errors.Join(err, fmt.Errorf("status does not offer to give up %v alone: %s", lost, said))
	}
	return err
}
