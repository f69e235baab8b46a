package frontend

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// NewSecret derives a secret only if the other nodes can work it out too.
func (a admin) NewSecret(ctx context.Context, req *api.NewSecretRequest) (*api.NewSecretReply, error) {
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	key, view := a.Certs.DerivationKey(), b.Host.View()
	if key == nil || version.Lacks(view.Format, version.DerivedSecrets) || a.somePeerDerivesOtherwise(ctx, view) {
		return &api.NewSecretReply{Secret: auth.NewSecret()}, nil
	}
	secret, seed := auth.NewDerivedSecret(key)
	return &api.NewSecretReply{Secret: secret, Seed: seed}, nil
}

// somePeerDerivesOtherwise passes over silent nodes. If one of them cannot check a key, it says so, and denies nothing.
func (s *Server) somePeerDerivesOtherwise(ctx context.Context, view *topology.View) bool {
	return len(surveyWithin(ctx, s, s.others(view), surveyTimeout, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (struct{}, bool) {
		theirs, err := peer.ExchangeRevocations(ctx, s.ownRevocations())
		return struct{}{}, err == nil && !bytes.Equal(theirs.DerivationHash, s.derivationHash())
	})) > 0
}

func (s *Server) derivationHash() []byte {
	hash := sha256.Sum256(s.Certs.DerivationKey())
	return hash[:]
}
