package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A restore keeps no state but that of its tables, so it can be run again after any crash:
//
//	made, and serving nobody → loaded, which may be repeated → given indexes, which ends the loading → serving
//
// No table serves until every one has been loaded, and so every file has been checked.

// RestoreOptions may be left zero.
type RestoreOptions struct {
	// At is the moment. By default it is the last one that the backup has.
	At time.Time
	// Tables are the only ones to be restored, unless there are none. As is another name for a single one.
	Tables []string
	As     string
	// Shards is how many each table and index gets, instead of as many as it had.
	Shards int
	// Workers is how many files are loaded at a time.
	Workers int
	// MemoryBytes bounds the changes that are held at a time. With more, the files are read several times.
	MemoryBytes int64
	// Progress is told how many rows a step has gone through. Its calls do not overlap.
	Progress func(step string, done, total int64)
}

// Restored says what a restore has done.
type Restored struct {
	At     time.Time `json:"at"`
	Tables []string  `json:"tables"`
	// Records counts those that this run has loaded.
	Records int64 `json:"records"`
	// Warnings name the settings of which the backup cannot tell whether they held at the moment.
	Warnings []string `json:"warnings,omitempty"`
}

type restore struct {
	RestoreOptions
	client *client.Client
	store  store.Store
	atUs   int64
	// from names the backup and the moment.
	from   string
	result Restored
	loaded atomic.Int64
}

// target is one table to be restored.
type target struct {
	name       string
	definition *api.Table
	replay     *replay
	// creation is nil if an earlier run has made the table.
	creation *api.AlterRequest
}

// Restore returns once the tables serve, with their indexes ready. If it returns tables and an error, they serve, but
// the build of an index has failed.
func Restore(ctx context.Context, c *client.Client, s store.Store, options RestoreOptions) (Restored, error) {
	options.Workers = cmp.Or(options.Workers, DefaultWorkers)
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	if options.Progress == nil {
		options.Progress = func(string, int64, int64) {}
	}
	r := &restore{RestoreOptions: options, client: c, store: s}
	targets, err := r.loadAll(ctx)
	if err != nil {
		return Restored{}, err
	}
	r.result.Records = r.loaded.Load()
	if err := sideBySide(ctx, targets, r.createIndexes); err != nil {
		return Restored{}, err
	}
	var failures error
	for _, t := range targets {
		for _, x := range t.definition.Indexes {
			if err := r.awaitIndex(ctx, t, x); ctx.Err() == nil && errors.Is(err, client.ErrIndexNotReady) {
				err = fmt.Errorf("table %s serves without one of its indexes: %w", t.name, err)
				failures = errors.Join(failures, err)
			} else if err != nil {
				return Restored{}, err
			}
		}
	}
	if err := sideBySide(ctx, targets, r.finish); err != nil {
		return Restored{}, err
	}
	return r.result, failures
}

// sideBySide takes a step for several tables at once, since a change of the catalog spends its time waiting for nodes.
func sideBySide(ctx context.Context, targets []*target, step func(context.Context, *target) error) error {
	var steps errgroup.Group
	steps.SetLimit(DefaultWorkers)
	for _, t := range targets {
		steps.Go(func() error { return step(ctx, t) })
	}
	return steps.Wait()
}

func (r *restore) finish(ctx context.Context, t *target) error {
	d := t.definition
	finish := &api.FinishRestore{
		Table: t.name, From: r.from, Expires: d.Expires, Changes: d.Changes, MinShards: d.MinShards,
	}
	if r.Shards == 0 { // An application may then still repeat the request by which it created the table.
		finish.CreatedShards = d.CreatedShards
	}
	return alter(ctx, r.client, &api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}})
}

// loadAll makes and fills the tables. If a prune has deleted files under it, it goes on from the new ones.
func (r *restore) loadAll(ctx context.Context) ([]*target, error) {
	m, err := archive.Load(ctx, r.store)
	if err != nil {
		return nil, err
	}
	targets, err := r.plan(ctx, m)
	if err == nil {
		err = sideBySide(ctx, targets, r.create)
	}
	for i := 0; i < len(targets) && err == nil; i++ {
		err = r.load(ctx, targets[i])
	}
	if _, damaged := errors.AsType[*archive.Damage](err); !damaged {
		return targets, err
	}
	if latest, failure := archive.Load(ctx, r.store); failure == nil && latest.Prunes != m.Prunes {
		if _, _, err = latest.Choose(r.store, r.atUs, r.Tables); err == nil {
			r.At = r.result.At
			return r.loadAll(ctx)
		}
	}
	return nil, errors.Join(fmt.Errorf("nothing was restored: %w", err), r.abandon(ctx, targets))
}

// plan returns the tables that do not serve yet.
func (r *restore) plan(ctx context.Context, m *archive.Manifest) (targets []*target, _ error) {
	if r.As != "" && len(r.Tables) != 1 {
		return nil, errors.New("a new name is for a single table; choose that with --table")
	}
	view, err := readCatalog(ctx, r.client)
	if err != nil {
		return nil, err
	}
	backup := fmt.Sprintf("backup %016x at ", m.ID)
	var copies []*archive.Copy
	if r.atUs, copies, err = m.Choose(r.store, r.moment(view, backup), r.Tables); err != nil {
		return nil, err
	}
	r.from, r.result = backup+archive.Moment(r.atUs), Restored{At: time.UnixMicro(r.atUs).UTC()}
	resuming := slices.ContainsFunc(view.Tables(), func(t *api.Table) bool { return t.Restoring && t.Origin.From == r.from })
	for _, c := range copies {
		t := &target{name: cmp.Or(r.As, c.Table), definition: r.definitionOf(c)}
		r.result.Tables = append(r.result.Tables, t.name)
		switch existing := view.TableNamed(t.name); {
		case existing == nil:
		case !resuming || existing.Dropping || existing.Origin.GetFrom() != r.from:
			return nil, fmt.Errorf("the cluster already has a table %q; drop it first, or restore it under another name with --table and --as", t.name)
		case !existing.Restoring:
			continue
		}
		if t.replay, err = newReplay(ctx, r.store, c, r.atUs); err != nil {
			return nil, err
		}
		if view.TableNamed(t.name) == nil {
			t.creation = r.creation(t, r.originOf(t, c, m.Cluster == view.Cluster), view)
		}
		targets = append(targets, t)
	}
	return targets, nil
}

// definitionOf returns the table's definition at the cut before the moment. If the next cut found another, the backup
// cannot tell which one held. Records then get no expiry that is uncertain, since it could delete them wrongly.
func (r *restore) definitionOf(c *archive.Copy) *api.Table {
	before, after := c.SchemaAt(r.atUs).CloneVT(), c.NextSchema(r.atUs)
	if after == nil {
		return before
	}
	warn := func(what string) {
		r.result.Warnings = append(r.result.Warnings,
			fmt.Sprintf("table %s: between the cuts before and after this moment, %s", c.Table, what))
	}
	if before.Expires != after.Expires {
		before.Expires = ""
		warn("its expiry was changed, so it is restored with none; `ledgerline table expire` sets one")
	}
	if !slices.EqualFunc(before.Indexes, after.Indexes, (*api.Index).EqualVT) || !before.Changes.EqualVT(after.Changes) {
		warn("its indexes or its change feed were changed; it is restored with the earlier ones")
	}
	return before
}

// moment returns the one that was asked for, or else that of a restore which was interrupted, since the backup may have
// gone on.
func (r *restore) moment(view *topology.View, backup string) int64 {
	if !r.At.IsZero() {
		return max(r.At.UnixMicro(), 1)
	}
	for _, t := range view.Tables() {
		wanted := len(r.Tables) == 0 || t.Name == r.As || r.As == "" && slices.Contains(r.Tables, t.Name)
		if text, ours := strings.CutPrefix(t.Origin.GetFrom(), backup); ours && wanted && t.Restoring {
			if at, err := time.Parse(time.RFC3339Nano, text); err == nil {
				return at.UnixMicro()
			}
		}
	}
	return 0
}

func (r *restore) originOf(t *target, c *archive.Copy, sameCluster bool) *api.Origin {
	origin := &api.Origin{From: r.from}
	for _, f := range t.replay.files {
		origin.AfterVersion = max(origin.AfterVersion, f.MaxVersion)
	}
	if sameCluster && t.name == c.Table {
		origin.Replaces = append(slices.Clone(t.definition.Origin.GetReplaces()), c.TableID)
		origin.Replaces = origin.Replaces[max(len(origin.Replaces)-schema.MaxReplaced, 0):]
	}
	return origin
}

func (r *restore) create(ctx context.Context, t *target) error {
	if t.creation == nil {
		return nil
	}
	return alter(ctx, r.client, t.creation)
}

func (r *restore) load(ctx context.Context, t *target) error {
	view, err := readCatalog(ctx, r.client)
	switch made := view.TableNamed(t.name); {
	case err != nil:
		return err
	case made.GetOrigin().GetFrom() != r.from:
		return fmt.Errorf("table %q has been dropped or replaced meanwhile", t.name)
	case len(made.Indexes) > 0: // The catalog lets only a restore make them, which has then loaded the table.
		return nil
	default:
		return r.fill(ctx, t, made)
	}
}

// fill gives each key only its last record, so the order of the loads does not matter.
func (r *restore) fill(ctx context.Context, t *target, table *api.Table) error {
	t.replay.workers, t.replay.memoryBytes = r.Workers, r.MemoryBytes
	t.replay.progress = func(done, total int64) { r.Progress("Loading "+t.name, done, total) }
	return t.replay.run(ctx, func(ctx context.Context, records []*api.Change) error {
		req := &api.LoadRequest{Table: table.Id, Records: make([][]byte, len(records))}
		for i, c := range records {
			req.Records[i] = c.Record
		}
		r.loaded.Add(int64(len(records)))
		return persist(ctx, func() (err error) {
			req.Records, err = r.client.Load(ctx, req)
			return err
		})
	})
}

// creation gives up five replicas on a cluster that has no room for them.
func (r *restore) creation(t *target, origin *api.Origin, view *topology.View) *api.AlterRequest {
	d := t.definition
	create := &api.CreateTable{
		Name: t.name, Key: d.Key, PartitionFields: d.PartitionFields, Types: d.Types, NarrowNumbers: d.NarrowNumbers,
		Labels: d.Labels,
		Shards: cmp.Or(uint32(r.Shards), d.WantedShards), Origin: origin,
	}
	active := slices.DeleteFunc(slices.Clone(view.Nodes()), func(n *api.Node) bool { return n.State != api.Node_ACTIVE })
	if int(d.Replicas) <= len(active) {
		create.Replicas = d.Replicas
	}
	for _, x := range d.LocalIndexes {
		create.Indexes = append(create.Indexes, &api.CreateIndex{Name: &api.IndexName{Table: t.name, Index: x.Name}, Definition: x.Definition})
	}
	return &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}
}

// abandon drops the tables, since no second run could finish them. It looks again before each try, so that a drop whose
// outcome is unknown is not repeated on a later table of the name.
func (r *restore) abandon(ctx context.Context, targets []*target) error {
	return persist(ctx, func() error {
		view, err := readCatalog(ctx, r.client)
		for _, t := range targets {
			if made := view.TableNamed(t.name); err == nil && made.GetRestoring() && made.Origin.From == r.from {
				err = r.client.Table(t.name).Drop(ctx)
			}
		}
		return err
	})
}

// createIndexes leaves alone those that an earlier run has made.
func (r *restore) createIndexes(ctx context.Context, t *target) error {
	view, err := readCatalog(ctx, r.client)
	for _, x := range t.definition.Indexes {
		if err != nil || topology.IndexNamed(view.TableNamed(t.name), x.Name) != nil {
			continue
		}
		create := &api.CreateIndex{Name: &api.IndexName{Table: t.name, Index: x.Name}, Definition: x.Definition.CloneVT(), RestoredFrom: r.from}
		if r.Shards == 0 {
			create.CreatedShards, create.MinShards = x.CreatedShards, x.MinShards
		} else {
			create.Definition.Shards = uint32(r.Shards)
		}
		err = alter(ctx, r.client, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}})
	}
	return err
}

func (r *restore) awaitIndex(ctx context.Context, t *target, x *api.Index) error {
	return r.client.Table(t.name).Index(x.Name).AwaitReady(ctx, func(status *api.IndexStatusReply) {
		r.Progress("Building "+t.name+"/"+x.Name, int64(status.RowsScanned), int64(status.RowsTotal))
	})
}
