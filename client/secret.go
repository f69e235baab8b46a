package client

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

// NewSecret draws the secret for an API key, which is then created with its SHA-256 hash and its seed.
func (c *Client) NewSecret(ctx context.Context) (secret string, seed []byte, _ error) {
	if version.Lacks(c.view().Format, version.DerivedSecrets) { // Some nodes may lack the call.
		return auth.NewSecret(), nil, nil
	}
	reply, err := askFor(ctx, c, api.AdminClient.NewSecret, &api.NewSecretRequest{})
	return reply.GetSecret(), reply.GetSeed(), err
}
