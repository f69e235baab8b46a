package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

func indexDuplicatesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "duplicates TABLE INDEX",
		Short: "List every value that several records share",
		Long: `Prints a line for each value of the index that several records share, with their keys.

A unique build that has failed keeps no entries. For such an index this builds
INDEX.duplicates, which is the same but not unique, and drops that at the end.`,
		Example: "  ledgerline index duplicates accounts by_email\n  ledgerline index duplicates accounts by_email --json",
		Args:    argsFrom(2, 2),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		// A reader such as `head` may leave early. The signal for that would end the command before it drops its index.
		signal.Ignore(syscall.SIGPIPE)
		var last []byte
		values := 0
		for d, err := range r.Table(args[0]).Index(args[1]).Duplicates(ctx) {
			if err != nil {
				return err
			}
			if !bytes.Equal(last, d.Match) { // A value with thousands of records takes several lines.
				last, values = d.Match, values+1
			}
			if err := r.duplicate(describe.NewDuplicates(d)[0]); errors.Is(err, syscall.EPIPE) {
				return nil
			} else if err != nil {
				return err
			}
		}
		_, err := fmt.Fprintf(r.notes, "(%s)\n", english.Plural(values, "shared value", ""))
		return err
	})
}

// duplicate prints one line, and unlike most printing reports whether that worked.
func (p printer) duplicate(d describe.Duplicate) error {
	if p.json {
		return p.show(d, nil)
	}
	_, err := fmt.Fprintf(p.out, "%s  %s\n", plain(d.Match.String()), keysOf(d))
	return err
}

func (p printer) duplicates(duplicates []describe.Duplicate) {
	rows := [][]any{{"DUPLICATE VALUE", "RECORDS"}}
	for _, d := range duplicates {
		rows = append(rows, []any{plain(d.Match.String()), keysOf(d)})
	}
	p.grid(rows)
}

func keysOf(d describe.Duplicate) string {
	var keys []string
	for _, key := range d.Keys {
		keys = append(keys, plain(key.String()))
	}
	return list(keys)
}
