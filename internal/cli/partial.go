package cli

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/record"
)

func partialTransactionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "partial-transactions",
		Short: "List the transactions that a loss has left in part",
		Long: `After a give-up, an accepted loss or a restore of directories, one shard may have lost
its writes of a transaction while others keep theirs. This lists each such transaction
with its request id and its keys, and changes nothing.

Run it soon. A shard remembers only about its last 100,000 transactions, and none from
before data format 5. The list then says from when on it is complete. If the shard that
lost a transaction has since been split or merged, only --unknown lists it.`,
		Example: "  ledgerline partial-transactions --json",
		Args:    cobra.NoArgs,
	}
	all := cmd.Flags().Bool("unknown", false, "also list those that one of their shards can no longer tell of")
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		found, err := r.findPartial(ctx, *all)
		if err != nil {
			return err
		}
		return r.show(found, func() { r.partial(found) })
	})
}

type partialTransactions struct {
	Transactions []partialTransaction `json:"transactions"`
	// Unknown counts those that one shard remembers, and another can no longer tell of.
	Unknown int `json:"unknown"`
	// CompleteSince is set if a transaction from before that time may be neither listed nor counted.
	CompleteSince time.Time `json:"complete_since,omitzero"`
}

type partialTransaction struct {
	RequestID string         `json:"request_id"`
	Time      time.Time      `json:"time"`
	Writes    []partialWrite `json:"writes"`
}

type partialWrite struct {
	Table string     `json:"table"`
	Key   record.Doc `json:"key,omitempty"`
	// Fate is "kept", "lost" or "unknown".
	Fate string `json:"fate"`
}

// relistPause follows a comparison that has met a split or a merge.
const relistPause = 100 * time.Millisecond

func (r *remote) findPartial(ctx context.Context, withUnknown bool) (*partialTransactions, error) {
	var view *topology.View
	compared, err := trail.CompareListed(ctx, r.Trail, func() (shards []api.ShardID, _ error) {
		if view != nil {
			time.Sleep(relistPause)
		}
		whole, err := r.Catalog(ctx)
		if err != nil {
			return nil, err
		}
		view = new(topology.View).Apply(whole)
		for _, table := range whole.Tables {
			for _, span := range table.Ranges {
				if !table.Dropping {
					shards = append(shards, span.Shard)
				}
			}
		}
		slices.Sort(shards)
		return shards, nil
	})
	if err != nil {
		return nil, err
	}
	listed, unknown := compared.Partial, compared.Untold
	if withUnknown {
		listed = append(listed, unknown...)
	}
	found := &partialTransactions{Transactions: []partialTransaction{}, Unknown: len(unknown)}
	if sinceMs := compared.CompleteSince(view.TrailsSinceMs); sinceMs != 0 {
		found.CompleteSince = time.UnixMilli(sinceMs).UTC()
	}
	for _, p := range listed {
		found.Transactions = append(found.Transactions, describePartial(view, p))
	}
	return found, nil
}

func describePartial(view *topology.View, p *trail.Partial) partialTransaction {
	id, _ := schema.ParseRequestID(p.RequestId) // Its home has checked it.
	shown := partialTransaction{RequestID: id.String(), Time: time.UnixMilli(p.TimeMs).UTC()}
	for _, w := range p.Writes {
		table := view.Table(w.Table)
		if table == nil {
			continue
		}
		write := partialWrite{Table: table.Name, Fate: "unknown"}
		if len(w.Key) > 0 {
			write.Key = keys.Document(table.Key, w.Key)
		}
		if slices.Contains(p.Kept, w.Shard) {
			write.Fate = "kept"
		} else if slices.Contains(p.Lost, w.Shard) {
			write.Fate = "lost"
		}
		shown.Writes = append(shown.Writes, write)
	}
	return shown
}

func (p printer) partial(found *partialTransactions) {
	p.say("Found %s left in part.", english.Plural(len(found.Transactions), "transaction that is or may be", "transactions that are or may be"))
	rows := [][]any{{"REQUEST ID", "TIME", "WRITE", "TABLE", "KEY"}}
	for _, t := range found.Transactions {
		for _, w := range t.Writes {
			rows = append(rows, []any{t.RequestID, t.Time.Format(time.RFC3339), w.Fate, w.Table, plain(w.Key.String())})
		}
	}
	if len(rows) > 1 {
		p.grid(rows)
	}
	if !found.CompleteSince.IsZero() {
		p.say("The list is complete only from %s on. The shards have forgotten some earlier transactions, which may be in part too.",
			found.CompleteSince.Format(time.RFC3339))
	}
	if found.Unknown > 0 {
		p.say("Of %s, one shard can no longer tell. `ledgerline partial-transactions --unknown` lists those too.",
			english.Plural(found.Unknown, "older transaction", ""))
	}
}
