// Package keepalive keeps open the links that a busy node would need if it had to lead its shards.
//
// Links are dialled on first use. A leader of an index shard talks to hundreds of nodes, and if it had to dial them
// all when it took over, its shard would wait. So every replica's node probes those nodes now and then. While it is
// still opening its links, as after a start or a cut, it is given no leadership back.
//
// A node whose shards have little work keeps no links. Few requests would wait for its dials, and in a large cluster
// the probes would cost more than all else that it does.
//
// The package decides nothing about who is alive, does no I/O, and is told the time.
package keepalive

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// A node keeps its links for keepFor once it has applied busyWork commands before each of so many reviews in a row.
	// A single burst, such as follows a power cut or an index's creation, is no reason to dial hundreds of nodes.
	busyWork, busyReviews = 50, 3
	reviewInterval        = 500 * time.Millisecond
	keepFor               = time.Minute

	// probeInterval is well below the time after which an idle link is closed, by us or by a firewall.
	probeInterval = 20 * time.Second
	// A probe that gets no answer is repeated after this long, and then ever more seldom.
	firstRetry = time.Second
	// probesPerTick spreads the dials of a node that has just started.
	probesPerTick = 16
	// Some nodes are always down. So the links count as open once all but one in so many have answered, or after openFor.
	silentOneIn = 10
	openFor     = 10 * time.Second
)

// Keeper keeps one node's links open.
type Keeper struct {
	wanted func() []api.NodeID
	probe  func(api.NodeID)
	links  []*link // by node
	// work is what the node had done at reviewedAt.
	work                            uint64
	reviewedAt, keepUntil, openedAt time.Duration
	// streak counts the latest reviews that have found it busy.
	streak int
}

type link struct {
	node         api.NodeID
	dueAt, retry time.Duration
	// answered says that the node has answered since openedAt.
	answered bool
}

// New makes a Keeper. Wanted returns, in order, the nodes to keep links to.
// Probe sends one of them a probe, whose answer must be passed to Answered.
func New(wanted func() []api.NodeID, probe func(api.NodeID)) *Keeper {
	return &Keeper{wanted: wanted, probe: probe}
}

// Tick takes how many commands the node has applied since it started, and sends the probes that are due.
func (k *Keeper) Tick(work uint64, now time.Duration) {
	if now-k.reviewedAt >= reviewInterval {
		k.review(work-k.work >= busyWork, now)
		k.work, k.reviewedAt = work, now
	}
	left := probesPerTick
	for _, l := range k.links {
		if left > 0 && now >= l.dueAt {
			l.dueAt, l.retry, left = now+l.retry, min(2*l.retry, probeInterval), left-1
			k.probe(l.node)
		}
	}
}

// review decides which links to keep.
func (k *Keeper) review(busy bool, now time.Duration) {
	if k.streak++; !busy {
		k.streak = 0
	}
	if k.streak >= busyReviews {
		if now >= k.keepUntil {
			k.openedAt = now
		}
		k.keepUntil = now + keepFor
	}
	var links []*link
	if now < k.keepUntil {
		for _, node := range k.wanted() {
			links = append(links, cmp.Or(k.find(node), &link{node: node, retry: firstRetry}))
		}
	}
	k.links = links
}

// Reopen says that every link may have been lost.
func (k *Keeper) Reopen(now time.Duration) {
	k.openedAt = now
	for _, l := range k.links {
		*l = link{node: l.node, retry: firstRetry}
	}
}

// Answered takes a node's answer to a probe.
func (k *Keeper) Answered(node api.NodeID, now time.Duration) {
	if l := k.find(node); l != nil {
		l.answered, l.retry, l.dueAt = true, firstRetry, now+probeInterval
	}
}

// Opening reports whether too many links have yet to be opened.
func (k *Keeper) Opening(now time.Duration) bool {
	if now-k.openedAt >= openFor {
		return false
	}
	silent := 0
	for _, l := range k.links {
		if !l.answered {
			silent++
		}
	}
	return silent > 1+len(k.links)/silentOneIn
}

func (k *Keeper) find(node api.NodeID) *link {
	i, ok := slices.BinarySearchFunc(k.links, node, func(l *link, n api.NodeID) int { return cmp.Compare(l.node, n) })
	if !ok {
		return nil
	}
	return k.links[i]
}
