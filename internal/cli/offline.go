package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func tableOpenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open TABLE",
		Short: "Let a table serve that was created with --offline",
		Long: `Run it once every import into the table has finished. Then create the table's
indexes, which also finds any duplicates, and start the application.`,
		Example: "  ledgerline table open orders",
		Args:    argsFrom(1, 1),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		table, err := r.tableNamed(ctx, args[0])
		if err != nil {
			return err
		} else if !topology.BeganOffline(table) {
			return fmt.Errorf("table %s was not created with --offline", table.Name)
		}
		finish := &api.FinishRestore{Table: table.Name, From: table.Origin.From, MinShards: table.MinShards}
		req := &api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}, IfTable: table.Id}
		return r.alter(ctx, req, "Table %s serves.", table.Name)
	})
}
