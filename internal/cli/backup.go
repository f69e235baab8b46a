package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const placeHelp = "a folder, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME"

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --to PLACE",
		Short: "Back up every table, as of one moment or continuously",
		Long: `Copies the definitions and records of all tables while they serve, and exits once the backup
has every write that was acknowledged before it began. Run again after a crash, it goes on.
With --follow it then keeps adding changes, and "restore --at" reaches any moment since.`,
		Example: `  ledgerline backup --to /backups/monday
  ledgerline backup --to s3://backups/shop --follow
  ledgerline backup verify --from /backups/monday`,
		Args: argsFrom(0, 0),
	}
	var options backup.Options
	flags := cmd.Flags()
	to := flags.String("to", "", placeHelp)
	follow := flags.Bool("follow", false, "go on adding changes until Ctrl-C")
	interval := flags.Duration("every", 5*time.Second, "with --follow, the pause between cuts")
	flags.DurationVar(&options.Keep, "keep", backup.DefaultKeep, "how long the cluster keeps changes for this backup, should it be slow or stop")
	flags.IntVar(&options.Workers, "workers", backup.DefaultWorkers, "how many shards are read at a time")
	cmd.AddCommand(backupVerifyCommand(), backupReleaseCommand())
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		place, err := store.Open(*to)
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		bar, total := progress.New(r.notes, "Backing up", "records"), r.records(ctx)
		options.Progress = func(records int64) { bar.Set(records, total) }
		options.Warn = func(err error) { fmt.Fprintln(r.notes, "ledgerline:", err) }
		b, err := backup.Open(ctx, r.Client, place, options)
		if err != nil {
			return err
		}
		err = b.Cut(ctx)
		if bar.Clear(); err != nil {
			return fmt.Errorf("%w\nRun this again to go on. Until then the cluster keeps changes for it, unless `ledgerline backup release` is run", err)
		}
		if err := r.backup(b.Manifest(), place, "is complete"); err != nil {
			return err
		}
		if !*follow {
			if err := b.Release(ctx); err != nil {
				options.Warn(fmt.Errorf("the cluster may go on keeping changes for it, until `ledgerline backup release` is run: %w", err))
			}
			return nil
		}
		fmt.Fprintln(r.notes, "Following changes until Ctrl-C.")
		err = b.Follow(ctx, *interval)
		return errors.Join(err, r.backup(b.Manifest(), place, "has stopped, and can go on without a gap for "+options.Keep.String()))
	})
}

// records returns how many the cluster has, or 0 if that is not known.
func (r *remote) records(ctx context.Context) (sum int64) {
	status, _ := r.Status(ctx, &api.StatusRequest{})
	view := r.view(ctx)
	for _, s := range status.GetShards() {
		if t := view.Table(s.Shard.Table); t != nil && topology.Has(t.Ranges, s.Shard.Id) {
			sum += int64(s.Rows)
		}
	}
	return sum
}

// backup shows which moments a backup has of each table.
func (p printer) backup(m *archive.Manifest, place store.Store, verdict string) error {
	type span struct {
		Table   string `json:"table"`
		From    string `json:"from"`
		Through string `json:"through"`
		Records int64  `json:"records"`
	}
	var spans []span
	rows := [][]any{{"TABLE", "FROM", "THROUGH", "RECORDS AT THE START"}}
	for _, c := range m.Copies {
		if s := (span{c.Table, archive.Moment(c.FromUs), archive.Moment(c.ThroughUs), c.Records}); c.ThroughUs != 0 {
			spans, rows = append(spans, s), append(rows, []any{s.Table, s.From, s.Through, humanize.Comma(s.Records)})
		}
	}
	return p.show(map[string]any{"through": archive.Moment(m.ThroughUs), "tables": spans}, func() {
		p.say("The backup at %v %s. It reaches %s.", place, verdict, archive.Moment(m.ThroughUs))
		if len(spans) > 0 {
			p.grid(rows)
		}
	})
}

func backupVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify --from PLACE",
		Short:   "Check every file of a backup, and show which moments it can restore; this needs no cluster",
		Example: "  ledgerline backup verify --from /backups/monday",
		Args:    argsFrom(0, 0),
	}
	from := cmd.Flags().String("from", "", placeHelp)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		place, err := store.Open(*from)
		if err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		m, err := archive.Load(cmd.Context(), place)
		if err != nil {
			return err
		}
		bar := progress.New(cmd.ErrOrStderr(), "Verifying", progress.Bytes)
		err = m.Verify(cmd.Context(), place, bar.Set)
		if bar.Clear(); err != nil {
			return err
		}
		return printer{cmd.OutOrStdout(), *asJSON}.backup(m, place, "is whole")
	}
	return cmd
}

func backupReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "release",
		Short:   "Stop keeping changes for backups; one that is still running begins again, with a gap",
		Example: "  ledgerline backup release",
		Args:    argsFrom(0, 0),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		released, err := backup.ReleaseAll(ctx, r.Client)
		if err != nil {
			return err
		}
		return r.show(map[string]any{"released": released}, func() { r.say("No table keeps changes for a backup now. Holds ended: %d.", released) })
	})
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from PLACE",
		Short: "Restore tables from a backup, as they were at one moment",
		Long: `Makes the backup's tables in a cluster of any size that lacks them, builds their indexes, and
exits once they serve. None serves before every file has been checked. Run again after a crash, it goes on.`,
		Example: `  ledgerline restore --from /backups/monday
  ledgerline restore --from s3://backups/shop --at 2027-01-05T14:30:00Z --table orders --as orders_before`,
		Args: argsFrom(0, 0),
	}
	var options backup.RestoreOptions
	flags := cmd.Flags()
	from := flags.String("from", "", placeHelp)
	flags.TimeVar(&options.At, "at", time.Time{}, []string{time.RFC3339Nano}, "the moment, such as 2027-01-05T14:30:00Z (default: the last that the backup has)")
	flags.StringSliceVar(&options.Tables, "table", nil, "restore only these tables")
	flags.StringVar(&options.As, "as", "", "another name for the one table")
	flags.IntVar(&options.Shards, "shards", 0, "how many shards each table and index gets (default: as many as it had)")
	flags.IntVar(&options.Workers, "workers", backup.DefaultWorkers, "how many files are loaded at a time")
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		place, err := store.Open(*from)
		if err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		bar, shown := new(progress.Bar), ""
		options.Progress = func(step string, done, total int64) {
			if step != shown {
				bar.Clear()
				bar, shown = progress.New(r.notes, step, "rows"), step
			}
			bar.Set(done, total)
		}
		restored, err := backup.Restore(ctx, r.Client, place, options)
		if bar.Clear(); restored.At.IsZero() {
			return err
		}
		return errors.Join(err, r.show(restored, func() {
			r.say("Restored as of %s, and serving: %s.", moment(restored.At), list(restored.Tables))
		}))
	})
}
