package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// A fault takes some nodes away for a while, and brings them back. None of them excuses the loss of a write.
type fault struct {
	name  string
	nodes int // How many it takes, or 0 for all.
	// A fault of disks begins and ends in a healthy cluster, as the manual asks of an operator.
	isAlone bool
	do      func(nodes []*Node, away time.Duration)
}

var faults = []fault{
	{"flurry", 0, false, flurry},
	{"flurry", 0, false, flurry},
	{"cut", 1, false, cut},
	{"cut", 2, false, cut},
	{"long cut", 1, false, long(cut)},
	{"kill", 1, false, crash},
	{"kill", 2, false, crash},
	{"kill", 0, false, crash},
	{"terminate", 1, false, restart},
	{"pause", 1, false, pause},
	{"pause", 2, false, pause},
	{"long pause", 1, false, long(pause)},
	{"long pause", 2, false, long(pause)},
	{"long stop", 2, false, long(crash)},
	{"reboot", 1, false, reboot},
	{"reboot", 0, false, reboot},
	{"empty disk", 1, true, emptyDisk},
	{"old disk", 1, true, oldDisk},
	{"mistaken copies", 0, true, mistakenCopies},
	{"adopted copies", 0, true, adoptedCopies},
	{"planned reboot", 1, false, plannedReboot},
	{"planned reboot", 0, false, plannedReboot},
	{"old disk of a planned stop", 1, true, oldDiskOfAPlannedStop},
	{"death in a planned reboot", 2, true, deathInAPlannedReboot},
	{"death in an outage", 0, true, deathInAnOutage},
	{"dark machine", 0, true, darkMachine},
	{"backup from before a re-imaging", 0, true, backupFromBeforeAReImaging},
}

// Shake makes the nodes fail for so long, in an order that the seed fixes. It fails if the cluster does not heal.
func (c *Cluster) Shake(seed uint64, length time.Duration) error {
	random := rand.New(rand.NewPCG(seed, 0))
	faults := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return c.Faults != nil && !slices.Contains(c.Faults, f.name)
	})
	if len(faults) == 0 {
		return fmt.Errorf("no fault is called %q", c.Faults)
	}
	order := random.Perm(len(faults))
	for i, end := 0, time.Now().Add(length); time.Now().Before(end); i++ {
		f, nodes := faults[order[i%len(order)]], slices.Clone(c.Nodes)
		random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		if f.nodes > 0 {
			nodes = nodes[:f.nodes]
		}
		if err := c.healAround(f); err != nil {
			return err
		}
		c.Log.Eventf("fault: %s %v", f.name, nodes)
		f.do(nodes, time.Duration(random.IntN(4000))*time.Millisecond)
		c.Log.Eventf("back: %v", nodes)
		if err := c.healAround(f); err != nil {
			return err
		}
		c.noteEndOfFault()
		time.Sleep(time.Duration(2000+random.IntN(6000)) * time.Millisecond)
	}
	return c.Heal()
}

func (c *Cluster) healAround(f fault) error {
	if !f.isAlone {
		return nil
	}
	return c.Heal()
}

// Upgrade brings the nodes to the cluster's program one by one. Before the last, all are killed at once, and the first
// goes back and forth again.
func (c *Cluster) Upgrade() error {
	first, last, old := c.Nodes[0], c.Nodes[c.Size-1], c.Nodes[0].Program
	if err := c.install(c.Program, c.Nodes[:c.Size-1]...); err != nil {
		return err
	}
	c.Log.Eventf("fault: kill %v", c.Nodes)
	crash(c.Nodes, 0)
	if err := c.install(old, first); err != nil {
		return err
	}
	return c.install(c.Program, first, last)
}

func (c *Cluster) install(program string, nodes ...*Node) error {
	for _, n := range nodes {
		c.Log.Eventf("restart %s with %s", n, program)
		n.Program = program
		restart([]*Node{n}, time.Second)
		if err := c.Heal(); err != nil {
			return err
		}
	}
	return nil
}

func startAfter(nodes []*Node, away time.Duration) {
	time.Sleep(away)
	each(nodes, (*Node).start)
}

func crash(nodes []*Node, away time.Duration) {
	kill(nodes)
	startAfter(nodes, away)
}

func restart(nodes []*Node, away time.Duration) {
	stop(nodes, syscall.SIGTERM)
	startAfter(nodes, away)
}

func reboot(nodes []*Node, away time.Duration) {
	powerOff(nodes)
	startAfter(nodes, away)
}

func pause(nodes []*Node, away time.Duration) {
	signal(nodes, syscall.SIGSTOP)
	time.Sleep(away)
	signal(nodes, syscall.SIGCONT)
}

// flurry is many short faults in a row, so that some meet the brief stages of a split.
func flurry(nodes []*Node, away time.Duration) {
	for _, do := range []func([]*Node, time.Duration){crash, cut, crash, pause, crash} {
		for i := range nodes {
			do(nodes[i:i+1], away/4)
			time.Sleep(500 * time.Millisecond)
		}
	}
}

// long stretches a fault beyond the ten seconds after which a node must ask whether it was given up.
func long(do func([]*Node, time.Duration)) func([]*Node, time.Duration) {
	return func(nodes []*Node, away time.Duration) { do(nodes, 11*time.Second+away) }
}

func emptyDisk(nodes []*Node, away time.Duration) {
	powerOff(nodes)
	each(nodes, func(n *Node) { must(os.RemoveAll(n.disk)) })
	startAfter(nodes, away)
}

func oldDisk(nodes []*Node, away time.Duration) {
	leaveOldCopies(nodes)
	each(nodes, (*Node).swapDisks)
	startAfter(nodes, away)
}

// mistakenCopies runs the nodes on old copies that nobody adopts. If those served, reads would go back, and the writes
// that they took would be lost when the nodes return to their own disks.
func mistakenCopies(nodes []*Node, away time.Duration) {
	oldDisk(nodes, 0)
	time.Sleep(8*time.Second + away)
	powerOff(nodes)
	each(nodes, (*Node).swapDisks)
	startAfter(nodes, 0)
}

// adoptedCopies moves the stopped nodes to other volumes.
func adoptedCopies(nodes []*Node, _ time.Duration) {
	powerOff(nodes)
	each(nodes, (*Node).copyDisk)
	adopt(nodes)
}

func adopt(nodes []*Node) {
	powerOff(nodes)
	each(nodes, (*Node).swapDisks)
	each(nodes, func(n *Node) { run(n.Program, "adopt", n.disk) })
	startAfter(nodes, 0)
}

// leaveOldCopies copies the nodes' disks, lets the nodes go on for a while, and switches them off.
func leaveOldCopies(nodes []*Node) {
	copyDisks(nodes)
	time.Sleep(8 * time.Second)
	powerOff(nodes)
}

func copyDisks(nodes []*Node) {
	kill(nodes)
	each(nodes, (*Node).copyDisk)
	startAfter(nodes, 0)
}

func (n *Node) copyDisk() {
	must(os.RemoveAll(n.disk + ".other"))
	run("cp", "-a", n.disk, n.disk+".other")
}

func (n *Node) swapDisks() {
	must(os.Rename(n.disk, n.disk+".swap"))
	must(os.Rename(n.disk+".other", n.disk))
	must(os.Rename(n.disk+".swap", n.disk+".other"))
}
