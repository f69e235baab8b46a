package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all replicas off a node, so that it can be switched off",
		Long: `Marks a node as draining, and shows progress until it has no replicas. The moves
belong to the cluster, and go on after Ctrl-C. They need other nodes to go to: in
a cluster of three, add a fourth first.`,
		Example: "  ledgerline drain n4\n  ledgerline drain n4 --undo",
		Args:    argsFrom(1, 1),
	}
	undo := cmd.Flags().Bool("undo", false, "let the node take its share again")
	// --no-wait frees the caller at once. The gain was not measured. It is off so that success means that the node may be switched off.
	// Turn it on to start several, and watch status. No journal entry treats it.
	noWait := cmd.Flags().Bool("no-wait", false, "return once the moves have started")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		node := args[0]
		if *undo {
			return r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: node}}, "Node %s takes replicas again.", node)
		}
		drain := &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: node}}
		if *noWait {
			return r.alter(ctx, drain, "Node %s is draining.", node)
		}
		if _, err := r.Alter(ctx, drain); err != nil {
			return err
		}
		status, err := awaitDrained(ctx, r.Client, r.notes, node)
		if err != nil {
			return err
		}
		fmt.Fprint(r.notes, lastCopiesOn(status, node))
		return r.show(struct{}{}, func() { r.say("Node %s has no replicas, and can be switched off.", node) })
	})
}

// drainWatcher is what awaitDrained needs of a client.
type drainWatcher interface {
	Catalog(context.Context) (*api.Delta, error)
	Status(context.Context, *api.StatusRequest) (*api.StatusReply, error)
}

// awaitDrained returns the status that shows that a node can be switched off. Only the catalog's leader can show that, so it waits out an outage.
func awaitDrained(ctx context.Context, cluster drainWatcher, notes io.Writer, node string) (*api.StatusReply, error) {
	const pollGap = 250 * time.Millisecond
	bar := progress.New(notes, "Draining "+node, "replicas")
	defer bar.Clear()
	for total := int64(0); ; {
		whole, err := cluster.Catalog(ctx)
		left := replicasOn(new(topology.View).Apply(whole), node)
		if err == nil && left == 0 {
			var status *api.StatusReply
			if status, err = cluster.Status(ctx, &api.StatusRequest{}); err == nil && status.CatalogUp && !mayYetLearnOfDrain(status, node) {
				return status, nil
			}
		}
		if errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrUnauthenticated) {
			return nil, fmt.Errorf("node %s goes on draining, but that cannot be watched: %w", node, err)
		}
		total = max(total, left)
		bar.Set(total-left, total)
		select {
		case <-time.After(pollGap):
		case <-ctx.Done():
			return nil, fmt.Errorf("stopped watching; node %s goes on draining, and has %d replicas left", node, left)
		}
	}
}

func replicasOn(view *topology.View, node string) (count int64) {
	for _, shard := range view.Shards() {
		for _, member := range shard.Members {
			if view.Node(member.Node).GetName() == node {
				count++
			}
		}
	}
	return count
}

// mayYetLearnOfDrain reports whether a node is up, and has yet to save that it is drained. Were it switched off now, it would fail every revocation.
func mayYetLearnOfDrain(status *api.StatusReply, node string) bool {
	return slices.ContainsFunc(status.GetNodes(), func(n *api.NodeStatus) bool {
		return n.Up && n.Node.GetName() == node && n.Node.State == api.Node_DRAINING && !n.Node.KnowsDrained
	})
}

// lastCopiesOn warns of what a drain does not move.
func lastCopiesOn(status *api.StatusReply, node string) string {
	if !slices.ContainsFunc(status.GetNodes(), func(n *api.NodeStatus) bool {
		return n.Node.GetName() == node && (n.OtherHistories.GetShelved() > 0 || len(n.OtherHistories.GetSetAside()) > 0)
	}) {
		return ""
	}
	return fmt.Sprintf("Warning: keep the disk of node %s. It has replicas that were shelved or set aside, and may have the only copy of some writes: see `ledgerline status`.\n", node)
}
