package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// This file has the planned stops, and the faults in which a machine stays dead until the others have shown that they
// serve without it, as docs/restarts.md promises.

func plannedReboot(nodes []*Node, away time.Duration) {
	stop(nodes, syscall.SIGTERM)
	reboot(nodes, away)
}

// oldDiskOfAPlannedStop starts a second disk from one planned stop, after the first has gone on from it.
func oldDiskOfAPlannedStop(nodes []*Node, away time.Duration) {
	stop(nodes, syscall.SIGTERM)
	each(nodes, (*Node).copyDisk)
	reboot(nodes, 0)
	time.Sleep(8 * time.Second)
	powerOff(nodes)
	each(nodes, (*Node).swapDisks)
	startAfter(nodes, away)
}

func deathInAPlannedReboot(nodes []*Node, away time.Duration) {
	c, rebooted, dead := nodes[0].cluster, nodes[:1], nodes[1:]
	stop(rebooted, syscall.SIGTERM)
	powerOff(nodes)
	startAfter(rebooted, away)
	if c.Size >= 4 {
		c.demandService(dead[0], c.Probe)
	}
	startAfter(dead, away)
}

// deathInAnOutage kills one node once another has been demoted, and brings that other back. It needs a tie-break.
func deathInAnOutage(nodes []*Node, away time.Duration) {
	c := nodes[0].cluster
	isPromised := c.putFirstOneOutsideTheCatalog(nodes)
	demoted, dead := nodes[:1], nodes[1:2]
	if away%(2*time.Millisecond) == 0 {
		demoted, dead = dead, demoted
	}
	powerOff(demoted)
	time.Sleep(16 * time.Second)
	c.Log.Eventf("%v dies, and %v returns", dead, demoted)
	powerOff(dead)
	startAfter(demoted, away)
	// With flags the cluster is by now moving the replicas, and a group that is changing gets no tie-break.
	if isPromised && c.Flags == nil {
		c.demandService(dead[0], c.Probe)
	}
	startAfter(dead, away)
}

// darkMachine cuts the power, and brings one machine back late.
func darkMachine(nodes []*Node, away time.Duration) {
	c := nodes[0].cluster
	isPromised := c.putFirstOneOutsideTheCatalog(nodes) && c.Size >= 10
	powerOff(nodes)
	startAfter(nodes[1:], away)
	if isPromised {
		c.demandService(nodes[0], func(ctx context.Context) error { return c.awaitLeadersWithout(ctx, nodes[0]) })
	}
	startAfter(nodes[:1], 5*time.Second+away)
}

func (c *Cluster) demandService(dead *Node, probe func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	sent, served := history.Now(), history.OK
	if err := probe(ctx); err != nil {
		_, problems := c.Command(context.Background(), "status", "--check")
		served = fmt.Sprintf("without %s: %v; %v", dead, err, problems)
	}
	c.Log.Eventf("served: %s", served)
	c.Log.Add(history.Call{Sent: sent, Served: served})
}

// status is what the command of that name prints.
type status struct {
	Nodes []struct {
		ID   int
		Name string
	}
	Shards          []shard
	Notes, Problems []string
}

type shard struct {
	ID, Leader int
	Kind       string
	Nodes      []int
}

func (c *Cluster) status() (s status, _ error) {
	out, err := c.Command(context.Background(), "status", "--shards", "--json")
	if err == nil {
		err = json.Unmarshal(out, &s)
	}
	if err == nil && len(s.Shards) == 0 {
		err = fmt.Errorf("status lists no shards: %s", out)
	}
	return s, err
}

func (s status) isOn(sh shard, n *Node) bool {
	for _, listed := range s.Nodes {
		if listed.Name == n.Name && slices.Contains(sh.Nodes, listed.ID) {
			return true
		}
	}
	return false
}

// putFirstOneOutsideTheCatalog reports whether there is such a node.
func (c *Cluster) putFirstOneOutsideTheCatalog(nodes []*Node) bool {
	s, err := c.status()
	for _, sh := range s.Shards {
		if i := slices.IndexFunc(nodes, func(n *Node) bool { return !s.isOn(sh, n) }); sh.Kind == "catalog" && i >= 0 {
			nodes[0], nodes[i] = nodes[i], nodes[0]
			return true
		}
	}
	c.Log.Eventf("no node is known to be outside the catalog: %v", err)
	return false
}

// awaitLeadersWithout waits until every shard that has no replica on the dark node has a leader.
func (c *Cluster) awaitLeadersWithout(ctx context.Context, dark *Node) error {
	for ; ; time.Sleep(500 * time.Millisecond) {
		s, err := c.status()
		for _, sh := range s.Shards {
			if sh.Leader == 0 && !s.isOn(sh, dark) {
				err = fmt.Errorf("%+v has no leader", sh)
			}
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}
