package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

// Nodes that have all been restored know nothing of later revocations. So the operator's directory of certificates keeps
// them too, those of API keys included, and `status --check` gives them back.

func revocationOf(name string) *api.AlterRequest {
	return &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: name}}
}

// noteRevocation records that the API key which now has a name is being revoked.
func (r *remote) noteRevocation(ctx context.Context, dir, name string) error {
	view := r.view(ctx)
	for key := range view.EachAPIKey() {
		if key.Name == name {
			return certs.NoteRevokedKey(dir, view.Cluster, key)
		}
	}
	return nil
}

// repeatRevocations gives the nodes the revocations in the administrator's directory.
func (r *remote) repeatRevocations(ctx context.Context) error {
	if r.adminDir == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second) // A drained node that is silent takes some seconds.
	defer cancel()
	if err := r.revokeKeysAgain(ctx); err != nil {
		return fmt.Errorf("the nodes may not know of every revoked API key: %w", err)
	}
	lists, err := os.ReadFile(filepath.Join(r.adminDir, certs.ListFile))
	if err == nil || errors.Is(err, os.ErrNotExist) {
		_, err = r.Revoke(ctx, &api.RevocationLists{Pem: lists, Complete: true})
	}
	if err != nil {
		return fmt.Errorf("the nodes may not know of every revocation in %s: %w", certs.ListFile, err)
	}
	return r.checkSuspendedKeys(ctx)
}

// checkSuspendedKeys fails while some key awaits the operator's word, since its application is shut out meanwhile.
func (r *remote) checkSuspendedKeys(ctx context.Context) error {
	whole, err := r.Catalog(ctx)
	var names []string
	for _, key := range whole.GetApiKeys() {
		if key.Suspended {
			names = append(names, key.Name)
		}
	}
	if len(names) == 0 {
		return err
	}
	return fmt.Errorf("these API keys are suspended, since they may have been revoked after the backup of the nodes' directories: %s; "+
		"run `ledgerline api-key enable` with those that are still good, and revoke the others", list(names))
}

func (r *remote) revokeKeysAgain(ctx context.Context) error {
	whole, err := r.Catalog(ctx)
	if err != nil {
		return err
	}
	view := new(topology.View).Apply(whole)
	for _, key := range view.APIKeys() {
		if revoked, err := certs.KeyIsRevoked(r.adminDir, view.Cluster, key); err != nil {
			return err
		} else if !revoked {
			continue
		}
		if _, err := r.Alter(ctx, revocationOf(key.Name)); err != nil {
			return err
		}
		fmt.Fprintf(r.notes, "Revoked API key %s again.\n", key.Name)
	}
	return nil
}
