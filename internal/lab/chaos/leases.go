package chaos

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

// The faults that are aimed at leases. They keep within what a lease allows for: no monotonic clock runs slow or
// over a quarter fast, and a node is either one that is suspended or one whose wall clock jumps.

const maxDrift = 25

// electionTime is about how long it takes to replace a leader.
const electionTime = 125 * time.Millisecond

// setClocks does nothing to a node that was built without failpoints.
func (n *nemesis) setClocks(fault failpoint.ClockFault, nodes ...int) (undo func()) {
	for _, i := range nodes {
		n.complain(os.WriteFile(failpoint.ClockFile(n.failpointFile(i)), []byte(fault.String()), 0o644))
	}
	return func() {
		for _, i := range nodes {
			_ = os.Remove(failpoint.ClockFile(n.failpointFile(i))) // Another fault may have been quicker.
		}
	}
}

// upsetClocks has some nodes' clocks run fast, and suspends a leader or has its wall clock jump.
func (n *nemesis) upsetClocks() (string, func()) {
	_, nodes := n.shard(api.Shard_BASE, api.Shard_INDEX)
	fast := slices.DeleteFunc(n.some(1+n.aim.IntN(n.Size())), func(i int) bool { return i == nodes[0] })
	slowDown := n.setClocks(failpoint.ClockFault{Drift: maxDrift}, fast...)
	did, undo := n.upsetClock(nodes[0])
	return fmt.Sprintf("%s, and hurried the clocks of [%s]", did, names(fast...)), func() {
		undo()
		slowDown()
	}
}

func (n *nemesis) upsetClock(i int) (string, func()) {
	if i%2 == 0 {
		jump := time.Duration(n.aim.IntN(20_000)-15_000) * time.Millisecond
		if n.Size()%2 == 1 && n.Size() <= 5 { // One round can then move most clocks back, and their return is a jump ahead.
			n.blackouts.excused += max(-jump, 0)
		}
		return fmt.Sprintf("moved the wall clock of %s by %v", name(i), jump), n.setClocks(failpoint.ClockFault{Jump: jump}, i)
	}
	restore := n.setClocks(failpoint.ClockFault{Suspends: true}, i)
	n.Cluster.Freeze(i)
	return "suspended " + name(i), func() {
		n.Cluster.Thaw(i)
		time.Sleep(failpointDelay) // It must read the file once more.
		restore()
	}
}

// deposeUnderLease has an index leader replaced as fast as its followers allow, while clients go on logging in through it.
func (n *nemesis) deposeUnderLease() (string, func()) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	target := n.NewTarget(ctx)
	if target == nil || !slices.ContainsFunc(n.status.Shards, func(s *api.ShardStatus) bool { return s.Shard.Id == target.Shard }) {
		return "", nil
	}
	nodes := n.Replicas(target.Shard)
	if len(nodes) < api.DefaultReplicas || nodes[0] >= n.cfg.Nodes { // The workload calls only the first nodes.
		return "", nil
	}
	leader, spared, needed := nodes[0], nodes[1:1+len(nodes)/2], nodes[1+len(nodes)/2:]
	undos := []func(){n.forbidDetours(leader), target.Pester(leader), n.setClocks(failpoint.ClockFault{Drift: maxDrift}, nodes[1:]...)}

	// These will be campaigning by the time that the others lose the leader.
	for _, i := range spared {
		undos = append(undos, n.CutBetween(leader, i))
	}
	time.Sleep(5 * electionTime)

	did, resume := n.distract(leader, needed)
	_, lift := n.isolate(leader)
	n.Network.Reset(leader)
	time.Sleep(5 * electionTime)
	resume()
	time.Sleep(2 * electionTime)
	lift()
	for _, undo := range slices.Backward(undos) {
		undo()
	}
	return fmt.Sprintf("%s, cut %s off under its lease of shard %d, and healed all that", did, name(leader), target.Shard), func() {}
}

// distract tries one of the lease's rules.
func (n *nemesis) distract(leader int, followers []int) (string, func()) {
	switch n.aim.IntN(5) {
	case 0:
		n.Kill(followers...)
		return "restarted " + names(followers...), meanwhile(func() { n.Revive(followers...) })
	case 1:
		return n.freeze(leader)
	case 2:
		if n.cfg.Failpoints {
			return n.upsetClock(leader)
		}
	case 3:
		lift := n.Network.Apply(func(_, to int) (bool, time.Duration) { return to == leader, 0 })
		awaitStop := meanwhile(func() { n.Cluster.Terminate(leader) })
		time.Sleep(electionTime)
		return "had " + name(leader) + " hand over while nothing reached it", func() {
			awaitStop()
			lift()
			n.Revive(leader)
		}
	}
	return "waited", func() {}
}

func meanwhile(f func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(f)
	return running.Wait
}
