package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
)

const (
	maxRolledAtOnce = 32
	// statusTrails is how long the status may still show a node that has stopped as healthy.
	statusTrails = 4 * time.Second
	rollPoll     = 500 * time.Millisecond
)

func rollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "roll COMMAND",
		Short: "Restart every node, zone by zone, without stalling a shard",
		Long: `Runs a line of the shell for each node that is up, with its name in $NODE and its host
in $HOST. The line must stop the node, and see to it that it starts again.

Nodes of one zone go together, as far as every shard keeps a healthy majority. The next go
once those have caught up. If a line fails, or no node can be spared for --wait, the
command stops, and names the nodes that are left.`,
		Example: `  ledgerline roll 'ssh "$HOST" sudo systemctl restart ledgerline'
  ledgerline roll 'kubectl delete pod "$NODE"'`,
		Args: argsFrom(1, 1),
	}
	wait := cmd.Flags().Duration("wait", 10*time.Minute, "how long to wait for the cluster before each step")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		status, err := r.Status(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		var left, last []*api.Node
		for _, n := range status.Nodes {
			if n.Up {
				left = append(left, n.Node)
			} else if n.Node.State != api.Node_REPLACED {
				r.say("Node %s is down, and is left out.", n.Node.Name)
			}
		}
		slices.SortStableFunc(left, func(a, b *api.Node) int { return cmp.Compare(a.Zone, b.Zone) })
		for {
			next, err := r.awaitNextStep(ctx, last, left, *wait)
			if err == nil && len(next) == 0 {
				r.say("Done.")
				return nil
			}
			if err == nil {
				r.say("Restarting %s.", namesOf(next))
				err = runForEach(ctx, cmd, args[0], next)
			}
			if err != nil {
				return fmt.Errorf("the roll has stopped, since %w\nNodes that are left: %s", err, cmp.Or(namesOf(left), "none"))
			}
			last, left = next, slices.DeleteFunc(left, func(n *api.Node) bool { return slices.Contains(next, n) })
			select {
			case <-ctx.Done():
			case <-time.After(statusTrails):
			}
		}
	})
}

// awaitNextStep waits until the last nodes are back, and returns those that can go next. That is none only if none is left.
func (r *remote) awaitNextStep(ctx context.Context, last, left []*api.Node, wait time.Duration) ([]*api.Node, error) {
	for deadline := time.Now().Add(wait); ; {
		var next []*api.Node
		status, err := r.Status(ctx, &api.StatusRequest{})
		if err == nil {
			next, err = nextStep(status, last, left)
		}
		if err == nil || time.Now().After(deadline) {
			return next, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(rollPoll):
		}
	}
}

func nextStep(status *api.StatusReply, last, left []*api.Node) ([]*api.Node, error) {
	if !status.CatalogUp {
		return nil, errors.New("the catalog does not answer")
	}
	for _, node := range last {
		isBack := func(n *api.NodeStatus) bool { return n.Node.Name == node.Name && n.Up && n.Rejoining == 0 }
		if !slices.ContainsFunc(status.Nodes, isBack) {
			return nil, fmt.Errorf("node %s is not back", node.Name)
		}
	}
	var next []*api.Node
	spare := catalog.NewMargins(status)
	for _, node := range left {
		if node.Zone == left[0].Zone && len(next) < maxRolledAtOnce && spare.Take(node.Id) {
			next = append(next, node)
		}
	}
	if len(next) == 0 && len(left) > 0 {
		return nil, fmt.Errorf("some shard would have no majority without %s; see `ledgerline status`", left[0].Name)
	}
	return next, nil
}

// runForEach lets the lines finish after an interruption, since one that is cut short may leave its node stopped.
func runForEach(ctx context.Context, cmd *cobra.Command, line string, nodes []*api.Node) error {
	var g errgroup.Group
	outputs := make([][]byte, len(nodes))
	for i, node := range nodes {
		g.Go(func() (err error) {
			host, _, _ := net.SplitHostPort(node.Address)
			shell := exec.CommandContext(context.WithoutCancel(ctx), "sh", "-ec", line)
			shell.Env, shell.WaitDelay = append(os.Environ(), "NODE="+node.Name, "HOST="+host), time.Second
			// A node that the line has started in the background keeps its output open.
			if outputs[i], err = shell.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
				return fmt.Errorf("the command for node %s has failed: %w", node.Name, err)
			}
			return nil
		})
	}
	err := g.Wait()
	_, _ = cmd.ErrOrStderr().Write(slices.Concat(outputs...))
	return err
}

func namesOf(nodes []*api.Node) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return strings.Join(names, ", ")
}
