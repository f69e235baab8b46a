package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

const (
	shardsHelp = "how many shards it begins with, and keeps at least (0 lets the cluster choose)"

	reshardHelp = `
Reads and writes go on meanwhile. The work belongs to the cluster: it goes on after Ctrl-C,
the same command watches it again, and another number takes this one's place. The cluster
may later add shards by itself, but never goes below this number.`
)

// resharder is a table or an index.
type resharder interface {
	Reshard(ctx context.Context, shards int) error
	AwaitResharded(ctx context.Context, watch func(progress float64)) error
}

func tableReshardCommand() *cobra.Command {
	return reshardCommand(&cobra.Command{
		Use:     "reshard TABLE --shards N",
		Short:   "Split or merge a table's shards while it serves",
		Long:    "Moves the records to so many shards. To double or to halve moves each record once." + reshardHelp,
		Example: "  ledgerline table reshard orders --shards 540",
		Args:    argsFrom(1, 1),
	})
}

func indexReshardCommand() *cobra.Command {
	return reshardCommand(&cobra.Command{
		Use:     "reshard TABLE INDEX --shards N",
		Short:   "Change an index's number of shards while it serves",
		Long:    "Builds the index again on so many shards, and then switches to those." + reshardHelp,
		Example: "  ledgerline index reshard orders open_by_merchant --shards 128",
		Args:    argsFrom(2, 2),
	})
}

func reshardCommand(cmd *cobra.Command) *cobra.Command {
	shards := cmd.Flags().Int("shards", 0, "how many shards it is to have")
	noWait := cmd.Flags().Bool("no-wait", false, "return once the work has started")
	_ = cmd.MarkFlagRequired("shards")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		var subject resharder = r.Table(args[0])
		if len(args) == 2 {
			subject = r.Table(args[0]).Index(args[1])
		}
		name, began := strings.Join(args, "/"), time.Now()
		if err := subject.Reshard(ctx, *shards); err != nil {
			return err
		}
		if *noWait {
			return r.show(struct{}{}, func() { r.say("%s is to have %d shards; `ledgerline status` shows how far that is.", name, *shards) })
		}
		bar := progress.New(r.notes, "Resharding "+name, progress.Percent)
		err := subject.AwaitResharded(ctx, func(done float64) { bar.Set(int64(100*done), 100) })
		if bar.Clear(); err != nil {
			return err
		}
		return r.show(struct{}{}, func() { r.say("%s is resharded, after %s.", name, time.Since(began).Round(10*time.Millisecond)) })
	})
}

func resharding(r describe.Resharding) string {
	return fmt.Sprintf("resharding to %d, %d%%", r.WantedShards, int(100*r.ReshardProgress))
}
