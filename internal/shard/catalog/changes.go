package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog only says whether a table's changes are kept. Whether a reader has missed any is for the base shards to tell
// (base/capture.go), so a hold that lapses too soon can cost a backup its place, but never give it a gap.

// maxHolds bounds the backups that read one table at a time, those that have died included.
const maxHolds = 16

func (l *leader) setChanges(e *edit, c *api.SetChanges, subject *wire.AlterOutcome) *api.Error {
	t, refusal := l.ahead.ServingTable(c.GetTable())
	if refusal != nil {
		return &api.Error{Code: api.Error_NOT_FOUND, Reason: api.Error_NO_TABLE, Message: refusal.Message}
	}
	if err := schema.CheckRetention(c.Retention); err != nil {
		return shard.AsError(err)
	}
	subject.Table = t.Id
	if c.Backup == 0 {
		if !withKeptSize(c.Retention, t.Changes).EqualVT(t.Changes) {
			e.table(t.Id).Changes = withKeptSize(c.Retention, t.Changes)
		}
		return nil
	}
	holds := slices.DeleteFunc(slices.Clone(t.Backups), func(h *api.BackupHold) bool { return h.Backup == c.Backup })
	if c.Retention != nil {
		until := l.term.ClusterTime().Add(time.Duration(c.Retention.KeepS) * time.Second)
		holds = append(holds, &api.BackupHold{Backup: c.Backup, Retention: c.Retention, UntilMs: until.UnixMilli()})
	}
	if len(holds) > maxHolds {
		return api.Errorf(api.Error_INVALID, "%d backups of table %q are running or were interrupted, which is the limit; finish one, or wait for its hold to lapse", maxHolds, t.Name)
	}
	if !slices.EqualFunc(holds, t.Backups, (*api.BackupHold).EqualVT) {
		e.table(t.Id).Backups = holds
	}
	return nil
}

// tendHolds lets the holds of backups that have died lapse.
func (l *leader) tendHolds(t *api.Table) {
	lapsed := func(h *api.BackupHold) bool { return h.UntilMs < l.term.AgreedTime().UnixMilli() }
	if slices.ContainsFunc(t.Backups, lapsed) {
		l.change(func(e *edit) {
			next := e.table(t.Id)
			next.Backups = slices.DeleteFunc(next.Backups, lapsed)
		})
	}
}

func (l *leader) finishRestore(e *edit, c *api.FinishRestore, subject *wire.AlterOutcome) *api.Error {
	t, err := findTable(l.ahead, c.GetTable())
	if err != nil {
		return err
	}
	if t.Dropping || t.Origin == nil || t.Origin.From != c.From {
		return api.Errorf(api.Error_CONDITION_FAILED, "table %q is not being restored from this backup", t.Name)
	}
	if subject.Table = t.Id; !t.Restoring { // The restore asks again, since it got no answer.
		return nil
	}
	for _, err := range []error{schema.CheckExpiry(t.Key, c.Expires), schema.CheckRetention(c.Changes)} {
		if err != nil {
			return shard.AsError(err)
		}
	}
	next := e.table(t.Id)
	next.Restoring, next.Expires, next.Changes, next.MinShards = false, c.Expires, c.Changes, min(c.MinShards, next.MinShards)
	next.CreatedShards = cmp.Or(min(c.CreatedShards, schema.MaxShards), next.CreatedShards)
	l.term.Log().Info("table restored", "table", t.Name, "from", c.From)
	return nil
}

// untilLogged returns an obstacle that lasts until every shard that may serve a table has logged its present definition, or a later one.
func (l *leader) untilLogged(id api.TableID) func() *api.Error {
	version := l.machine.view.Table(id).GetVersion()
	return func() *api.Error {
		t := l.machine.view.Table(id)
		if t == nil {
			return nil
		}
		behind := l.roll.heard.unfenced(l.machine.view, topology.MayServe(t), func(r *wire.Report) bool { return r.GetBase().GetTableVersion() >= version })
		if len(behind) == 0 {
			return nil
		}
		return underWay("shard %d of table %q has yet to log the change; see `ledgerline status`", behind[0], t.Name)
	}
}
