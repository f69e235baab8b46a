package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// New faults go at the end, so that a seed draws what it once did if the older ones are named.
var faults = []fault{
	{"kill-leader", 3, func(n *nemesis) (string, func()) { return n.kill(n.leader()) }},
	{"kill-majority", 1, func(n *nemesis) (string, func()) { return n.kill(n.some(n.Size()/2 + 1)...) }},
	{"kill-all", 1, func(n *nemesis) (string, func()) { return n.kill(n.All()...) }},
	{"stop", 1, (*nemesis).stop},
	{"freeze", 3, func(n *nemesis) (string, func()) { return n.freeze(n.some(1 + n.aim.IntN(2))...) }},
	{"away", 1, (*nemesis).away},
	{"catalog-outage", 1, func(n *nemesis) (string, func()) { return n.outage(api.Shard_CATALOG) }},
	{"index-outage", 2, func(n *nemesis) (string, func()) { return n.outage(api.Shard_INDEX) }},
	{"partition", 2, (*nemesis).partition},
	{"one-way", 2, (*nemesis).oneWay},
	{"cut-leader", 2, (*nemesis).cutLeader},
	{"cut-links", 1, (*nemesis).cutLinks},
	{"delay", 2, (*nemesis).delay},
	{"empty-disk", 2, (*nemesis).emptyDisk},
	{"old-disk", 3, (*nemesis).oldDisk},
	{"forgetful-majority", 3, (*nemesis).forgetfulMajority},
	{"full-disk", 1, (*nemesis).fullDisk},
	{"drain", 1, (*nemesis).drain},
	{"add-node", 1, (*nemesis).addNode},
	{"failpoint-fall-off", 1, (*nemesis).fallOff},
	{"failpoint", 8, (*nemesis).failpoint},
	{"cut-clients", 3, (*nemesis).cutClients},
	{"cut-pair", 3, (*nemesis).cutPair},
	{"ragged-heal", 2, (*nemesis).raggedHeal},
	{"failpoint-alter-state", 2, (*nemesis).alterState},
	{"change-replicas", 1, (*nemesis).changeReplicas},
	{"drop-cut-off", 3, (*nemesis).dropCutOff},
	{"reboot", 4, (*nemesis).reboot},
	{"clone-and-wake", 2, (*nemesis).cloneAndWake},
	{"damage-files", 4, (*nemesis).damageFiles},
	{"mixed-ages", 2, (*nemesis).mixedAges},
	{"depose-under-lease", 4, (*nemesis).deposeUnderLease},
	{"failpoint-clocks", 3, (*nemesis).upsetClocks},
	{"broken-links", 2, (*nemesis).brokenLinks},
	{"restored-majority", 3, (*nemesis).restoredMajority},
	{"lost-majority", 3, (*nemesis).lostMajority},
	{"unadopted-copy", 2, (*nemesis).unadoptedCopy},
	{"mistaken-copies", 2, (*nemesis).mistakenCopies},
	{"reshard-index", 4, (*nemesis).reshardIndex},
	{"reshard-table", 5, (*nemesis).reshardTable},
	{"long-absence", 1, (*nemesis).longAbsence},
	{"failpoint-death-in-outage", 2, (*nemesis).dieDuringOutage},
	{"planned-reboot", 2, (*nemesis).plannedReboot},
	{"redeem-twice", 2, (*nemesis).redeemTwice},
	{"dark-machine", 1, (*nemesis).darkMachine},
}

// Failpoints are the steps at which a node may be told to die or stall. At
// index-feed it is told to hold indexing back instead, and at change-log to keep none.
var Failpoints = []string{
	"claim-sending", "intent-placed", "claim-granted", "mark-placed", "commit-proposed", "commit-applied",
	"txn-prepared", "txn-deciding", "txn-decided",
	"chunk-applied", "chunk-delivered", "scan-done", "index-covered", "index-mutations", "index-feed", "change-log",
	"snapshot-chunk-sent", "snapshot-staged", "snapshot-installed", "intact-state", "detour", "demotion",
	"child-filled", "parent-sealed", "child-serving", "index-cut-over", "wait-before-demotion", "write-follows",
	"mark-inherited", "primary-chosen", "apply", "prompt-sync", "serve",
}

func (n *nemesis) leader() int {
	_, nodes := n.shard(api.Shard_BASE, api.Shard_INDEX, api.Shard_CATALOG)
	return nodes[0]
}

func (n *nemesis) kill(nodes ...int) (string, func()) {
	n.Kill(nodes...)
	if n.aim.IntN(4) == 0 {
		n.Revive(nodes...)
		return "killed and at once restarted " + names(nodes...), func() {}
	}
	return "killed " + names(nodes...), func() { n.Revive(nodes...) }
}

func (n *nemesis) stop() (string, func()) {
	i := n.node()
	n.Cluster.Terminate(i)
	return "stopped " + name(i) + " with SIGTERM", func() { n.Revive(i) }
}

func (n *nemesis) freeze(nodes ...int) (string, func()) {
	each(nodes, n.Cluster.Freeze)
	return "froze " + names(nodes...), func() { each(nodes, n.Cluster.Thaw) }
}

// cut stops the bytes on the links that it is true of. Half of the time the
// connections of some nodes do not outlive the cut.
func (n *nemesis) cut(links func(from, to int) bool, nodes ...int) func() {
	lift := n.Network.Apply(func(from, to int) (bool, time.Duration) { return links(from, to), 0 })
	return func() {
		if n.aim.IntN(2) == 0 {
			each(nodes, n.Network.Reset)
		}
		lift()
	}
}

func (n *nemesis) isolate(side ...int) (string, func()) {
	return "cut " + names(side...) + " off from the rest",
		n.cut(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) }, side...)
}

// remove takes nodes out of the cluster in one of three ways.
func (n *nemesis) remove(nodes ...int) (string, func()) {
	switch n.aim.IntN(3) {
	case 0:
		n.Kill(nodes...)
		return "killed " + names(nodes...), func() { n.Revive(nodes...) }
	case 1:
		return n.freeze(nodes...)
	}
	return "cut each of " + names(nodes...) + " off",
		n.cut(func(from, to int) bool { return slices.Contains(nodes, from) || slices.Contains(nodes, to) }, nodes...)
}

func (n *nemesis) away() (string, func()) {
	n.hold = max(n.hold, awayAfter+2*time.Second)
	did, undo := n.remove(n.node())
	return did + ", until its replicas are rebuilt elsewhere", undo
}

// longAbsence stops or pauses most nodes, or all, for so long that each has to ask whether it was given up.
// It keeps clear of the faults that lose disks, since the catalog would then rightly wait for an operator.
func (n *nemesis) longAbsence() (string, func()) {
	if !n.damaged.IsZero() {
		return "", nil
	}
	n.damaged, n.hold = time.Now(), max(n.hold, api.GiveUpWatch)
	leave := []func(...int) (string, func()){n.kill, n.freeze}[n.aim.IntN(2)]
	return leave(n.some(n.Size() - n.aim.IntN((n.Size()+1)/2))...)
}

// outage takes a shard's majority, for longer than a lease lasts.
func (n *nemesis) outage(kind api.Shard_Kind) (string, func()) {
	n.hold += 3 * time.Second
	shard, nodes := n.shard(kind)
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes[:len(nodes)/2+1])))
	did, undo := n.remove(nodes...)
	return fmt.Sprintf("%s, a majority of shard %d", did, shard), undo
}

func (n *nemesis) partition() (string, func()) {
	return n.isolate(n.some(1 + n.aim.IntN(max(1, n.Size()/2)))...)
}

func (n *nemesis) oneWay() (string, func()) {
	i := n.node()
	if n.aim.IntN(2) == 0 {
		return "nothing reaches " + name(i), n.cut(func(_, to int) bool { return to == i }, i)
	}
	return "nothing leaves " + name(i), n.cut(func(from, _ int) bool { return from == i }, i)
}

// cutLeader leaves a deposed leader in touch with clients and with other shards.
func (n *nemesis) cutLeader() (string, func()) {
	shard, nodes := n.shard(api.Shard_BASE, api.Shard_INDEX)
	leader, followers := nodes[0], nodes[1:]
	allow := n.forbidDetours(leader)
	lift := n.cut(func(from, to int) bool {
		return (from == leader && slices.Contains(followers, to)) || (to == leader && slices.Contains(followers, from))
	}, leader)
	return fmt.Sprintf("cut %s, which leads shard %d, off from its followers %s", name(leader), shard, names(followers...)), func() {
		lift()
		allow()
	}
}

// cutLinks makes a network in which two nodes may each reach a third, but not each other.
func (n *nemesis) cutLinks() (string, func()) {
	links, did := map[[2]int]bool{}, "cut"
	for range n.Size() {
		if from, to := n.node(), n.node(); from != to {
			links[[2]int{from, to}], links[[2]int{to, from}] = true, true
			did += " " + name(from) + "-" + name(to)
		}
	}
	return did, n.cut(func(from, to int) bool { return links[[2]int{from, to}] }, n.node())
}

func (n *nemesis) delay() (string, func()) {
	slow := n.some(1 + n.aim.IntN(n.Size()))
	delay := time.Duration(10+n.aim.IntN(1500/len(slow))) * time.Millisecond
	return fmt.Sprintf("what %s send takes %v", names(slow...), delay), n.Network.Apply(func(from, _ int) (bool, time.Duration) {
		if slices.Contains(slow, from) {
			return false, delay
		}
		return false, 0
	})
}

// drain moves replicas. Its changes wait for the catalog, which other faults of the round may have taken.
func (n *nemesis) drain() (string, func()) {
	if n.Size() <= 3 {
		return "", nil
	}
	node := name(n.node())
	n.hold += 2 * time.Second
	undo := make(chan struct{})
	n.chores.Go(func() {
		if n.Alter(context.Background(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: node}}) == nil {
			<-undo
			n.complain(n.Alter(context.Background(), &api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: node}}))
		}
	})
	return "draining " + node, func() { close(undo) }
}

// addNode waits for the end of the round, since a node can join only through the catalog.
func (n *nemesis) addNode() (string, func()) {
	const mostAdded = 2
	if n.Size() >= n.cfg.Nodes+mostAdded {
		return "", nil
	}
	return "a node will join after this round", func() { n.joining = true }
}

// fallOff has one index shard miss changes that the base shards then say they have dropped.
func (n *nemesis) fallOff() (string, func()) {
	shard, _ := n.shard(api.Shard_INDEX)
	for _, step := range []string{"index-feed", "change-log"} {
		n.Arm(fmt.Sprintf("%s@%d skip", step, shard), n.All()...)
		time.Sleep(time.Second)
	}
	n.Disarm(n.All()...)
	return fmt.Sprintf("index shard %d has fallen off the change logs, if it had changes to take", shard), func() {}
}

var failpointActions = []string{" exit", " exit", " sleep 300ms"}

func (n *nemesis) failpoint() (string, func()) {
	line := Failpoints[n.aim.IntN(len(Failpoints))] + failpointActions[n.aim.IntN(len(failpointActions))]
	nodes := n.some(1 + n.aim.IntN(2))
	if strings.HasPrefix(line, "index-feed") {
		line, nodes = "index-feed skip", n.some(1+n.aim.IntN(n.Size()))
	}
	return n.arm(line, nodes)
}

func (n *nemesis) arm(line string, nodes []int) (string, func()) {
	n.Arm(line, nodes...)
	return fmt.Sprintf("%q at %s", line, names(nodes...)), func() {
		n.Disarm(nodes...)
		n.Revive(nodes...)
	}
}
