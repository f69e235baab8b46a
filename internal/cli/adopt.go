package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

func adoptCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "adopt DIR",
		Short: "Declare that a node's directory was copied or moved on purpose",
		Long: `A node notices when its directory is a copy. It then catches up from the others, but
never helps the cluster to go on without them, since the copy may be old. So one copy
beside a majority that serves needs no adopting.

Run this, with the node stopped, on each directory that you have restored or moved if
the cluster is to go on from those. The directory then counts as the node's own disk
after a reboot. If most of a shard's disks are old copies, THE WRITES SINCE ARE LOST.
Run "ledgerline disown" on the directory that it was copied from.`,
		Example: `  sudo -u ledgerline ledgerline adopt /var/lib/ledgerline`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := datadir.Adopt(args[0])
			if err != nil {
				return err
			}
			if err := certs.Doubt(args[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s now counts as the own disk of node %s.\n", args[0], name)
			return err
		},
	}
}

func disownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "disown DIR",
		Short: "Declare that a node is moving away from a directory",
		Long: `Run this, with the node stopped, on the directory that a move leaves behind, before the
node starts on the copy. The directory then counts as a copy itself, so the cluster
never goes on from it if it is started by mistake.

No data is deleted, and "ledgerline adopt" undoes it.`,
		Example: `  sudo -u ledgerline ledgerline disown /var/lib/ledgerline`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := datadir.Disown(args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s no longer counts as the own disk of node %s.\n", args[0], name)
			return err
		},
	}
}
