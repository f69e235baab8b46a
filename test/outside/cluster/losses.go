package cluster

import (
	"context"
	"fmt"
	"syscall"
	"time"
)

// CopyDisks kills all nodes at once, copies their directories, and starts them again.
func (c *Cluster) CopyDisks() {
	c.Log.Eventf("loss: all disks are copied")
	copyDisks(c.Nodes)
}

// AdoptCopies takes the cluster back to what CopyDisks has left.
func (c *Cluster) AdoptCopies() {
	c.Log.Eventf("loss: all nodes go back to the copies")
	adopt(c.Nodes)
}

// GiveUpPair pauses two nodes, gives them up, and wakes them once the others have gone on.
func (c *Cluster) GiveUpPair(seed uint64, whenPaused func()) {
	first := int(seed / 4 % uint64(c.Size))
	pair := []*Node{c.Nodes[first], c.Nodes[(first+1)%c.Size]}
	c.Log.Eventf("loss: %v are paused", pair)
	signal(pair, syscall.SIGSTOP)
	whenPaused()
	out, err := c.Command(context.Background(), "give-up", pair[0].Name, pair[1].Name,
		"--accept-data-loss", "--timeout=30s")
	c.Log.Eventf("loss: give-up says %q, %v", out, err)
	time.Sleep(10 * time.Second)
	signal(pair, syscall.SIGCONT)
}

// RenewRetired does what status asks for a node that was given up, and then stayed away until it was drained for good.
// Such a node is no witness and takes no replicas, so the later faults would meet a smaller cluster than they assume.
func (c *Cluster) RenewRetired() error {
	s, err := c.status()
	for _, listed := range s.Nodes {
		for _, n := range c.Nodes {
			if err == nil && listed.Name == n.Name && listed.State == "draining" {
				c.Log.Eventf("%v is retired, and gets an empty disk", n)
				emptyDisk([]*Node{n}, 0)
				err = c.awaitActive(n)
			}
		}
	}
	return err
}

// awaitActive waits for an empty node to take its name. Until then the name is a drained node's, whose silence is no problem to status.
func (c *Cluster) awaitActive(n *Node) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		s, _ := c.status()
		for _, listed := range s.Nodes {
			if listed.Name == n.Name && listed.State == "active" {
				return c.Heal()
			}
		}
	}
	return fmt.Errorf("%v does not join with an empty disk", n)
}
