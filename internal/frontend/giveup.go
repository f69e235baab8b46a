package frontend

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// giveUpTimeout is how long the catalog has to record a give-up.
const giveUpTimeout = 5 * time.Second

// findAlive is inspect, but also finds the nodes that this one reaches only by a detour. They come without their reports.
func (s *Server) findAlive(ctx context.Context, host Host, nodes []*api.Node) map[api.NodeID]catalog.Heard {
	for _, node := range nodes {
		host.Missed(node.Id)
	}
	searched, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	alive := s.inspect(ctx, host.View().Cluster, nodes)
	for _, node := range nodes {
		if _, answers := alive[node.Id]; answers {
			continue
		}
		if <-searched.Done(); host.Detoured(node.Id) {
			alive[node.Id] = catalog.Heard{}
		}
	}
	return alive
}

// GiveUp tells the catalog's replicas, which may need that before they can do anything, and then the catalog.
func (a admin) GiveUp(ctx context.Context, req *api.GiveUpRequest) (*api.GiveUpReply, error) {
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	if isRescuer(ctx) && !req.IfNoLoss {
		return nil, a.refuse(ctx, api.Errorf(api.Error_FORBIDDEN, "a rescuer's certificate cannot accept a loss; run this with --if-no-loss, or ask an admin"))
	}
	checkNotRevoked, err := a.revocationCheck(ctx, b.Host, req.Code)
	if err != nil {
		return nil, err
	}
	if err := checkNotRevoked(); err != nil {
		return nil, err
	}
	if err := a.refuseIfCopied(b); err != nil {
		return nil, err
	}
	view := b.Host.View()
	lost := &wire.Lost{Cluster: view.Cluster, Account: uint64(quota.FromContext(ctx))}
	// A silent node costs a second, so all are sought together.
	alive := a.findAlive(ctx, b.Host, slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return !slices.Contains(req.Nodes, n.Name) }))
	for _, name := range req.Nodes {
		if err := addLost(lost, view, alive, name); err != nil {
			return nil, err
		}
	}
	if len(req.Nodes) == 0 {
		return nil, api.Errorf(api.Error_INVALID, "name the nodes that are lost")
	}
	if len(lost.Replicas) > 0 {
		spareServing(lost, view, a.inspectAll(ctx, b.Host, view, lost))
	}
	// This is checked before the watch too, so that a refusal comes at once.
	if _, _, err := a.checkSurvivors(ctx, b.Host, view, lost, req.IfNoLoss); err != nil {
		return nil, err
	}
	var heard, left map[api.NodeID]catalog.Heard
	err = a.watchSilence(ctx, b.Host, lost, func(context.Context) (err error) {
		if err := checkNotRevoked(); err != nil {
			return err
		}
		view = b.Host.View()
		// Once the nodes are told, their damaged replicas are filled from what is left, and no longer show.
		heard, left, err = a.checkSurvivors(ctx, b.Host, view, lost, req.IfNoLoss)
		return err
	})
	if err != nil {
		return nil, err
	}
	if refusal := a.checkUnheard(b, lost); refusal != nil {
		return nil, api.Errorf(api.Error_INVALID, "nothing was done, since %s, so it is not lost", refusal.Message)
	}
	// This begins before the order, which takes seconds while the catalog is down.
	endFollowUp := a.followUps.start(quota.FromContext(ctx), func(ctx context.Context) { a.followUp(ctx, b, view, lost, req.IfNoLoss) })
	told, recorded, err := a.order(ctx, view, lost)
	if err != nil || recorded != nil {
		endFollowUp()
	}
	if err != nil {
		return nil, err
	}
	all := catalog.WithUnrecorded(view, lost, heard)
	all.Replicas = append(all.Replicas, recorded.GetGivenUp()...)
	risks := catalog.Risks(catalog.WithLastCopies(view, all, left), all, catalog.Damaged(left)...)
	return &api.GiveUpReply{NodesTold: uint32(told), Risks: risks, Recorded: recorded != nil}, nil
}

// order tells the nodes and then the catalog, whose reply is nil if it is down. Each of them refuses if it has heard
// a lost node, which may have started after the last probe. The tables' shards then keep that node's writes.
func (a admin) order(ctx context.Context, view *topology.View, lost *wire.Lost) (int, *wire.CatalogReply, error) {
	var returned atomic.Bool
	note := func(err error) {
		if err != nil && strings.Contains(err.Error(), api.GiveUpHeard) {
			returned.Store(true)
		}
	}
	// A lost node that has just returned hears nothing of itself, and so would not refuse.
	others := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return slices.Contains(lost.Nodes, n.Id) })
	told := survey(ctx, a.Server, others, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (*emptypb.Empty, bool) {
		reply, err := peer.GiveUp(ctx, lost)
		note(err)
		return reply, err == nil
	})
	var recorded *wire.CatalogReply
	if !returned.Load() {
		reply, err := a.askCatalog(ctx, giveUpTimeout, &wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: lost}})
		if note(err); err == nil {
			recorded = cmp.Or(reply, &wire.CatalogReply{})
		}
	}
	if returned.Load() {
		return 0, nil, api.Errorf(api.Error_INVALID, "the give-up was broken off, since one of its nodes %s, and so is not lost. "+
			"It may have taken effect for the catalog, and for those of its nodes that are still silent; see `ledgerline status`",
			api.GiveUpHeard)
	}
	return len(told), recorded, nil
}

func (a admin) Trail(ctx context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := version.Require(b.Host.View().Format, version.TransactionTrails, "listing partial transactions"); err != nil {
		return nil, err
	}
	if s := b.Host.View().Shard(req.Shard); s == nil || s.Kind != api.Shard_BASE {
		return nil, api.Errorf(api.Error_NOT_FOUND, "no table has shard %d; if it was just split or merged, run this again", req.Shard)
	}
	reply, err := onBehalf{whileListed{b.Host}, ctx}.ask(req.Shard, &wire.Request{Op: &wire.Request_Trail{Trail: req}}, giveUpTimeout)
	return reply.GetTrail(), err
}

// revocationCheck returns a check that has the catalog judge the caller, since this node may be cut off and have missed a revocation.
// A certificate for a rescue needs none, and nor does a rescuer's that comes with this node's code.
func (s *Server) revocationCheck(ctx context.Context, host Host, code string) (check func() error, err error) {
	name := s.Transport.Identity().Node.Name
	if holder := holderOf(code); holder != name && slices.ContainsFunc(host.View().Nodes(), func(n *api.Node) bool { return n.Name == holder }) {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "that code is for node %q; name its address with --addr", holder) // The client tries others.
	}
	if s.TLS == nil || certs.IsRescue(originOf(ctx).certificate) || isRescuer(ctx) && s.rescueCode.matches(code, time.Now()) {
		return func() error { return nil }, nil
	}
	return func() error {
		read := &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: host.View().Read()}}
		if _, err := s.askCatalog(ctx, catalogTimeout, read); err == nil {
			return nil
		}
		if isRescuer(ctx) {
			return s.askForCode(ctx, name)
		}
		return s.refuse(ctx, api.Errorf(api.Error_FORBIDDEN, "the catalog has not confirmed your credentials, so this "+
			"needs the CA's key, or a rescuer's certificate: run the command with such a directory as --certs, without an API key, and "+
			"with a clock that is less than %v behind this node's", certs.RescueLifetime))
	}, nil
}

// checkSurvivors refuses a give-up that the nodes which are left could not go on by, or must not.
// It returns what the catalog's nodes among them say, and what all do.
func (a admin) checkSurvivors(ctx context.Context, host Host, view *topology.View, lost *wire.Lost, ifNoLoss bool,
) (heard, left map[api.NodeID]catalog.Heard, err error) {
	var wg sync.WaitGroup
	wg.Go(func() { left = a.inspectAll(ctx, host, view, lost) })
	heard, err = a.checkCatalogRemains(ctx, host, view, lost)
	if wg.Wait(); ifNoLoss && err == nil {
		err = refuseIfLossy(view, lost, left)
	}
	return heard, left, cmp.Or(catalog.RefuseCopies(view, left), err)
}

// checkCatalogRemains refuses to give nodes up if the catalog would have no majority even then. The give-up cannot be taken back,
// and this node may be the one that is cut off. Several such words could leave the catalog without a replica when the network heals.
// It returns what the catalog's other nodes say.
func (a admin) checkCatalogRemains(ctx context.Context, host Host, view *topology.View, lost *wire.Lost) (map[api.NodeID]catalog.Heard, error) {
	var voters []*api.Node
	s := view.Shard(api.CatalogShard)
	members := slices.DeleteFunc(slices.Clone(s.GetMembers()), func(m *api.Member) bool { return m.GivenUp || lost.Includes(m) })
	for _, m := range members {
		voters = append(voters, view.Node(m.Node))
	}
	heard := a.findAlive(ctx, host, voters)
	alive := maps.Clone(heard)
	for _, m := range members {
		joined := func(r *wire.Report) bool { return r.Shard == s.Id && slices.Contains(r.Joined, m.Replica) }
		if slices.Contains(s.Joining, m.Replica) && !slices.ContainsFunc(alive[m.Node].Reports, joined) {
			delete(alive, m.Node)
			voters = slices.DeleteFunc(voters, func(n *api.Node) bool { return n.Id == m.Node })
		}
	}
	if len(alive) > len(voters)/2 {
		return heard, nil
	}
	var silent []string
	for _, n := range voters {
		if _, answers := alive[n.Id]; !answers {
			silent = append(silent, n.Name)
		}
	}
	if len(silent) == 0 {
		return nil, api.Errorf(api.Error_INVALID, "nothing was done, since no copy of the catalog would be left; bring one of those nodes back")
	}
	return nil, api.Errorf(api.Error_INVALID, "nothing was done, since the catalog could not go on without %s either. "+
		"The node that you asked may be cut off, so ask another. If all those are lost, name them together", strings.Join(silent, " and "))
}

// addLost adds every store that has had a name and does not answer. Of one that does, it adds the damaged replicas that cannot rejoin.
func addLost(lost *wire.Lost, view *topology.View, alive map[api.NodeID]catalog.Heard, name string) error {
	named := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return n.Name != name })
	if len(named) == 0 {
		return api.Errorf(api.Error_NOT_FOUND, "there is no node %q; status lists them", name)
	}
	before := len(lost.Nodes) + len(lost.Replicas)
	for _, node := range named {
		heard, answers := alive[node.Id]
		if !answers {
			lost.Nodes = append(lost.Nodes, node.Id)
		}
		for _, report := range heard.Reports {
			if report.WaitingDamaged != 0 {
				lost.Replicas = append(lost.Replicas, report.WaitingDamaged)
			}
		}
	}
	if len(lost.Nodes)+len(lost.Replicas) == before {
		return notLost(name)
	}
	return nil
}

// spareServing takes out the damaged replicas whose shards have a majority, since the give-up is meant for others.
// If there are no others, the operator can only mean those.
func spareServing(lost *wire.Lost, view *topology.View, heard map[api.NodeID]catalog.Heard) {
	serving := map[api.ReplicaID]bool{}
	for _, node := range heard {
		for _, report := range node.Reports {
			for _, m := range view.Shard(report.Shard).GetMembers() {
				serving[m.Replica] = serving[m.Replica] || report.HasMajority
			}
		}
	}
	needed := slices.DeleteFunc(slices.Clone(lost.Replicas), func(r api.ReplicaID) bool { return serving[r] })
	if len(needed)+len(lost.Nodes) > 0 {
		lost.Replicas = needed
	}
}

func notLost(name string) error {
	return api.Errorf(api.Error_INVALID, "node %q answers, so it is not lost; to remove it, drain it", name)
}
