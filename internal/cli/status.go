package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

// maxTroubled bounds the shards that status lists unasked.
const maxTroubled = 10

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, shards and indexes, and what is unhealthy",
		Example: `  ledgerline status
  ledgerline status --shards
  ledgerline status --check --json`,
		Args: argsFrom(0, 0),
	}
	// --shards shows where each replica is. The gain was not measured. It is off since hundreds of healthy shards would bury the problems.
	// Turn it on to find a shard's nodes. No journal entry treats it.
	allShards := cmd.Flags().Bool("shards", false, "list every shard, not only those in trouble")
	// --check: a script can then wait for health. The gain was not measured. It is off so that a status that was shown counts as a
	// success. Turn it on between the steps of a rolling restart. See journal/bugs/bug-01-status-passes-while-a-node-is-gone.md.
	check := cmd.Flags().Bool("check", false, "exit with 1 if anything is unhealthy")
	return withRescue(cmd, func(ctx context.Context, r *remote, _ []string) error {
		reply, err := r.Status(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		reply.Problems = append(r.revokedNodes(ctx, reply), reply.Problems...)
		status := describe.NewStatus(r.view(ctx), reply)
		if err := r.show(status, func() { r.status(status, *allShards) }); err != nil {
			return err
		}
		if !*check {
			return nil
		}
		// Restored nodes let no admin mend a problem until they have the revocations, so those cannot wait for health.
		if status.CatalogUp {
			err = r.repeatRevocations(ctx)
		}
		if len(status.Problems) > 0 {
			return errors.Join(errors.New("the cluster is not healthy"), err)
		}
		return err
	})
}

func (p printer) status(status describe.Status, allShards bool) {
	up, names := 0, map[api.NodeID]string{}
	nodes := [][]any{{"NODE", "STATE", "ZONE", "GRPC", "HTTP", "REPLICAS", "LEADERS", "FORMAT", "DISK FREE"}}
	// Shorter names come first, so that n10 follows n9.
	byName := func(a, b describe.Node) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) }
	for _, n := range slices.SortedStableFunc(slices.Values(status.Nodes), byName) {
		state := "down"
		if n.Up {
			state = "up"
			up++
		}
		if n.State == "draining" && n.Replicas == 0 {
			state += ", drained"
		} else if n.State != "active" {
			state += ", " + n.State
		}
		if n.IndexNode {
			state += ", indexes only"
		}
		free := "-"
		if n.Disk != nil {
			free = humanize.IBytes(n.Disk.FreeBytes)
		}
		names[n.ID] = n.Name
		nodes = append(nodes, []any{n.Name, state, cmp.Or(n.Zone, "-"), n.GRPC, n.HTTP, n.Replicas, n.Leaders, n.Format, free})
	}
	led := 0
	var listed []describe.Shard
	for _, shard := range status.Shards {
		if shard.Leader != 0 {
			led++
		}
		troubled := shard.Leader == 0 || int(shard.HealthyReplicas) < len(shard.Nodes)
		if allShards || troubled {
			listed = append(listed, shard)
		}
	}
	p.say("Cluster %s: %d of %d nodes are up, and %d of %d shards have a leader. Its data format is %d.\n",
		status.Cluster, up, len(status.Nodes), led, len(status.Shards), status.Format)
	p.grid(nodes)
	if len(status.Indexes) > 0 {
		p.say("")
		p.indexes(status.Indexes)
	}
	p.progress(status)
	if allShards {
		p.shards(listed, len(listed), names)
	} else if len(listed) > 0 {
		p.shards(listed, maxTroubled, names)
	}
	p.say("")
	for _, problem := range status.Problems {
		p.say("! %s", problem)
	}
	for _, warning := range status.Warnings {
		p.say("Warning: %s", warning)
	}
	if len(status.Problems)+len(status.Warnings) == 0 {
		p.say("All is well.")
	}
	for _, t := range status.Tables {
		if t.UnderWay {
			p.say("Table %s is %s.", t.Name, resharding(t.Resharding))
		}
	}
	for _, note := range status.Notes {
		p.say("Note: %s", note)
	}
}

func (p printer) progress(status describe.Status) {
	backups, consumers := [][]any{{"BACKUP", "REACHES", "AGE"}}, [][]any{{"CONSUMER", "OF", "LAG", "HEARD"}}
	for _, b := range status.Backups {
		backups = append(backups, []any{plain(b.To), moment(b.Through), (time.Duration(b.AgeMS) * time.Millisecond).Round(time.Second)})
	}
	for _, c := range status.Consumers {
		consumers = append(consumers, []any{c.Name, c.Table, time.Duration(c.LagMS) * time.Millisecond, humanize.Time(c.HeardAt)})
	}
	for _, rows := range [][][]any{backups, consumers} {
		if len(rows) > 1 {
			p.say("")
			p.grid(rows)
		}
	}
}

func (p printer) shards(shards []describe.Shard, most int, names map[api.NodeID]string) {
	named := func(ids ...api.NodeID) string {
		var all []string
		for _, id := range ids {
			if id != 0 {
				all = append(all, cmp.Or(names[id], fmt.Sprint(id)))
			}
		}
		return list(all)
	}
	rows := [][]any{{"SHARD", "OF", "LEADER", "REPLICAS", "HEALTHY", "SIZE", "LOAD", "WAITS FOR", "CHECKED"}}
	for _, s := range shards[:min(most, len(shards))] {
		of := cmp.Or(s.Table, s.Kind)
		if s.Index != "" {
			of += "/" + s.Index
		}
		size := "-" // Only a leader reports it, and 0 would look like lost data.
		if s.Leader != 0 {
			size = humanize.IBytes(s.Bytes)
		}
		rows = append(rows, []any{s.ID, of, named(s.Leader), named(s.Nodes...), s.HealthyReplicas, size, s.Load, named(s.WaitingFor...), checked(s)})
	}
	p.say("")
	p.grid(rows)
	if len(shards) > most {
		p.say("and %d more; --shards lists all.", len(shards)-most)
	}
}

// checked says when a shard's replicas were last found alike, and whether they ever were not.
func checked(s describe.Shard) string {
	text := "-"
	if !s.CheckedAt.IsZero() {
		text = humanize.Time(s.CheckedAt)
	}
	if s.Differences > 0 {
		text += fmt.Sprintf(" (has differed: %d)", s.Differences)
	}
	return text
}
