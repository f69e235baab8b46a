package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/verify"
)

func replicasCommand() *cobra.Command {
	return group("replicas", "Choose how many replicas there are, and compare them", replicasSetCommand(), replicasVerifyCommand(), replicasTrustCommand())
}

func replicasSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set {TABLE | --catalog} {3 | 5}",
		Short: "Change how many replicas a table and its indexes have, or the catalog",
		Long: `Five replicas go on serving while two nodes are away, and need five nodes. They take
two thirds more disk, and each write waits for three syncs instead of two. The command
returns at once, and replicas are added or removed while the shards serve.`,
		Example: "  ledgerline replicas set --catalog 5\n  ledgerline replicas set accounts 5",
		Args:    argsFrom(1, 2),
	}
	catalog := cmd.Flags().Bool("catalog", false, "change the catalog instead of a table")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		replicas, err := strconv.ParseUint(args[len(args)-1], 10, 32)
		if err != nil || *catalog != (len(args) == 1) || args[0] == "" {
			return fmt.Errorf("usage: %s\nFor example:\n%s", cmd.UseLine(), cmd.Example)
		}
		change, subject := &api.SetReplicas{Replicas: uint32(replicas)}, "The catalog"
		if !*catalog {
			change.Table, subject = args[0], "Table "+args[0]
		}
		if _, err := r.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: change}}); err != nil {
			return err
		}
		return r.show(struct{}{}, func() {
			r.say("%s is to have %d replicas; `ledgerline status --shards` shows how far that is.", subject, replicas)
			r.adviseOnCatalog(r.view(ctx))
		})
	})
}

// adviseOnCatalog points out that a table is repaired only while the catalog serves.
func (p printer) adviseOnCatalog(view *topology.View) {
	catalog := view.Shard(api.CatalogShard)
	if most := view.MostReplicas(); catalog != nil && catalog.WantedReplicas() < most {
		p.say("The catalog has only %d replicas, and nothing is repaired while it is down. Consider `ledgerline replicas set --catalog %d`.", catalog.WantedReplicas(), most)
	}
}

// replicasReport is what `replicas verify` found. It lists only the shards that are not known to be alike.
type replicasReport struct {
	Shards   int            `json:"shards"`
	Bytes    uint64         `json:"bytes"`
	Findings []shardFinding `json:"findings"`
}

type shardFinding struct {
	Shard      api.ShardID `json:"shard"`
	Differing  []string    `json:"differing"`
	NoMajority bool        `json:"no_majority"`
	Absent     []string    `json:"absent"`
	Copies     []string    `json:"copies,omitzero"`
}

func replicasVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify [TABLE]",
		Short: "Check now that every replica holds the same state as the others",
		Long: `Has the replicas of each shard compare checksums while reads and writes go on: those of
a table and its indexes, or of the whole cluster. The cluster also does this by itself, once
in each --check-interval. A replica that differs from the majority stops answering and is
rebuilt. The exit code is 1 if any differed, or could not be compared.`,
		Example: "  ledgerline replicas verify\n  ledgerline replicas verify orders\n  ledgerline replicas verify --shard 17",
		Args:    argsFrom(0, 1),
	}
	only := cmd.Flags().Uint32("shard", 0, "check this shard alone")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		view := r.view(ctx)
		var shards []api.ShardID
		for _, s := range view.Shards() {
			if (len(args) == 0 || s.Table != 0 && s.Table == view.TableNamed(args[0]).GetId()) && cmp.Or(api.ShardID(*only), s.Id) == s.Id {
				shards = append(shards, s.Id)
			}
		}
		if len(shards) == 0 {
			return errors.New("there is no such table or shard; `ledgerline status --shards` lists them")
		}
		c, failure := r.compare(ctx, view, shards)
		if err := cmp.Or(r.show(c, func() { r.replicasReport(c) }), failure); err != nil || len(c.Findings) == 0 {
			return err
		}
		return fmt.Errorf("the replicas of %d of the shards are not known to be alike", len(c.Findings))
	})
}

func replicasTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust SHARD NODE",
		Short: "Choose the right replica of a shard where no majority agrees",
		Long: `A shard whose replicas differ, with no majority for any, refuses requests. If one of them is
down, bring it back, and it decides. Otherwise this command has the shard go on from NODE's
replica. All the others are rebuilt from it, so copy their nodes' directories first.`,
		Example: "  ledgerline replicas trust 17 n2",
		Args:    argsFrom(2, 2),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		shard, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return fmt.Errorf("usage: %s\nFor example:\n%s", cmd.UseLine(), cmd.Example)
		}
		view := r.view(ctx)
		members := view.Shard(api.ShardID(shard)).GetMembers()
		at := slices.IndexFunc(members, func(m *api.Member) bool { return view.Node(m.Node).GetName() == args[1] })
		if at < 0 {
			return fmt.Errorf("shard %d has no replica on %s; `ledgerline status --shards` lists them", shard, args[1])
		}
		if _, err := r.CheckReplicas(ctx, &api.CheckReplicasRequest{Shard: api.ShardID(shard), Trust: members[at].Node}); err != nil {
			return err
		}
		return r.show(struct{}{}, func() {
			r.say("Shard %d goes on from its replica on %s. Run `ledgerline index verify` on its table's indexes.", shard, args[1])
		})
	})
}

func (r *remote) compare(ctx context.Context, view *topology.View, shards []api.ShardID) (c replicasReport, err error) {
	named := func(nodes []api.NodeID) (names []string) {
		for _, id := range nodes {
			names = append(names, cmp.Or(view.Node(id).GetName(), fmt.Sprint(id)))
		}
		return names
	}
	bar := progress.New(r.notes, "Comparing replicas", "shards")
	defer bar.Clear()
	err = verify.Replicas(ctx, r.CheckReplicas, shards, func(shard api.ShardID, sum *api.CheckReplicasReply) {
		c.Shards++
		c.Bytes += sum.Bytes
		if sum.Differs() || len(sum.Absent) > 0 {
			c.Findings = append(c.Findings, shardFinding{shard, named(sum.Differing), sum.NoMajority, named(sum.Absent), named(sum.Copies)})
		}
		bar.Set(int64(c.Shards), int64(len(shards)))
	})
	slices.SortFunc(c.Findings, func(a, b shardFinding) int { return cmp.Compare(a.Shard, b.Shard) })
	return c, err
}

func (p printer) replicasReport(c replicasReport) {
	for _, f := range c.Findings {
		if len(f.Differing) > 0 {
			p.say("Shard %d: the replica on %s differs from the majority, and is being rebuilt.", f.Shard, list(f.Differing))
		}
		if f.NoMajority {
			p.say("Shard %d: the replicas differ and no majority agrees, so none is rebuilt. See `ledgerline replicas trust --help`.", f.Shard)
		}
		if len(f.Copies) > 0 {
			p.say("Shard %d: the replica on %s was not counted, since it is a recent copy of one that it agrees with.", f.Shard, list(f.Copies))
		}
		if len(f.Absent) > 0 {
			p.say("Shard %d: the replica on %s is down or behind, and was not wholly compared.", f.Shard, list(f.Absent))
		}
	}
	p.say("Checked %s in %d shards, of which %d are alike on all replicas.", humanize.Bytes(c.Bytes), c.Shards, c.Shards-len(c.Findings))
}
