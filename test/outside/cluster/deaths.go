package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// This file has the planned stops, and the faults in which a machine stays dead until the others have shown that they
// serve without it, or wait for it and say so, as docs/restarts.md promises.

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

// deathInAnOutage kills one node once another has been demoted, and brings that other back.
// The shards that have both must wait for the dead one.
func deathInAnOutage(nodes []*Node, away time.Duration) {
	c := nodes[0].cluster
	isPromised := c.putFirstOneOutsideTheCatalog(nodes) && c.putPartnerSecond(nodes)
	demoted, dead := nodes[:1], nodes[1:2]
	if away%(2*time.Millisecond) == 0 {
		demoted, dead = dead, demoted
	}
	powerOff(demoted)
	time.Sleep(16 * time.Second)
	// A shard that is made after the second death has no write of the dead node's, and rightly serves.
	before, err := c.status()
	if err != nil {
		c.Log.Breachf("waits", "beside one dead node: %v", err)
	}
	c.Log.Eventf("%v dies, and %v returns", dead, demoted)
	powerOff(dead)
	startAfter(demoted, away)
	// With flags the cluster has by now moved some of the replicas.
	if isPromised && c.Flags == nil {
		c.demandWait(dead[0], func(s status, sh shard) bool {
			isOld := slices.ContainsFunc(before.Shards, func(old shard) bool { return old.ID == sh.ID })
			return isOld && len(sh.Nodes) == 3 && s.isOn(sh, dead[0]) && s.isOn(sh, demoted[0])
		})
	}
	startAfter(dead, away)
}

// darkMachine cuts the power, and brings one machine back late. Every shard must wait for it.
func darkMachine(nodes []*Node, away time.Duration) {
	c := nodes[0].cluster
	isPromised := c.putFirstOneOutsideTheCatalog(nodes)
	powerOff(nodes)
	cutAt := history.Now()
	startAfter(nodes[1:], away)
	if isPromised {
		c.demandWait(nodes[0], func(status, shard) bool { return true })
		if call := c.Log.AnsweredSince(cutAt); call != nil {
			c.Log.Breachf("waits", "the call of %s at %d has succeeded without %v", call.Table, call.Sent, nodes[0])
		}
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
		ID          int
		Name, State string
	}
	Tables          []listedTable
	Shards          []shard
	Notes, Problems []string
	CatalogUp       bool `json:"catalog_up"`
}

type listedTable struct {
	Name   string
	Shards int
}

type shard struct {
	ID, Leader  int
	Kind, Table string
	Nodes       []int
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

// putPartnerSecond reports whether there may be a node that shares a shard with the first. A status that fails excuses nothing.
func (c *Cluster) putPartnerSecond(nodes []*Node) bool {
	s, err := c.status()
	for i, n := range nodes[1:] {
		if slices.ContainsFunc(s.Shards, func(sh shard) bool { return s.isOn(sh, nodes[0]) && s.isOn(sh, n) }) {
			nodes[1], nodes[i+1] = n, nodes[1]
			return true
		}
	}
	c.Log.Eventf("no node is known to share a shard with %v: %v", nodes[0], err)
	return err != nil
}

// demandWait records a breach unless status comes to offer the give-up of a dead node, with no leader for any shard
// that must wait for it, and still says the same some seconds later. Nor may a client be able to scan their tables.
func (c *Cluster) demandWait(dead *Node, mustWait func(status, shard) bool) {
	check := func() error {
		s, err := c.status()
		said := strings.Join(s.Problems, " ")
		for _, sh := range s.Shards {
			if mustWait(s, sh) && (sh.Leader != 0 || !strings.Contains(said, "give-up "+dead.Name+" ")) {
				return fmt.Errorf("%+v does not wait for %v: %s", sh, dead, said)
			}
		}
		return err
	}
	for deadline := time.Now().Add(time.Minute); check() != nil && time.Now().Before(deadline); {
		time.Sleep(500 * time.Millisecond)
	}
	time.Sleep(5 * time.Second)
	if err := check(); err != nil {
		c.Log.Breachf("waits", "%v", err)
	}
	c.demandNoScans(dead, mustWait)
}

// demandNoScans leaves out a table that is being resharded, since a scan may not need the shard that waits.
func (c *Cluster) demandNoScans(dead *Node, mustWait func(status, shard) bool) {
	s, _ := c.status()
	tables := map[string]bool{}
	for _, sh := range s.Shards {
		if sh.Kind == "base" && mustWait(s, sh) && !s.isResharded(sh.Table) {
			tables[sh.Table] = true
		}
	}
	c.Log.Eventf("%d tables must not be scanned without %v", len(tables), dead)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var scans sync.WaitGroup
	for table := range tables {
		scans.Go(func() {
			if c.Scan(ctx, table) == nil {
				c.Log.Breachf("waits", "all of %s was scanned without %v", table, dead)
			}
		})
	}
	scans.Wait()
}

// isResharded reports whether a table has shards besides those that serve its keys.
func (s status) isResharded(table string) bool {
	count := 0
	for _, sh := range s.Shards {
		if sh.Kind == "base" && sh.Table == table {
			count++
		}
	}
	return !slices.Contains(s.Tables, listedTable{table, count})
}
