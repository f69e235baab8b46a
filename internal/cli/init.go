package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Begin a new cluster",
		Long: `Run this once, on the machine of any one founder, with that node's --dir. The node may
be running already. The cluster begins as soon as all the founders in --peers are up.
Nothing else begins one, so a node that loses its disk waits for its cluster.

A directory that belongs to a cluster is left alone, and a node that can see a cluster
joins that one instead. But if all founders have empty disks and no other member is in
reach, this begins a second cluster. So keep it out of scripts that run at every start.`,
		Example: `  sudo -u ledgerline ledgerline init /var/lib/ledgerline`,
		Args:    cobra.ExactArgs(1),
	}
	// --if-new lets a script run init at each start. It is off since an operator who expects a new cluster must
	// learn that there is an old one. Turn it on only where the data can be replaced. See journal/bugs/release-checks.md.
	ifNew := cmd.Flags().Bool("if-new", false, "succeed, and do nothing, if the directory already belongs to a cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		outcome := "A cluster will begin once all its founders are up, unless they can see one already."
		if *ifNew && datadir.Joined(args[0]) {
			outcome = "The directory already belongs to a cluster."
		} else if err := datadir.Init(args[0], datadir.Begin); err != nil {
			return err
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), outcome)
		return err
	}
	return cmd
}
