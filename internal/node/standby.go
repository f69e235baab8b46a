package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A process that stands by looks for the other every standByLook, until that has not answered for standByFor.
	standByLook, standByFor = 200 * time.Millisecond, 5 * time.Second
	// originalLook is how long a start is held up by a former address of the node that is silent.
	originalLook = time.Second
	// maxLooksAtOthers bounds the looks at peers that a node does not work with. Each takes two new connections, and
	// after a power cut a node of a large cluster makes hundreds of links.
	maxLooksAtOthers = 8
)

// findOriginal returns the address at which another process serves this store, or "". Whichever starts later supersedes the other,
// and this one may be a backup. So it looks where its own view has the node, at some peers, and where those have it.
func (n *node) findOriginal(ctx context.Context, id api.NodeID, view *topology.View, peers ...string) (found string) {
	self := n.transport.Identity()
	var mu sync.Mutex
	var wg sync.WaitGroup
	asked := map[string]bool{"": true} // Its own address is asked too: a copy may advertise its original's.
	var ask func(address string, patience time.Duration)
	ask = func(address string, patience time.Duration) { // The caller holds mu.
		if asked[address] {
			return
		}
		asked[address] = true
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			var reply *wire.DiscoverReply
			_ = n.dialer.Ask(address, func(peer wire.PeerClient) (err error) { // One that does not answer is down, or hung and will be fenced.
				reply, err = peer.Discover(ctx, &wire.DiscoverRequest{Wanted: []api.NodeID{id}})
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			if other := reply.GetIdentity(); other.GetNode().GetStore() == self.Node.Store && other.GetRun() != self.Run {
				found = address
			}
			for _, seen := range reply.GetFound() {
				if seen.GetStore() == self.Node.Store {
					ask(seen.Address, originalLook)
				}
			}
		})
	}
	mu.Lock()
	ask(view.Node(id).GetAddress(), originalLook)
	for _, address := range peers {
		ask(address, firstLook)
	}
	mu.Unlock()
	wg.Wait()
	return found
}

// refuseCopy fails if the original answers at the start.
func (n *node) refuseCopy(ctx context.Context, id api.NodeID, view *topology.View) error {
	peers := slices.Clone(n.Peers)
	for _, m := range view.Shard(api.CatalogShard).GetMembers() {
		peers = append(peers, view.Node(m.Node).GetAddress())
	}
	return n.copyOf(n.findOriginal(ctx, id, view, peers...))
}

// lookAgain returns a check for each new link, until the catalog has first answered. The original may have been out of reach
// at the start, as the peers were. A link waits for as long as a former address of this node is silent, up to originalLook.
func (n *node) lookAgain(view *topology.View, end func(error)) func(context.Context, *api.Node) error {
	var looks atomic.Int64
	return func(ctx context.Context, peer *api.Node) error {
		if n.catalogHasAnswered.Load() || !worksWith(view, n.dataDir.Node, peer.Id) && looks.Add(1) > maxLooksAtOthers {
			return nil
		}
		err := n.copyOf(n.findOriginal(ctx, n.dataDir.Node, view, peer.Address))
		if err != nil {
			end(err)
		}
		return err
	}
}

// worksWith reports whether a peer holds the catalog, or shares a shard with a node.
// Only by way of such a peer can a copy of that node take the original's place.
func worksWith(view *topology.View, node, peer api.NodeID) bool {
	for s := range view.ShardsOn(peer) {
		if s.Id == api.CatalogShard || slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Node == node }) {
			return true
		}
	}
	return false
}

func (n *node) copyOf(address string) error {
	if address == "" {
		return nil
	}
	return fmt.Errorf("data directory %s is a copy of the one that the node at %s is serving, or its original, and would take its place; "+
		"if this is the one to keep, stop that node first, and otherwise leave it off, or rehearse a restore on a network of its own", n.Dir, address)
}

// rolledBack ends a run because the peer at an address has heard more of this node than it knows. If that came from a copy
// which still runs, the run counts as superseded.
type rolledBack struct{ witness string }

func (rolledBack) Error() string { return "this machine has been rolled back" }

// superseded ends a run because another process has recovered from a copy of its disk.
type superseded struct {
	self    *wire.Identity
	address string
	dialer  *transport.Dialer
	// copied says that this run began on a copy of the node's files, so that the other may be the original.
	copied bool
}

func (s superseded) Error() string {
	return "a copy of this node's disk has been started at " + s.address
}

// standBy waits, with its ports closed, for as long as the other process runs, and reports whether to start again.
// Starting would be safe at any time, since it supersedes the other in turn. But the two would then take turns for ever.
//
// The other may have given way at the same moment. The fingerprint then decides: an original starts again as soon as the
// other's port is closed, and a copy leaves it the time for that.
func (s superseded) standBy(ctx context.Context, log *slog.Logger) bool {
	log.Error("a copy of this node's disk has been started elsewhere, so this process stands by; stop one of the two", "at", s.address)
	for answeredAt := time.Now(); time.Since(answeredAt) < standByFor; {
		if !sleep(ctx, standByLook) {
			return false
		}
		runs, closed := s.lookAtOther(ctx)
		if runs {
			answeredAt = time.Now()
		} else if closed && !s.copied {
			break
		}
	}
	log.Warn("the copy does not answer, so this process starts again")
	return true
}

func (s superseded) lookAtOther(ctx context.Context) (runs, closed bool) {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	var found *wire.Identity
	err := s.dialer.Ask(s.address, func(peer wire.PeerClient) (err error) {
		found, err = peer.Identify(ctx, &emptypb.Empty{})
		return err
	})
	return err == nil && found.GetNode().GetStore() == s.self.Node.Store, err != nil && ctx.Err() == nil
}
