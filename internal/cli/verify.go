package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/shard/verify"
	"github.com/ledgerline/ledgerline/record"
)

// maxDriftListed bounds the list. The totals count all.
const maxDriftListed = 1000

type drift struct {
	Kind     string      `json:"kind"`
	Key      record.Doc  `json:"key"`
	Entry    record.Doc  `json:"entry"`
	Shard    api.ShardID `json:"index_shard"`
	Repaired bool        `json:"repaired"`
	Refusal  string      `json:"refusal,omitzero"`
}

type verdict struct {
	verify.Totals
	Drift []drift `json:"drift"`
}

func indexVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify TABLE INDEX",
		Short: "Compare an index with its table, and mend what differs",
		Long: `Reads every entry and every record while writes go on, and lists the entries that
are missing, extra or have the wrong fields, the records that cannot be indexed,
and the values whose kept totals are not those of their entries.
Lag is never taken for drift. The exit code is 1 if any drift is left.`,
		Example: "  ledgerline index verify orders open_by_merchant\n  ledgerline index verify orders open_by_merchant --repair",
		Args:    argsFrom(2, 2),
	}
	// --repair mends entries without a rebuild. The gain was not measured. It is off since drift should never happen, and a repair wipes
	// out the evidence. Turn it on once you have kept the list of what differs. See journal/indexes/verifying-an-index.md.
	repair := cmd.Flags().Bool("repair", false, "mend the drift that is found")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		v, err := r.verify(ctx, args[0], args[1], *repair)
		if err != nil {
			return err
		}
		if err := r.show(v, func() { r.verdict(v) }); err != nil || v.Drifted == v.Repaired {
			return err
		}
		if *repair {
			return errors.New("some drift could not be repaired")
		}
		return errors.New("the index has drifted from its table; --repair mends its entries, and an unindexable record must be changed or deleted")
	})
}

func (r *remote) verify(ctx context.Context, tableName, name string, repair bool) (v verdict, err error) {
	table, err := r.tableNamed(ctx, tableName)
	if err != nil {
		return v, err
	}
	status, err := r.Table(tableName).Index(name).Status(ctx)
	if err != nil {
		return v, err
	}
	if status.Index.Definition.GetLocal() {
		return v, fmt.Errorf("index %s is local, and changes in its records' own commits; `ledgerline replicas verify` compares its copies", name)
	}
	if status.Index.State != api.Index_READY {
		return v, fmt.Errorf("index %s is not ready, so there is nothing to verify yet", name)
	}
	entries, records := progress.New(r.notes, "Checking entries", "entries"), progress.New(r.notes, "Checking records", "records")
	defer entries.Clear()
	defer records.Clear()
	v.Totals, err = verify.Job{
		Table: table, Index: status.Index, Repair: repair, Step: r.Verify,
		Found: func(d *api.Drift) {
			if len(v.Drift) < maxDriftListed {
				v.Drift = append(v.Drift, drift{strings.ToLower(d.Kind.String()), d.Key, d.Entry, d.IndexShard, d.Repaired, d.Refusal})
			}
		},
		Progress: func(t verify.Totals) {
			if t.Records == 0 {
				entries.Set(t.Entries, 0)
			} else {
				records.Set(t.Records, int64(status.RowsTotal))
			}
		},
	}.Run(ctx)
	return v, err
}

func (p printer) verdict(v verdict) {
	rows := [][]any{{"DRIFT", "RECORD", "ENTRY", "INDEX SHARD", ""}}
	for _, d := range v.Drift {
		outcome := d.Refusal
		if d.Repaired {
			outcome = "repaired"
		}
		rows = append(rows, []any{d.Kind, plain(d.Key.String()), plain(d.Entry.String()), d.Shard, outcome})
	}
	found := "no drift"
	if v.Drifted > 0 {
		p.grid(rows)
		found = fmt.Sprintf("%s drifted, %s repaired", humanize.Comma(v.Drifted), humanize.Comma(v.Repaired))
	}
	p.say("Checked %s entries and %s records: %s.", humanize.Comma(v.Entries), humanize.Comma(v.Records), found)
	if v.Unsettled > 0 {
		p.say("%d of them changed too often to be judged; run this again for those.", v.Unsettled)
	}
}
