package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/catalog"
	"github.com/ledgerline/ledgerline/internal/folder"
	"github.com/ledgerline/ledgerline/internal/rpc"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A cluster is founded once. A blank node asks the founders who they are. If any
// has a cluster, it joins that. Only if all of them answer, blank, does the one
// with the first name found a cluster, of the stores that answered.
//
// The others can learn of it only after it is on that founder's disk, so a crash
// before then leaves no trace. After it the founder is no longer blank, and the
// others find their stores in its genesis, however often they have restarted
// meanwhile. One that has lost its folder is a new store, and joins through the
// catalog like any later node. So does the first founder, since the others are
// no longer blank; and while they are down it waits.
const (
	identifyTimeout = 2 * time.Second
	admitTimeout    = 10 * time.Second
	firstRetry      = 10 * time.Millisecond
	maxRetry        = time.Second
	// firstLook is how long a restart may be held up to see if its folder is from another cluster.
	firstLook = 200 * time.Millisecond
)

// findCluster returns a blank node's id and its first copy of the catalog.
func (n *node) findCluster(ctx context.Context) (*wire.CatalogReply, error) {
	var said string
	for wait := firstRetry; ; wait = min(2*wait, maxRetry) {
		place, err := n.tryFinding(ctx)
		if err == nil {
			return place, nil
		}
		if refusal := rpc.FromStatus(err); refusal != nil {
			if err = refusal; refusal.Code == api.Error_FORBIDDEN || refusal.Code == api.Error_INVALID {
				return nil, fmt.Errorf("the cluster refuses this node: %w", refusal)
			}
		}
		if wait == maxRetry && err.Error() != said {
			said = err.Error()
			n.Log.Warn("waiting to join a cluster", "reason", said)
		}
		if !sleep(ctx, wait/2+rand.N(wait/2)) {
			return nil, ctx.Err()
		}
	}
}

func (n *node) tryFinding(ctx context.Context) (*wire.CatalogReply, error) {
	self := n.transport.Identity()
	answers := []answer{{Identity: self}}
	if len(n.Peers) > 0 {
		answers = n.identifyPeers(ctx, identifyTimeout, func(a answer) bool { return a.GetCluster() != 0 })
	}
	if i := slices.IndexFunc(answers, func(a answer) bool { return a.GetCluster() != 0 }); i >= 0 {
		return n.join(ctx, answers[i].address)
	}
	founders, runs, err := foundersOf(self, answers)
	if err != nil {
		return nil, err
	}
	return &wire.CatalogReply{Node: 1, Delta: catalog.Genesis(folder.RandomID(), founders, runs)}, nil
}

// foundersOf returns the founders, self first, if it falls to self to found a
// cluster now. Otherwise it says what self is waiting for.
func foundersOf(self *wire.Identity, answers []answer) (founders []*api.Node, runs []uint64, err error) {
	for _, a := range answers {
		switch {
		case a.err != nil:
			return nil, nil, fmt.Errorf("founder %s does not answer: %w", a.address, a.err)
		case !slices.Equal(a.Founders, self.Founders):
			return nil, nil, fmt.Errorf("founder %s has other --peers than this node: %v", a.address, a.Founders)
		}
	}
	slices.SortFunc(answers, func(a, b answer) int { // n2 before n10
		return cmp.Or(cmp.Compare(len(a.Node.Name), len(b.Node.Name)), cmp.Compare(a.Node.Name, b.Node.Name))
	})
	for i, a := range answers {
		if i > 0 && a.Node.Name == answers[i-1].Node.Name {
			return nil, nil, fmt.Errorf("founders %s and %s are both named %q", answers[i-1].address, a.address, a.Node.Name)
		}
		founders, runs = append(founders, a.Node), append(runs, a.Run)
	}
	if founders[0].Store != self.Node.Store {
		return nil, nil, fmt.Errorf("%s has yet to found the cluster", founders[0].Name)
	}
	return founders, runs, nil
}

func (n *node) join(ctx context.Context, member string) (place *wire.CatalogReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	self := n.transport.Identity()
	err = n.dialer.Ask(member, func(peer wire.PeerClient) error {
		place, err = peer.Admit(ctx, &wire.Join{Node: self.Node, Run: self.Run})
		return err
	})
	return place, err
}

// greetPeers asks the founders of a node that has a cluster. It fails if most of
// the others have another, for then it is the folder that is out of place. It
// returns those of this cluster, in case they have moved.
func (n *node) greetPeers(ctx context.Context, timeout time.Duration) (ours []*api.Node, settled bool, err error) {
	self := n.transport.Identity()
	others, foreign := 0, 0
	for _, a := range n.identifyPeers(ctx, timeout, func(answer) bool { return false }) {
		if a.GetRun() == self.Run {
			continue
		}
		others++
		if a.GetCluster() == self.Cluster {
			ours = append(ours, a.Node)
		} else if a.GetCluster() != 0 {
			foreign++
		}
	}
	if 2*foreign > others {
		return nil, true, fmt.Errorf("folder %s is from another cluster (%s) than --peers; check both, or empty the folder to join them",
			n.Dir, api.ClusterName(self.Cluster))
	}
	return ours, len(ours) > 0 || others == 0, nil
}

// awaitPeers greets the founders until one turns out to be of this cluster.
func (n *node) awaitPeers(ctx context.Context) error {
	for {
		ours, settled, err := n.greetPeers(ctx, identifyTimeout)
		for _, node := range ours {
			n.transport.Learn(node)
		}
		if settled || !sleep(ctx, maxRetry) {
			return err
		}
	}
}

// answer is who was found at an address, or why nobody was.
type answer struct {
	*wire.Identity
	address string
	err     error
}

// identifyPeers asks all founders at once, and stops waiting for the others when one answer is enough.
func (n *node) identifyPeers(ctx context.Context, timeout time.Duration, enough func(answer) bool) []answer {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make([]answer, len(n.Peers))
	var wg sync.WaitGroup
	for i, address := range n.Peers {
		wg.Go(func() {
			a := answer{address: address}
			a.err = n.dialer.Ask(address, func(peer wire.PeerClient) (err error) {
				a.Identity, err = peer.Identify(ctx, &emptypb.Empty{})
				return err
			})
			if answers[i] = a; enough(a) {
				cancel()
			}
		})
	}
	wg.Wait()
	// Any member will do to join through, and the same one should not be asked each time.
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return answers
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
