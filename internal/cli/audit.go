package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
)

func auditLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Show who changed what, or who was refused",
		Long: `Shows the latest changes to tables, indexes, API keys, certificates and nodes, with
the key or certificate that made each. It needs *:admin, and works while the catalog
is down. Each node keeps the entries for the calls that it took in audit/ in its directory,
and gives copies to three others.

A change whose outcome is "requested" is under way, or its node stopped meanwhile.`,
		Example: "  ledgerline audit\n  ledgerline audit --refusals --limit 20",
		Args:    cobra.NoArgs,
	}
	var req api.AuditRequest
	cmd.Flags().BoolVar(&req.Refusals, "refusals", false, "show failed authentication, and calls that lacked a right")
	cmd.Flags().BoolVar(&req.Exports, "exports", false, "show who has scanned or exported a table, or read its changes")
	cmd.MarkFlagsMutuallyExclusive("refusals", "exports")
	cmd.Flags().Uint32Var(&req.Limit, "limit", 100, "how many entries, up to 1000")
	cmd.Flags().StringVar(&req.Before, "before", "", "only entries before this time in UTC, written as in the output, or its beginning: 2030-01-31T12")
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		reply, err := r.Audit(ctx, &req)
		if err != nil {
			return err
		}
		if len(reply.Unreached) > 0 {
			fmt.Fprintf(r.notes, "There is no answer from %s, so entries that no other node has a copy of are missing.\n", list(reply.Unreached))
		}
		return r.show(reply, func() {
			rows := [][]any{{"TIME", "NODE", "CALLER", "FROM", "ACTION", "OUTCOME"}}
			for _, e := range reply.Entries {
				rows = append(rows, []any{e.Time, e.Node, printable(e.Caller), e.From, printable(e.Action + " " + e.Detail), printable(e.Outcome)})
			}
			r.grid(rows)
		})
	})
}

// printable keeps what a stranger sent from forging a line, or from driving the terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
