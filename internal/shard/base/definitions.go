package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// definer logs the table's definitions as they come from the catalog. Only a logged definition counts, so every
// replica applies each write under the same one.
type definer struct {
	leader *leader
	// proposed says that a definition is on its way through the log, and draining that one waits for the prepared
	// branches of transactions to end.
	proposed, draining bool
	putOff             putOff
}

// followCatalog logs a newer definition of the table, which orders it with the writes.
func (d *definer) followCatalog() {
	l := d.leader
	l.beginRecordingMoves()
	view := l.term.View()
	table := view.Table(view.Shard(l.id).GetTable())
	l.sealing = l.sealed || l.disowned(view)
	if d.proposed || table.GetVersion() <= l.table.GetVersion() || l.lessor.leasesOutlive(table) ||
		l.contradicts(table) || d.putsOff(table) {
		return
	}
	if d.awaitsTransactions(table) {
		return
	}
	d.proposed, d.putOff = true, putOff{}
	wasSealed := l.sealed
	table = table.CloneVT()
	// A build that has failed lists the records that it failed on, and no shard needs those in its log.
	table.Indexes = slices.DeleteFunc(table.Indexes, func(x *api.Index) bool { return !kept(x) })
	table.Definitions = nil // Only backups need these.
	// A catalog that has lost the table's opening would have it take loads again, over what clients have written and deleted since.
	table.Restoring = table.Restoring && (l.table == nil || l.table.Restoring)
	command := &wire.BaseCommand{Define: table, Resumption: l.firstEra(table)}
	if l.mayUse(version.ExactWalks) {
		command.RecordsMoves, command.MovedOrders = true, l.droppedOrders(table)
	}
	l.propose(command, func(any) {
		d.proposed, l.definedAt = false, l.state.Lsn
		if l.sealed && !wasSealed {
			l.sealing = true
			l.announceSeal()
		}
		l.feeder.forgetRemovedBuilds()
		l.expirer.Defined()
		l.watchers.wakeAll()
		l.serveEarly()
	})
}

// awaitsTransactions reports whether a definition cannot be logged yet. A prepared branch would lack the mutations
// of a new build. Neither it nor a decision would outlast a seal, since only records go to the children.
func (d *definer) awaitsTransactions(table *api.Table) bool {
	l := d.leader
	t := &l.txns
	if t.Quiet() {
		return !t.home.Idle() && (table.Dropping || !topology.Has(table.Ranges, l.id))
	}
	if !d.draining {
		d.draining = true
		t.WhenQuiet(nil, func() {
			d.draining = false
			d.followCatalog()
		})
	}
	return true
}

// While a table is resharded its definition changes twice a second. If every shard logged each at once, all
// lanes would be busy at the same moment, and every write under way would begin again. So a shard puts off
// a definition that tells only of other shards' steps. That is safe, since any shard may be slow to hear of one.

// Each shard waits for a fraction of maxPutOff that follows from its id, so they log a definition at different moments.
// Whoever needs all of them to have logged it waits no longer than that.
const (
	maxPutOff    = 8 * time.Second
	putOffPhases = 32
)

// putOff is the latest definition that has been put off, if any.
type putOff struct {
	version uint64
	until   time.Duration
}

// putsOff reports whether a newer definition can wait.
func (d *definer) putsOff(table *api.Table) bool {
	l := d.leader
	if d.putOff.version != table.Version {
		if l.table == nil || l.disowned(l.term.View()) && !l.sealed || d.concerns(table) {
			return false
		}
		if d.putOff.version == 0 {
			d.putOff.until = l.term.Now() + maxPutOff*time.Duration(l.id%putOffPhases+1)/putOffPhases
		}
		d.putOff.version = table.Version
	}
	return l.term.Now() < d.putOff.until
}

// concerns reports whether a definition differs from the logged one in more than other shards' steps.
// While anything is built or dropped every definition does, since the catalog may be waiting for the very latest to be
// logged.
func (d *definer) concerns(table *api.Table) bool {
	l := d.leader
	unsettled := func(x *api.Index) bool { return x.State != api.Index_READY && len(x.Ranges) > 0 }
	if table.WantedShards == 0 || table.Dropping || slices.ContainsFunc(table.Indexes, unsettled) ||
		topology.Has(table.Ranges, l.id) == l.sealed || !topology.ParentIn(table, l.id).EqualVT(topology.ParentIn(l.table, l.id)) {
		return true
	}
	indexes := slices.DeleteFunc(slices.Clone(table.Indexes), func(x *api.Index) bool { return !kept(x) })
	if !slices.EqualFunc(indexes, l.table.Indexes, (*api.Index).EqualVT) {
		return true
	}
	// The rest by reflection, which is slow, so that a new field concerns every shard.
	logged, newer := l.table.ProtoReflect(), table.ProtoReflect()
	fields := newer.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		switch f.Name() {
		case "ranges", "steps", "former_shards", "former_shards_from", "version", "indexes", "definitions":
		default:
			if !logged.Get(f).Equal(newer.Get(f)) {
				return true
			}
		}
	}
	return false
}
