package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import TABLE [FILE]",
		Short: "Put JSON Lines into a table",
		Long: `Puts each line of FILE, or of standard input, as a record. A line that is malformed
or breaks a unique index is reported by its number, the others go in, and the exit
code is 1. Of lines with the same key the last one wins.

An import of a file keeps its place in FILE.resume until it is done. If it is
interrupted, the same command goes on from there.`,
		Example: "  ledgerline import orders orders.jsonl\n  zcat orders.jsonl.gz | ledgerline import orders",
		Args:    argsFrom(1, 2),
	}
	restart := cmd.Flags().Bool("restart", false, "start from the first line, even if an earlier import was interrupted")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		table, err := r.tableNamed(ctx, args[0])
		if err != nil {
			return err
		}
		if len(args) == 1 || args[1] == "-" {
			return r.importFrom(ctx, table, r.in, &bookmark{})
		}
		file, err := os.Open(args[1])
		if err != nil {
			return err
		}
		defer file.Close()
		mark, err := findBookmark(file, r.view(ctx).Cluster, table, *restart)
		if err != nil {
			return err
		}
		return r.importFrom(ctx, table, file, mark)
	})
}

func (r *remote) importFrom(ctx context.Context, table *api.Table, input io.Reader, mark *bookmark) error {
	if mark.At.Lines > 0 {
		fmt.Fprintf(r.notes, "Resuming after line %s.\n", humanize.Comma(mark.At.Lines))
	}
	start, bar := mark.At.Offset, progress.New(r.notes, "Importing "+table.Name, progress.Bytes)
	at, err := bulk.Import{
		Cluster: r.Client, Table: table,
		Refused: func(line int64, reason error) {
			bar.Clear()
			fmt.Fprintf(r.notes, "line %d: %v\n", line, reason)
		},
		Reached: func(at bulk.Position) {
			if err := mark.save(at); err != nil {
				bar.Clear()
				fmt.Fprintf(r.notes, "Going on, but unable to resume from here: %v\n", err)
			}
			bar.Set(at.Offset-start, max(mark.Job.Size-start, 0))
		},
	}.Run(ctx, input, mark.At)
	bar.Clear()
	if err != nil {
		return fmt.Errorf("stopped after line %d: %w", at.Lines, err)
	}
	mark.remove()
	if err := r.show(map[string]any{"imported": at.Imported, "refused": at.Refused}, func() {
		r.say("Imported %s records into %s.", humanize.Comma(at.Imported), table.Name)
	}); err != nil || at.Refused == 0 {
		return err
	}
	return fmt.Errorf("%s of the lines were refused", humanize.Comma(at.Refused))
}
