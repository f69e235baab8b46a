package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/progress"
	"github.com/ledgerline/ledgerline/internal/transfer"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export TABLE [FILE]",
		Short: "Write a table as JSON Lines",
		Long: `Writes each record as one line of JSON, to FILE or to standard output. FILE appears
only once it is whole. Writes may go on meanwhile: the result is no snapshot, but
has exactly one line for every record that existed throughout.`,
		Example: "  ledgerline export orders orders.jsonl\n  ledgerline export orders | gzip > orders.jsonl.gz",
		Args:    argsFrom(1, 2),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		var records int64
		bar := progress.New(r.notes, "Exporting "+args[0], "records")
		export := func(out io.Writer) error {
			defer bar.Clear()
			return transfer.Export(ctx, r.Client, args[0], out, func(n int64) {
				records = n
				if !progress.IsTerminal(out) {
					bar.Set(n, 0)
				}
			})
		}
		if len(args) == 1 || args[1] == "-" {
			return export(r.out)
		}
		if err := writeWhole(args[1], export); err != nil {
			return err
		}
		return r.show(map[string]any{"exported": records}, func() { r.say("Exported %s records to %s.", humanize.Comma(records), args[1]) })
	})
}

// writeWhole makes a file appear complete or not at all. What is not a plain
// file, such as a pipe or a link, it writes to as it is.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	file, err := os.Create(fmt.Sprintf("%s.%d.partial", path, os.Getpid()))
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}
