package frontend

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A restore of all directories brings back the API keys that were revoked since. The operator has a record only of those
// that the command revoked. So the machine of the node that takes a revocation notes it too, and those keys are revoked
// again before the doubt ends (doubt.go). A key's mere absence is never noted, since it may be from an older backup.

// Notes is a durable set of names.
type Notes interface {
	Add(name string) error
	Has(name string) bool
	// Remove becomes durable with the next Add.
	Remove(name string)
}

// noteOf names one key of one cluster, and no later one with its name, its id or its secret.
func noteOf(view *topology.View, key *api.APIKey) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, view.Cluster, key.Id, key.Hash)))
}

// These end the notes that a call has begun to revoke a key, and that it was answered and left the key in place.
const begunSuffix, sparedSuffix = "-begun", "-spared"

// noteRevocation comes before a call to revoke a key, since the node may crash during it, and a retry then finds no key.
// What it returns takes the catalog after the call, and the call's error.
func (s *Server) noteRevocation(before *topology.View, name string) func(*topology.View, error) {
	keys := before.APIKeys()
	i := slices.IndexFunc(keys, func(key *api.APIKey) bool { return key.Name == name })
	if i < 0 || s.RevokedKeys == nil {
		return func(*topology.View, error) {}
	}
	note := func(suffix string) {
		if err := s.RevokedKeys.Add(noteOf(before, keys[i]) + suffix); err != nil {
			s.Log.Warn("this machine cannot note a revocation; make it again if you restore all nodes' directories", "key", name, "error", err)
		}
	}
	s.RevokedKeys.Remove(noteOf(before, keys[i]) + sparedSuffix)
	note(begunSuffix)
	return func(after *topology.View, err error) {
		if after.APIKey(keys[i].Id) == nil {
			note("")
		} else if !errors.Is(err, &api.Error{Code: api.Error_OUTCOME_UNKNOWN}) {
			note(sparedSuffix) // The call was refused, or repeated the revocation of an earlier key of that name.
		}
	}
}

func (s *Server) mayHaveRevoked(view *topology.View, key *api.APIKey) bool {
	note := noteOf(view, key)
	return s.RevokedKeys.Has(note) || s.RevokedKeys.Has(note+begunSuffix) && !s.RevokedKeys.Has(note+sparedSuffix)
}

func (s *Server) revivedKeys() (ids []uint32) {
	b := s.backend.Load()
	if b == nil || s.RevokedKeys == nil || !s.inDoubt.Load() {
		return nil
	}
	view := b.Host.View()
	for key := range view.EachAPIKey() {
		if s.mayHaveRevoked(view, key) {
			ids = append(ids, key.Id)
		}
	}
	return ids
}

// revokeRevivedKeys does nothing unless this node is in doubt. It goes by the nodes that answer, since a dead
// machine must not keep every key out.
func (a admin) revokeRevivedKeys(ctx context.Context, host Host) error {
	if !a.inDoubt.Load() {
		return nil
	}
	revived := a.revivedKeys()
	ask := func(ctx context.Context, _ *api.Node, peer wire.PeerClient) ([]uint32, bool) {
		theirs, err := peer.ExchangeRevocations(ctx, &api.RevocationLists{InDoubt: true})
		return theirs.GetRevivedKeys(), err == nil
	}
	for _, ids := range surveyWithin(ctx, a.Server, a.others(host.View()), 2*surveyTimeout, ask) {
		revived = append(revived, ids...)
	}
	if len(revived) == 0 {
		return nil
	}
	// By this node's own copy of the catalog, a name that has passed to a later key might still be the revoked one's.
	view := host.View()
	reply, err := a.askCatalog(ctx, catalogTimeout, &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: view.Read()}})
	if err != nil {
		return err
	}
	if delta := reply.GetDelta(); delta != nil {
		view = view.Apply(delta)
	}
	for _, key := range view.APIKeys() {
		if err == nil && slices.Contains(revived, key.Id) {
			_, err = audited{admin: a}.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: key.Name}})
		}
	}
	return err
}
