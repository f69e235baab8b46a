package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/access"
)

func apiKeyCommand() *cobra.Command {
	return group("api-key", "Create, list and revoke API keys", createAPIKeyCommand(), listAPIKeysCommand(), revokeAPIKeyCommand())
}

func createAPIKeyCommand() *cobra.Command {
	return withRemote(&cobra.Command{
		Use:   "create NAME TABLE:RIGHT...",
		Short: "Create an API key, and print its secret",
		Long: `The rights are read, write and admin, and each includes those before it. The
table * stands for every table and for the cluster itself: *:read shows status,
metrics and the console, and *:admin manages nodes and API keys.

The cluster keeps only a hash, so the secret is shown this once. Nodes ask for
keys only if they run with --certs.`,
		Example: "  ledgerline api-key create shop orders:write accounts:write\n  ledgerline api-key create prometheus '*:read'",
		Args:    argsFrom(2, anyNumber),
	}, func(ctx context.Context, r *remote, args []string) error {
		secret := access.NewSecret()
		key := &api.APIKey{Name: args[0], Hash: access.Hash(secret)}
		for _, text := range args[1:] {
			grant, err := access.ParseGrant(text)
			if err != nil {
				return fmt.Errorf("%s: %w", text, err)
			}
			key.Grants = append(key.Grants, grant)
		}
		if _, err := r.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}); err != nil {
			return err
		}
		return r.show(map[string]string{"name": key.Name, "secret": secret}, func() { r.say("%s", secret) })
	})
}

func listAPIKeysCommand() *cobra.Command {
	return withRemote(&cobra.Command{
		Use:   "list",
		Short: "List the API keys; only *:admin sees any",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, r *remote, _ []string) error {
		var keys []map[string]any
		rows := [][]any{{"NAME", "GRANTS"}}
		for _, key := range r.view(ctx).APIKeys() {
			var grants []string
			for _, g := range key.Grants {
				grants = append(grants, access.FormatGrant(g))
			}
			keys = append(keys, map[string]any{"name": key.Name, "grants": grants})
			rows = append(rows, []any{key.Name, list(grants)})
		}
		return r.show(map[string]any{"api_keys": keys}, func() { r.grid(rows) })
	})
}

func revokeAPIKeyCommand() *cobra.Command {
	return withRemote(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke an API key, also on connections that are open",
		Long:    "Returns once every node that is up refuses the key. A node that is cut off from\nthe catalog accepts it until it hears from the catalog again.",
		Example: "  ledgerline api-key revoke shop",
		Args:    argsFrom(1, 1),
	}, func(ctx context.Context, r *remote, args []string) error {
		return r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: args[0]}}, "Revoked API key %s.", args[0])
	})
}
