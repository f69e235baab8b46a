package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/node/bootstrap"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This file gathers the evidence for package bootstrap, and carries out its decisions.

const (
	identifyTimeout = 2 * time.Second
	admitTimeout    = 10 * time.Second
	firstRetry      = 10 * time.Millisecond
	maxRetry        = 500 * time.Millisecond
	// firstLook is how long a restart may be held up to see if its data directory is from another cluster.
	firstLook = 200 * time.Millisecond
)

// unfit says that this node can never join the cluster that it has found.
type unfit struct{ error }

// findCluster returns a blank node's id and its first copy of the catalog.
func (n *node) findCluster(ctx context.Context) (*wire.CatalogReply, error) {
	var said string
	n.calledAt = time.Now()
	for wait := firstRetry; ; wait = min(2*wait, maxRetry) {
		place, err := n.tryFinding(ctx)
		if _, final := errors.AsType[unfit](err); err == nil || final {
			return place, err
		}
		if refusal := grpcutil.FromStatus(err); refusal != nil {
			err = refusal
			if refusal.Code == api.Error_FORBIDDEN || refusal.Code == api.Error_INVALID {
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
	permission := n.dataDir.Permission()
	stranger := n.recentStranger(permission == datadir.BeginAtOnce)
	n.amendIdentity(func(self *wire.Identity) {
		self.Initialized, self.SoughtBy = permission != "", stranger.GetNode().GetAddress()
		self.Listening = time.Since(n.calledAt) < bootstrap.ListenTime
		self.FormerCluster, self.Replaces = datadir.FormerCluster(n.Dir), n.dataDir.Replaces()
	})
	peers := n.identifyPeers(ctx, identifyTimeout, func(a bootstrap.Answer) bool { return a.GetCluster() != 0 })
	select {
	case n.caller = <-n.transport.Callers():
		n.calledAt = time.Now()
	default:
	}
	evidence := bootstrap.Evidence{
		Self: n.transport.Identity(), Dir: n.dataDir.Absolute(), Peers: peers,
		Caller: n.caller, Quiet: time.Since(n.calledAt), Fresh: permission == datadir.BeginAtOnce,
	}
	if sought := evidence.Sought(); sought != nil && permission != "" {
		n.Log.Warn("a cluster seeks a node of another name at a founder's address, so `ledgerline init` begins no other", "member", sought.SoughtBy)
		n.amendIdentity(func(self *wire.Identity) { self.Initialized = false })
		if err := n.dataDir.UseUpInit(); err != nil {
			return nil, err
		}
	}
	decision, err := bootstrap.Decide(evidence, datadir.RandomID())
	switch {
	case err != nil:
		return nil, err
	case decision.Genesis != nil:
		return &wire.CatalogReply{Node: 1, Delta: decision.Genesis}, nil
	case permission != "":
		// The cluster that was seen may be out of sight again before this node has joined it.
		n.Log.Info("a cluster exists, so this node joins it, and `ledgerline init` begins no other", "member", decision.Join)
		n.amendIdentity(func(self *wire.Identity) { self.Initialized = false })
		if err := n.dataDir.UseUpInit(); err != nil {
			return nil, err
		}
	}
	if decision.Refusal != nil {
		return nil, unfit{decision.Refusal}
	}
	return n.join(ctx, decision.Join)
}

// recentStranger returns a member of a cluster that has lately sought another node at this address, or nil. The machine
// may be that cluster's founder, reinstalled under a new name, and its clients would reach a second cluster here. The
// node does not join through such a caller, since the address may just as well have been reused.
// A fresh node's address was drawn a moment ago, so a call to it shows nothing.
func (n *node) recentStranger(fresh bool) *wire.Identity {
	select {
	case n.stranger = <-n.transport.Strangers():
		n.strangerAt = time.Now()
	default:
	}
	if fresh || time.Since(n.strangerAt) >= bootstrap.ListenTime {
		return nil
	}
	return n.stranger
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

// checkPlace refuses to serve a store that was put among another cluster's nodes, or that is being served elsewhere.
func (n *node) checkPlace(ctx context.Context, view *topology.View) error {
	original := make(chan error, 1)
	go func() { original <- n.refuseCopy(ctx, n.dataDir.Node, view) }()
	peers := n.identifyPeers(ctx, firstLook, func(bootstrap.Answer) bool { return false })
	if err := <-original; err != nil {
		return err
	}
	if bootstrap.Misplaced(n.transport.Identity(), view, peers) {
		return fmt.Errorf("data directory %s is from another cluster (%s) than --peers; check --dir and --peers", n.Dir, api.ClusterName(view.Cluster))
	}
	return nil
}

// identifyPeers asks all founders at once, and stops waiting for the others when one answer is enough.
func (n *node) identifyPeers(ctx context.Context, timeout time.Duration, enough func(bootstrap.Answer) bool) []bootstrap.Answer {
	if len(n.Peers) == 0 {
		return []bootstrap.Answer{{Identity: n.transport.Identity()}}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make([]bootstrap.Answer, len(n.Peers))
	var wg sync.WaitGroup
	for i, address := range n.Peers {
		wg.Go(func() {
			a := bootstrap.Answer{Address: address}
			a.Err = n.dialer.Ask(address, func(peer wire.PeerClient) (err error) {
				a.Identity, err = peer.Identify(ctx, &emptypb.Empty{})
				return err
			})
			answers[i] = a
			if enough(a) {
				cancel()
			}
		})
	}
	wg.Wait()
	// The peers may spell this node's address in another way than it does.
	if slices.ContainsFunc(answers, func(a bootstrap.Answer) bool { return a.GetRun() == n.transport.Identity().Run }) {
		n.amendIdentity(func(self *wire.Identity) { self.Node.Founder = true })
	}
	// Any member will do to join through, and the same one should not be asked each time.
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return answers
}

// amendIdentity is only for the goroutine that starts the node.
func (n *node) amendIdentity(change func(*wire.Identity)) {
	self := n.transport.Identity().CloneVT()
	change(self)
	n.transport.SetIdentity(self)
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
