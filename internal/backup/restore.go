package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A restore keeps no state but that of its tables, so it can be run again after any crash:
//
//	made, and serving nobody → loaded, which may be repeated → given indexes, which ends the loading → counted → serving
//
// No table serves until every one has been loaded, and so every file has been checked.

// Side says which definition to take, for a moment at which the backup cannot tell which one held.
type Side string

// With neither, such a restore is refused.
const (
	Earlier Side = "earlier"
	Later   Side = "later"
)

// RestoreOptions may be left zero.
type RestoreOptions struct {
	// At is the moment. By default it is the last one that the backup has.
	At time.Time
	// Tables are the only ones to be restored, unless there are none. As is another name for a single one.
	Tables []string
	As     string
	// Shards is how many each table and index gets, instead of as many as it had.
	Shards int
	// ResumeExpiry has records expire as they did at the moment.
	ResumeExpiry bool
	Definitions  Side
	// AcceptLostWrites allows an At at which a table may have had writes that the cluster, and so the backup, has lost.
	AcceptLostWrites bool
	// WithoutIndexes names indexes that are not to be built, each as TABLE/INDEX with the table's name in the backup.
	WithoutIndexes []string
	// Workers is how many files are loaded at a time.
	Workers int
	// MemoryBytes bounds the changes that are held at a time. With more, the files are read several times.
	MemoryBytes int64
	// StallTimeout is how long a node that loads its share may get no further, or 0 for a minute.
	StallTimeout time.Duration
	// Progress is told how many rows a step has gone through. Its calls do not overlap.
	Progress func(step string, done, total int64)
	// Resuming is told if the moment is that of an interrupted run, and so may not be the last.
	Resuming func(at time.Time)
	// follower, unless 0, makes the tables for a standby.
	follower uint64
	// loaded, unless nil, is told of each table before its records are counted. Its calls may overlap.
	loaded func(context.Context, api.TableID) error
}

// RestoreWorkers is the default of RestoreOptions.Workers. Each mostly waits for the cluster, and holds about 20 MB.
func RestoreWorkers() int { return min(max(4*runtime.GOMAXPROCS(0), DefaultWorkers), 3*DefaultWorkers) }

// Restored says what a restore has done.
type Restored struct {
	At     time.Time `json:"at"`
	Tables []string  `json:"tables"`
	// Records counts those that this run has loaded.
	Records int64 `json:"records"`
	// Warnings say what is left for the operator to do or to know.
	Warnings []string `json:"warnings,omitempty"`
}

type restore struct {
	RestoreOptions
	client *client.Client
	store  store.Store
	atUs   int64
	result Restored
	// era is as in api.FinishRestore, and nil before data format 5.
	era *uint64
	// last is zero if the moment has been chosen.
	last LastCut
}

// Restore returns once the tables serve, with their indexes ready. If it returns tables and an error, they serve, but
// an index that was still being built at the moment has failed.
func Restore(ctx context.Context, c *client.Client, s store.Store, options RestoreOptions) (Restored, error) {
	options.Workers = cmp.Or(options.Workers, RestoreWorkers())
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	if options.Progress == nil {
		options.Progress = func(string, int64, int64) {}
	}
	if options.Resuming == nil {
		options.Resuming = func(time.Time) {}
	}
	r := &restore{RestoreOptions: options, client: c, store: s}
	if options.At.IsZero() {
		if err := persist(ctx, func() (err error) {
			r.last, err = AskLastCut(ctx, c.Status, s)
			return err
		}); err != nil {
			return Restored{}, err
		}
	}
	targets, err := r.loadAll(ctx)
	if err != nil {
		return Restored{}, err
	}
	// A power cut or a rollback begins a new era, in which the tables must be found whole again.
	var failure error
	for {
		view, err := readCatalog(ctx, r.client)
		if err != nil || failure != nil && view.History().CatalogEra() == *r.era {
			return Restored{}, cmp.Or(failure, err)
		}
		if version.Has(view.Format, version.CursorIdentities) {
			r.era = new(view.History().CatalogEra())
		}
		restored, err := r.serve(ctx, targets)
		if failure = err; r.era == nil || !errors.Is(err, client.ErrConditionFailed) {
			return restored, err
		}
	}
}

// serve gives the loaded tables their indexes, and lets them serve if they are whole.
func (r *restore) serve(ctx context.Context, targets []*target) (Restored, error) {
	if err := sideBySide(ctx, targets, r.createIndexes); err != nil {
		return Restored{}, err
	}
	var failures error
	for _, t := range targets {
		for _, x := range t.definition.Indexes {
			switch err := r.awaitIndex(ctx, t, x); {
			case err == nil:
			case ctx.Err() != nil || !errors.Is(err, client.ErrIndexNotReady):
				return Restored{}, err
			case x.State == api.Index_READY:
				return Restored{}, fmt.Errorf("no table serves yet, since %s would lack an index that it had: %w\n"+
					"To have it serve without, run this again with --without-index %s/%s. Or drop it, and choose another moment",
					t.name, err, t.definition.Name, x.Name)
			default:
				err = fmt.Errorf("table %s serves without an index that was still being built at that moment: %w", t.name, err)
				failures = errors.Join(failures, err)
			}
		}
	}
	for _, step := range []func(context.Context, *target) error{r.tellLoaded, r.checkCount, r.finish} {
		if err := sideBySide(ctx, targets, step); err != nil {
			return Restored{}, err
		}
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

// loadAll makes and fills the tables. If a prune has deleted files under it, it goes on from the new ones.
func (r *restore) loadAll(ctx context.Context) ([]*target, error) {
	m, err := archive.Load(ctx, r.store)
	if err != nil {
		return nil, err
	}
	if err := r.last.Check(m, r.store); err != nil {
		return nil, fmt.Errorf("%w; to restore it all the same, add --at %s", err, archive.Moment(m.ThroughUs))
	}
	targets, err := r.plan(ctx, m)
	for _, positions := range []bool{false, true} { // Positions name their table by its new id.
		if err == nil {
			wave := slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return (t.positioned != nil) != positions })
			err = sideBySide(ctx, wave, r.create)
		}
	}
	for i := 0; i < len(targets) && err == nil; i++ {
		if t := targets[i]; t.noRoom != nil {
			r.warn("table %s had %d replicas, for which this cluster has no room (%v); once it has, run `ledgerline replicas set %[1]s %[2]d`",
				t.name, t.definition.Replicas, t.noRoom)
		}
		err = r.load(ctx, targets[i])
	}
	if _, damaged := errors.AsType[*archive.Damage](err); !damaged {
		return targets, err
	}
	latest, failure := archive.Load(ctx, r.store)
	if failure != nil { // The whole store is away, and the file may return with it.
		return nil, errors.Join(err, failure)
	}
	if latest.Prunes != m.Prunes {
		if _, _, err = r.choose(latest, r.atUs); err == nil {
			return r.loadAll(ctx)
		}
	}
	return nil, errors.Join(fmt.Errorf("nothing was restored: %w", err), sideBySide(ctx, targets, r.abandon))
}

// create gives up five replicas if the catalog has no room for them.
func (r *restore) create(ctx context.Context, t *target) error {
	if t.creation == nil {
		return nil
	}
	if err := r.labelPositions(ctx, t); err != nil {
		return err
	}
	err := alter(ctx, r.client, t.creation.CloneVT())
	if create := t.creation.GetCreateTable(); errors.Is(err, client.ErrInvalid) && create.Replicas > api.DefaultReplicas {
		create.Replicas, t.noRoom = 0, err
		return alter(ctx, r.client, t.creation)
	}
	return err
}

// labelPositions has the positions of `import --changes` belong to the table that is restored with them, and otherwise to none.
// Their old label would name whichever table has that id here.
func (r *restore) labelPositions(ctx context.Context, t *target) error {
	if _, id := schema.Positioned(t.definition); id == 0 {
		return nil
	}
	var id api.TableID
	if c := t.positioned; c != nil {
		view, err := readCatalog(ctx, r.client)
		if err != nil {
			return err
		}
		if made := view.TableNamed(c.Table); sourceOf(made).sameRecords(source{backup: t.backup, atUs: r.atUs, table: c.TableID}) {
			id = made.Id
		}
	}
	create := t.creation.GetCreateTable()
	create.Labels = schema.WithPositioned(create.Labels, id)
	return nil
}

func (r *restore) find(ctx context.Context, t *target) (*api.Table, error) {
	view, err := readCatalog(ctx, r.client)
	if err != nil {
		return nil, err
	}
	return t.isIn(view)
}

// load gives each key only its last record, so the order of the loads does not matter.
func (r *restore) load(ctx context.Context, t *target) error {
	table, err := r.find(ctx, t)
	if err != nil {
		return err
	}
	// The catalog lets only a restore make indexes, which has then loaded the table. The records are still counted.
	into := table.Id
	if len(table.Indexes) > 0 {
		into = 0
	}
	t.replay.workers, t.replay.memoryBytes = r.Workers, r.MemoryBytes
	t.replay.progress = func(done, total int64) { r.Progress("Loading "+t.name, done, total) }
	if t.records, err = r.loadTable(ctx, t, into); into != 0 {
		r.result.Records += t.records
	}
	return err
}

// send goes on for as long as some of the records get through.
func send(ctx context.Context, load loader, table api.TableID, records []*api.Change) error {
	req := client.Load{Table: table, Records: make([][]byte, len(records))}
	for i, c := range records {
		req.Records[i] = c.Record
	}
	for {
		left := len(req.Records)
		err := persist(ctx, func() (err error) {
			req.Records, err = load(ctx, req)
			return err
		})
		if err == nil || len(req.Records) == left {
			return err
		}
	}
}

// changeUnfinished makes a change to a target's table unless that has gone or serves. It looks again before each try,
// so that a change whose outcome is unknown is not repeated on a later table of the name.
func (r *restore) changeUnfinished(ctx context.Context, t *target, req *api.AlterRequest) error {
	return persist(ctx, func() error {
		view, err := readCatalog(ctx, r.client)
		if err != nil {
			return err
		}
		made, _ := t.isIn(view)
		if !made.GetRestoring() {
			return nil
		}
		if version.Has(view.Format, version.ConditionalAlters) {
			req.IfTable = made.Id
		}
		if _, err := r.client.Alter(ctx, req); !errors.Is(err, client.ErrNoIndex) {
			return err
		}
		return nil
	})
}

// abandon drops a table, since no second run could finish it.
func (r *restore) abandon(ctx context.Context, t *target) error {
	return r.changeUnfinished(ctx, t, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: t.name}})
}

func (r *restore) dropIndex(ctx context.Context, t *target, x *api.Index) error {
	name := &api.IndexName{Table: t.name, Index: x.Name}
	return r.changeUnfinished(ctx, t, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}})
}

// createIndexes keeps those that an earlier run has made, if this one wants them too.
func (r *restore) createIndexes(ctx context.Context, t *target) error {
	table, err := r.find(ctx, t)
	if err != nil {
		return err
	}
	kept := map[string]bool{}
	for _, x := range table.Indexes {
		x = cmp.Or(topology.IndexNamed(table, x.Name), x)
		if sameIndex(x, topology.IndexNamed(t.definition, x.Name)) && !topology.Dropping(x) {
			kept[x.Name] = true
		} else if err := r.dropIndex(ctx, t, x); err != nil {
			return err
		}
	}
	for _, x := range t.definition.Indexes {
		if kept[x.Name] {
			continue
		}
		if err := r.changeUnfinished(ctx, t, indexCreation(t.name, t.from, x, r.Shards)); err != nil {
			return err
		}
	}
	return nil
}

// indexCreation returns the request that makes a backup's index, with so many shards unless that is 0.
func indexCreation(table, from string, x *api.Index, shards int) *api.AlterRequest {
	create := &api.CreateIndex{Name: &api.IndexName{Table: table, Index: x.Name}, Definition: x.Definition.CloneVT(), RestoredFrom: from}
	if shards == 0 {
		create.CreatedShards, create.MinShards = x.CreatedShards, x.MinShards
	} else {
		create.Definition.Shards = uint32(shards)
	}
	return &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}
}

// awaitIndex makes a standby's index a second time if it fails over duplicates. It then serves beside them, as its original does.
func (r *restore) awaitIndex(ctx context.Context, t *target, x *api.Index) error {
	var built *api.Index
	await := func() error {
		return r.client.Table(t.name).Index(x.Name).AwaitReady(ctx, func(status *api.IndexStatusReply) {
			built = status.Index
			r.Progress("Building "+t.name+"/"+x.Name, int64(status.RowsScanned), int64(status.RowsTotal))
		})
	}
	if err := await(); r.follower == 0 || !topology.FailedOverDuplicates(built) {
		return err
	}
	r.warn("%s", besideDuplicates(t.name, x.Name))
	if err := r.changeUnfinished(ctx, t, indexCreation(t.name, t.from, x, r.Shards)); err != nil {
		return err
	}
	return await()
}

func besideDuplicates(table, index string) error {
	return fmt.Errorf("index %s/%s has failed, since some records share a value; it is built again to serve beside them, and `ledgerline status` names it until they are mended", table, index)
}

func (r *restore) tellLoaded(ctx context.Context, t *target) error {
	if r.loaded == nil {
		return nil
	}
	table, err := r.find(ctx, t)
	if err != nil || !table.Restoring {
		return err
	}
	return r.loaded(ctx, table.Id)
}

// checkCount finds out whether the cluster has lost loads, by a give-up or by being rolled back to old disks. The table
// then loses its indexes, so that the next run loads it again.
func (r *restore) checkCount(ctx context.Context, t *target) error {
	const reportTimeout = 20 * time.Second // A shard's count takes a moment to reach the catalog.
	var table *api.Table
	var count int64
	for waited := time.Duration(0); waited < reportTimeout; waited += retryPause {
		err := persist(ctx, func() (err error) {
			if table, err = r.find(ctx, t); err == nil {
				count, err = r.count(ctx, table)
			}
			return err
		})
		if err != nil || count == t.records || !table.Restoring {
			return err
		}
		sleep(ctx, retryPause)
	}
	err := fmt.Errorf("table %s has %d records instead of %d, as after a give-up or a rollback; run this again to load them",
		t.name, count, t.records)
	for _, x := range table.Indexes {
		err = errors.Join(err, r.dropIndex(ctx, t, x))
	}
	return err
}

// count returns how many records the leaders of a table's shards have reported.
func (r *restore) count(ctx context.Context, table *api.Table) (records int64, _ error) {
	status, err := r.client.Status(ctx, &api.StatusRequest{})
	led := 0
	for _, s := range status.GetShards() {
		if s.Shard.Table == table.Id && s.Leader != 0 && topology.Has(table.Ranges, s.Shard.Id) {
			records, led = records+int64(s.Rows), led+1
		}
	}
	if err == nil && led < len(table.Ranges) {
		err = api.Errorf(api.Error_UNAVAILABLE, "a shard of table %q has no leader; see `ledgerline status`", table.Name)
	}
	return records, err
}

func (r *restore) finish(ctx context.Context, t *target) error {
	d := t.definition
	finish := &api.FinishRestore{
		Table: t.name, From: t.from, Expires: d.Expires, Changes: d.Changes, MinShards: d.MinShards, Era: r.era,
	}
	if r.Shards == 0 { // An application may then still repeat the request by which it created the table.
		finish.CreatedShards = d.CreatedShards
	}
	return alter(ctx, r.client, &api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}})
}
