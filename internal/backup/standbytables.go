package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A follower compares the standby's tables with those of a cut, and so need not know what came in between.

const (
	// tablesAtOnce is how many tables take their changes at a time. They share the follower's memory.
	tablesAtOnce = 4
	// The changes between two stops take about one such part of that memory.
	stopPart = 16
)

// followed is a table that serves on the standby, with the copy that it follows.
type followed struct {
	*api.Table
	copy *archive.Copy
	// fromUs is a moment up to which it has every change.
	fromUs int64
}

// matchTables drops the tables that no copy goes on from, and restores those that are missing.
func (f *follower) matchTables(ctx context.Context, view *topology.View, m *archive.Manifest, copies []*archive.Copy) ([]followed, error) {
	tables, strays := f.pair(view, copies)
	if len(strays) == 0 && len(tables) == len(copies) && !slices.ContainsFunc(tables, followed.GetRestoring) {
		return tables, nil
	}
	// Meanwhile the standby does not say of any table that there is none.
	if err := f.note(ctx, &api.StandbyStep{ApplyingUs: m.ThroughUs}); err != nil {
		return nil, err
	}
	for _, t := range strays {
		if err := f.dropStray(ctx, t, copies); err != nil {
			return nil, err
		}
	}
	missing := map[int64][]*archive.Copy{} // by the moment at which they are restored
	for _, c := range copies {
		if at := slices.IndexFunc(tables, func(t followed) bool { return t.copy == c }); at < 0 {
			missing[m.ThroughUs] = append(missing[m.ThroughUs], c)
		} else if t := tables[at]; t.Restoring {
			missing[t.fromUs] = append(missing[t.fromUs], c)
		}
	}
	defer f.keepFollowingKeys(ctx)()
	var noting sync.Mutex
	for _, atUs := range slices.Sorted(maps.Keys(missing)) {
		noteToken := func(ctx context.Context, table api.TableID) error {
			if err := f.tokens.begin(ctx, table); err != nil || !f.checksEras {
				return err
			}
			noting.Lock() // A note that lacks this token must not overtake it.
			defer noting.Unlock()
			return f.noteWithTokens(ctx, &api.StandbyStep{ApplyingUs: m.ThroughUs}, topology.LastCutUs(view.Role().Following))
		}
		if err := f.restore(ctx, atUs, missing[atUs], noteToken); err != nil {
			return nil, err
		}
	}
	view, err := readCatalog(ctx, f.client)
	if err != nil {
		return nil, err
	}
	if tables, _ = f.pair(view, copies); len(tables) != len(copies) || slices.ContainsFunc(tables, followed.GetRestoring) {
		return nil, errors.New("a table of the standby has been dropped while it was restored")
	}
	return tables, nil
}

// pair returns the standby's tables whose changes the copies have from where those are, and the others.
func (f *follower) pair(view *topology.View, copies []*archive.Copy) (tables []followed, strays []*api.Table) {
	for _, t := range view.Tables() {
		if t.Standby == nil {
			continue
		}
		from := sourceOf(t)
		if !t.Restoring {
			from.atUs = max(from.atUs, topology.LastCutUs(view.Role().GetFollowing()))
		}
		at := slices.IndexFunc(copies, func(c *archive.Copy) bool { return c.TableID == from.table && c.Table == t.Name })
		hasServed := t.Origin.GetFollower() == 0 || t.PromotedCutMs != 0
		if t.Dropping || hasServed || f.tokens.loss(t) != nil || from.backup != f.backup || at < 0 || !copies[at].Has(from.atUs) {
			strays = append(strays, t)
		} else {
			tables = append(tables, followed{t, copies[at], from.atUs})
		}
	}
	return tables, strays
}

// dropStray first reads the copy that is to take the table's place, since the table may be the only sound one.
func (f *follower) dropStray(ctx context.Context, t *api.Table, copies []*archive.Copy) error {
	for _, c := range copies {
		if c.Table != t.Name || t.Dropping || t.Restoring {
			continue
		}
		if err := c.Check(ctx, f.store, archive.Listing{}); err != nil {
			return err
		}
		if from := sourceOf(t); from.backup == f.backup && from.table == c.TableID && t.PromotedCutMs == 0 {
			why := cmp.Or(f.tokens.loss(t), errors.New("the backup no longer has the changes that it needs"))
			f.Warn(fmt.Errorf("table %s is restored again, since %w", t.Name, why))
		}
	}
	return f.dropTable(ctx, t)
}

func (f *follower) dropTable(ctx context.Context, t *api.Table) error {
	err := f.alter(ctx, &api.AlterRequest{IfTable: t.Id, Change: &api.AlterRequest_DropTable{DropTable: t.Name}})
	if errors.Is(err, client.ErrNoTable) {
		return nil
	}
	return err
}

// restore leaves out the indexes that were still being built, since the records may not suit them.
func (f *follower) restore(ctx context.Context, atUs int64, copies []*archive.Copy, loaded func(context.Context, api.TableID) error) error {
	options := RestoreOptions{
		At: time.UnixMicro(atUs), Shards: f.Shards, Workers: f.Workers, MemoryBytes: f.MemoryBytes, Progress: f.Progress,
		ResumeExpiry: true, AcceptLostWrites: true, Definitions: Earlier, follower: f.digest, loaded: loaded,
	}
	for _, c := range copies {
		options.Tables = append(options.Tables, c.Table)
		for _, x := range c.SchemaAt(atUs).Indexes {
			if x.State != api.Index_READY {
				options.WithoutIndexes = append(options.WithoutIndexes, c.Table+"/"+x.Name)
			}
		}
	}
	restored, err := Restore(ctx, f.client, f.store, options)
	for _, warning := range restored.Warnings {
		f.Warn(errors.New(warning))
	}
	if view, failure := readCatalog(ctx, f.client); failure == nil && errors.Is(err, client.ErrIndexNotReady) {
		for _, c := range copies { // At a later moment the records may have been mended.
			if t := view.TableNamed(c.Table); t.GetRestoring() && slices.ContainsFunc(t.Indexes, hasFailed) {
				err = errors.Join(err, f.dropTable(ctx, t))
			}
		}
	}
	return err
}

// stops returns the moments by way of which the tables reach a cut, and that last. A long backlog would not fit in memory, and
// to read all of it for each part of the keys takes longer than the backlog took to grow.
//
// A later follower finds the same stops, so it takes no record back to an earlier one than it has. That would be right
// too, but the record might want a unique value that has since passed on, and the index would be built again.
func (f *follower) stops(ctx context.Context, tables []followed, cutUs int64) (stops []int64, _ error) {
	var files []archive.File
	for _, t := range tables {
		if t.copy.LastUs > t.fromUs {
			more, err := t.copy.ChangesAfter(ctx, f.store, t.fromUs)
			if err != nil {
				return nil, err
			}
			files = append(files, more...)
		}
	}
	slices.SortFunc(files, func(a, b archive.File) int {
		return cmp.Or(cmp.Compare(a.LastUs, b.LastUs), cmp.Compare(a.Name, b.Name))
	})
	var held int64
	for i, file := range files[:max(len(files)-1, 0)] {
		held += file.RawBytes + file.Rows*heldRowBytes
		if held >= f.MemoryBytes/stopPart && file.LastUs < min(files[i+1].LastUs, cutUs) {
			stops, held = append(stops, file.LastUs), 0
		}
	}
	return append(stops, cutUs), nil
}

// advanceAll lets each table end what it has begun, so that one failure leaves no other's writes in doubt.
func (f *follower) advanceAll(ctx context.Context, tables []followed, toUs, cutUs int64) error {
	var workers errgroup.Group
	var failed atomic.Bool
	workers.SetLimit(tablesAtOnce)
	for _, t := range tables {
		workers.Go(func() error {
			if failed.Load() {
				return nil
			}
			err := f.advance(ctx, t, definitionOnStandby(t, tables, cutUs), toUs, cutUs)
			if err != nil {
				failed.Store(true)
				err = fmt.Errorf("table %s: %w", t.Name, err)
			}
			return err
		})
	}
	err := workers.Wait()
	f.fenced = f.fenced && !errors.Is(err, errInDoubt)
	return err
}

// definitionOnStandby returns that of a cut, in which the positions of `import --changes` name their table by its id here.
func definitionOnStandby(t followed, tables []followed, cutUs int64) *api.Table {
	wanted := t.copy.SchemaAt(cutUs)
	name, id := schema.Positioned(wanted)
	if id == 0 {
		return wanted
	}
	var here api.TableID
	if at := slices.IndexFunc(tables, func(o followed) bool { return o.Name == name && o.copy.TableID == id }); at >= 0 {
		here = tables[at].Id
	}
	wanted = wanted.CloneVT()
	wanted.Labels = schema.WithPositioned(wanted.Labels, here)
	return wanted
}

// advance takes a table to a stop on the way to a cut. It drops indexes before it changes records, and creates them at the
// cut. So the records that an index meets are those of moments at which the other cluster had it too.
func (f *follower) advance(ctx context.Context, t followed, wanted *api.Table, toUs, cutUs int64) error {
	err := f.dropIndexes(ctx, t.Table, func(x *api.Index) bool {
		original := topology.IndexNamed(wanted, x.Name)
		return !sameIndex(x, original) || original.State != api.Index_READY
	})
	if err == nil {
		err = f.giveEarlierReceipts(ctx, t)
	}
	if err == nil && t.copy.LastUs > t.fromUs && toUs > t.fromUs {
		err = f.applyChanges(ctx, t, toUs)
	}
	if err == nil {
		err = f.checkTokens(ctx, t.Id)
	}
	if err == nil && toUs > t.fromUs && f.Shards == 0 {
		err = f.followLayout(ctx, t, toUs)
	}
	if err != nil || toUs < cutUs {
		return err
	}
	if err := f.createIndexes(ctx, t.Table, wanted, api.Index_READY); err != nil {
		return err
	}
	for _, req := range settingsOf(t.Table, wanted) {
		if err := f.alterTable(ctx, t.Table, req); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) followLayout(ctx context.Context, t followed, toUs int64) error {
	for _, req := range layoutOf(t.copy.SchemaAt(t.fromUs), t.copy.SchemaAt(toUs)) {
		switch err := f.alterTable(ctx, t.Table, req); {
		case err == nil, errors.Is(err, client.ErrNoIndex):
		case errors.Is(err, errInDoubt), errors.Is(err, ErrTakenOver), ctx.Err() != nil:
			return err
		default: // The standby may be the smaller cluster.
			f.Warn(fmt.Errorf("table %s keeps its shards and replicas as they are: %w", t.Name, err))
		}
	}
	return nil
}

func (f *follower) checkTokens(ctx context.Context, table api.TableID) error {
	if f.promoting {
		return f.tokens.check(ctx, table, 0)
	}
	return f.tokens.check(ctx, table, checkTokensEvery)
}

func (f *follower) alterTable(ctx context.Context, t *api.Table, req *api.AlterRequest) error {
	req.IfTable = t.Id
	err := f.alter(ctx, req)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %w", errInDoubt, err)
	}
	return err
}

// dropIndexes also takes them out of t, which must be the caller's own. One that has failed over duplicates is made over again instead.
func (f *follower) dropIndexes(ctx context.Context, t *api.Table, unwanted func(*api.Index) bool) error {
	for _, x := range slices.Clone(t.Indexes) {
		if topology.IndexNamed(t, x.Name) != x || !topology.Dropping(x) && x.State != api.Index_FAILED && !unwanted(x) {
			continue
		}
		if topology.FailedOverDuplicates(x) && !unwanted(x) {
			f.Warn(besideDuplicates(t.Name, x.Name))
			if err := f.createIndex(ctx, t, x); err != nil {
				return err
			}
			x.State = api.Index_BUILDING
			continue
		}
		name := &api.IndexName{Table: t.Name, Index: x.Name}
		err := f.alterTable(ctx, t, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}})
		if err != nil && !errors.Is(err, client.ErrNoIndex) {
			return err
		}
		if x.State == api.Index_FAILED {
			f.Warn(fmt.Errorf("index %s/%s is built again, since it has failed: %s", t.Name, x.Name, x.Failure))
		}
		t.Indexes = slices.DeleteFunc(t.Indexes, func(other *api.Index) bool { return other.Name == x.Name })
	}
	return nil
}

// createIndexes begins to build those that the table lacks, of the ones that are in some state in the other cluster.
func (f *follower) createIndexes(ctx context.Context, t, wanted *api.Table, state api.Index_State) error {
	for _, x := range wanted.Indexes {
		if x.State != state || topology.IndexNamed(t, x.Name) != nil {
			continue
		}
		if err := f.createIndex(ctx, t, x); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) createIndex(ctx context.Context, t *api.Table, x *api.Index) error {
	req := indexCreation(t.Name, t.Origin.From, x, f.Shards)
	req.SkipSample = true
	return f.alterTable(ctx, t, req)
}

// settingsOf returns the changes that give a table the settings of a definition.
func settingsOf(t, wanted *api.Table) (changes []*api.AlterRequest) {
	if t.Expires != wanted.Expires {
		changes = append(changes, &api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: t.Name, Field: wanted.Expires}}})
	}
	if !t.Standby.Changes.EqualVT(wanted.Changes) {
		if t.Standby.Changes != nil && wanted.Changes != nil { // A feed would keep its size.
			changes = append(changes, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: t.Name}}})
		}
		changes = append(changes, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: t.Name, Retention: wanted.Changes}}})
	}
	// A stream has a name of its own here, which is left out of the comparison.
	if !slices.EqualFunc(schema.RestoredLabels(t.Labels, 0), schema.RestoredLabels(wanted.Labels, 0), (*api.Label).EqualVT) {
		set := &api.SetLabels{Table: t.Name, Set: schema.RestoredLabels(wanted.Labels, time.Now().UnixMilli())}
		for _, label := range t.Labels {
			if !slices.ContainsFunc(set.Set, func(kept *api.Label) bool { return kept.Name == label.Name }) {
				set.Remove = append(set.Remove, label.Name)
			}
		}
		changes = append(changes, &api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: set}})
	}
	return changes
}

// layoutOf returns the changes of shards and replicas between two definitions. So the standby can take the other cluster's
// load, and yet keeps what an operator has given it until that cluster changes again.
func layoutOf(before, after *api.Table) (changes []*api.AlterRequest) {
	reshard := func(index string, shards uint32) {
		changes = append(changes, &api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: after.Name, Index: index, Shards: shards}}})
	}
	if before.WantedShards != after.WantedShards {
		reshard("", after.WantedShards)
	}
	for _, x := range after.Indexes {
		if was := topology.IndexNamed(before, x.Name); sameIndex(was, x) && x.State == api.Index_READY && was.Definition.Shards != x.Definition.Shards {
			reshard(x.Name, x.Definition.Shards)
		}
	}
	if before.WantedReplicas() != after.WantedReplicas() {
		set := &api.SetReplicas{Table: after.Name, Replicas: uint32(after.WantedReplicas())}
		changes = append(changes, &api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: set}})
	}
	return changes
}
