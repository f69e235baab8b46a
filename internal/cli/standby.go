package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

func warnTo(notes io.Writer) func(error) {
	return func(err error) { fmt.Fprintln(notes, "ledgerline:", err) }
}

// lastingPlace returns a place that means the same in another working directory.
func lastingPlace(place string) (string, error) {
	if place == "" || strings.Contains(place, "://") {
		return place, nil
	}
	return filepath.Abs(place)
}

// replaceFlag adds --replace=ID, which consents to the one loss that a refusal has named. It is off since it gives up writes
// or tables. Give it once those are saved, or not wanted. See journal/features/switchover.md.
func replaceFlag(cmd *cobra.Command, usage string) *string {
	id := cmd.Flags().String("replace", "", usage+"; without the `ID`, the command says what would be lost, and names that")
	cmd.Flags().Lookup("replace").NoOptDefVal = "ID"
	return id
}

// follow is `restore --follow`.
func (r *remote) follow(ctx context.Context, place store.Store, options backup.FollowOptions, clearBar func()) error {
	began := false
	options.Reached = func(cut time.Time) {
		if clearBar(); !began {
			began = true
			fmt.Fprintf(r.notes, "The standby serves reads as of %s. Following the backup until Ctrl-C or `ledgerline promote`.\n", moment(cut))
		}
	}
	options.Warn = warnTo(r.notes)
	err := backup.Follow(ctx, r.Client, place, options)
	if clearBar(); !errors.Is(err, backup.ErrTakenOver) {
		return err
	}
	// A promotion is this command's proper end, and no reason for a supervisor to start it again.
	if role := r.view(ctx).Role(); role.GetFollowing().GetPromoting() || role != nil && role.Following == nil {
		fmt.Fprintln(r.notes, "`ledgerline promote` has taken over the standby.")
		return nil
	}
	return err
}

func promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote",
		Short: "Let a standby take writes, from its backup's last cut on",
		Long: `Takes over from "restore --follow", brings the tables to the backup's last cut, and lets them take writes.
After "ledgerline demote" in the other cluster, nothing is lost. Otherwise keep that cluster from its clients:
it stops taking writes only once its backup has read of the promotion. That goes for a trial too.
In a cluster that was demoted, this undoes the demotion. Run again after a crash, it goes on.`,
		Example: "  ledgerline promote --addr standby:7100",
		Args:    argsFrom(0, 0),
	}
	openPlace, flags := placeFlags(cmd, "from"), cmd.Flags()
	from := flags.Lookup("from")
	from.Usage = "where the backup is, if not where the standby has followed it"
	options := backup.PromoteOptions{Open: func(place string) (store.Store, error) {
		_ = from.Value.Set(place) // Any text will do.
		return openPlace()
	}}
	// These two let a standby serve though its backup is out of reach. They are off since the first loses the cuts that the standby has yet
	// to read, and the second keeps parts of transactions. Turn them on once the backup is lost for good. See journal/features/standby.md.
	flags.BoolVar(&options.WithoutBackup, "without-backup", false, "the backup is lost: go on from the cut that the standby has")
	flags.BoolVar(&options.AcceptPartialCut, "accept-partial-cut", false,
		"with --without-backup, do so even if the standby has only a part of a cut, and so of some transactions")
	replace := replaceFlag(cmd, "in the old cluster, take writes again though its standby has been promoted")
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) (err error) {
		switch options.Replace = *replace; {
		case options.AcceptPartialCut && !options.WithoutBackup:
			return errors.New("--accept-partial-cut needs --without-backup")
		case options.WithoutBackup && options.Replace != "":
			return errors.New("give either --replace or --without-backup")
		case options.WithoutBackup && from.Changed:
			return errors.New("give either --from or --without-backup")
		}
		if options.Place, err = lastingPlace(from.Value.String()); err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		var clearBar func()
		options.Progress, clearBar = stepBars(r.notes)
		options.Warn = warnTo(r.notes)
		promoted, err := backup.Promote(ctx, r.Client, options)
		if clearBar(); err != nil {
			return err
		}
		return r.show(promoted, func() {
			switch {
			case promoted.At.IsZero():
				r.say("This cluster takes writes again: %s.", list(promoted.Tables))
				return
			case promoted.Planned:
				r.say("Promoted with every write of the other cluster up to its demotion, as of %s. Taking writes: %s.", moment(promoted.At), list(promoted.Tables))
			default:
				r.say("Promoted as of %s. Taking writes: %s.", moment(promoted.At), list(promoted.Tables))
				r.say("The other cluster is not known to have been demoted, and any later writes are only there. Keep it from its clients, and demote it when you can.")
			}
			if !promoted.TokensFrom.IsZero() {
				r.say("Some tables refuse DynamoDB's transactions until %s, since the tokens of earlier ones have not come along.", moment(promoted.TokensFrom))
			}
			r.say("Now back up this cluster, with `ledgerline backup --follow`.")
		})
	})
}

func demoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demote --to PLACE",
		Short: "Stop a cluster's writes, and put the last of them into its backup",
		Long: `Has every table refuse writes, and exits once the backup has all that came before. "ledgerline promote" in the
standby then loses nothing. The tables can still be read. Run again after a crash, it goes on.`,
		Example: "  ledgerline demote --to s3://backups/east",
		Args:    argsFrom(0, 0),
	}
	openPlace := placeFlags(cmd, "to")
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		place, err := openPlace()
		if err != nil {
			return err
		}
		named, err := lastingPlace(cmd.Flags().Lookup("to").Value.String())
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		cut, err := backup.Demote(ctx, r.Client, place, named, backup.Options{Warn: warnTo(r.notes)})
		if err != nil {
			return err
		}
		return r.show(map[string]any{"at": cut}, func() {
			r.say("This cluster takes no writes, and the backup at %v has all that it took, as of %s.", place, moment(cut))
		})
	})
}

func backupChangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "changes --from PLACE --after MOMENT",
		Short: "Print a backup's changes after a moment, as lines of JSON; this needs no cluster",
		Long: `Each line has a table, a key, the record or null for a delete, and the commit time. Each key's changes are in order.
After a standby was promoted unplanned, these are the writes that it lacks.`,
		Example: "  ledgerline backup changes --from s3://backups/east --after 2027-01-05T14:30:00.123456Z >later.jsonl",
		Args:    argsFrom(0, 0),
	}
	openPlace := placeFlags(cmd, "from")
	after := cmd.Flags().Time("after", time.Time{}, []string{time.RFC3339Nano}, "the moment, such as 2027-01-05T14:30:00Z")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		place, err := openPlace()
		if err != nil {
			return err
		}
		if after.IsZero() {
			return errors.New("say from when on, with --after")
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		err = backup.Changes(cmd.Context(), place, after.UnixMicro(), func(table string, c *api.Change) error {
			shown := describe.NewChanges(&api.ChangesReply{Changes: []*api.Change{c}}).Changes[0]
			if err := json.MarshalWrite(out, struct {
				Table string `json:"table"`
				describe.Change
			}{table, shown}); err != nil {
				return err
			}
			return out.WriteByte('\n')
		}, warnTo(cmd.ErrOrStderr()))
		return errors.Join(err, out.Flush())
	}
	return cmd
}
