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
	// unseenRestart is how long a node is watched whose run the catalog does not tell. A quick restart may never show as down.
	unseenRestart = time.Minute
	rollPoll      = 500 * time.Millisecond
)

func rollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "roll COMMAND",
		Short: "Restart every node, zone by zone, without stalling a shard",
		Long: `Runs a line of the shell for each node that is up, with its name in $NODE and its host
in $HOST. The line must stop the node, and see to it that it starts again.

Nodes of one zone go together, as far as every shard keeps a healthy majority. The next go
once those have restarted and caught up. If a line fails, its node has not restarted within
--wait, or no node can be spared for so long, the command stops, and names the nodes that are left.`,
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
		var left []*api.Node
		var last []*api.NodeStatus
		for _, n := range status.Nodes {
			if n.Up {
				left = append(left, n.Node)
			} else if n.Node.State != api.Node_REPLACED {
				r.say("Node %s is down, and is left out.", n.Node.Name)
			}
		}
		slices.SortStableFunc(left, func(a, b *api.Node) int { return cmp.Compare(a.Zone, b.Zone) })
		for {
			var next []*api.Node
			err := r.awaitStatus(ctx, *wait, func(status *api.StatusReply) (err error) {
				if next, err = nextStep(status, last, left); err == nil {
					last = statusesOf(status, next)
				}
				return err
			})
			if err == nil && len(next) == 0 {
				r.say("Done.")
				return nil
			}
			if err == nil {
				r.say("Restarting %s.", namesOf(next))
				err = runForEach(ctx, cmd, args[0], next)
			}
			if err == nil {
				watch := &restarts{awaited: slices.Clone(last), orderedAt: time.Now()}
				err = r.awaitStatus(ctx, *wait, func(status *api.StatusReply) error { return watch.see(status, time.Now()) })
			}
			if err != nil {
				return fmt.Errorf("the roll has stopped, since %w\nNodes that are left: %s", err, cmp.Or(namesOf(left), "none"))
			}
			left = slices.DeleteFunc(left, func(n *api.Node) bool { return slices.Contains(next, n) })
			select {
			case <-ctx.Done():
			case <-time.After(statusTrails):
			}
		}
	})
}

// awaitStatus waits for a status from the catalog that passes a check, and otherwise returns the last complaint.
func (r *remote) awaitStatus(ctx context.Context, wait time.Duration, check func(*api.StatusReply) error) error {
	for deadline := time.Now().Add(wait); ; {
		status, err := r.Status(ctx, &api.StatusRequest{})
		if err == nil && !status.CatalogUp {
			err = errors.New("the catalog does not answer")
		} else if err == nil {
			err = check(status)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(rollPoll):
		}
	}
}

// statusOf goes by the name, since a node may come back with a new store. It returns nil if there is none.
func statusOf(status *api.StatusReply, node *api.Node) *api.NodeStatus {
	for _, n := range status.Nodes {
		if n.Node.Name == node.Name && n.Node.State != api.Node_REPLACED {
			return n
		}
	}
	return nil
}

func statusesOf(status *api.StatusReply, nodes []*api.Node) (found []*api.NodeStatus) {
	for _, node := range nodes {
		found = append(found, cmp.Or(statusOf(status, node), &api.NodeStatus{Node: node}))
	}
	return found
}

// restarts watches the nodes of one step. A line may return long before its node stops, as one that orders a reboot does.
type restarts struct {
	// awaited are as they were before the order.
	awaited   []*api.NodeStatus
	orderedAt time.Time
}

// see returns nil once the earlier run of every node has ended.
func (w *restarts) see(status *api.StatusReply, now time.Time) error {
	w.awaited = slices.DeleteFunc(w.awaited, func(before *api.NodeStatus) bool {
		switch n := statusOf(status, before.Node); {
		case n == nil:
			return false
		case before.Run != 0 && n.Run != 0:
			return n.Run != before.Run
		case before.Run != 0 && !n.Up: // It may only be cut off, and still have its stop before it.
			return false
		default: // The catalog's leader runs 0.2.0, or did.
			changed := n.Node.NewestFormat != before.Node.NewestFormat || n.Node.Incarnation != before.Node.Incarnation
			return !n.Up || changed || now.Sub(w.orderedAt) > unseenRestart
		}
	})
	if len(w.awaited) > 0 {
		return fmt.Errorf("node %s has not restarted", w.awaited[0].Node.Name)
	}
	return nil
}

// nextStep returns the nodes that can go next, once the last are back. That is none only if none is left.
func nextStep(status *api.StatusReply, last []*api.NodeStatus, left []*api.Node) ([]*api.Node, error) {
	for _, before := range last {
		if n := statusOf(status, before.Node); !n.GetUp() || n.Rejoining > 0 {
			return nil, fmt.Errorf("node %s is not back", before.Node.Name)
		}
	}
	var next []*api.Node
	spare := catalog.NewMargins(status)
	for _, node := range left {
		// One that is down has no run by which its restart could be seen.
		if statusOf(status, node).GetUp() && node.Zone == left[0].Zone && len(next) < maxRolledAtOnce && spare.Take(node.Id) {
			next = append(next, node)
		}
	}
	if len(next) == 0 && len(left) > 0 && !statusOf(status, left[0]).GetUp() {
		return nil, fmt.Errorf("node %s has gone down before its turn", left[0].Name)
	} else if len(next) == 0 && len(left) > 0 {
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
