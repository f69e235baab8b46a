package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/certs"
)

const (
	certsVariable  = "LEDGERLINE_CERTS"
	apiKeyVariable = "LEDGERLINE_API_KEY"
)

func certsCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "certs HOST...",
		Short: "Make the certificates that a cluster needs",
		Long: `Makes a certificate for the nodes, valid for the given host names and addresses,
and one for their administrator. Both last two years. The first run also makes
the cluster's own CA. Later runs keep it, so run this again to renew, or for new
hosts: the certificates that are in use stay valid.`,
		Example: `  ledgerline certs db1.example.com db2.example.com db3.example.com
  ledgerline certs --dir /secure/ledgerline '*.db.example.com'`,
		Args: argsFrom(1, anyNumber),
		RunE: func(cmd *cobra.Command, hosts []string) error {
			if err := certs.Make(dir, hosts); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), `Made in %s:
  ca.crt                for everyone; an application needs only this, and an API key
  node.crt, node.key    for the nodes: ledgerline node --certs FOLDER
  admin.crt, admin.key  for you, with every right: ledgerline status --certs %[1]s
  ca.key                for making more; keep it off the nodes
`, dir)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "certs", "the folder to write to")
	return cmd
}

// credentialFlags adds the flags that a cluster with certificates needs. Once
// they are parsed, the function that it returns puts them in a client's config.
func credentialFlags(flags *pflag.FlagSet) func(*client.Config) error {
	dir := flags.String("certs", os.Getenv(certsVariable), "use TLS: a folder with ca.crt, and perhaps admin.crt and admin.key; or set "+certsVariable)
	key := flags.String("api-key", "", "an API key's secret; better, set "+apiKeyVariable)
	return func(config *client.Config) (err error) {
		config.APIKey = cmp.Or(*key, os.Getenv(apiKeyVariable))
		if *dir != "" {
			config.TLS, err = client.LoadTLS(*dir)
		}
		return err
	}
}
