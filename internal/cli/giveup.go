package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
)

const giveUpRisk = `Declares nodes lost for good, so that their shards go on with the copies that are
left. ` + "`ledgerline status`" + ` gives this command when a shard needs it, in two cases:

1. Shards still have most of their disks, but wait for a missing node to confirm that
   those are current, as after a power cut. Use --if-no-loss.
2. A shard has lost most of its disks. It then goes on with the best that is left, and
   indexes that no longer agree with their tables are rebuilt. Use --accept-data-loss.

In the second case, or if a disk is damaged or restored, ACKNOWLEDGED WRITES
MAY BE LOST FOR GOOD. Bringing a node back, even for a minute, is always safer.
A node that returns after it was given up is filled again from the others.
If it has been drained meanwhile, as after --away-after, it needs an empty directory.

The command first watches the nodes stay silent for 12.5 s, on top of its --timeout.
A node that was off for that long asks before it serves again.`

func giveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "give-up NODE...",
		Short:   "Go on without nodes that are lost for good",
		Long:    giveUpRisk,
		Example: "  ledgerline give-up n3 --if-no-loss",
		Args:    cobra.MinimumNArgs(1),
	}
	// --accept-data-loss ends the shards' wait for the nodes. The gain was not measured. It is off since acknowledged writes may be lost,
	// and a node that is only cut off looks dead too. Turn it on only for nodes that will never return. See
	// journal/bugs/bug-an-operator-who-is-wrong.md.
	accepted := cmd.Flags().Bool("accept-data-loss", false, "go on although acknowledged writes may be lost")
	ifNoLoss := cmd.Flags().Bool("if-no-loss", false, "go on only if each shard keeps enough replicas to have every acknowledged write")
	code := cmd.Flags().String("code", "", "the code from a node's log, which a rescuer's certificate needs while the catalog is down")
	cmd.MarkFlagsMutuallyExclusive("accept-data-loss", "if-no-loss")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if *accepted || *ifNoLoss {
			return nil
		}
		return fmt.Errorf("nothing was done.\n\n%s\n\nIf %s will never return, run this again with --if-no-loss or, if that is refused, with --accept-data-loss", giveUpRisk, strings.Join(args, " and "))
	}
	return withRescue(cmd, func(ctx context.Context, r *remote, args []string) error {
		reply, err := r.GiveUp(ctx, &api.GiveUpRequest{Nodes: args, IfNoLoss: *ifNoLoss, Code: *code})
		if err != nil {
			return err
		}
		var risks []string
		for _, risk := range reply.Risks {
			risks = append(risks, describeRisk(risk)...)
		}
		var partial *partialTransactions
		if slices.ContainsFunc(reply.Risks, losesWrites) {
			risks = append(risks, "Other shards keep their writes of the transactions that were lost. "+
				"`ledgerline partial-transactions` lists them, except those from before data format 5.")
			if reply.Recorded {
				partial, _ = r.findPartial(ctx, false) // The give-up is made, also if some shard does not serve yet.
			}
		}
		shown := map[string]any{"nodes_told": reply.NodesTold, "recorded": reply.Recorded, "risks": risks, "partial": partial}
		return r.show(shown, func() {
			r.say("Told %s to go on without %s.", english.Plural(int(reply.NodesTold), "node", ""), strings.Join(args, " and "))
			for _, risk := range risks {
				r.say("%s", risk)
			}
			if partial != nil {
				r.partial(partial)
			}
			if !reply.Recorded {
				r.say("The catalog is still down, so the other shards have not heard. `ledgerline status` says what it lacks.")
			}
		})
	})
}

func losesWrites(risk *api.Risk) bool {
	return risk.Table != "" && risk.Index == "" && len(risk.MinorityLeft) > 0
}

func describeRisk(risk *api.Risk) (lines []string) {
	switch {
	case risk.Table == "":
		return []string{"The catalog has lost its majority. Changes to tables, indexes and keys that only the lost nodes knew of are undone, splits and merges among them."}
	case risk.Index != "":
		return []string{fmt.Sprintf("Index %s/%s is rebuilt from its table, and refuses queries until then.", risk.Table, risk.Index)}
	}
	if len(risk.MinorityLeft) > 0 {
		lines = append(lines, fmt.Sprintf("Table %s: shards %v have lost their majority. Writes that had not reached the copies that are left are lost, "+
			"and an index that had any of them is rebuilt.", risk.Table, risk.MinorityLeft))
	}
	if len(risk.NoneLeft) > 0 {
		lines = append(lines, fmt.Sprintf("Table %s: shards %v have no other copy, and go on waiting for a disk. "+
			"To do without them, drop the table and then run this again. Its name is then retired.", risk.Table, risk.NoneLeft))
	}
	return lines
}
