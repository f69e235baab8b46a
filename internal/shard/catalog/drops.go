package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard that is cut off from the catalog goes on serving, and so do the
// clients on its side. So a drop takes two steps. First the catalog marks the
// table or the build, and each shard that hears of it logs a seal: from that
// entry on it refuses. Only when every shard has reported its seal does the
// object leave the catalog. That is the instant at which the drop takes effect:
// until then the name is taken, nobody is told "not found", and the drop is not
// acknowledged. No timeout can replace a seal, since nothing bounds how long a
// shard may serve without the catalog.

// unsealed returns the shards among some ranges that may still serve what they
// were told to give up. Whether a report shows the seal is for logged to say.
func (c census) unsealed(view *topology.View, ranges []*api.Range, logged func(*wire.Report) bool) (shards []api.ShardID) {
	for _, r := range ranges {
		s := view.Shard(r.Shard)
		if _, report := c.leader(s); !logged(report) && !topology.Abandoned(s) {
			shards = append(shards, r.Shard)
		}
	}
	return shards
}

// behind returns the base shards that have yet to log a table's present
// definition, and so may keep a build that it no longer has, or take writes
// though it is being dropped.
func (c census) behind(view *topology.View, t *api.Table) []api.ShardID {
	return c.unsealed(view, topology.MayServe(t), func(r *wire.Report) bool { return r.GetBase().GetTableVersion() >= t.Version })
}

// unretired returns the shards of some builds that may still answer queries.
func (c census) unretired(view *topology.View, builds ...*api.Index) (shards []api.ShardID) {
	for _, x := range builds {
		shards = append(shards, c.unsealed(view, x.Ranges, func(r *wire.Report) bool { return r.GetIndex().GetRetired() })...)
	}
	return shards
}

// tableDropAwaits returns the shards that keep a table from going. Those of its
// indexes count too, since a page is answered without the base shards.
func (c census) tableDropAwaits(view *topology.View, t *api.Table) []api.ShardID {
	return append(c.behind(view, t), c.unretired(view, t.Indexes...)...)
}

// buildDropAwaits returns the shards that keep a build from its next step towards going.
// Base shards count at both steps. A replica of a unique index that has heard nothing answers
// on one base shard's reply, so all must have stopped giving it before any takes a duplicate.
func (c census) buildDropAwaits(view *topology.View, t *api.Table, x *api.Index) []api.ShardID {
	behind := slices.DeleteFunc(c.behind(view, t), func(id api.ShardID) bool { return hasNoCopy(view, view.Shard(id)) })
	return append(c.unretired(view, append(topology.Replaced(t, x), x)...), behind...)
}

// hasNoCopy reports whether an operator has given up every node that votes in a base shard. Its members stay listed, in case a
// disk turns up, but by that give-up it serves nobody. If one does turn up, the build's own shards are sealed, and grant it no claim.
func hasNoCopy(view *topology.View, s *api.Shard) bool {
	lost := &wire.Lost{}
	for _, m := range s.Members {
		if view.Node(m.Node).GetGivenUp() {
			lost.Nodes = append(lost.Nodes, m.Node)
		}
	}
	left, _ := survivors(s, lost)
	return left == 0
}

// pendingTableDrop says what the drop of a table waits for.
func (c census) pendingTableDrop(view *topology.View, t *api.Table) string {
	return pendingDrop(fmt.Sprintf("table %q", t.Name), c.tableDropAwaits(view, t))
}

// pendingIndexDrop says what must happen before a build, and those that it replaced, are gone.
func (c census) pendingIndexDrop(view *topology.View, t *api.Table, x *api.Index) string {
	if t.Dropping {
		return c.pendingTableDrop(view, t)
	}
	return pendingDrop(fmt.Sprintf("index %q of table %q", x.Name, t.Name), c.buildDropAwaits(view, t, x))
}

func pendingDrop(what string, awaited []api.ShardID) string {
	text := what + " is being dropped, which goes on unaided"
	if len(awaited) == 0 {
		return text
	}
	var ids []string
	for _, id := range slices.Sorted(slices.Values(awaited)) {
		ids = append(ids, fmt.Sprint(id))
	}
	return text + ": it waits for " + listOf("shard", ids) + " to confirm, and until then the name is not free"
}

// dropProblems names the drops that wait for shards, and the rebuilds that wait for an old build's.
func (c census) dropProblems(view *topology.View) (all []string) {
	const advice = " A shard can do so once most of its nodes are up and reach the catalog. For nodes that are lost for good, see `ledgerline give-up`."
	for _, t := range view.Tables() {
		if t.Dropping {
			if len(c.tableDropAwaits(view, t)) > 0 {
				all = append(all, "The "+c.pendingTableDrop(view, t)+"."+advice)
			}
			continue
		}
		for _, x := range t.Indexes {
			if topology.IndexNamed(t, x.Name) != x {
				continue
			}
			if topology.Dropping(x) && len(c.buildDropAwaits(view, t, x)) > 0 {
				all = append(all, "The "+c.pendingIndexDrop(view, t, x)+"."+advice)
			} else if old := c.unretired(view, slices.DeleteFunc(topology.Replaced(t, x), (*api.Index).GetSuperseded)...); len(old) > 0 {
				all = append(all, fmt.Sprintf("Index %s/%s has been built anew, and shard %d of its former build has yet to confirm that it has stopped.%s", t.Name, x.Name, old[0], advice))
			}
		}
	}
	return all
}

// nameInUse refuses for now a change that names a table or an index which is
// being dropped. What that change means is known only once the drop has ended.
func (l *leader) nameInUse(req *api.AlterRequest) *api.Error {
	var table, index string
	switch c := req.GetChange().(type) {
	case *api.AlterRequest_CreateTable:
		table = c.CreateTable.GetName()
	case *api.AlterRequest_CreateIndex:
		table, index = c.CreateIndex.GetName().GetTable(), c.CreateIndex.GetName().GetIndex()
	case *api.AlterRequest_Reshard:
		table, index = c.Reshard.GetTable(), c.Reshard.GetIndex()
		if t := l.ahead.TableNamed(table); !t.GetDropping() && !topology.Dropping(topology.IndexNamed(t, index)) {
			return nil
		}
	default:
		return nil
	}
	t := l.ahead.TableNamed(table)
	switch x := topology.IndexNamed(t, index); {
	case t.GetDropping():
		return notYet("the %s", l.roll.heard.pendingTableDrop(l.ahead, t))
	// The next table inherits from a drop that has been applied.
	case t == nil && l.machine.view.TableNamed(table) != nil:
		return notYet("the %s", pendingDrop(fmt.Sprintf("table %q", table), nil))
	case t == nil && index == "":
		return l.awaitRequestIDs(table)
	// Base shards refuse duplicates for a failed build until they have logged its end.
	case topology.Dropping(x), x.GetState() == api.Index_FAILED && len(x.Ranges) > 0:
		return notYet("the %s", l.roll.heard.pendingIndexDrop(l.ahead, t, x))
	}
	return nil
}

// mustServeFor returns the table of a change, if that does not serve yet and the change needs it to.
// Nobody but its restore may give it an index, since that marks the table as loaded. And the end of a restore sets the table's
// expiry, its feed and its least number of shards, and would undo a change of those.
func (l *leader) mustServeFor(req *api.AlterRequest) *api.Table {
	t, index := l.ahead.TableNamed(auth.Altered(req)), req.GetCreateIndex()
	if t.GetRestoring() && !t.Dropping && (req.GetSetExpiry() != nil || req.GetSetChanges() != nil || req.GetReshard() != nil || index != nil && index.RestoredFrom != t.Origin.From) {
		return t
	}
	return nil
}

// awaitRestore has such a change wait. An offline table waits for its user instead, so there the change is decided, and refused.
// Every copy of the request must meet that refusal, or one that was still waiting would take effect when the table is opened.
func (l *leader) awaitRestore(req *api.AlterRequest) *api.Error {
	if t := l.mustServeFor(req); t != nil && !topology.Offline(t) {
		return notYet("%s", topology.BeingRestored(t).Message)
	}
	return nil
}

// unfinishedDrop returns nil once the table or the build that a drop named has left the catalog.
func (l *leader) unfinishedDrop(subject *wire.AlterOutcome) *api.Error {
	view := l.machine.view
	t := view.Table(subject.Table)
	switch x := topology.Build(t, subject.Build); {
	case x != nil:
		return underWay("the %s", l.roll.heard.pendingIndexDrop(view, t, x))
	case t != nil && !topology.Dropped(t) && subject.Build == 0:
		return underWay("the %s", l.roll.heard.pendingTableDrop(view, t))
	}
	return nil
}

// tendDroppedTable ends a drop once all of the table's shards are sealed. The table then goes, unless backups have yet
// to read it. In that case it loses its name and its indexes now, and the rest when their holds have ended.
func (l *leader) tendDroppedTable(e *edit, t *api.Table) {
	if !topology.Dropped(t) {
		if len(l.roll.heard.tableDropAwaits(l.ahead, t)) > 0 {
			return
		}
		if l.unsureOfTime() != nil { // The next table of the name tells late tries by the time of the drop, and backups end the table there.
			return
		}
		l.term.Log().Info("table dropped", "table", t.Name)
		e.dropped = l.dropped(t)
		for _, x := range t.Indexes {
			e.removeShards(x.Ranges)
			delete(l.samples, x.Build)
		}
		next := e.table(t.Id)
		next.DroppedUs, next.Indexes = l.term.ClusterTime().UnixMicro(), nil
	}
	if t.KeptForBackups {
		return
	}
	e.tables[t.Id] = nil
	e.removeShards(t.Ranges)
	for _, step := range t.Steps {
		e.removeShards(slices.Concat(step.Parents, step.Children))
	}
}

// tendDroppedBuild takes a build from RETIRING to DROPPING, and then away. It
// lets the builds that this one replaced go first: the newest holds the name
// for all of them, and keeps the base shards from changing what they may answer.
func (l *leader) tendDroppedBuild(e *edit, t *api.Table, x *api.Index) {
	switch {
	case len(topology.Replaced(t, x)) > 0 || len(l.roll.heard.buildDropAwaits(l.ahead, t, x)) > 0:
	case x.State == api.Index_RETIRING:
		l.setState(e, t, x, api.Index_DROPPING)
	default:
		e.removeShards(x.Ranges)
		next := e.table(t.Id)
		next.Indexes = slices.DeleteFunc(next.Indexes, func(other *api.Index) bool { return other.Build == x.Build })
	}
}
