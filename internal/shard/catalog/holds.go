package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A hold has a table keep its changes for one backup, even if the table is dropped. Whether a reader has missed any is
// for the base shards to tell (base/capture.go), so a hold that lapses too soon can cost a backup its place, but never
// give it a gap.

// maxHolds bounds the backups that read one table at a time, those that have died included.
const maxHolds = 16

func (l *leader) setHold(e *edit, c *api.SetChanges, subject *wire.AlterOutcome) *api.Error {
	if c.NewTables {
		return l.holdNewTables(e, c)
	}
	t, refusal := l.ahead.ServingTable(c.Table)
	if c.TableId != 0 {
		t, refusal = l.ahead.TableForBackup(c.TableId)
	}
	if refusal != nil {
		return &api.Error{Code: api.Error_NOT_FOUND, Reason: api.Error_NO_TABLE, Message: refusal.Message}
	}
	if t.Dropping && c.Retention != nil {
		return api.Errorf(api.Error_NOT_FOUND, "table %q has been dropped", t.Name).Because(api.Error_NO_TABLE)
	}
	holds := l.withHold(t.Backups, c)
	if len(holds) > maxHolds {
		return tooManyHolds()
	}
	if c.Retention != nil { // Nobody relies on the end of a hold, so that waits for no shard.
		subject.Table = t.Id
	}
	if !slices.EqualFunc(holds, t.Backups, (*api.BackupHold).EqualVT) {
		e.table(t.Id).Backups = holds
	}
	return nil
}

func (l *leader) holdNewTables(e *edit, c *api.SetChanges) *api.Error {
	had := l.ahead.Shard(api.CatalogShard).GetNewTables()
	holds := l.withHold(had.GetHolds(), c)
	if len(holds) > maxHolds {
		return tooManyHolds()
	}
	if !slices.EqualFunc(holds, had.GetHolds(), (*api.BackupHold).EqualVT) {
		e.shard(api.CatalogShard).NewTables = &api.NewTables{Holds: holds, Count: had.GetCount()}
	}
	return nil
}

func tooManyHolds() *api.Error {
	return api.Errorf(api.Error_INVALID,
		"%d backups are running or were interrupted, which is the limit; finish one, or run `ledgerline backup release`", maxHolds)
}

// withHold returns some holds with one set or ended.
func (l *leader) withHold(holds []*api.BackupHold, c *api.SetChanges) []*api.BackupHold {
	holds = slices.DeleteFunc(slices.Clone(holds), func(h *api.BackupHold) bool { return h.Backup == c.Backup })
	if c.Retention == nil {
		return holds
	}
	until := l.term.ClusterTime().Add(time.Duration(c.Retention.KeepS) * time.Second)
	return append(holds, &api.BackupHold{Backup: c.Backup, Retention: c.Retention, UntilMs: until.UnixMilli()})
}

// inheritHolds is for a table that begins to serve. It may be dropped again before any backup has seen it.
func inheritHolds(e *edit, t *api.Table) {
	if e.from.Shard(api.CatalogShard).GetNewTables() != nil {
		all := e.shard(api.CatalogShard).NewTables
		all.Count++
		t.Backups = slices.Clone(all.Holds)
	}
}

func (l *leader) lapsed(h *api.BackupHold) bool { return h.UntilMs < l.term.AgreedTime().UnixMilli() }

// tendHolds lets the holds of backups that have died lapse.
func (l *leader) tendHolds(t *api.Table) {
	if slices.ContainsFunc(t.Backups, l.lapsed) {
		l.change(func(e *edit) {
			next := e.table(t.Id)
			next.Backups = slices.DeleteFunc(next.Backups, l.lapsed)
		})
	}
}

// tendNewTables does the same for the holds on new tables.
func (l *leader) tendNewTables(e *edit) {
	if slices.ContainsFunc(l.ahead.Shard(api.CatalogShard).GetNewTables().GetHolds(), l.lapsed) {
		all := e.shard(api.CatalogShard).NewTables
		all.Holds = slices.DeleteFunc(all.Holds, l.lapsed)
	}
}

// tendKeptTable is for a table that is dropped, or being dropped, and kept for backups. If a whole shard has been given
// up, no backup can read the table, and the drop must not wait for a child to get that shard's records.
func (l *leader) tendKeptTable(t *api.Table) {
	abandoned := func(r *api.Range) bool {
		s := l.ahead.Shard(r.Shard)
		return topology.Abandoned(s) && !s.Inherited
	}
	if slices.ContainsFunc(topology.MayServe(t), abandoned) {
		l.change(func(e *edit) { e.table(t.Id).Backups = nil })
	} else {
		l.tendHolds(t)
	}
}

// keptNotes names the dropped tables that still take room.
func keptNotes(view *topology.View) []string {
	var names []string
	for _, t := range view.TablesWithDropped() {
		if topology.Dropped(t) {
			names = append(names, t.Name)
		}
	}
	return note(nil, "A backup has yet to read the last writes of the dropped %s. The records stay on disk until it has, "+
		"or until `ledgerline backup release` is run.", "table", names)
}
