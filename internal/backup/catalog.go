package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A round reads the catalog before it chooses its cut, and again afterwards. What happened between two readings is not
// guessed: the catalog lists each table's definitions with their times, keeps a dropped table until its hold has ended,
// and counts the tables that are made. Where that leaves a doubt the manifest says so, and a restore is refused.

var errCatalogChanged = errors.New("the tables keep changing before the backup can cut; run it again, and it goes on")

// readPrimary is readCatalog for a backup. A standby's own cuts would have parts of the other cluster's transactions.
func readPrimary(ctx context.Context, c *client.Client) (*topology.View, error) {
	view, err := readCatalog(ctx, c)
	if err == nil && view.Role().GetFollowing() != nil {
		return nil, errors.New("this cluster is a standby, and cannot be backed up until it is promoted")
	}
	return view, err
}

// noteForStandby takes the catalog as it was read after the cut was chosen.
func (b *Backup) noteForStandby(ctx context.Context, view *topology.View) error {
	if !version.Has(view.Format, version.Standbys) {
		return nil
	}
	m := b.manifest
	if shown := view.APIKeys(); b.keys == nil || !slices.EqualFunc(shown, b.keys, (*api.APIKey).EqualVT) {
		var keys []*api.APIKey
		if err := persist(ctx, func() (err error) {
			keys, err = b.client.APIKeysForBackup(ctx)
			return err
		}); err != nil {
			return err
		}
		m.APIKeys, b.keys = nil, []*api.APIKey{}
		for _, key := range keys {
			hidden := key.CloneVT()
			hidden.Hash, hidden.Seed = nil, nil
			m.APIKeys, b.keys = append(m.APIKeys, archive.Key{APIKey: key}), append(b.keys, hidden)
		}
	}
	return b.noteRole(view.Role())
}

// wanted returns the tables that serve, and the dropped ones whose last writes the backup has yet to get.
func (b *Backup) wanted(view *topology.View) []*api.Table {
	return slices.DeleteFunc(view.TablesWithDropped(), func(t *api.Table) bool {
		return t.Restoring || topology.Discarded(t) || t.Dropping && (!isHeld(t, b.id) || b.hasEnd(t))
	})
}

// hasEnd reports whether the manifest has all of a dropped table.
func (b *Backup) hasEnd(t *api.Table) bool {
	return topology.Dropped(t) &&
		slices.ContainsFunc(b.manifest.Copies, func(c *archive.Copy) bool { return c.TableID == t.Id && c.DroppedUs == t.DroppedUs })
}

// followCatalog has each table keep its changes, and gives it a copy. It reports whether any has yet to reach its first
// cut.
func (b *Backup) followCatalog(ctx context.Context) (began bool, _ error) {
	view, err := readPrimary(ctx, b.client)
	if err != nil {
		return false, err
	}
	if err := b.heedRole(ctx, view); err != nil {
		return false, err
	}
	if due := b.dueHolds(view); len(due) > 0 {
		if err := changeHolds(ctx, b.client, due, outageTimeout); err != nil {
			return false, err
		}
		if view, err = readCatalog(ctx, b.client); err != nil {
			return false, err
		}
	}
	tables := map[api.TableID]*table{}
	for _, listed := range b.wanted(view) {
		t := b.tables[listed.Id]
		if t == nil || t.Cursors == nil || t.Table != listed.Name {
			t = newTable(b.copyOf(listed))
		}
		t.listed, tables[listed.Id], began = listed, t, began || t.FromUs == 0
	}
	b.format, b.tables, b.newTables = view.Format, tables, newTables(view)
	return began, nil
}

// copyOf returns the copy that can go on, or else a new one. That replaces any which ended before its first cut.
func (b *Backup) copyOf(t *api.Table) *archive.Copy {
	m := b.manifest
	next := &archive.Copy{Table: t.Name, TableID: t.Id, SinceUs: m.ThroughUs, Cursors: make([]string, len(t.Ranges))}
	next.EarlierCalls = &api.TakenCalls{}
	for _, c := range m.Copies {
		if c.TableID == t.Id && c.Table == t.Name && c.Cursors != nil {
			return c
		}
	}
	m.Copies = append(slices.DeleteFunc(m.Copies, func(c *archive.Copy) bool { return c.TableID == t.Id && c.ThroughUs == 0 }), next)
	return next
}

// confirmCatalog must follow the choice of a cut. A table that has begun to serve since the round listed them may have
// writes from before it, and a definition may have changed before it.
func (b *Backup) confirmCatalog(ctx context.Context, cutUs int64) (*topology.View, error) {
	view, err := readPrimary(ctx, b.client)
	if err != nil {
		return nil, err
	}
	if newTables(view).GetCount() != b.newTables.GetCount() {
		return nil, errCatalogChanged
	}
	wanted := b.wanted(view)
	for _, now := range wanted {
		t := b.tables[now.Id]
		if t != nil {
			t.definitions, err = definitionsUntil(cutUs, t.listed, now)
		}
		if t == nil || err != nil {
			return nil, fmt.Errorf("table %s: %w", now.Name, cmp.Or(err, errCatalogChanged))
		}
	}
	if len(wanted) != len(b.tables) {
		return nil, errCatalogChanged
	}
	return view, nil
}

// definitionsUntil returns a table's latest definitions up to a cut, from the readings before and after that.
func definitionsUntil(cutUs int64, before, after *api.Table) (all []archive.Dated, _ error) {
	if len(before.Definitions) == 0 { // Data format 4 has no times.
		if d := topology.Definition(before); d.EqualVT(topology.Definition(after)) {
			return []archive.Dated{{Table: d}}, nil
		}
		return nil, errCatalogChanged
	}
	// What was there before the cut was chosen counts, whatever the catalog's clock said.
	untilUs := max(cutUs, before.Definitions[len(before.Definitions)-1].SinceUs)
	for _, d := range after.Definitions {
		if d.SinceUs > untilUs {
			break
		}
		table := new(api.Table)
		if len(d.Table) == 0 {
			table = topology.Definition(after)
		} else if err := table.UnmarshalVTUnsafe(d.Table); err != nil {
			return nil, err
		}
		all = append(all, archive.Dated{SinceUs: d.SinceUs, Table: table})
	}
	if len(all) == 0 {
		return nil, errCatalogChanged
	}
	return all, nil
}

// noteCut returns the copies whose tables have gone before the backup could read them to their end.
func (b *Backup) noteCut(cutUs int64) (cutShort []*archive.Copy) {
	m := b.manifest
	known := map[api.TableID]bool{}
	for _, c := range m.Copies {
		if t := b.tables[c.TableID]; t == nil || t.Table != c.Table { // A restored catalog may use an id again.
			if c.GoneUs == 0 {
				c.GoneUs, c.Cursors = cutUs, nil
				if c.ThroughUs == m.ThroughUs && c.ThroughUs != 0 && c.DroppedUs == 0 {
					cutShort = append(cutShort, c)
				}
			}
		} else if c.ThroughUs == m.ThroughUs {
			known[c.TableID] = true
		}
	}
	if m.ThroughUs == 0 || m.NewTables != nil && *m.NewTables+uint64(len(b.tables)-len(known)) != b.newTables.GetCount() {
		m.Unseen = append(m.Unseen, archive.Span{AfterUs: m.ThroughUs, BeforeUs: cutUs})
	}
	if m.ThroughUs, m.NewTables = cutUs, nil; b.newTables != nil {
		m.NewTables = new(b.newTables.Count)
	}
	m.IDsAhead = idtime.Spans(m.IDsAhead).After(cutUs/1000 + schema.MaxClockLead.Milliseconds())
	for _, t := range b.tables {
		if t.FromUs != 0 && t.FromUs <= receiptsAfterUs(cutUs) {
			t.EarlierCalls = nil
		}
		t.NoteEras(t.erasBefore, t.eras(), cutUs)
		if !topology.Dropped(t.listed) {
			t.Extend(cutUs, t.definitions)
			continue
		}
		// The shards' clocks may be ahead of the catalog's, and the copy's last moment must have every write.
		endUs := max(min(t.listed.DroppedUs, cutUs-1), t.LastUs, t.FromUs, m.PrunedUs)
		// An earlier copy may have been cut just after the drop. It may be damaged, so this one must outlast it.
		for _, c := range m.Copies {
			if c.TableID == t.TableID && c != t.Copy {
				endUs = max(endUs, c.ThroughUs+1)
			}
		}
		t.Extend(endUs, t.definitions)
		t.DroppedUs, t.Cursors = t.listed.DroppedUs, nil
		for _, c := range m.Copies {
			if c.TableID == t.TableID {
				c.GoneUs = cmp.Or(c.GoneUs, endUs+1)
			}
		}
	}
	return cutShort
}

// releaseDropped lets go of the dropped tables that the saved manifest has to their end.
func (b *Backup) releaseDropped(ctx context.Context, view *topology.View) {
	var ends []*api.SetChanges
	for _, t := range view.TablesWithDropped() {
		for _, id := range []uint64{b.id, followerID(b.id)} {
			if b.hasEnd(t) && holdOf(t.Backups, id) != nil {
				ends = append(ends, &api.SetChanges{Table: t.Name, TableId: t.Id, Backup: id})
			}
		}
	}
	if err := changeHolds(ctx, b.client, ends, outageTimeout); err != nil && ctx.Err() == nil {
		b.Warn(fmt.Errorf("the cluster keeps a dropped table until the next cut: %w", err))
	}
}
