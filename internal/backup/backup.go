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
//	holds.go    having the cluster keep changes meanwhile
//	segment.go  reading one part of a table into files
//	persist.go  waiting through outages
//	restore.go  making and loading the tables, and building their indexes
//	replay.go   working out a table's records at a moment
//	prune.go    giving up old moments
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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	// DefaultKeep is the default of Options.Keep.
	DefaultKeep = 24 * time.Hour
	// DefaultWorkers is the default of Options.Workers.
	DefaultWorkers   = 16
	defaultFileBytes = 8 << 20
	// A crash costs about so much work.
	saveInterval = 2 * time.Second
	// A round begins again so often, for tables that have come or gone, or whose changes were not kept for long enough.
	maxRestarts = 8
)

var errNewTable = errors.New("new tables keep coming before the backup can cut; run it again, and it goes on")

// Options may be left zero.
type Options struct {
	// Keep is how long the cluster keeps changes for a backup that is slow or has stopped.
	Keep time.Duration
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
	store  store.Store
	id     uint64
	// tables has those that the cluster had at the start of the round.
	tables map[api.TableID]*table

	// mu guards these while segments are being read.
	mu sync.Mutex
	// heldAt has when each table's hold was last set.
	heldAt   map[string]time.Time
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
	view, err := readCatalog(ctx, c)
	if err != nil {
		return nil, err
	}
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
	return &Backup{
		Options: options, client: c, store: s, id: m.ID, manifest: m,
		tables: map[api.TableID]*table{}, heldAt: map[string]time.Time{},
	}, nil
}

// Manifest must not be changed.
func (b *Backup) Manifest() *archive.Manifest { return b.manifest }

// Cut returns once the backup can restore a moment that has every write which was acknowledged before the call.
// After an error it may be called again, and goes on from where it was.
func (b *Backup) Cut(ctx context.Context) error {
	var renewer sync.WaitGroup
	defer renewer.Wait()
	done := make(chan struct{})
	defer close(done)
	renewer.Go(func() { b.renewHolds(ctx, done) })

	err := b.round(ctx)
	for range maxRestarts {
		if errors.Is(err, store.ErrChanged) {
			if err := b.reload(ctx); err != nil {
				return err
			}
		} else if !errors.Is(err, errLostPlace) && !errors.Is(err, errNewTable) {
			break
		}
		err = b.round(ctx)
	}
	if err != nil {
		return err
	}
	progress := &api.Progress{Name: b.store.String(), ThroughMs: b.manifest.ThroughUs / 1000}
	if err := b.client.NoteProgress(ctx, progress); err != nil {
		b.Warn(fmt.Errorf("the cluster could not be told of the backup: %w", err))
	}
	return nil
}

// reload goes on from a manifest that somebody else has saved, as a new run would.
func (b *Backup) reload(ctx context.Context) error {
	m, err := archive.Load(ctx, b.store)
	if err != nil {
		return err
	}
	if m.ID != b.manifest.ID {
		return fmt.Errorf("%v now has another backup than the one that this run began with", b.store)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.manifest, b.tables = m, map[api.TableID]*table{}
	return nil
}

// round cuts at a time that every shard has reached, and so is later than any change to a record that a snapshot has
// left out. It reads the definitions before that, so a unique index that is ready in them holds at the cut.
func (b *Backup) round(ctx context.Context) error {
	began, err := b.followCatalog(ctx)
	if began && err == nil { // A snapshot takes long, and the definitions would be old.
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
	if len(b.tables) == 0 {
		b.manifest.ReachedUs = max(b.manifest.ReachedUs, b.client.Now().UnixMicro())
	}
	cutUs := max(b.manifest.ReachedUs, b.manifest.ThroughUs+1)
	if err := b.checkNoNewTable(ctx); err != nil {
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
	b.noteCut(cutUs)
	return b.manifest.Save(ctx, b.store)
}

// checkNoNewTable must follow the choice of a cut. A table that has begun to serve since the round listed them may have
// writes from before it.
func (b *Backup) checkNoNewTable(ctx context.Context) error {
	serving, err := b.servingTables(ctx)
	for _, t := range serving {
		if b.tables[t.Id] == nil {
			return fmt.Errorf("table %s: %w", t.Name, errNewTable)
		}
	}
	return err
}

func (b *Backup) servingTables(ctx context.Context) ([]*api.Table, error) {
	view, err := readCatalog(ctx, b.client)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(view.Tables()), func(t *api.Table) bool { return t.Dropping || t.Restoring }), nil
}

func (b *Backup) noteCut(cutUs int64) {
	m := b.manifest
	m.ThroughUs = cutUs
	for _, c := range m.Copies {
		if t := b.tables[c.TableID]; t == nil || t.Table != c.Table { // A restored catalog may use an id again.
			c.GoneUs, c.Cursors = cmp.Or(c.GoneUs, cutUs), nil
		}
	}
	for _, t := range b.tables {
		if !t.definition.EqualVT(t.SchemaAt(cutUs)) {
			found := archive.Definition{Table: t.definition}
			t.Schemas = append(t.Schemas, archive.Schema{FromUs: cutUs, AfterUs: t.ThroughUs, Table: found})
		}
		t.FromUs, t.ThroughUs = cmp.Or(t.FromUs, cutUs), cutUs
	}
}

// followCatalog has each table keep its changes, and gives it a copy. It reports whether any has yet to reach its first
// cut.
func (b *Backup) followCatalog(ctx context.Context) (began bool, _ error) {
	serving, err := b.servingTables(ctx)
	if err != nil {
		return false, err
	}
	fresh := func(id api.TableID) bool { return b.tables[id] == nil || b.tables[id].Cursors == nil }
	var holds errgroup.Group
	holds.SetLimit(b.Workers)
	for _, listed := range serving {
		if fresh(listed.Id) {
			holds.Go(func() error { return b.hold(ctx, listed.Name) })
		}
	}
	if err := holds.Wait(); errors.Is(err, client.ErrNoTable) {
		return false, fmt.Errorf("%w: %w", errLostPlace, err)
	} else if err != nil {
		return false, err
	}
	tables := map[api.TableID]*table{}
	for _, listed := range serving {
		t := b.tables[listed.Id]
		if fresh(listed.Id) {
			t = newTable(b.copyOf(listed))
		}
		t.definition, tables[listed.Id], began = definitionOf(listed), t, began || t.FromUs == 0
	}
	b.tables = tables
	return began, nil
}

// copyOf returns the copy that can go on, or else a new one. That replaces any which ended before its first cut.
func (b *Backup) copyOf(t *api.Table) *archive.Copy {
	m := b.manifest
	next := &archive.Copy{Table: t.Name, TableID: t.Id, SinceUs: m.ThroughUs, Cursors: make([]string, len(t.Ranges))}
	for _, c := range m.Copies {
		if c.TableID == t.Id && c.Table == t.Name && c.Cursors != nil {
			return c
		}
	}
	m.Copies = append(slices.DeleteFunc(m.Copies, func(c *archive.Copy) bool { return c.TableID == t.Id && c.ThroughUs == 0 }), next)
	return next
}

// definitionOf leaves out where a table's shards are, and what is under way. WantedShards says how many it has.
func definitionOf(t *api.Table) *api.Table {
	d := &api.Table{
		Name: t.Name, Key: t.Key, PartitionFields: t.PartitionFields, Types: t.Types, NarrowNumbers: t.NarrowNumbers,
		Labels:   t.Labels,
		Replicas: t.Replicas, Expires: t.Expires, Changes: t.Changes, Origin: t.Origin,
		WantedShards:  cmp.Or(t.WantedShards, uint32(len(t.Ranges))),
		CreatedShards: t.CreatedShards, MinShards: t.MinShards,
	}
	for _, x := range t.LocalIndexes {
		d.LocalIndexes = append(d.LocalIndexes, &api.Index{Name: x.Name, Definition: x.Definition})
	}
	for _, x := range t.Indexes {
		if topology.IndexNamed(t, x.Name) == x && x.State <= api.Index_READY {
			d.Indexes = append(d.Indexes, &api.Index{
				Name: x.Name, Definition: x.Definition, State: x.State,
				CreatedShards: x.CreatedShards, MinShards: x.MinShards,
			})
		}
	}
	return d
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
func (b *Backup) Follow(ctx context.Context, interval time.Duration) error {
	for sleep(ctx, interval); ctx.Err() == nil; sleep(ctx, interval) {
		switch err := b.Cut(ctx); {
		case err == nil:
		case errors.Is(err, client.ErrForbidden), errors.Is(err, client.ErrUnauthenticated):
			return err
		case ctx.Err() == nil:
			b.Warn(err)
		}
	}
	return nil
}
