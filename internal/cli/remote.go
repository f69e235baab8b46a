package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	addressVariable = "LEDGERLINE_ADDR"
	// localAddresses are the first three nodes of `ledgerline dev` and `ledgerline demo`.
	localAddresses = "127.0.0.1:7100,127.0.0.1:7102,127.0.0.1:7104"
	// maxDialTime is short because a cluster that is there answers at once.
	maxDialTime = 2 * time.Second
)

// remote is what a command that uses a cluster works with.
type remote struct {
	*client.Client
	printer
	in io.Reader
	// notes takes what is for people even when the output is for a script.
	notes io.Writer
	// secure says that the cluster has TLS, and so asks for credentials.
	secure bool
	// adminDir is the directory of certificates, if it has an administrator's.
	adminDir string
}

// withRemote gives a command the flags that reach a cluster, and runs it connected.
func withRemote(cmd *cobra.Command, run func(ctx context.Context, r *remote, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	addresses := flags.String("addr", cmp.Or(os.Getenv(addressVariable), localAddresses), "gRPC addresses of some nodes, or set "+addressVariable)
	timeout := flags.Duration("timeout", 5*time.Second, "how long one request may take")
	// --json: programs can parse it. The gain was not measured. It is off since people read text more easily. Turn it on in scripts. No
	// journal entry treats it.
	asJSON := flags.Bool("json", false, "print JSON, as the HTTP API does")
	addCredentials := credentialFlags(flags)
	flags.VisitAll(refuseSpacesInList)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config := client.Config{Addresses: strings.Split(*addresses, ","), Timeout: *timeout}
		if err := addCredentials(&config); err != nil {
			return err
		}
		c, err := dial(cmd, config)
		if errors.Is(err, client.ErrUnavailable) {
			return fmt.Errorf("%w\nName a node with --addr, or start a cluster with `ledgerline dev`. One with TLS needs --certs", err)
		} else if err != nil {
			return err
		}
		defer c.Close()
		r := &remote{Client: c, printer: printer{cmd.OutOrStdout(), *asJSON}, in: cmd.InOrStdin(), notes: cmd.ErrOrStderr(), secure: config.TLS != nil}
		if r.secure && len(config.TLS.Certificates) > 0 {
			r.adminDir, _ = flags.GetString("certs")
		}
		return run(cmd.Context(), r, args)
	}
	return cmd
}

// rescueAnnotation marks the commands that must reach a node which cannot tell what has been revoked.
const rescueAnnotation = "rescue"

// withRescue is withRemote for such a command.
func withRescue(cmd *cobra.Command, run func(ctx context.Context, r *remote, args []string) error) *cobra.Command {
	cmd.Annotations = map[string]string{rescueAnnotation: "true"}
	return withRemote(cmd, run)
}

// dial connects with a certificate for a rescue, if the command is one and its directory has the CA's key.
// Otherwise it shows the ordinary credentials. So it does if that fails, since this machine's clock may be behind.
func dial(cmd *cobra.Command, config client.Config) (*client.Client, error) {
	try := func(config client.Config) (*client.Client, error) {
		ctx, cancel := context.WithTimeout(cmd.Context(), max(maxDialTime, config.Timeout/3))
		defer cancel()
		return client.Dial(ctx, config)
	}
	dir, _ := cmd.Flags().GetString("certs")
	if cmd.Annotations[rescueAnnotation] == "" || dir == "" || config.APIKey != "" {
		return try(config)
	}
	if brief, err := client.LoadRescueTLS(dir); err == nil {
		rescue := config
		rescue.TLS = brief
		if c, err := try(rescue); err == nil {
			return c, nil
		}
	}
	return try(config)
}

// view returns the catalog, or a node's copy of it while it is down.
func (r *remote) view(ctx context.Context) *topology.View {
	whole, _ := r.Catalog(ctx)
	return new(topology.View).Apply(whole)
}

// listing is view for a command that lists what it has. An old copy must not pass for whole.
func (r *remote) listing(ctx context.Context) (view *topology.View, unconfirmed bool) {
	whole, stale := r.Catalog(ctx)
	if stale != nil {
		fmt.Fprintln(r.notes, "Warning: the catalog did not answer, so this is from a copy that may be old.")
	}
	return new(topology.View).Apply(whole), stale != nil
}

// showList marks a list for scripts as the HTTP API does.
func (r *remote) showList(name string, list any, unconfirmed bool, forPeople func()) error {
	shown := map[string]any{name: list}
	if unconfirmed {
		shown["unconfirmed"] = true
	}
	return r.show(shown, forPeople)
}

func (r *remote) tableNamed(ctx context.Context, name string) (*api.Table, error) {
	whole, stale := r.Catalog(ctx)
	view := new(topology.View).Apply(whole)
	if table := view.TableNamed(name); table != nil {
		return table, nil
	}
	if stale != nil {
		return nil, stale // An old copy cannot show that there is none.
	}
	return nil, fmt.Errorf("%w; `ledgerline table list` shows those that there are", view.NoTable(name))
}

// alter changes the catalog, and says so.
func (r *remote) alter(ctx context.Context, req *api.AlterRequest, format string, args ...any) error {
	if _, err := r.Alter(ctx, req); err != nil {
		return err
	}
	return r.show(struct{}{}, func() { r.say(format, args...) })
}

// group returns a command that only holds others.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short,
		// Only a command that runs has its arguments checked, and a mistyped one must fail.
		Args: cobra.NoArgs, FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}

// argsFrom asks for between least and most arguments, and shows the usage if
// they are not there. Most may be anyNumber.
func argsFrom(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s\nFor example:\n%s", cmd.UseLine(), cmd.Example)
		}
		return nil
	}
}

const anyNumber = 1 << 30
