package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/cli/delivery"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch TABLE",
		Short: "Print a table's changes as they commit",
		Long: `Prints each change on a line, in order for each key, until Ctrl-C. The table needs a change
feed: see "ledgerline table changes". With --cursor-file, a later run goes on where this one
stopped. After a crash or an interruption it may print the last page of changes again.

The cursor passes a change once a file has it on disk, or the command of --exec has succeeded
with it in every stage. A pipe does not tell what its reader has dealt with, so --cursor-file
refuses one: give the reader to --exec instead.`,
		Example: `  ledgerline watch orders
  ledgerline watch orders --start snapshot --cursor-file orders.cursor --consumer search --json
  ledgerline watch orders --cursor-file orders.cursor --json --exec 'jq -c .record | ./load'`,
		Args: argsFrom(1, 1),
	}
	req, flags := &api.ChangesRequest{}, cmd.Flags()
	start := flags.String("start", "now", "where to begin without a cursor: now, oldest, or snapshot for all the records first")
	cursorFile := flags.String("cursor-file", "", "a file that keeps the place")
	once := flags.Bool("exit", false, "stop once there is nothing new")
	command := flags.String("exec", "", "a shell command that gets each page of changes as its input")
	flags.Uint32Var(&req.Segments, "segments", 1, "divide the keys into so many parts; a cursor must be of the same part")
	flags.Uint32Var(&req.Segment, "segment", 0, "the part to read; the first is 0")
	flags.StringVar(&req.Consumer, "consumer", "", "a name under which the cluster shows this reader's lag")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		req.Table = args[0]
		if req.Start, err = changefeed.ParseStart(*start); err != nil {
			return err
		}
		if req.Cursor, err = readCursor(*cursorFile); err != nil {
			return err
		}
		out, err := r.watchOutlet(ctx, *command, *cursorFile)
		if err != nil {
			return err
		}
		deliver := func() error { return r.deliverChanges(ctx, r.Watch(ctx, req), out, *cursorFile, *once) }
		if *command == "" {
			err = unlessBlocked(ctx, deliver)
		} else { // A command may finish its page.
			err = deliver()
		}
		switch {
		case !errors.Is(err, context.Canceled):
			return err
		case *once:
			return errors.New("interrupted before all the changes were delivered")
		}
		return nil
	})
}

// watchOutlet returns an outlet that confirms its pages, if a cursor is to pass them.
func (r *remote) watchOutlet(ctx context.Context, command, cursorFile string) (delivery.Outlet, error) {
	// The release of data format 5 let its cursor pass lines that were still in a pipe, and kept them in this file.
	if _, err := os.Stat(cursorFile + ".last"); err == nil && cursorFile != "" {
		return nil, fmt.Errorf("%s.last has changes that an earlier release may not have delivered: give them to their reader, and remove that file", cursorFile)
	}
	switch {
	case command != "":
		return delivery.ToCommand(ctx, command, r.out, r.notes)
	case cursorFile == "":
		return delivery.Plain{Writer: r.out}, nil
	}
	out, err := delivery.To(r.out)
	if errors.Is(err, delivery.ErrPipe) {
		return nil, fmt.Errorf("--cursor-file could skip changes, since %w: use --exec 'READER' in place of | READER, or append to a file", err)
	}
	return out, err
}

// deliverChanges ends without an error only with once, and after a page that has no more.
func (p printer) deliverChanges(
	ctx context.Context, pages iter.Seq2[*api.ChangesReply, error], out delivery.Outlet, cursorFile string, once bool,
) error {
	for page, err := range pages {
		if err != nil {
			return err
		}
		lines, err := p.linesOf(describe.NewChanges(page).Changes)
		if err != nil {
			return err
		}
		if len(lines) > 0 {
			if err := out.Deliver(ctx, lines); err != nil {
				return err
			}
		}
		if err := saveCursor(cursorFile, page.Cursor); err != nil || once && !page.More {
			return err
		}
	}
	return nil
}

func saveCursor(path, cursor string) error {
	if path == "" {
		return nil
	}
	return writeWhole(path, func(w io.Writer) error { return writeLine(w, cursor) })
}

func readCursor(path string) (string, error) {
	text, err := os.ReadFile(path)
	if path == "" || errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(text)), err
}

func writeLine(w io.Writer, line string) error {
	_, err := fmt.Fprintln(w, line)
	return err
}

func (p printer) linesOf(changes []describe.Change) ([]byte, error) {
	var lines bytes.Buffer
	p.out = &lines
	for _, c := range changes {
		if err := p.show(c, func() { p.change(c) }); err != nil {
			return nil, err
		}
	}
	return lines.Bytes(), nil
}

func (p printer) change(c describe.Change) {
	at, what, doc := "snapshot", "update", c.Record
	switch {
	case c.TimeUS == nil:
		what = "record"
	case c.Old == nil:
		what = "create"
	case c.Record == nil:
		what, doc = "delete", c.Old
	}
	if c.TimeUS != nil {
		at = moment(time.UnixMicro(*c.TimeUS))
	}
	p.say("%s  %s  %s", at, what, plain(doc.String()))
}

func moment(t time.Time) string { return archive.Moment(t.UnixMicro()) }

func tableChangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "changes TABLE",
		Short:   "Give a table a change feed, or end it",
		Long:    "Gives a table a change feed, or ends it. If the table has one, a bound that is not given stays as it is.",
		Example: "  ledgerline table changes orders --keep 24h\n  ledgerline table changes orders --off",
		Args:    argsFrom(1, 1),
	}
	age := cmd.Flags().Duration("keep", 24*time.Hour, "how long a change is kept")
	size := cmd.Flags().String("max-shard-size", "1GiB", "how much each shard keeps at most")
	off := cmd.Flags().Bool("off", false, "end the feed, and drop its changes")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		bytes, err := humanize.ParseBytes(*size)
		if err != nil {
			return fmt.Errorf("--max-shard-size: %w", err)
		}
		if *age < time.Second && !*off {
			return errors.New("--keep must be at least a second; to end the feed, use --off")
		}
		has, err := r.retentionOf(ctx, args[0])
		if err != nil {
			return err
		}
		if has != nil && !cmd.Flags().Changed("keep") {
			*age = time.Duration(has.KeepS) * time.Second
		}
		if bytes == 0 || !cmd.Flags().Changed("max-shard-size") {
			bytes = cmp.Or(has.GetMaxShardBytes(), changefeed.DefaultShardBytes)
		}
		keep, result := client.Retention{Age: *age, ShardBytes: bytes}, fmt.Sprintf("keeps its changes for %v, up to %s a shard", *age, humanize.IBytes(bytes))
		if *off {
			keep, result = client.Retention{}, "has no change feed"
		}
		if err := r.Table(args[0]).KeepChanges(ctx, keep); err != nil {
			return err
		}
		return r.show(struct{}{}, func() { r.say("Table %s %s.", args[0], result) })
	})
}

// retentionOf returns nil unless there is such a table, and it has a feed.
func (r *remote) retentionOf(ctx context.Context, table string) (*api.ChangeRetention, error) {
	catalog, err := r.Catalog(ctx)
	for _, t := range catalog.GetTables() {
		if t.Name == table {
			return t.Changes, err
		}
	}
	return nil, err
}
