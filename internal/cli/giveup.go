package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
)

const giveUpRisk = `A replica that restarts cannot tell whether its own disk is the latest, so it asks
the others. If one of them is gone and nobody else can vouch for the disk, the
shard waits, and ` + "`ledgerline status`" + ` says for whom.

Giving up on that node lets such shards go on with the disks that are left. If
those are the disks that the nodes stopped with, nothing is lost. If one was
restored from a copy or replaced, ACKNOWLEDGED WRITES MAY BE LOST FOR GOOD.
Bringing the node back, even for a minute, is always the safer way.`

func giveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "give-up NODE",
		Short:   "Stop waiting for a node that is lost for good",
		Long:    giveUpRisk,
		Example: "  ledgerline give-up n3 --accept-data-loss",
		Args:    argsFrom(1, 1),
	}
	accepted := cmd.Flags().Bool("accept-data-loss", false, "go on although acknowledged writes may be lost")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if *accepted {
			return nil
		}
		return fmt.Errorf("nothing was done.\n\n%s\n\nIf %s will never return, run this again with --accept-data-loss", giveUpRisk, args[0])
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		reply, err := r.GiveUp(ctx, &api.GiveUpRequest{Node: args[0]})
		if err != nil {
			return err
		}
		return r.show(map[string]any{"nodes_told": reply.NodesTold}, func() {
			r.say("Told %d nodes to stop waiting for %s.", reply.NodesTold, args[0])
		})
	})
}
