package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func transactCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "transact WRITES",
		Short: "Make several writes, all or none",
		Long: "Makes up to 100 puts, updates, deletes and checks at one instant, or none of them, and prints a result\n" +
			"for each. WRITES is a JSON list, as in the HTTP API. See docs/transactions.md.",
		Example: `  ledgerline transact '[
    {"table": "stock", "update": {"key": {"sku": "pen"}, "add": {"left": -1},
                                  "condition": {"field": "left", "op": "gte", "value": 1}}},
    {"table": "orders", "put": {"record": {"id": 7, "sku": "pen"}, "if_absent": true}}]'`,
		Args: argsFrom(1, 1),
	}
	id := cmd.Flags().String("request-id", "", "take effect once, however often it is sent under this UUID of version 7")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		req, err := httpapi.ParseTransaction([]byte(args[0]))
		if err != nil {
			return err
		}
		reply, err := r.transactUnder(ctx, *id, req)
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown):
			return fmt.Errorf("%w\nTo find out, run this again with --request-id %s", err, req.RequestId)
		case err != nil:
			return r.showCommit(client.WriteResult{Err: err})
		}
		commits := make([]client.Commit, len(reply.Results))
		for i, result := range reply.Results {
			commits[i] = client.Commit{
				Version: uint64(result.Version), Token: result.Token, Record: result.Record, Old: result.Old, Cut: reply.LeavesOut(req, i),
			}
		}
		return showEach(r, commits, func(commit client.Commit) error {
			if commit.Version == 0 {
				return r.show(struct{}{}, func() { r.say("The check held") })
			}
			return r.showCommit(client.WriteResult{Commit: commit})
		})
	})
}

// transactUnder draws a request id unless one is given, and leaves it in the request.
func (r *remote) transactUnder(ctx context.Context, id string, req *api.TransactRequest) (*api.TransactReply, error) {
	if id != "" { // It may have been sent before.
		req.RequestId, req.Retry = []byte(id), true
		return r.Transact(ctx, req)
	}
	return idtime.Draw(r.Now(), func(drawn time.Time) (*api.TransactReply, error) {
		req.RequestId = []byte(schema.NewRequestID(drawn, rand.Uint64()).String())
		return r.Transact(ctx, req)
	})
}

func transactGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "transact-get GETS",
		Short: "Read several records at one instant",
		Long:  "Prints up to 100 records as they all were at one instant. GETS is a JSON list, as in the HTTP API.",
		Example: `  ledgerline transact-get '[{"table": "stock", "key": {"sku": "pen"}},
                            {"table": "orders", "key": {"id": 7}}]'`,
		Args: argsFrom(1, 1),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		req, err := httpapi.ParseTransactGet([]byte(args[0]))
		if err != nil {
			return err
		}
		reply, err := r.TransactGet(ctx, req)
		if err != nil {
			return err
		}
		return showEach(r, reply.Results, func(result *api.GetResult) error {
			if result.Error != nil {
				return r.show(struct{}{}, func() { r.say("(absent)") })
			}
			return r.showRow(client.Row{Record: result.Reply.Record, Version: uint64(result.Reply.Version)})
		})
	})
}
