package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/cli/bulk"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export TABLE [FILE]",
		Short: "Write a table as JSON Lines",
		Long: `Writes each record as one line of JSON, to FILE or to standard output. FILE appears
only once it is whole, and only you may read it. Writes may go on meanwhile: the
result is no snapshot, but has exactly one line for every record that existed throughout.`,
		Example: "  ledgerline export orders orders.jsonl\n  ledgerline export orders | gzip > orders.jsonl.gz",
		Args:    argsFrom(1, 2),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		var records int64
		bar := progress.New(r.notes, "Exporting "+args[0], "records")
		export := func(out io.Writer) error {
			defer bar.Clear()
			return bulk.Export(ctx, r.Client, args[0], out, func(n int64) {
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

// writeWhole makes a file appear complete or not at all, and lets only its owner read
// it, also while it is being written. What is not a plain file, such as a pipe or a
// link, it writes to as it is.
func writeWhole(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return writeThrough(path, write)
	}
	// The name cannot be guessed and must be new, so nobody can have put a link there.
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// writeThrough writes to what a path leads to. If that is a plain file, it makes it private first.
func writeThrough(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = file.Chmod(0o600)
	}
	if err == nil {
		err = write(file)
	}
	return errors.Join(err, file.Close())
}
