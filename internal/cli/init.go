package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/node/bootstrap"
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
joins that one instead. If a founder's machine remembers a cluster in its directory,
whose volume may only be missing, a new one begins only with --replace. New machines
and containers remember nothing, so keep this out of scripts that run at every start.`,
		Example: `  sudo -u ledgerline ledgerline init /var/lib/ledgerline`,
		Args:    cobra.ExactArgs(1),
	}
	// --replace lets a cluster begin in directories that were emptied on purpose. It is off since they look just like
	// volumes that are not mounted. Give it when the former cluster's data is gone for good. See journal/bugs/bug-init-in-a-start-script.md.
	names := cmd.Flags().StringSlice("replace", nil, "the `id` of a former cluster in these directories, which is gone for good")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := args[0]
		var replaces []uint64
		for _, name := range *names {
			cluster, err := datadir.ParseCluster(name)
			if err != nil {
				return fmt.Errorf("--replace %q: a cluster's id has 16 hexadecimal digits", name)
			}
			replaces = append(replaces, cluster)
		}
		// The founders check this too, since they may have other notes than this user on this machine.
		if former := datadir.FormerCluster(dir); former != 0 && !datadir.Joined(dir) && !slices.Contains(replaces, former) {
			return bootstrap.Remembered(dir, former)
		}
		if err := datadir.Init(dir, datadir.Begin, replaces...); err != nil {
			return err
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "A cluster will begin once all its founders are up, unless they can see or remember one already.")
		return err
	}
	return cmd
}
