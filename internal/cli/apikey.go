package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

func apiKeyCommand() *cobra.Command {
	return group("api-key", "Create, list, limit, enable and revoke API keys",
		createAPIKeyCommand(), listAPIKeysCommand(), limitAPIKeyCommand(), enableAPIKeysCommand(), revokeAPIKeyCommand(), awsAPIKeyCommand())
}

func createAPIKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME TABLE:RIGHT...",
		Short: "Create an API key, and print its secret",
		Long: `The rights are read, write and admin, and each includes those before it. A key
learns nothing of the tables that it has no right on. The table * stands for
every table and for the cluster itself: *:read also shows status and the console,
and *:admin manages nodes and API keys. *:metrics scrapes /metrics, and nothing else.
*:status shows status and the console, but no record. Add both :no-scans and :no-feeds to a
read or write grant, so that a stolen key cannot copy the table at once. It can still
get any record, and page through any value of an index.

The secret is shown only this once. Nodes ask for keys only if they run with --certs.`,
		Example: "  ledgerline api-key create shop orders:write accounts:write --expires 90d\n  ledgerline api-key create prometheus '*:metrics'",
		Args:    argsFrom(2, anyNumber),
	}
	// --expires: a key that is lost or forgotten then stops working by itself. The gain was not measured. It is off since an application
	// whose key expires is shut out. Turn it on for keys that are lent, or replaced on a schedule. No journal entry treats it.
	expires := cmd.Flags().String("expires", "", "when the key stops working: after a time such as 12h or 90d, or at a date such as 2030-01-31 (default: never)")
	rate := addRateFlag(cmd)
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		key := &api.APIKey{Name: args[0], Rate: uint32(*rate)}
		if *expires != "" {
			at, err := parseExpiry(*expires, time.Now())
			if err != nil {
				return fmt.Errorf("--expires: %w", err)
			}
			key.Expires = at.Unix()
		}
		for _, text := range args[1:] {
			grant, err := auth.ParseGrant(text)
			if err != nil {
				return fmt.Errorf("%s: %w", text, err)
			}
			key.Grants = append(key.Grants, grant)
		}
		secret, seed, err := r.NewSecret(ctx)
		if err != nil {
			return err
		}
		key.Hash, key.Seed = auth.Hash(secret), seed
		if _, err := r.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}); err != nil {
			return err
		}
		if !r.secure {
			fmt.Fprintln(r.notes, "Warning: this key protects nothing. The cluster has no TLS, so whoever reaches a node has every right.\n"+
				"Nodes ask for keys once they run with --certs; see `ledgerline certs`.")
		} else if seed == nil {
			fmt.Fprintln(r.notes, "Keep this key's AWS access key id private too. That is needless for keys that are made once\n"+
				"every node has been upgraded, and has had its certificate renewed since.")
		}
		return r.show(map[string]string{"name": key.Name, "secret": secret, "expires": auth.FormatExpiry(key)}, func() { r.say("%s", secret) })
	})
}

// parseExpiry reads a time from now, or an instant. A date alone is its first second in UTC.
func parseExpiry(text string, now time.Time) (time.Time, error) {
	var at time.Time
	if span := new(longDuration); span.Set(text) == nil {
		at = now.Add(time.Duration(*span))
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if instant, err := time.Parse(layout, text); err == nil {
			at = instant
		}
	}
	if !at.After(now) {
		return at, fmt.Errorf("%q is neither a time such as 12h or 90d, nor a date in the future such as 2030-01-31", text)
	}
	return at, nil
}

func listAPIKeysCommand() *cobra.Command {
	return withRemote(&cobra.Command{
		Use:   "list",
		Short: "List the API keys; only *:admin sees any",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, r *remote, _ []string) error {
		var keys []map[string]any
		rows := [][]any{{"NAME", "GRANTS", "EXPIRES", "RATE"}}
		view, unconfirmed := r.listing(ctx)
		for _, key := range view.APIKeys() {
			var grants []string
			for _, g := range key.Grants {
				grants = append(grants, auth.FormatGrant(g))
			}
			expires, expired := auth.FormatExpiry(key), auth.Expired(key, time.Now())
			keys = append(keys, map[string]any{"name": key.Name, "grants": grants, "expires": expires, "expired": expired,
				"suspended": key.Suspended, "rate": key.Rate})
			if expired {
				expires += " (expired)"
			} else if key.Suspended {
				expires += " (suspended)"
			}
			rows = append(rows, []any{key.Name, list(grants), expires, new(keyRate(key.Rate))})
		}
		return r.showList("api_keys", keys, unconfirmed, func() { r.grid(rows) })
	})
}

// keyRate is an api.APIKey's rate as a flag. It refuses 0, which could mean no calls as well as no limit.
type keyRate uint32

func (*keyRate) Type() string { return "rate" }

func (r *keyRate) String() string {
	if *r == 0 {
		return "none"
	}
	return fmt.Sprintf("%d/s", *r)
}

func (r *keyRate) Set(text string) error {
	rate, err := strconv.ParseUint(strings.TrimSuffix(text, "/s"), 10, 32)
	if text != "none" && (err != nil || rate == 0) {
		return errors.New("give a whole number of calls a second, from 1, or none for no limit; to stop all of a key's calls, revoke it")
	}
	*r = keyRate(rate)
	return nil
}

func addRateFlag(cmd *cobra.Command) *keyRate {
	rate := new(keyRate)
	// --rate keeps one caller from slowing the others. It is off since no one number suits all applications. Set it for a caller
	// that `ledgerline top` shows to take too much, and for reports and batch jobs. See docs/finding-load.md.
	cmd.Flags().Var(rate, "rate", "how many calls a second the key may make in the whole cluster, or none")
	return rate
}

func limitAPIKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit NAME --rate N",
		Short: "Give an API key a rate, which holds at once",
		Long: `The rate is for all nodes and protocols together. Each read or write is a call, and
so is each part of a batch or a transaction. Calls beyond the rate get "overloaded",
with a time to wait. ` + "`ledgerline top`" + ` shows how many calls each key makes now.`,
		Example: "  ledgerline api-key limit report --rate 100\n  ledgerline api-key limit report --rate none",
		Args:    argsFrom(1, 1),
	}
	rate := addRateFlag(cmd)
	_ = cmd.MarkFlagRequired("rate") // It fails only for an unknown flag.
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		limit := &api.AlterRequest_LimitApiKey{LimitApiKey: &api.LimitAPIKey{Name: args[0], Rate: uint32(*rate)}}
		if !r.secure {
			fmt.Fprintln(r.notes, "Warning: the cluster has no TLS, so a caller can escape a rate by sending no key.")
		}
		return r.alter(ctx, &api.AlterRequest{Change: limit}, "The rate of API key %s is now %s.", args[0], rate)
	})
}

func enableAPIKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enable NAME...",
		Short: "Let in the API keys that a restore of all directories has suspended",
		Long: `A restored cluster has forgotten the revocations since its backup. So it refuses
every key until you name it here. Revoke the others.`,
		Example: "  ledgerline api-key enable shop prometheus",
		Args:    argsFrom(1, anyNumber),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, names []string) error {
		for _, name := range names {
			if _, err := r.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_EnableApiKey{EnableApiKey: name}}); err != nil {
				return err
			}
		}
		return r.show(map[string]any{"enabled": names}, func() { r.say("Enabled: %s.", list(names)) })
	})
}

// slowRevocation is far longer than a revocation takes while all nodes are up.
const slowRevocation = 3 * time.Second

// backupPatience is for two cuts of a backup that follows.
const backupPatience = 10 * time.Second

func revokeAPIKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke an API key, also on connections that are open",
		Long: `Succeeds once every node refuses the key. A node that is down or cut off may accept
it until it hears from the catalog again, so the command then fails, and names it.
It also waits up to ten seconds for each "backup --follow" to store the revocation, for a standby.

The revocation is also recorded in revoked-keys/ in the --certs directory, so that it
outlasts a restore of all the nodes' directories. If yours is not within the directory
that has ca.key, copy those records there.`,
		Example: "  ledgerline api-key revoke shop",
		Args:    argsFrom(1, 1),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		// A directory that cannot be written must not keep a leaked key alive.
		if dir, _ := cmd.Flags().GetString("certs"); dir != "" {
			if err := r.noteRevocation(ctx, dir, args[0]); err != nil {
				fmt.Fprintf(r.notes, "Warning: do not enable this key if you restore all nodes' directories, since it could not be recorded: %v\n", err)
			}
		}
		slow := time.AfterFunc(slowRevocation, func() {
			fmt.Fprintln(r.notes, "Waiting up to a minute for every node to confirm. `ledgerline status` shows which are down.")
		})
		err := r.alter(ctx, revocationOf(args[0]), "Revoked API key %s.", args[0])
		if slow.Stop(); err != nil {
			return err
		}
		if err := backup.AwaitKeys(ctx, r.Client, backupPatience); err != nil {
			fmt.Fprintf(r.notes, "Warning: revoke the key at any standby too, since it would work there: %v\n", err)
		}
		return nil
	})
}

func awsAPIKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "aws",
		Short:   "Read an API key's secret from standard input, and print it as credentials for AWS's SDKs",
		Example: "  eval \"$(ledgerline api-key create shop orders:write | ledgerline api-key aws)\"",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var secret string
			if _, err := fmt.Fscan(cmd.InOrStdin(), &secret); err != nil || !auth.IsSecret(secret) {
				return errors.New("standard input must have a secret, as `ledgerline api-key create` prints it")
			}
			if !auth.IsDerived(secret) {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning: keep this access key id private, since with a node's directory it gives the secret.\n"+
					"For one that does not, renew the nodes' certificates with this version, and create another key.")
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", auth.AccessKeyID(secret), secret)
			return err
		},
	}
}
