package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read that fails for good would keep the node down until an operator came. So after a while the node sets its store aside,
// unchanged, and joins with an empty one, as that operator would have it do. It does so only if the catalog shows all its shards
// to be safe elsewhere, so storage that fails for many nodes at once is still waited for.

const (
	// failuresApart is the longest time between two failed reads of one spell.
	failuresApart = 30 * time.Second
	askAgainAfter = 5 * time.Second
)

// errStoreUnreadable ends a process whose store the next one will set aside.
var errStoreUnreadable = errors.New("the store cannot be read, so the node sets it aside and rejoins with an empty one")

// failedReads is a spell of those.
type failedReads struct {
	mu                   sync.Mutex
	since, last, askedAt time.Time
}

// dropStoreIfUnreadable is called after each failed read of a start. It ends the process if the store is to be set aside.
func (n *node) dropStoreIfUnreadable(ctx context.Context, view *topology.View) {
	f, now := &n.failedReads, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.last) > failuresApart {
		f.since = now
	}
	f.last = now
	// A disk that has a store set aside already is the operator's to look at.
	if now.Sub(f.since) < cmp.Or(n.DiskPatience, time.Minute) || now.Sub(f.askedAt) < askAgainAfter || len(n.dataDir.SetAside()) > 0 {
		return
	}
	f.askedAt = now
	err := n.askIfDispensable(ctx, view)
	if err == nil {
		err = n.dataDir.BeginRetiring()
	}
	if err != nil {
		n.Log.Warn("the node keeps the store that it cannot read", "reason", err)
		return
	}
	n.Fatal(errStoreUnreadable)
}

// askIfDispensable asks one other node, which asks the catalog.
func (n *node) askIfDispensable(ctx context.Context, view *topology.View) error {
	self, nodes := n.transport.Identity(), view.Nodes()
	other := nodes[rand.IntN(len(nodes))]
	if other.Id == self.Node.Id {
		other = nodes[(slices.Index(nodes, other)+1)%len(nodes)]
	}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	return n.dialer.Ask(other.Address, func(peer wire.PeerClient) error {
		if _, err := peer.Dispensable(ctx, self); err != nil {
			return fmt.Errorf("node %s says: %w", other.Name, err)
		}
		return nil
	})
}
