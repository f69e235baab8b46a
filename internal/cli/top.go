package cli

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

func topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the callers, keys or indexed values that take the most time",
		Long: `Ranks the load of the last five seconds or so, on all nodes, by the time that shards
worked on it. The time that calls waited does not count, so those who are held up
do not rank. MS/S is that time in each second: 1000 is one core.

A key sees only the tables that it may read, and only *:admin sees who the other
callers are. It works while the catalog is down.`,
		Example: "  ledgerline top\n  ledgerline top --by value --table orders\n  watch ledgerline top --by key",
		Args:    cobra.NoArgs,
	}
	var req api.TopRequest
	by := cmd.Flags().String("by", "caller", "what to rank: caller, key (of a record) or value (that a query matches)")
	cmd.Flags().StringVar(&req.Table, "table", "", "only this table and its indexes")
	cmd.Flags().Uint32Var(&req.Limit, "limit", 20, "how many rows, up to 100")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		chosen, known := describe.TopBy[*by]
		if !known {
			return fmt.Errorf("--by must be caller, key or value, not %q", *by)
		}
		req.By = chosen
		return nil
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		reply, err := r.Top(ctx, &req)
		if err != nil {
			return err
		}
		if len(reply.Unreached) > 0 {
			fmt.Fprintf(r.notes, "The work of %s is missing: no answer.\n", list(reply.Unreached))
		}
		return r.show(describe.NewTop(reply), func() { r.ranking(req.By, reply.Rows) })
	})
}

func (p printer) ranking(by api.TopRequest_By, ranked []*api.TopRow) {
	if len(ranked) == 0 {
		p.say("There were none in the last few seconds.")
		return
	}
	heads := map[api.TopRequest_By][]any{
		api.TopRequest_CALLER: {"CALLER", "MOSTLY"},
		api.TopRequest_KEY:    {"TABLE", "KEY", "MOSTLY BY"},
		api.TopRequest_VALUE:  {"INDEX", "VALUE", "MOSTLY BY"},
	}
	rows := [][]any{append([]any{"SHARE", "MS/S", "CALLS/S"}, heads[by]...)}
	for _, r := range ranked {
		row := []any{fmt.Sprintf("%.1f%%", 100*r.Share), fmt.Sprintf("%.2f", r.MsPerSecond), strconv.FormatFloat(r.CallsPerSecond, 'f', -1, 64)}
		if place := path.Join(r.Table, r.Index); by == api.TopRequest_CALLER {
			row = append(row, r.Name, r.Operation+" on "+place)
		} else {
			row = append(row, place, r.Name, cmp.Or(r.Caller, "-"))
		}
		rows = append(rows, row)
	}
	p.grid(rows)
}
