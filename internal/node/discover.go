package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Addresses are kept in the catalog, whose own replicas need each other's to start. So
// for as long as the catalog does not answer, nodes pass addresses on by themselves: each
// tells another where it is, and asks where the nodes are that it cannot reach. Two that
// have both moved thus meet through any node that both can find, such as one of --peers.
// Hearsay may be stale, so an address counts only once the node has answered at it.

const (
	firstDiscoveryGap = 200 * time.Millisecond
	maxDiscoveryGap   = 3 * time.Second
	maxWanted         = 64
	discoveryWidth    = 16
)

// discover runs until the context ends. It costs nothing while the catalog answers.
func (n *node) discover(ctx context.Context, view func() *topology.View) {
	n.exchangeAddresses(ctx, n.Peers)
	for gap := firstDiscoveryGap; sleep(ctx, gap/2+rand.N(gap/2)); gap = min(gap*3/2, maxDiscoveryGap) {
		if n.catalogAnswers.Load() {
			continue
		}
		nodes := view().Nodes()
		addresses := []string{n.transport.Locate(nodes[rand.IntN(len(nodes))].Id).GetAddress()}
		if len(n.Peers) > 0 {
			addresses = append(addresses, n.Peers[rand.IntN(len(n.Peers))])
		}
		n.exchangeAddresses(ctx, addresses)
	}
}

func (n *node) exchangeAddresses(ctx context.Context, addresses []string) {
	wanted := n.transport.Unreachable()
	rand.Shuffle(len(wanted), func(i, j int) { wanted[i], wanted[j] = wanted[j], wanted[i] })
	wanted = wanted[:min(len(wanted), maxWanted)]

	var elsewhere []string
	for _, node := range n.introduce(ctx, addresses, wanted) {
		if node.Address != n.transport.Locate(node.Id).GetAddress() {
			elsewhere = append(elsewhere, node.Address)
		}
	}
	slices.Sort(elsewhere)
	n.introduce(ctx, slices.Compact(elsewhere), nil)
}

// introduce has this node and those of its cluster at some addresses learn where each
// other is. It returns where they believe the wanted nodes to be.
func (n *node) introduce(ctx context.Context, addresses []string, wanted []api.NodeID) []*api.Node {
	self := n.transport.Identity()
	hearsay := make([][]*api.Node, len(addresses))
	var g errgroup.Group
	g.SetLimit(discoveryWidth)
	for i, address := range addresses {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
			defer cancel()
			return n.dialer.Ask(address, func(peer wire.PeerClient) error {
				reply, err := peer.Discover(ctx, &wire.DiscoverRequest{From: self, Wanted: wanted})
				if n.transport.Learn(reply.GetIdentity()) {
					hearsay[i] = reply.Found
				}
				return err
			})
		})
	}
	_ = g.Wait() // Another is asked next time.
	return slices.Concat(hearsay...)
}
