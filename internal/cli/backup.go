package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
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

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --to PLACE",
		Short: "Back up every table, as of one moment or continuously",
		Long: `Copies the definitions and records of all tables while they serve, and exits once the backup
has every write that was acknowledged before it began. Run again after a crash, it goes on.
With --follow it then keeps adding changes, and "restore --at" reaches any moment since, but for those around a power cut.`,
		Example: `  ledgerline backup --to /backups/monday
  ledgerline backup --to s3://backups/shop --follow --retain 168h
  ledgerline backup verify --from /backups/monday`,
		Args: argsFrom(0, 0),
	}
	var options backup.Options
	flags := cmd.Flags()
	openPlace := placeFlags(cmd, "to")
	follow := flags.Bool("follow", false, "go on adding changes until Ctrl-C")
	flags.DurationVar(&options.Every, "every", backup.DefaultEvery, "with --follow, how often it cuts")
	flags.DurationVar(&options.Keep, "keep", backup.DefaultKeep,
		"how long the cluster keeps changes for this backup, should it be slow or stop")
	retain := longDurationFlag(flags, "retain", "prune the moments that are older than this, such as 7d (default: keep all)")
	flags.IntVar(&options.Workers, "workers", backup.DefaultWorkers, "how many shards are read at a time")
	cmd.AddCommand(backupVerifyCommand(), backupPruneCommand(), backupChangesCommand(), backupReleaseCommand(), backupNewKeyCommand())
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		place, err := openPlace()
		if err != nil {
			return err
		}
		switch {
		case options.Keep < time.Second || options.Keep > 365*24*time.Hour:
			return errors.New("--keep must be from a second to a year")
		case flags.Changed("every") && !*follow:
			return errors.New("--every needs --follow")
		case *follow && (options.Every <= 0 || options.Every > options.Keep/2):
			return errors.New("--every must be above 0, and at most half of --keep")
		case flags.Changed("retain") && *retain < time.Second:
			return errors.New("--retain must be at least a second")
		}
		if err := checkWorkers(options.Workers); err != nil {
			return err
		}
		bar, total := progress.New(r.notes, "Backing up", "records"), r.records(ctx)
		options.Progress = func(records int64) { bar.Set(records, total) }
		options.Warn = warnTo(r.notes)
		options.Follows = *follow
		if options.Place, err = lastingPlace(flags.Lookup("to").Value.String()); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		b, err := backup.Open(ctx, r.Client, place, options)
		if err != nil {
			return err
		}
		err = b.Cut(ctx)
		if bar.Clear(); err != nil {
			return fmt.Errorf("%w\nRun this again to go on. Until then the cluster keeps changes for it, unless `ledgerline backup release` is run", err)
		}
		if err = b.Confirm(ctx); err == nil {
			err = r.backup(b.Manifest(), place, "is complete")
		}
		if !*follow {
			if err := b.Release(ctx); err != nil {
				options.Warn(fmt.Errorf("the cluster may go on keeping changes for it, until `ledgerline backup release` is run: %w", err))
			}
			// The table of a damaged file has been copied again, and only a prune gets rid of the earlier copy.
			if _, damaged := errors.AsType[*archive.Damage](err); (err == nil || damaged) && *retain > 0 {
				err = cmp.Or(err, backup.Retain(ctx, r.Status, place, *retain))
			}
			return err
		}
		if err != nil { // The writes from now on are worth keeping all the same.
			options.Warn(err)
		}
		if *retain > 0 {
			var pruner sync.WaitGroup
			defer pruner.Wait()
			pruning, stop := context.WithCancel(ctx)
			defer stop()
			pruner.Go(func() { backup.KeepPruned(pruning, r.Status, place, *retain, options.Warn) })
		}
		fmt.Fprintln(r.notes, "Following changes until Ctrl-C.")
		err = b.Follow(ctx)
		saved, failure := archive.Load(context.WithoutCancel(ctx), place) // The last cut may not have been stored.
		if failure != nil {
			return errors.Join(err, failure)
		}
		return errors.Join(err, r.backup(saved, place,
			"has stopped, and can go on without a gap for "+b.Grace(saved.ThroughUs).String()))
	})
}

func checkWorkers(workers int) error {
	const most = 1024
	if workers < 1 || workers > most {
		return fmt.Errorf("--workers must be from 1 to %d", most)
	}
	return nil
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
	spans := []span{}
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
		Use:   "verify --from PLACE",
		Short: "Check every file of a backup, and show which moments it can restore; this needs no cluster",
		Long: `Reads every file. With --addr it also asks the backup's cluster for its last cut,
and fails if an older manifest has been put back. Nothing in the backup itself can show that.`,
		Example: "  ledgerline backup verify --from /backups/monday",
		Args:    argsFrom(0, 0),
	}
	openPlace := placeFlags(cmd, "from")
	var (
		place store.Store
		last  backup.LastCut
	)
	askCluster := withRemote(cmd, func(ctx context.Context, r *remote, _ []string) (err error) {
		last, err = backup.AskLastCut(ctx, r.Status, place)
		return err
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if place, err = openPlace(); err != nil {
			return err
		}
		// The variable may be set for other commands, and name a cluster that is lost.
		if named := cmd.Flags().Changed("addr"); named || os.Getenv(addressVariable) != "" {
			if err := askCluster(cmd, args); err != nil && named {
				return err
			}
		}
		bar := progress.New(cmd.ErrOrStderr(), "Verifying", progress.Bytes)
		m, err := backup.Verify(cmd.Context(), place, bar.Set)
		if bar.Clear(); err != nil {
			return err
		}
		if err := last.Check(m, place); err != nil {
			return err
		}
		verdict := "is whole"
		if last.Judges(m) {
			verdict = "is whole, and has its cluster's last cut"
		}
		asJSON, _ := cmd.Flags().GetBool("json")
		return printer{cmd.OutOrStdout(), asJSON}.backup(m, place, verdict)
	}
	return cmd
}

func backupPruneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prune --from PLACE (--retain DURATION | --before MOMENT)",
		Short: "Delete a backup's old moments; this needs no cluster",
		Long: `Folds old changes into the records, and deletes the files that no later moment needs.
The backup's last moment is always kept. The backup may be running meanwhile.`,
		Example: `  ledgerline backup prune --from s3://backups/shop --retain 168h
  ledgerline backup prune --from /backups/shop --before 2027-01-01T00:00:00Z`,
		Args: argsFrom(0, 0),
	}
	flags := cmd.Flags()
	openPlace := placeFlags(cmd, "from")
	retain := longDurationFlag(flags, "retain", "keep the moments of so long before the backup's end")
	before := flags.Time("before", time.Time{}, []string{time.RFC3339Nano}, "keep the moments from this one on")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		place, err := openPlace()
		var pruned backup.Pruned
		switch {
		case err != nil:
			return err
		case flags.Changed("retain") == flags.Changed("before"):
			return errors.New("say what to keep, with either --retain or --before")
		case *retain < 0:
			return errors.New("--retain must not be negative")
		case before.After(time.Now().Add(time.Minute)): // A mistyped year would give up every moment but the last.
			return errors.New("--before is in the future; to keep only the last moment, use --retain 0")
		case flags.Changed("retain"):
			pruned, err = backup.PruneOlder(cmd.Context(), place, *retain)
		default:
			pruned, err = backup.Prune(cmd.Context(), place, *before)
		}
		if err != nil {
			return err
		}
		verdict := fmt.Sprintf("is pruned (files deleted: %d)", pruned.Deleted)
		if ahead := time.Duration(pruned.Manifest.AheadUs) * time.Microsecond; ahead > 0 && *retain > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "ledgerline: the backup ends %v after the time that its cluster had seen pass, so that much more is kept. "+
				"If the clocks are right, run `ledgerline accept-time` and back up again, or use --before.\n", ahead.Round(time.Second))
		}
		return printer{cmd.OutOrStdout(), *asJSON}.backup(pruned.Manifest, place, verdict)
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
