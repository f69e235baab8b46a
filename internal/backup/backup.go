// Package backup copies a cluster's tables to a store, and restores them as they were at one moment.
//
// A backup is a reader of each table's changes that begins with a snapshot. It goes in rounds, and each round ends with
// a cut: a commit time up to which it has all the changes of all shards, and which no later write can get. Commit times
// follow causes (base/capture.go), so the records with the changes up to any moment between two cuts are a state that
// could have been.
//
// Indexes are not copied. A restore builds them again.
//
//	backup.go   the rounds
//	catalog.go  which tables there are, and their definitions
//	holds.go    having the cluster keep changes meanwhile
//	segment.go  reading one part of a table into files
//	persist.go  waiting through outages
//	strays.go   deleting the files of a command that has failed
//	plan.go     what a restore is to make
//	restore.go  making and loading the tables, and building their indexes
//	replay.go   working out a table's records at a moment
//	prune.go    giving up old moments
//	retain.go   which moments are old
//	verify.go   checking the files
//	putback.go  noticing an older manifest
//	changes.go  listing the changes after a moment
//
// A standby is a restore that goes on from cut to cut:
//
//	standby.go        the follower's steps
//	standbytables.go  making the tables, indexes and settings those of a cut
//	standbywrites.go  making the records those of a cut
//	receipts.go       knowing the transactions from just before a table was restored
//	standbykeys.go    making the API keys those of a cut
//	revocations.go    waiting for a cut that lacks a revoked key
//	standbylosses.go  finding out that the standby has lost writes
//	replace.go        which tables a follower may drop
//	switchover.go     demoting and promoting
//	succession.go     what a manifest says of those, so that one cluster takes the writes
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/window"
)

const (
	// DefaultKeep is the default of Options.Keep.
	DefaultKeep = 24 * time.Hour
	// DefaultEvery is short, since a standby is at least so far behind just before each cut.
	DefaultEvery = 500 * time.Millisecond
	// DefaultWorkers is the default of Options.Workers.
	DefaultWorkers   = 16
	defaultFileBytes = 8 << 20
	// A crash costs about so much work.
	saveInterval = 2 * time.Second
	// A round begins again so often, for tables that have come or gone, or whose changes were not kept for long enough.
	maxRestarts = 8
	// Follow looks for missing files after so many cuts, but spends at most one part in confirmPart of its time on that.
	confirmCuts, confirmPart = 10, 100
)

// Options may be left zero.
type Options struct {
	// Keep is how long the cluster keeps changes for a backup that is slow or has stopped.
	Keep time.Duration
	// Place is as in FollowOptions, for a demotion.
	Place string
	// Follows says that Follow will be called.
	Follows bool
	// Every is the time from the start of one of the cuts of Follow to the next, unless a cut takes longer.
	Every time.Duration
	// Workers is how many shards are read at a time.
	Workers int
	// FileBytes is the size of a file before compression.
	FileBytes int
	// Progress is told how many records the files have of those that the tables began with. Its calls do not overlap.
	Progress func(records int64)
	// Warn is told of what goes wrong without stopping the backup.
	Warn func(error)
}

// Backup is one run of a backup. Its methods are for one goroutine.
type Backup struct {
	Options
	client *client.Client
	store  *trackedStore
	pages  *window.Window
	id     uint64
	clock  agreedClock
	last   LastCut
	// format, tables and newTables are as the catalog had them at the start of the round.
	format    uint32
	tables    map[api.TableID]*table
	newTables *api.NewTables
	// stale says that a round has failed, so that what is in memory may not agree with the store.
	stale bool
	// keys are the API keys that the manifest has, as the catalog showed them, or nil if this run has yet to store any.
	keys []*api.APIKey
	// demotedUs, unless 0, is the time of a demotion that every shard has logged.
	demotedUs int64
	// callOffs is the manifest's count from before that was asked for.
	callOffs int
	// warnedOfSuccessor is when it last said that it could not demote the cluster.
	warnedOfSuccessor time.Time

	// mu guards these while segments are being read.
	mu       sync.Mutex
	manifest *archive.Manifest
	savedAt  time.Time
}

// Open goes on with the backup that is in a store, or begins one.
func Open(ctx context.Context, c *client.Client, s store.Store, options Options) (*Backup, error) {
	options.Keep, options.Workers = cmp.Or(options.Keep, DefaultKeep), cmp.Or(options.Workers, DefaultWorkers)
	options.FileBytes = cmp.Or(options.FileBytes, defaultFileBytes)
	if options.Progress == nil {
		options.Progress = func(int64) {}
	}
	if options.Warn == nil {
		options.Warn = func(error) {}
	}
	view, err := readPrimary(ctx, c)
	if err != nil {
		return nil, err
	}
	last, _ := AskLastCut(ctx, c.Status, s) // That must not keep a cluster from being saved.
	m, err := archive.Load(ctx, s)
	if errors.Is(err, archive.ErrNoBackup) {
		m = archive.New(rand.Uint64()|1, view.Cluster)
		err = m.Save(ctx, s) // A hold is made only under an id that a later run will find.
	}
	if err != nil {
		return nil, err
	}
	if m.Cluster != view.Cluster {
		return nil, fmt.Errorf("%v has a backup of another cluster, %s; choose another place", s,
			api.ClusterName(m.Cluster))
	}
	b := &Backup{Options: options, client: c, store: &trackedStore{Store: s}, pages: window.New(), id: m.ID, manifest: m, last: last}
	b.warnIfPutBack()
	return b, nil
}

// warnIfPutBack is all that it takes, since the backup goes on from that manifest as after a stop.
func (b *Backup) warnIfPutBack() {
	if err := b.last.Check(b.manifest, b.store); err != nil {
		b.last = LastCut{}
		b.Warn(fmt.Errorf("%w; the backup goes on from there, but find out who can write to that place", err))
	}
}

// Manifest must not be changed.
func (b *Backup) Manifest() *archive.Manifest { return b.manifest }

// Cut returns once the backup can restore a moment that has every write which was acknowledged before the call.
// After an error it may be called again, and goes on from what it had saved.
func (b *Backup) Cut(ctx context.Context) error {
	defer b.keepHolds(ctx)()
	return b.cut(ctx)
}

func (b *Backup) cut(ctx context.Context) (err error) {
	for range 1 + maxRestarts {
		if b.stale {
			if err := b.reload(ctx); err != nil {
				return err
			}
		}
		err = b.round(ctx)
		if errors.Is(err, errLostPlace) || errors.Is(err, errCatalogChanged) {
			continue
		}
		if b.stale = err != nil; !errors.Is(err, store.ErrChanged) {
			break
		}
	}
	if err != nil {
		return err
	}
	progress := &api.Progress{Name: b.store.String(), ThroughMs: b.manifest.ThroughUs / 1000}
	b.last = LastCut{b.manifest.Cluster, []*api.Progress{{Backup: b.id, ThroughMs: progress.ThroughMs}}}
	if version.Has(b.format, version.CheckedStandbys) {
		progress.Backup, progress.Site = b.id, b.store.Site()
	}
	if err := b.client.NoteProgress(ctx, progress); err != nil {
		b.Warn(fmt.Errorf("the cluster could not be told of the backup: %w", err))
	}
	return nil
}

// reload goes on from the stored manifest, as a new run would.
func (b *Backup) reload(ctx context.Context) error {
	b.tables, b.keys = nil, nil
	m, err := archive.Load(ctx, b.store)
	if err != nil {
		return err
	}
	if m.ID != b.id {
		return fmt.Errorf("%v now has another backup than the one that this run began with", b.store)
	}
	b.manifest, b.stale = m, false
	b.warnIfPutBack()
	_ = b.store.deleteStrays(ctx, m) // They only take room.
	return nil
}

// round cuts at a time that every shard has reached, and so is later than any change to a record that a snapshot has
// left out.
func (b *Backup) round(ctx context.Context) error {
	began, err := b.followCatalog(ctx)
	if began && err == nil { // A snapshot takes long, and the list of tables would be old.
		if err = b.read(ctx, 0); err == nil {
			_, err = b.followCatalog(ctx)
		}
	}
	if err == nil {
		err = b.read(ctx, 0)
	}
	if err != nil {
		return err
	}
	for _, t := range b.tables {
		t.erasBefore = t.eras()
	}
	if len(b.tables) == 0 {
		b.manifest.ReachedUs = max(b.manifest.ReachedUs, b.client.Now().UnixMicro())
	}
	// A table that has been dropped ends before the cut, and yet with all its writes and after the last cut.
	cutUs := max(b.manifest.ReachedUs, b.manifest.ThroughUs+1) + 1
	view, err := b.confirmCatalog(ctx, cutUs)
	if err != nil {
		return err
	}
	if err := b.read(ctx, cutUs); err != nil {
		return err
	}
	for _, t := range b.tables {
		if err := b.flush(ctx, t, t.segments...); err != nil {
			return err
		}
	}
	if err := b.checkDropped(ctx); err != nil {
		return err
	}
	if err := b.noteForStandby(ctx, view); err != nil {
		return err
	}
	b.manifest.NoteAhead(cutUs, b.clock.aheadUs(ctx, b.client.Status, b.manifest, cutUs), time.Now())
	b.manifest.NoteSteps(cutUs, b.clock.steps)
	b.manifest.NoteCorrections(cutUs, b.clock.steps, b.clock.askedAt.Sub(b.clock.agreed))
	b.manifest.NoteLateNodes(cutUs, b.clock.steps)
	cutShort := b.noteCut(cutUs)
	if err := b.manifest.Save(ctx, b.store); err != nil {
		return err
	}
	for _, c := range cutShort {
		b.Warn(fmt.Errorf("table %s has gone while the backup did not hold it, so the backup lacks any writes to it after %s",
			c.Table, archive.Moment(c.ThroughUs)))
	}
	_ = b.store.deleteStrays(ctx, b.manifest) // They only take room.
	b.releaseDropped(ctx, view)
	return nil
}

// Confirm returns nil if every file that the manifest names is stored. If one is not it returns a *archive.Damage, but
// first copies that table again, so that the last moment can be restored.
func (b *Backup) Confirm(ctx context.Context) error {
	defer b.keepHolds(ctx)()
	return b.confirm(ctx)
}

func (b *Backup) confirm(ctx context.Context) error {
	for {
		b.stale = true
		if err := b.reload(ctx); err != nil {
			return err
		}
		lacking, err := b.manifest.Lacking(ctx, b.store, b.listing(ctx))
		if len(lacking) == 0 {
			return err
		}
		var faults error
		for c, fault := range lacking {
			c.Cursors, faults = nil, errors.Join(faults, explainLack(c, fault))
		}
		err = b.manifest.Save(ctx, b.store)
		if errors.Is(err, store.ErrChanged) { // A prune may have deleted those files.
			continue
		}
		if b.stale = err != nil; err == nil {
			err = b.cut(ctx)
		}
		return cmp.Or(err, faults)
	}
}

func (b *Backup) listing(ctx context.Context) archive.Listing {
	sizes, _ := b.store.List(ctx) // Without them, each file is read.
	return archive.NewListing(sizes)
}

// checkDropped must come before a cut notes the end of a dropped table, since the cluster then lets go of its records.
// Until then a table whose copy lacks a file can be copied again.
func (b *Backup) checkDropped(ctx context.Context) (lost error) {
	listing := sync.OnceValue(func() archive.Listing { return b.listing(ctx) })
	for _, t := range b.tables {
		if !topology.Dropped(t.listed) {
			continue
		}
		err := t.Check(ctx, b.store, listing())
		if _, damaged := errors.AsType[*archive.Damage](err); damaged {
			t.Cursors, lost = nil, fmt.Errorf("%w: %w", errLostPlace, err)
		} else if err != nil {
			return err
		}
	}
	return lost
}

func explainLack(c *archive.Copy, fault error) error {
	return fmt.Errorf("%w, so table %s cannot be restored up to %s; put the file back, or give those moments up with "+
		"`ledgerline backup prune --before %s` once `ledgerline backup` has copied the table again",
		fault, c.Table, archive.Moment(c.ThroughUs), archive.Moment(c.ThroughUs+1))
}

// read takes every segment past its snapshot, or up to a time unless that is 0. A table that has lost
// its place does not stop the others, so that one restart of the round serves all that have.
func (b *Backup) read(ctx context.Context, untilUs int64) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(b.Workers)
	for _, id := range slices.Sorted(maps.Keys(b.tables)) {
		t := b.tables[id]
		for _, s := range t.segments {
			workers.Go(func() error {
				err := b.readSegment(ctx, t, s, untilUs)
				if errors.Is(err, errLostPlace) {
					t.lost.Store(&err)
					return nil
				}
				return err
			})
		}
	}
	err := workers.Wait()
	for _, t := range b.tables {
		if lost := t.lost.Load(); lost != nil {
			t.Cursors, err = nil, cmp.Or(err, *lost)
			if t.ThroughUs != 0 && !errors.Is(*lost, client.ErrNoTable) {
				b.Warn(fmt.Errorf("%w; it is copied again, and the moments from %s until then cannot be restored",
					*lost, archive.Moment(t.ThroughUs)))
			}
		}
	}
	return err
}

// Follow cuts again and again, until the context ends or the cluster refuses the caller.
func (b *Backup) Follow(ctx context.Context) error {
	defer b.keepHolds(ctx)()
	ctx, stop := context.WithCancel(ctx)
	var looker sync.WaitGroup
	defer looker.Wait()
	defer stop()
	var suspect atomic.Bool
	looker.Go(func() { b.lookForMissingFiles(ctx, &suspect) })
	for last := time.Now(); ; {
		if sleep(ctx, b.Every-time.Since(last)); ctx.Err() != nil {
			return nil
		}
		last = time.Now()
		err := b.cut(ctx)
		if err == nil && suspect.Load() {
			err = b.confirm(ctx)
			suspect.Store(false)
		}
		switch {
		case err == nil:
		case errors.Is(err, client.ErrForbidden), errors.Is(err, client.ErrUnauthenticated):
			return err
		case ctx.Err() == nil:
			b.Warn(err)
			last = time.Now()
		}
	}
}

// lookForMissingFiles runs beside the cuts, since it takes minutes in a large backup, and a standby would fall behind by as much.
func (b *Backup) lookForMissingFiles(ctx context.Context, suspect *atomic.Bool) {
	for took := time.Duration(0); ; {
		if sleep(ctx, max(confirmCuts*b.Every, min(confirmPart*took, b.Keep))); ctx.Err() != nil {
			return
		}
		began := time.Now()
		if m, err := archive.Load(ctx, b.store); err == nil { // The cuts tell of a store that fails.
			if lacking, _ := m.Lacking(ctx, b.store, b.listing(ctx)); len(lacking) > 0 {
				suspect.Store(true)
			}
		}
		took = time.Since(began)
	}
}
