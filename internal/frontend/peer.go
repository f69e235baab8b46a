package frontend

import (
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// peer serves wire.Peer.
type peer struct {
	wire.UnsafePeerServer
	*Server
}

func (p peer) Identify(context.Context, *emptypb.Empty) (*wire.Identity, error) {
	return p.Transport.Identity(), nil
}

func (p peer) Discover(_ context.Context, req *wire.DiscoverRequest) (*wire.DiscoverReply, error) {
	reply := &wire.DiscoverReply{Identity: p.Transport.Identity()}
	if b := p.backend.Load(); b != nil && (req.From == nil || p.Transport.Learn(req.From)) {
		view := b.Host.View()
		for _, id := range req.Wanted[:min(len(req.Wanted), view.Size())] {
			listed := view.Node(id)
			if listed == nil {
				continue
			}
			seen := p.Transport.Locate(id)
			if reply.Found = append(reply.Found, seen); seen.GetAddress() != listed.Address {
				reply.Found = append(reply.Found, listed) // What was seen may be a copy of it.
			}
		}
	}
	return reply, nil
}

func (p peer) Admit(ctx context.Context, req *wire.Join) (*wire.CatalogReply, error) {
	b, err := p.attached()
	if err != nil {
		return nil, err
	}
	// A founder is in the catalog from the start, and must learn so from a copy:
	// the catalog has no majority until enough founders have.
	view := b.Host.View()
	for _, node := range view.Nodes() {
		if node.Store == req.Node.GetStore() && node.State != api.Node_REPLACED {
			return &wire.CatalogReply{Node: node.Id, Delta: view.Whole()}, nil
		}
	}
	end := p.AuditLog.Begin(audit.Cluster, p.entry(ctx, "join_node", asJSON(req.Node)))
	reply, err := p.askCatalog(ctx, catalogTimeout, &wire.CatalogRequest{Op: &wire.CatalogRequest_Join{Join: req}})
	end(err)
	return reply, err
}

// Dispensable asks at least what the catalog will before it admits another store in the asker's place.
func (p peer) Dispensable(ctx context.Context, asker *wire.Identity) (*emptypb.Empty, error) {
	status, err := p.catalogStatus(ctx)
	if err != nil {
		return nil, err
	}
	if status.Cluster != asker.Cluster {
		return nil, api.Errorf(api.Error_INVALID, "this node is of another cluster")
	}
	for _, s := range status.Shards {
		held := slices.ContainsFunc(s.Shard.Members, func(m *api.Member) bool { return m.Node == asker.Node.GetId() })
		if s.Leader == 0 || held && int(s.HealthyReplicas) < s.Shard.WantedReplicas()-1 {
			return nil, api.Errorf(api.Error_UNAVAILABLE, "shard %d may need this store", s.Shard.Id)
		}
	}
	return &emptypb.Empty{}, nil
}

// NoteFailedDisk says that the node cannot start, since its disk fails. Until it has started it then answers no
// inspection, so that status shows it as down and an operator can give it up.
func (s *Server) NoteFailedDisk() { s.diskFailed.Store(true) }

func (p peer) Inspect(context.Context, *emptypb.Empty) (*wire.Inspection, error) {
	if p.diskFailed.Load() && p.backend.Load() == nil {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "this node cannot read its disk")
	}
	found := &wire.Inspection{Identity: p.Transport.Identity()}
	if b := p.backend.Load(); b != nil {
		reports, replicas := b.Host.Reports()
		found.Reports, found.Replicas = reports, uint32(replicas)
		found.Disk = b.Host.Disk()
		if b.OtherHistories != nil {
			found.OtherHistories = b.OtherHistories()
		}
		if b.Damage != nil {
			found.Damage = b.Damage()
		}
	}
	return found, nil
}

func (p peer) GiveUp(_ context.Context, lost *wire.Lost) (*emptypb.Empty, error) {
	b, err := p.attached()
	if err != nil {
		return nil, err
	}
	if lost.Cluster != b.Host.View().Cluster {
		return nil, api.Errorf(api.Error_INVALID, "this node belongs to another cluster")
	}
	if b.Judge != nil {
		if refusal := b.Judge(&wire.Request{Account: lost.Account}); refusal != nil {
			return nil, refusal
		}
	}
	if err := p.refuseIfCopied(b); err != nil {
		return nil, err
	}
	if b.ShutOut != nil {
		defer b.ShutOut(lost.Nodes)()
	}
	if err := p.checkUnheard(b, lost); err != nil {
		return nil, err
	}
	p.Log.Warn("an operator has given up replicas", "of_nodes", lost.Nodes, "and", lost.Replicas)
	b.Host.GiveUp(lost)
	return &emptypb.Empty{}, nil
}
