package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/cli/progress"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from PLACE",
		Short: "Restore tables from a backup, as they were at one moment",
		Long: `Makes the backup's tables in a cluster of any size that lacks them, builds their indexes, and
exits once they serve. None serves before every file has been checked. Run again after a crash, it goes on.
With --follow it then keeps up with the backup, and the tables refuse writes until "ledgerline promote".`,
		Example: `  ledgerline restore --from /backups/monday
  ledgerline restore --from s3://backups/shop --at 2027-01-05T14:30:00Z --table orders --as orders_before
  ledgerline restore --from s3://backups/shop --follow`,
		Args: argsFrom(0, 0),
	}
	var options backup.RestoreOptions
	flags := cmd.Flags()
	openPlace := placeFlags(cmd, "from")
	flags.TimeVar(&options.At, "at", time.Time{}, []string{time.RFC3339Nano},
		"the moment, such as 2027-01-05T14:30:00Z (default: the last that the backup has)")
	flags.StringSliceVar(&options.Tables, "table", nil, "restore only these tables")
	flags.StringVar(&options.As, "as", "", "another name for the one table")
	flags.IntVar(&options.Shards, "shards", 0, "how many shards each table and index gets (default: as many as it had)")
	flags.IntVar(&options.Workers, "workers", backup.RestoreWorkers(), "how many files are loaded at a time")
	// --resume-expiry saves the step of turning expiry on. It is off since expiry would at once delete the records that one may have come
	// for. Turn it on to replace a lost cluster. See journal/bugs/bug-restore-cannot-bring-back-expired-records.md.
	flags.BoolVar(&options.ResumeExpiry, "resume-expiry", false,
		"have records expire as they did, which deletes those that have come due since")
	flags.StringVar((*string)(&options.Definitions), "definitions", "",
		"earlier or later: which definition a table gets if the backup cannot tell which it had at the moment")
	// --accept-lost-writes reaches the moments between two cuts with a loss in between. It is off since such a moment may lack acknowledged
	// writes. Turn it on if neither cut will do. See journal/bugs/bug-backup-misses-records-after-a-set-back.md.
	flags.BoolVar(&options.AcceptLostWrites, "accept-lost-writes", false,
		"restore --at a moment that may lack writes, since the cluster has lost them or its clocks had been ahead")
	flags.StringSliceVar(&options.WithoutIndexes, "without-index", nil, "do not build these indexes, each named as TABLE/INDEX")
	follow := flags.Bool("follow", false, "make the cluster a standby, and keep it up with the backup until Ctrl-C")
	replace := replaceFlag(cmd, "with --follow, drop the tables of a demoted cluster, or of another backup's standby")
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		place, err := openPlace()
		if err != nil {
			return err
		}
		if options.Shards < 0 || options.Shards > schema.MaxShards {
			return fmt.Errorf("--shards must be from 1 to %d", schema.MaxShards)
		}
		if err := checkWorkers(options.Workers); err != nil {
			return err
		}
		if side := options.Definitions; side != "" && side != backup.Earlier && side != backup.Later {
			return errors.New("--definitions must be earlier or later")
		}
		options.Resuming = func(at time.Time) {
			fmt.Fprintf(r.notes, "Going on with the interrupted restore as of %s.\n", moment(at))
		}
		var clearBar func()
		options.Progress, clearBar = stepBars(r.notes)
		if *follow {
			for _, name := range []string{"at", "table", "as", "resume-expiry", "definitions", "accept-lost-writes", "without-index"} {
				if flags.Changed(name) {
					return fmt.Errorf("--%s does not go with --follow, since a standby has all tables as they are at the backup's last cut", name)
				}
			}
			following := backup.FollowOptions{Replace: *replace, Shards: options.Shards, Workers: options.Workers, Progress: options.Progress}
			if following.Place, err = lastingPlace(flags.Lookup("from").Value.String()); err != nil {
				return fmt.Errorf("--from: %w", err)
			}
			return r.follow(ctx, place, following, clearBar)
		}
		if *replace != "" {
			return errors.New("--replace needs --follow")
		}
		restored, err := backup.Restore(ctx, r.Client, place, options)
		if clearBar(); restored.At.IsZero() {
			return err
		}
		for _, warning := range restored.Warnings {
			fmt.Fprintln(r.notes, "ledgerline:", warning)
		}
		return errors.Join(err, r.show(restored, func() {
			r.say("Restored as of %s, and serving: %s.", moment(restored.At), list(restored.Tables))
		}))
	})
}

// stepBars shows a bar for each step of a restore in turn.
func stepBars(notes io.Writer) (set func(step string, done, total int64), clearBar func()) {
	bar, shown := new(progress.Bar), ""
	clearBar = func() {
		bar.Clear()
		bar, shown = new(progress.Bar), ""
	}
	return func(step string, done, total int64) {
		if step != shown {
			clearBar()
			bar, shown = progress.New(notes, step, "rows"), step
		}
		bar.Set(done, total)
	}, clearBar
}
