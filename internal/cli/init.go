package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

func initCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init DIR",
		Short: "Let the founders bootstrap a new cluster, once",
		Long: `Run this once, on the machine of any one founder, with that node's --dir. The node may
be running already. The founders bootstrap the cluster as soon as all of them are up.

Nodes with --join-only need it. The permission is used up by the bootstrap, so a node
that loses its disk later waits for its cluster instead of starting another.`,
		Example: `  sudo -u ledgerline ledgerline init /var/lib/ledgerline`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := datadir.Init(args[0]); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "The cluster will be bootstrapped once all its founders are up.")
			return err
		},
	}
}
