package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/access"
	"github.com/ledgerline/ledgerline/internal/catalog"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An operator needs Status and GiveUp most when the catalog is down. So they can
// do without it, by asking every node in this node's copy.
const (
	surveyWidth   = 256
	surveyTimeout = time.Second
)

func (s *Server) surveyStatus(ctx context.Context, view *topology.View) *api.StatusReply {
	return catalog.Status(view, false, s.inspect(ctx, view.Cluster, view.Nodes()))
}

// inspect returns the reports of those nodes that answer as themselves.
func (s *Server) inspect(ctx context.Context, cluster uint64, nodes []*api.Node) map[uint32]catalog.Heard {
	return survey(ctx, s, nodes, func(ctx context.Context, node *api.Node, peer wire.PeerClient) (catalog.Heard, bool) {
		found, err := peer.Inspect(ctx, &emptypb.Empty{})
		if err != nil || found.Identity.GetCluster() != cluster || found.Identity.GetNode().GetStore() != node.Store {
			return catalog.Heard{}, false
		}
		return catalog.Heard{Replicas: int(found.Replicas), Reports: found.Reports, Damage: found.Damage}, true
	})
}

// GiveUp gives up every store that has had the name and does not answer.
func (a admin) GiveUp(ctx context.Context, req *api.GiveUpRequest) (*api.GiveUpReply, error) {
	b, _, err := a.authorize(ctx, access.AllTables, api.Grant_ADMIN)
	if err != nil {
		return nil, err
	}
	view := b.Host.View()
	var named []*api.Node
	for _, node := range view.Nodes() {
		if node.Name == req.Node {
			named = append(named, node)
		}
	}
	if len(named) == 0 {
		return nil, api.Errorf(api.Error_NOT_FOUND, "there is no node %q; status lists them", req.Node)
	}
	alive := a.inspect(ctx, view.Cluster, named)
	lost := &wire.LostNodes{Cluster: view.Cluster}
	for _, node := range named {
		if _, ok := alive[node.Id]; !ok {
			lost.Nodes = append(lost.Nodes, node.Id)
		}
	}
	if len(lost.Nodes) == 0 {
		return nil, api.Errorf(api.Error_INVALID, "node %q answers, so it is not lost; to remove it, drain it", req.Node)
	}
	told := survey(ctx, a.Server, view.Nodes(), func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (*emptypb.Empty, bool) {
		reply, err := peer.GiveUp(ctx, lost)
		return reply, err == nil
	})
	return &api.GiveUpReply{NodesTold: uint32(len(told))}, nil
}

// survey asks nodes side by side, and returns the answers that it got, by node.
func survey[Answer any](ctx context.Context, s *Server, nodes []*api.Node,
	ask func(context.Context, *api.Node, wire.PeerClient) (Answer, bool),
) map[uint32]Answer {
	return surveyWithin(ctx, s, nodes, surveyTimeout, ask)
}

func surveyWithin[Answer any](ctx context.Context, s *Server, nodes []*api.Node, timeout time.Duration,
	ask func(context.Context, *api.Node, wire.PeerClient) (Answer, bool),
) map[uint32]Answer {
	var (
		g       errgroup.Group
		mu      sync.Mutex
		answers = map[uint32]Answer{}
	)
	g.SetLimit(surveyWidth)
	for _, node := range nodes {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return s.Dialer.Ask(s.Transport.Locate(node.Id).GetAddress(), func(peer wire.PeerClient) error {
				if answer, ok := ask(ctx, node, peer); ok {
					mu.Lock()
					defer mu.Unlock()
					answers[node.Id] = answer
				}
				return nil
			})
		})
	}
	_ = g.Wait() // A node that cannot be asked has no answer.
	return answers
}
