package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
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
		if err := r.awaitEmpty(ctx, node); err != nil {
			return err
		}
		status, _ := r.Status(ctx, &api.StatusRequest{})
		fmt.Fprint(r.notes, lastCopiesOn(status, node))
		return r.show(struct{}{}, func() { r.say("Node %s has no replicas, and can be switched off.", node) })
	})
}

func (r *remote) awaitEmpty(ctx context.Context, node string) error {
	const pollGap = 250 * time.Millisecond
	bar := progress.New(r.notes, "Draining "+node, "replicas")
	defer bar.Clear()
	for total := int64(0); ; {
		view, left := r.view(ctx), int64(0)
		for _, shard := range view.Shards() {
			for _, member := range shard.Members {
				if view.Node(member.Node).GetName() == node {
					left++
				}
			}
		}
		if left == 0 && !r.mayYetLearnOfDrain(ctx, node) {
			return nil
		}
		total = max(total, left)
		bar.Set(total-left, total)
		select {
		case <-time.After(pollGap):
		case <-ctx.Done():
			return fmt.Errorf("stopped watching; node %s goes on draining, and has %d replicas left", node, left)
		}
	}
}

// mayYetLearnOfDrain reports whether a node is up, and has yet to save that it is drained. Were it switched off now, it would fail every revocation.
func (r *remote) mayYetLearnOfDrain(ctx context.Context, node string) bool {
	status, _ := r.Status(ctx, &api.StatusRequest{})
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
