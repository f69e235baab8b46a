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
	"github.com/ledgerline/ledgerline/internal/replication/host"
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
	// A node that could bootstrap a second cluster says so soon after the first has grown, and then hourly.
	growthPoll, reminderInterval = 5 * time.Second, time.Hour
)

// findCluster returns a blank node's id and its first copy of the catalog.
func (n *node) findCluster(ctx context.Context) (*wire.CatalogReply, error) {
	var said string
	began := time.Now()
	for wait := firstRetry; ; wait = min(2*wait, maxRetry) {
		place, err := n.tryFinding(ctx, time.Since(began))
		if err == nil {
			return place, nil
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

func (n *node) tryFinding(ctx context.Context, listened time.Duration) (*wire.CatalogReply, error) {
	n.amendIdentity(func(self *wire.Identity) {
		self.Initialized = n.dataDir.Initialized()
		if n.StateDir != "" {
			self.FormerCluster = n.dataDir.FormerCluster(n.StateDir)
		}
	})
	peers := n.identifyPeers(ctx, identifyTimeout, func(a bootstrap.Answer) bool { return a.GetCluster() != 0 })
	select {
	case n.caller = <-n.transport.Conflicts():
	default:
	}
	decision, err := bootstrap.Decide(bootstrap.Evidence{
		Self: n.transport.Identity(), Dir: n.dataDir.Absolute(), JoinOnly: n.JoinOnly, Peers: peers, Caller: n.caller, Listened: listened,
	}, bootstrap.ClusterID(time.Now(), rand.Uint64()))
	switch {
	case err != nil:
		return nil, err
	case decision.Genesis != nil:
		return &wire.CatalogReply{Node: 1, Delta: decision.Genesis}, nil
	}
	return n.join(ctx, decision.Join)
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

// leaveNote keeps a founder's note current. A provisional cluster gets none, since it may be a mistake itself.
func (n *node) leaveNote(whole *api.Delta) {
	self := n.transport.Identity().Node
	if self.Founders == 0 || n.StateDir == "" {
		return
	}
	view := new(topology.View).Apply(whole)
	if view.Provisional() {
		return
	}
	if err := n.dataDir.LeaveNote(n.StateDir, view.Outgrew(self)); err != nil {
		n.noteFailed.Do(func() {
			n.Log.Warn("this node could not tell a lost disk from a first start; see --state-dir and --join-only", "reason", err)
		})
	}
}

// checkPlace refuses to serve a store that is known to be in the way of an older cluster.
func (n *node) checkPlace(ctx context.Context, view *topology.View) error {
	if n.JoinOnly {
		return n.dataDir.Resume()
	}
	if err := n.dataDir.Halted(); err != nil {
		return err
	}
	peers := n.identifyPeers(ctx, firstLook, func(bootstrap.Answer) bool { return false })
	if bootstrap.Misplaced(n.transport.Identity(), view, peers) {
		return fmt.Errorf("data directory %s is from another cluster (%s) than --peers; check --dir and --peers", n.Dir, api.ClusterName(view.Cluster))
	}
	return nil
}

// watchConflicts returns when the context ends, or with the reason why this store must give way to another cluster.
func (n *node) watchConflicts(ctx context.Context, h *host.Host) error {
	poll := time.NewTicker(growthPoll)
	defer poll.Stop()
	var remindAt time.Time
	for {
		self := n.transport.Identity().Node
		select {
		case <-ctx.Done():
			return nil
		case now := <-poll.C:
			if now.After(remindAt) && h.View().Outgrew(self) {
				remindAt = now.Add(reminderInterval)
				n.Log.Warn("on a reinstalled machine, and cut off from the others, this command line would bootstrap a second cluster; add --join-only")
			}
		case other := <-n.transport.Conflicts():
			switch judge(ctx, self, h, other.Cluster) {
			case bootstrap.Stay:
			case bootstrap.Yield:
				n.Log.Warn("this cluster has no table and was bootstrapped by mistake; joining the older one", "older", api.ClusterName(other.Cluster))
				return errReplaced
			case bootstrap.Halt:
				return n.halt(h.View().Cluster, other)
			}
		}
	}
}

// judge does not yield by the node's own copy of the catalog, which after a restart may
// lack a table that the cluster has. It does if the other nodes have gone, and the catalog with them.
func judge(ctx context.Context, self *api.Node, h *host.Host, other uint64) bootstrap.Verdict {
	if verdict := bootstrap.Meet(self, h.View(), other); verdict != bootstrap.Yield {
		return verdict
	}
	replies := make(chan *wire.Reply, 1)
	read := &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: &api.CatalogRequest{}}}
	h.Call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: read}}, admitTimeout, func(r *wire.Reply) { replies <- r })
	select {
	case <-ctx.Done():
	case reply := <-replies:
		if reply.Error == nil {
			return bootstrap.Meet(self, new(topology.View).Apply(reply.GetCatalog().GetDelta()), other)
		}
		if view := h.View(); view.Size() > 1 {
			return bootstrap.Meet(self, view, other)
		}
	}
	return bootstrap.Stay // The other cluster will call again.
}

func (n *node) halt(cluster uint64, other *wire.Identity) error {
	why := fmt.Errorf("%s holds cluster %s, but this name and address also belong to the older cluster %s, says %s. "+
		"This one was probably bootstrapped by mistake after a disk was lost, and has taken data since. "+
		"Start the node with --join-only to serve it all the same, for instance to export its tables. "+
		"To rejoin the older cluster, keep this directory and give the node a new one",
		n.Dir, api.ClusterName(cluster), api.ClusterName(other.Cluster), other.Node.GetName())
	return errors.Join(why, n.dataDir.Halt(why))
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
		n.amendIdentity(func(self *wire.Identity) { self.Node.Founders = n.founders(true) })
	}
	// Any member will do to join through, and the same one should not be asked each time.
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return answers
}

// founders is the value of api.Node.Founders for this command line.
func (c *Config) founders(amongPeers bool) uint32 {
	if c.JoinOnly || len(c.Peers) > 0 && !amongPeers {
		return 0
	}
	return uint32(max(len(c.Peers), 1))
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
