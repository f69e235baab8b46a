package frontend

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// An entry is offered to so many other nodes, so that it has as many copies as a record, though one of them is down.
	auditCopies = 3
	// auditCopyTimeout is short, since a change waits for it, and the operator may be mending those very nodes.
	auditCopyTimeout = 300 * time.Millisecond
	// A node looks for changes of the others so often. It then offers its entries again in parts that keep within a call's limits.
	auditLookInterval, auditAgainTimeout, auditAgainEntries = 2 * time.Second, 30 * time.Second, 250
)

// shareAudit gives entries to other nodes, so that they outlast this one. A node that does not answer goes without.
func (s *Server) shareAudit(topic audit.Topic, entries []*api.AuditEntry) {
	b := s.backend.Load()
	if b == nil {
		return
	}
	req := &wire.AuditCopy{Topic: string(topic), Entries: entries}
	keepers := auditKeepers(b.Host.View().Nodes(), s.Transport.Identity().Node)
	surveyWithin(s.life, s, keepers, auditCopyTimeout, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (struct{}, bool) {
		_, err := peer.KeepAudit(ctx, req)
		return struct{}{}, err == nil
	})
}

// keepAuditCopied offers the newest entries again, its own and its copies, whenever its keepers change or any node goes.
// Otherwise those would be lost once their first four nodes had been replaced, one after another.
func (s *Server) keepAuditCopied(ctx context.Context) {
	var active, keepers, owed []*api.Node
	every(ctx, auditLookInterval, func() {
		b := s.backend.Load()
		if b == nil || s.AuditLog == nil {
			return
		}
		view, same := b.Host.View(), func(a, b *api.Node) bool { return a.Id == b.Id }
		gone := slices.ContainsFunc(active, func(n *api.Node) bool { return view.Node(n.Id) == nil || view.Node(n.Id).State != api.Node_ACTIVE })
		now := auditKeepers(view.Nodes(), s.Transport.Identity().Node)
		if gone || active != nil && !slices.EqualFunc(keepers, now, same) {
			owed = slices.Clone(now)
		}
		active, keepers = slices.DeleteFunc(slices.Clone(view.Nodes()), func(n *api.Node) bool { return n.State != api.Node_ACTIVE }), now
		if len(owed) > 0 && version.Has(view.Format, version.RenewedAuditCopies) {
			given := surveyWithin(ctx, s, owed, auditAgainTimeout, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (struct{}, bool) {
				return struct{}{}, s.shareAuditAgain(ctx, peer) == nil
			})
			owed = slices.DeleteFunc(owed, func(n *api.Node) bool { _, ok := given[n.Id]; return ok })
		}
	})
}

func (s *Server) shareAuditAgain(ctx context.Context, peer wire.PeerClient) error {
	// A node that is down costs no reading of the files.
	if _, err := peer.KeepAudit(ctx, &wire.AuditCopy{Topic: string(audit.Cluster)}); err != nil {
		return err
	}
	for _, topic := range []audit.Topic{audit.Cluster, audit.Schemas, audit.Exports} {
		entries, _ := s.AuditLog.Recent(topic) // What cannot be read now will be no better later.
		for part := range slices.Chunk(entries, auditAgainEntries) {
			if _, err := peer.KeepAudit(ctx, &wire.AuditCopy{Topic: string(topic), Entries: part, Again: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// auditKeepers returns the active nodes that follow a node in the order of ids, those of other zones first.
func auditKeepers(nodes []*api.Node, own *api.Node) []*api.Node {
	next := max(slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Id > own.Id }), 0)
	var far, near []*api.Node
	for _, n := range slices.Concat(nodes[next:], nodes[:next]) {
		switch {
		case n.Id == own.Id || n.State != api.Node_ACTIVE:
		case n.Zone != own.Zone:
			far = append(far, n)
		default:
			near = append(near, n)
		}
	}
	all := append(far, near...)
	return all[:min(len(all), auditCopies)]
}

func (p peer) KeepAudit(_ context.Context, req *wire.AuditCopy) (*emptypb.Empty, error) {
	if req.Again {
		return &emptypb.Empty{}, p.AuditLog.KeepAgain(audit.Topic(req.Topic), req.Entries)
	}
	return &emptypb.Empty{}, p.AuditLog.Keep(audit.Topic(req.Topic), req.Entries)
}
