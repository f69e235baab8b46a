package catalog

import (
	"cmp"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (l *leader) setChanges(e *edit, c *api.SetChanges, subject *wire.AlterOutcome) *api.Error {
	if c.GetBackup() != 0 {
		return l.setHold(e, c, subject)
	}
	if c.GetTableId() != 0 || c.GetNewTables() {
		return api.Errorf(api.Error_INVALID, "table_id and new_tables are only for a backup's hold")
	}
	t, refusal := findTable(l.ahead, c.GetTable())
	if refusal != nil {
		return refusal
	}
	if err := schema.CheckRetention(c.Retention); err != nil {
		return shard.AsError(err)
	}
	if subject.Table = t.Id; t.Dropping {
		return nil
	}
	if t.Standby.GetFollower() != 0 { // A feed of the follower's writes would not be one of the table's.
		if asked := withKeptSize(c.Retention, t.Standby.Changes); !asked.EqualVT(t.Standby.Changes) {
			e.table(t.Id).Standby.Changes = asked
		}
	} else if asked := withKeptSize(c.Retention, t.Changes); !asked.EqualVT(t.Changes) {
		e.table(t.Id).Changes = asked
	}
	return nil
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
	if c.Era != nil && *c.Era != l.ahead.History().CatalogEra() {
		return api.Errorf(api.Error_CONDITION_FAILED, "the cluster may have been rolled back since table %q was checked", t.Name)
	}
	for _, err := range []error{schema.CheckExpiry(t.Key, c.Expires), schema.CheckRetention(c.Changes)} {
		if err != nil {
			return shard.AsError(err)
		}
	}
	next := e.table(t.Id)
	next.Restoring, next.Expires, next.Changes, next.MinShards = false, c.Expires, c.Changes, min(c.MinShards, next.MinShards)
	if next.Standby != nil {
		next.Changes, next.Standby.Changes = nil, c.Changes
	} else if l.ahead.Role().GetDemotion() != nil {
		next.Standby = &api.StandbyTable{}
	}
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
		behind := l.roll.heard.unsealed(l.machine.view, topology.MayServe(t), func(r *wire.Report) bool { return r.GetBase().GetTableVersion() >= version })
		if len(behind) == 0 {
			return nil
		}
		return underWay("shard %d of table %q has yet to log the change; see `ledgerline status`", behind[0], t.Name)
	}
}
