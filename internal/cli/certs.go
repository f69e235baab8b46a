package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

const (
	certsVariable  = "LEDGERLINE_CERTS"
	apiKeyVariable = "LEDGERLINE_API_KEY"
)

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs HOST[,OTHER-NAME]...",
		Short: "Make, renew and revoke certificates",
		Long: `Makes one certificate for each node, in nodes/HOST. HOST is the name or address that
the node advertises; add after commas any others that clients use, such as a load
balancer's. The first run also makes the cluster's CA, and your admin certificate.
Certificates last two years. One that exists is never overwritten.

Nodes at a loopback address can use the whole directory as their --certs.`,
		Example: `  ledgerline certs db1.example.com db2.example.com db3.example.com
  ledgerline certs --dir /secure/ledgerline db4.example.com,10.0.0.4`,
		Args: argsFrom(1, anyNumber),
	}
	cmd.AddCommand(adminCertCommand(), rescuerCertCommand(), listCertsCommand(), renewCertsCommand(), revokeCertsCommand())
	return withAuthority(cmd, certs.OpenOrCreate, func(p printer, ca *certs.Authority, hosts []string) error {
		if ca.New {
			p.say(`Made a new CA in %s:
  ca.crt                for everyone; an application needs only this, and an API key
  admin.crt, admin.key  for you, with every right: ledgerline status --certs %[1]s
  ca.key                for making and revoking certificates; keep it off the nodes`, ca.Dir(certs.Admin, "admin"))
		}
		return addCerts(p, ca, certs.Node, hosts)
	})
}

func adminCertCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:     "admin NAME...",
		Short:   "Make a certificate for another administrator",
		Long:    "It has every right. The audit log shows its name, and it can be revoked alone.",
		Example: "  ledgerline certs admin alice",
		Args:    argsFrom(1, anyNumber),
	}, certs.Open, func(p printer, ca *certs.Authority, names []string) error {
		return addCerts(p, ca, certs.Admin, names)
	})
}

func rescuerCertCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:   "rescuer NAME...",
		Short: "Make a certificate for whoever is on call",
		Long: `It runs "status" and "give-up --if-no-loss", and nothing else. Unlike an admin's, it works
while the cluster waits for a machine after a power cut. The give-up then also needs
a code that the node writes to its log.`,
		Example: "  ledgerline certs rescuer on-call",
		Args:    argsFrom(1, anyNumber),
	}, certs.Open, func(p printer, ca *certs.Authority, names []string) error {
		return addCerts(p, ca, certs.Rescuer, names)
	})
}

func addCerts(p printer, ca *certs.Authority, role certs.Role, holders []string) error {
	for _, holder := range holders {
		names := strings.Split(holder, ",")
		made, err := ca.Add(role, names...)
		switch {
		case err != nil:
			return err
		case made:
			p.say("Made %s: give its three files to %s, as its --certs.", ca.Dir(role, names[0]), names[0])
		default:
			p.say("Kept %s, which has a certificate. For a new one: ledgerline certs renew %s", ca.Dir(role, names[0]), names[0])
		}
	}
	return nil
}

func listCertsCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:   "list",
		Short: "List every certificate that the directory has made",
		Args:  cobra.NoArgs,
	}, certs.Open, func(p printer, ca *certs.Authority, _ []string) error {
		all, err := ca.List()
		if err != nil {
			return err
		}
		rows := [][]any{{"SERIAL", "ROLE", "NAMES", "EXPIRES", "STATE"}}
		for _, c := range all {
			state := "current"
			switch {
			case c.Revoked:
				state = "revoked"
			case time.Now().After(c.NotAfter):
				state = "expired"
			case c.Renewed:
				state = "renewed, but valid until revoked"
			}
			names := strings.Join(certs.Names(c.Certificate), ",")
			rows = append(rows, []any{certs.Serial(c.Certificate), certs.RoleIn(c.Certificate), names, c.NotAfter.Format(time.DateOnly), state})
		}
		p.grid(rows)
		return nil
	})
}

func renewCertsCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:   "renew NAME[,OTHER-NAME]...",
		Short: "Give nodes or administrators a new certificate and key",
		Long: `The old certificate and its key are kept in issued/, and stay valid until they are
revoked. Copy the new files over a node's, and it takes them up within seconds,
without a restart. A node keeps its other names, unless you give new ones.`,
		Example: "  ledgerline certs renew db1.example.com db2.example.com admin",
		Args:    argsFrom(1, anyNumber),
	}, certs.Open, func(p printer, ca *certs.Authority, holders []string) error {
		for _, holder := range holders {
			old, err := ca.Renew(strings.Split(holder, ",")...)
			if err != nil {
				return err
			}
			p.say("Renewed %s. Once %s uses it, end the old one with: ledgerline certs revoke %s",
				ca.Dir(certs.RoleIn(old), old.Subject.CommonName), old.Subject.CommonName, certs.Serial(old))
		}
		return nil
	})
}

func revokeCertsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke SERIAL...",
		Short: "Revoke certificates for good, also on connections that are open",
		Long: `Adds certificates to revoked.crl in the --certs directory, which must have the CA's key,
and gives that to the nodes. It works while the catalog is down, and succeeds once
every node has saved the list. Otherwise it fails and names the others, which get the
list from the first node that they hear. It is safe to repeat.

A node whose certificate is revoked is cut off until it is given a new one. So install
the new one first, if you can. The command refuses if shards would stop without that
node, or if no node answers to tell.
The serial numbers are shown by "ledgerline certs list".`,
		Example: "  ledgerline certs revoke 5f1c09a2b7d3e846",
		Args:    argsFrom(1, anyNumber),
	}
	// --force shuts a thief out at once. No gain was measured. It is off since the shards that need the node then stop. Turn it on
	// if a stolen certificate is doing harm. See journal/bugs/bug-revocation-stops-the-cluster.md.
	force := cmd.Flags().Bool("force", false, "revoke a certificate that a node uses, even if shards then stop")
	// It connects twice, since a node whose certificate is on the new list must not be the one that is told.
	var step func(context.Context, *remote) error
	connected := withRescue(cmd, func(ctx context.Context, r *remote, _ []string) error { return step(ctx, r) }).RunE
	cmd.RunE = func(cmd *cobra.Command, serials []string) error {
		dir, _ := cmd.Flags().GetString("certs")
		if dir == "" {
			return errors.New("name the CA's directory with --certs")
		}
		ca, err := certs.Open(dir)
		if err != nil {
			return err
		}
		ofNodes := nodeCertificates(ca, serials)
		if len(ofNodes) > 0 && !*force {
			step = func(ctx context.Context, r *remote) error { return r.refuseToStopShards(ctx, dir, ofNodes) }
			// The list must not be written unchecked, since the next `status --check` would give it to the nodes.
			if err := connected(cmd, nil); errors.Is(err, errStopsShards) {
				return err
			} else if err != nil {
				return fmt.Errorf("nothing is revoked, since no node has said whether that would stop shards; ask another, or add --force: %w", err)
			}
		}
		// The list is written first, so that it can be copied to the nodes by hand if none answers.
		lists, err := ca.Revoke(serials...)
		if err != nil {
			return err
		}
		for _, c := range ofNodes {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: if the node at %s still uses this certificate, it counts as down from now on. "+
				"Install a renewed certificate there, and do not give it up.\n", c.Subject.CommonName)
		}
		step = func(ctx context.Context, r *remote) error { return r.tellOfRevocations(ctx, lists) }
		return connected(cmd, nil)
	}
	return cmd
}

func (r *remote) tellOfRevocations(ctx context.Context, lists []byte) error {
	reply, err := r.Revoke(ctx, &api.RevocationLists{Pem: lists})
	if err != nil {
		return fmt.Errorf("the nodes may not know of the revocation; run this again: %w", err)
	}
	if len(reply.Unreached) > 0 {
		return fmt.Errorf("it is revoked on %s, but %s may accept the certificate until the news gets there. Start, replace or remove those nodes, "+
			"and run this again: see \"Nodes that missed a revocation\" in docs/security.md", english.Plural(int(reply.NodesTold), "node", ""), list(reply.Unreached))
	}
	return r.show(reply, func() { r.say("Revoked on %s.", english.Plural(int(reply.NodesTold), "node", "")) })
}

// nodeCertificates returns those of some certificates that are nodes'.
func nodeCertificates(ca *certs.Authority, serials []string) []certs.Issued {
	all, _ := ca.List() // A damaged file must not hold up a revocation.
	return slices.DeleteFunc(all, func(c certs.Issued) bool {
		return certs.RoleIn(c.Certificate) != certs.Node || !slices.Contains(serials, certs.Serial(c.Certificate))
	})
}

// withAuthority gives a command the flag that names the CA's directory, and runs it with that open.
func withAuthority(cmd *cobra.Command, open func(string) (*certs.Authority, error), run func(printer, *certs.Authority, []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", cmp.Or(os.Getenv(certsVariable), "certs"), "the CA's directory, or set "+certsVariable)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ca, err := open(*dir)
		if err != nil {
			return err
		}
		return run(printer{out: cmd.OutOrStdout()}, ca, args)
	}
	return cmd
}

// credentialFlags adds the flags that a cluster with certificates needs. Once
// they are parsed, the function that it returns puts them in a client's config.
func credentialFlags(flags *pflag.FlagSet) func(*client.Config) error {
	// --certs encrypts, and lets the caller show credentials. The gain was not measured. It is off since a cluster without certificates
	// speaks no TLS. Turn it on whenever the nodes have --certs. See journal/cluster/access.md.
	dir := flags.String("certs", os.Getenv(certsVariable), "use TLS: a directory with ca.crt, and perhaps admin.crt and admin.key; or set "+certsVariable)
	key := flags.String("api-key", "", "an API key's secret; better, set "+apiKeyVariable)
	return func(config *client.Config) (err error) {
		config.APIKey = cmp.Or(*key, os.Getenv(apiKeyVariable))
		if *dir != "" {
			config.TLS, err = client.LoadTLS(*dir)
		}
		return err
	}
}
