// Package keepalive keeps open the links that a node would need if it had to lead its shards.
//
// Links are dialled on first use. A leader of an index shard talks to hundreds of nodes, and if it had to dial them all
// when it took over, its shard would wait. So every replica's node probes those nodes now and then.
// After a start or a cut, it reports that it is still opening its links, and is given no leadership back meanwhile.
//
// It decides nothing about who is alive, does no I/O, and is told the time.
package keepalive

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// interval is well below the time after which an idle link is closed, by us or by a firewall.
	interval = 20 * time.Second
	// A probe that gets no answer is repeated after this long, and then ever more seldom.
	firstRetry = time.Second
	// probesPerTick spreads the dials of a node that has just started.
	probesPerTick = 16
	// A node is done opening its links when all but one in so many have answered, since some nodes are always down, or after openFor.
	silentOneIn = 10
	openFor     = 10 * time.Second
)

// Keeper keeps one node's links open.
type Keeper struct {
	probe    func(api.NodeID)
	rand     *rand.Rand
	links    []*link // by node
	openedAt time.Duration
}

type link struct {
	node         api.NodeID
	dueAt, retry time.Duration
	// answered is since openedAt.
	answered bool
}

// New takes the function that sends a probe, whose answer must be passed to Answered.
func New(probe func(api.NodeID), rng *rand.Rand, now time.Duration) *Keeper {
	return &Keeper{probe: probe, rand: rng, openedAt: now}
}

// Keep sets the nodes to keep links to. They must be sorted.
func (k *Keeper) Keep(nodes []api.NodeID) {
	links := make([]*link, len(nodes))
	for i, node := range nodes {
		if links[i] = k.find(node); links[i] == nil {
			links[i] = &link{node: node, retry: firstRetry}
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

// Tick sends the probes that are due.
func (k *Keeper) Tick(now time.Duration) {
	left := probesPerTick
	for _, l := range k.links {
		if left > 0 && now >= l.dueAt {
			l.dueAt, l.retry, left = now+l.retry, min(2*l.retry, interval), left-1
			k.probe(l.node)
		}
	}
}

// Answered takes a node's answer to a probe.
func (k *Keeper) Answered(node api.NodeID, now time.Duration) {
	if l := k.find(node); l != nil {
		l.answered, l.retry = true, firstRetry
		l.dueAt = now + interval - time.Duration(k.rand.Int64N(int64(interval/4)))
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
	i, ok := slices.BinarySearchFunc(k.links, node, func(l *link, node api.NodeID) int { return int(l.node) - int(node) })
	if !ok {
		return nil
	}
	return k.links[i]
}
