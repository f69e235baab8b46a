package frontend

import (
	"context"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node in doubt (certs.Doubt) accepts only a rescue certificate. If every node was restored, all revocations since
// the backups are gone from the cluster, and only the operator's directory of certificates still has them.
// Even that lacks the API keys that programs have revoked. So all keys are then suspended, until an operator names them.

// keysUnconfirmed reports whether the node can judge no credentials at present.
func (s *Server) keysUnconfirmed(b *Backend) bool {
	return s.TLS != nil && (s.inDoubt.Load() || b.KeysMayBeOld != nil && b.KeysMayBeOld())
}

func (s *Server) errKeysUnconfirmed() *api.Error {
	if s.inDoubt.Load() {
		return api.Errorf(api.Error_UNAVAILABLE, "this node's directory is new, or was restored or moved, so it may not know what has been revoked. "+
			"It accepts no API key and no admin's certificate until it hears from a node that does; ask another node. "+
			"If all were restored, run `ledgerline status --check` with a --certs that has ca.key")
	}
	return api.Errorf(api.Error_UNAVAILABLE, "this node has rebooted or was out of touch, and cannot yet tell which credentials are valid. "+
		"If all nodes say so, run `ledgerline status` with ca.key or a rescuer's certificate in its --certs")
}

// endDoubt is called once the node has the revocations of somebody who knows them all.
func (s *Server) endDoubt() error {
	if !s.inDoubt.Load() {
		return nil
	}
	if err := s.Certs.Save(s.Dir); err != nil {
		return err
	}
	if err := certs.EndDoubt(s.Dir); err != nil {
		return err
	}
	s.inDoubt.Store(false)
	return nil
}

// suspendRestoredKeys comes before an operator ends this node's doubt. One new node must not shut a running cluster's
// applications out, so the keys are suspended only if every member says that it was restored too.
func (a admin) suspendRestoredKeys(ctx context.Context, host Host) error {
	view := a.latestView(ctx, host)
	members := slices.DeleteFunc(a.others(view), func(n *api.Node) bool { return n.GivenUp || !hearsOfRevocations(view, n.Id) })
	if a.exchange(ctx, members, 2*surveyTimeout); !a.inDoubt.Load() {
		return nil
	}
	restored := surveyWithin(ctx, a.Server, members, 2*surveyTimeout, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (struct{}, bool) {
		theirs, _ := peer.ExchangeRevocations(ctx, &api.RevocationLists{InDoubt: true})
		return struct{}{}, theirs.GetRestored()
	})
	if others := unreached(members, restored); len(others) > 0 {
		return api.Errorf(api.Error_UNAVAILABLE, "this node's directory is new or was restored, and it has yet to hear from %s which "+
			"API keys are valid; start and upgrade every node, or give up those that are lost, and try again", strings.Join(others, ", "))
	}
	_, err := audited{admin: a}.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SuspendApiKeys{SuspendApiKeys: true}})
	return err
}

// Doubt puts a node that has certificates in doubt. It must come before Attach.
func (s *Server) Doubt() error {
	if s.Certs == nil {
		return nil
	}
	s.inDoubt.Store(true)
	return certs.Doubt(s.Dir)
}

// ownRevocations returns what this node tells a peer. Until it has a cluster, it cannot tell whether it is in doubt.
func (s *Server) ownRevocations() *api.RevocationLists {
	b := s.backend.Load()
	restored := s.inDoubt.Load() // This is read first, so the lists have all that ended the doubt.
	inDoubt := b == nil || restored
	if !inDoubt && !s.toldAll.Load() {
		inDoubt = s.keysUnconfirmed(b) || !hearsOfRevocations(b.Host.View(), s.Transport.Identity().Node.Id)
	}
	return &api.RevocationLists{InDoubt: inDoubt, Pem: s.Certs.Lists(), DerivationHash: s.derivationHash(), Restored: restored}
}

// hearsOfRevocations reports whether no revocation succeeds without a node. One that is drained may have been off.
func hearsOfRevocations(view *topology.View, id api.NodeID) bool {
	n := view.Node(id)
	return n != nil && n.State == api.Node_ACTIVE
}
