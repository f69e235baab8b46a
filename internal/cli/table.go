package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func tableCommand() *cobra.Command {
	return group("table", "Create, list, reshard and drop tables", tableCreateCommand(), tableOpenCommand(),
		tableListCommand(), tableExpireCommand(), tableLabelCommand(), tableChangesCommand(), tableReshardCommand(), tableDropCommand())
}

func tableCreateCommand() *cobra.Command {
	var spec client.TableSpec
	cmd := &cobra.Command{
		Use:   "create TABLE",
		Short: "Create a table, and wait until it serves",
		Example: `  ledgerline table create accounts
  ledgerline table create order_lines --key order_id,line --shards 64
  ledgerline table create messages --key room,sent --partition room --local-index by_author=author --expires until`,
		Args: argsFrom(1, 1),
	}
	cmd.Flags().StringSliceVar(&spec.Key, "key", []string{"id"}, "the fields that identify a record")
	cmd.Flags().IntVar(&spec.Shards, "shards", 0, shardsHelp)
	// Five replicas serve while two nodes are away, and three while one is. What that gains in uptime was not measured. Five are not the
	// default since they need five nodes, and took a fifth to a third more CPU. Ask for them if a node may fail while another restarts.
	// See journal/cluster/five-replicas.md.
	cmd.Flags().IntVar(&spec.Replicas, "replicas", 0, "how many replicas it and its indexes have: 3 or 5 (default 3)")
	cmd.Flags().StringSliceVar(&spec.Partition, "partition", nil, "the first fields of the key: records that share them lie together, and can be queried")
	cmd.Flags().StringVar(&spec.Expires, "expires", "", "the field that says when a record is to be deleted, in seconds since 1970")
	types := cmd.Flags().StringArray("type", nil, "what a field of the key"+typeHelp)
	locals := cmd.Flags().StringArray("local-index", nil, "another order of each partition, as NAME=FIELDS (may be repeated)")
	cmd.Flags().DurationVar(&spec.Changes.Age, "keep-changes", 0, "give it a change feed, which keeps changes for so long")
	// --offline makes the first import several times as fast. It is off since the table serves nobody until it is opened. Turn it on
	// for millions of records. See journal/storage/sorted-tables.md.
	cmd.Flags().BoolVar(&spec.Offline, "offline", false, "take only imports, which is several times as fast, until \"table open\"")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		if spec.Types, err = parseTypes(*types); err != nil {
			return err
		}
		spec.Indexes = map[string]client.IndexSpec{}
		for _, local := range *locals {
			name, sort, _ := strings.Cut(local, "=")
			spec.Indexes[name] = client.IndexSpec{Local: true, IncludeAll: true, Partition: spec.Partition, Sort: strings.Split(sort, ",")}
		}
		if err := r.Table(args[0]).Create(ctx, spec); err != nil {
			return err
		}
		table, err := r.tableNamed(ctx, args[0])
		if err != nil {
			return err
		}
		return r.show(describe.NewTable(table), func() {
			state := "serves"
			if table.Restoring {
				state = "takes imports"
			}
			r.say("Table %s %s, with key %s and %d shards.", table.Name, state, list(table.Key), len(table.Ranges))
			r.adviseOnCatalog(r.view(ctx))
		})
	})
}

func tableListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tables", Example: "  ledgerline table list", Args: argsFrom(0, 0)}
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var tables []describe.Table
		rows := [][]any{{"TABLE", "KEY", "SHARDS", "REPLICAS", "INDEXES"}}
		view, unconfirmed := r.listing(ctx)
		for _, table := range view.Tables() {
			t, name := describe.NewTable(table), table.Name
			if t.Dropping {
				name += " (dropping)"
			} else if topology.Offline(table) {
				name += " (offline)"
			} else if t.Restoring {
				name += " (restoring)"
			} else if t.UnderWay {
				name += " (" + resharding(t.Resharding) + ")"
			}
			tables, rows = append(tables, t), append(rows, []any{name, list(t.Key), t.Shards, t.Replicas, list(t.Indexes)})
		}
		return r.showList("tables", tables, unconfirmed, func() { r.grid(rows) })
	})
}

func tableExpireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expire TABLE [FIELD]",
		Short: "Have records deleted when the time in a field has passed",
		Long: `The field holds a number of seconds since 1970. A record without one stays, and so
does one whose time is over five years ago. Without a field, records no longer expire.`,
		Example: "  ledgerline table expire sessions until",
		Args:    argsFrom(1, 2),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		req := &api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: args[0], Field: append(args, "")[1]}}}
		if len(args) == 1 {
			return r.alter(ctx, req, "The records of %s no longer expire.", args[0])
		}
		return r.alter(ctx, req, "The records of %s expire by %s.", args[0], args[1])
	})
}

func tableLabelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "label TABLE NAME[=TEXT]...",
		Short:   "Set a table's labels, or remove those without a text",
		Example: "  ledgerline table label orders team=checkout",
		Args:    argsFrom(2, anyNumber),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		change := &api.SetLabels{Table: args[0]}
		for _, arg := range args[1:] {
			if name, text, ok := strings.Cut(arg, "="); ok {
				change.Set = append(change.Set, &api.Label{Name: name, Value: text})
			} else {
				change.Remove = append(change.Remove, name)
			}
		}
		return r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: change}}, "Labelled %s.", args[0])
	})
}

func tableDropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "drop TABLE",
		Short:   "Delete a table with its records and indexes",
		Example: "  ledgerline table drop accounts --yes",
		Args:    argsFrom(1, 1),
	}
	// --yes lets the drop go ahead. The gain was not measured. It is off since a drop cannot be undone. Turn it on once you have checked
	// the name. No journal entry treats the flag; journal/features/dropping.md treats drops.
	yes := cmd.Flags().BoolP("yes", "y", false, "confirm that its records are to be deleted")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		if !*yes {
			return fmt.Errorf("this deletes every record of %s, and cannot be undone; add --yes to go on", args[0])
		}
		return r.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: args[0]}}, "Dropped table %s.", args[0])
	})
}
