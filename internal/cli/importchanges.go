package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/cdc"
)

// importChanges is `import --changes`. It takes the name of its file, if it has one.
func (r *remote) importChanges(ctx context.Context, table *api.Table, in *importInput, file []string) error {
	if in.options() != "" && in.options() != "--format "+in.format {
		return errors.New("--changes goes only with --format")
	}
	in.stream = r.in
	if len(file) > 0 && file[0] != "-" {
		var opened *os.File
		if err := unlessBlocked(ctx, func() (err error) {
			opened, err = os.Open(file[0])
			return err
		}); err != nil {
			return err
		}
		defer opened.Close()
		in.name, in.stream = file[0], opened
	}
	input, err := in.fromStart()
	if err != nil {
		return err
	}
	changes := cdc.Import{Client: r.Client, Table: table, Format: in.format, Warn: func(line int64, reason error) {
		fmt.Fprintf(r.notes, "line %d: %v\n", line, reason)
	}}
	counts, err := changes.Run(ctx, input)
	if err != nil && counts == (cdc.Counts{}) {
		return err
	}
	err = errors.Join(err, r.show(counts, func() {
		r.say("Applied %s changes to %s, and skipped %s that it had, or had later ones for.",
			humanize.Comma(counts.Applied), table.Name, humanize.Comma(counts.Skipped))
	}))
	if counts.Refused > 0 {
		err = errors.Join(err, fmt.Errorf("%s of the changes were refused", humanize.Comma(counts.Refused)))
	}
	return err
}
