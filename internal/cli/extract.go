package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/node/extract"
)

func extractCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extract STORE DIR",
		Short: "Get the records out of a store that was set aside",
		Long: `Makes DIR, and writes there what STORE has of each table, as JSON Lines in
TABLE/records.jsonl. STORE is a replaced-* directory, a backup, or the directory
of a node that is stopped. It is left as it is, and no cluster is asked or told anything.
DIR needs room for the records and, meanwhile, for a copy of STORE.

A store has only its node's shards, as they were when it last heard of them. Its last
writes may be ones that were never acknowledged.

What can be read of damaged files goes to files of its own, named TABLE/remains-N.jsonl.
A record there may be older or newer than one of the same key in another file.
If a table's name has since gone to another table, its files are in TABLE/table-ID/.`,
		Example: "  ledgerline extract /var/lib/ledgerline/replaced-1 found\n  ledgerline extract --shelved /var/lib/ledgerline found",
		Args:    cobra.ExactArgs(2),
	}
	// --shelved reaches writes that the cluster has gone on without. The gain was not measured. It is off since few stores have shelved
	// replicas. Turn it on when status notes some. See journal/bugs/bug-given-up-majority-deleted.md.
	shelved := cmd.Flags().Bool("shelved", false, "read the replicas that the node has shelved, in place of the others")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := args[1]
		scratch := filepath.Join(dir, ".copy-of-store") // No table's name begins with a dot.
		if err := os.Mkdir(dir, 0o700); err != nil {
			return fmt.Errorf("%w; name a directory that does not exist yet", err)
		}
		if err := os.Mkdir(scratch, 0o700); err != nil {
			return err
		}
		log := newLogger(slog.LevelWarn, false)
		cfg := extract.Config{Store: args[0], Scratch: scratch, Shelved: *shelved, Log: log, Fatal: func(err error) {
			log.Error("cannot read the store", "error", err)
			os.Exit(1)
		}}
		err := extract.Read(cfg, func(tables []*extract.Table) error {
			if len(tables) == 0 {
				return errors.New("found no replica of any table")
			}
			for _, table := range tables {
				if err := extractTable(cmd.Context(), table, dir, cmd.OutOrStdout()); err != nil {
					return err
				}
			}
			return nil
		})
		err = errors.Join(err, os.RemoveAll(scratch))
		if err != nil {
			_ = os.Remove(dir) // Only if it is empty, so that the command can be repeated.
		}
		return err
	}
	return cmd
}

// extractedPath returns where a table's records go. The name is a folder by itself, so that it takes no pattern to find
// them, which could match another table's too, and so that the longest name fits.
func extractedPath(table *extract.Table, dir string) string {
	file := "records.jsonl"
	if table.Remains > 0 {
		file = fmt.Sprintf("remains-%d.jsonl", table.Remains)
	}
	path := filepath.Join(dir, table.Name, file)
	// The file exists already if two names differ only in case, and the file system ignores that.
	if _, err := os.Lstat(path); table.Superseded || err == nil {
		return filepath.Join(dir, table.Name, fmt.Sprintf("table-%d", table.Id), file)
	}
	return path
}

// makeFolder durably makes a private folder, and those above it that are missing.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	return syncDirectoryOf(path)
}

func extractTable(ctx context.Context, table *extract.Table, dir string, notes io.Writer) error {
	path := extractedPath(table, dir)
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	var records int64
	var shards []string
	distinct := map[api.ShardID]bool{}
	err := replaceFile(path, func(file io.Writer) error {
		out := bufio.NewWriter(file)
		for _, s := range table.Shards {
			for doc := range s.Records {
				if _, err := out.Write(append(doc.AppendJSON(out.AvailableBuffer()), '\n')); err != nil || ctx.Err() != nil {
					return errors.Join(err, ctx.Err())
				}
				records++
			}
			if s.ID == 0 {
				shards = append(shards, "a damaged one whose number is lost")
				continue
			}
			name := fmt.Sprint(s.ID)
			if s.Damaged {
				name += " (damaged)"
			}
			if distinct[s.ID] {
				name += " (another copy, so a key may have two lines)"
			}
			if s.Overlaps {
				name += " (it overlaps another, so a key may have two lines)"
			}
			shards, distinct[s.ID] = append(shards, name), true
		}
		return out.Flush()
	})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(notes, "%s: %s records of table %s, whose key is %s, from %d of its %d shards: %s.\n",
		path, humanize.Comma(records), table.Name, strings.Join(table.Key, ", "), len(distinct), len(table.Ranges), strings.Join(shards, ", "))
	return err
}
