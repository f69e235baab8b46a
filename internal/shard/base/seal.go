package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Once the children have caught up, the catalog gives them the parents' ranges. To log that definition is the parent's
// seal. No attempt under way applies after it, since each was worked out by an older definition. So the parent's rows
// and its last LSN are final, and all that it still does is to tell its children and its index shards so.
//
// A seal is never lifted, since the children may have taken writes. model/reshard_eras.pml checks these rules.

// outlastsSeal reports whether a sealed parent still takes a request.
// Those are from its children and its index shards, and none reads a record as it is now.
func outlastsSeal(req *shard.Request) bool {
	switch req.Op.(type) {
	case *wire.Request_Pull, *wire.Request_Fetch, *wire.Request_Aggregate, *wire.Request_Refreshes,
		*wire.Request_AwaitIntents, *wire.Request_AwaitOrListIntents, *wire.Request_ListPending, *wire.Request_Permit:
		return true
	}
	return false
}

// disowned reports whether a later definition than the logged one gives this shard's records to others. The shard
// then turns clients away at once. It may have logged that seal before and lost it, so that its children serve.
// Or it is a child whose cutover the catalog has lost, so that its parent may.
func (m *machine) disowned(view *topology.View) bool {
	table := view.Table(m.table.GetId())
	return table.GetVersion() > m.table.GetVersion() && (!topology.Has(table.Ranges, m.id) || m.cutsOverAgain(table))
}

// closed reports whether the shard has no records to serve, since its table is being dropped or children have them.
func (l *leader) closed() bool { return l.table.Dropping || l.sealing }

// inLimbo reports whether the shard can tell an index shard neither that it is current, nor where its changes end.
func (l *leader) inLimbo() bool { return l.sealing && !l.sealed }

// contradicts reports whether a definition would lift this shard's seal, or take its records away without naming
// children. Both come from a catalog that has lost a cutover, and which learns of that from the shard's report.
func (m *machine) contradicts(table *api.Table) bool {
	if table.Dropping {
		return false
	}
	if topology.Has(table.Ranges, m.id) {
		return m.sealed
	}
	return topology.ParentIn(table, m.id) == nil
}

// cutsOverAgain reports whether a definition repeats a cutover that this shard has logged and the catalog has lost.
// An era is then due. Other children may have given out versions, or the parent may have taken writes that are lost.
func (m *machine) cutsOverAgain(table *api.Table) bool {
	stepIn := topology.ChildIn
	if m.sealed {
		stepIn = topology.ParentIn
	}
	logged := stepIn(m.table, m.id).GetCutover()
	return logged != 0 && stepIn(table, m.id).GetCutover() > logged
}

// announceSeal spares the index shards and the children the wait for their next question,
// since writes to these records stand still until both know.
func (l *leader) announceSeal() {
	failpoint.Hit("parent-sealed")
	l.pusher.sendAllGathered() // The feeds below say that no change has been left out.
	for _, b := range l.builds {
		for _, r := range b.Ranges {
			if f := l.feeder.feeds[r.Shard]; f != nil && f.subscriber.Node != 0 {
				feed := &wire.Feed{After: f.sent, Through: l.state.Lsn, Seal: topology.ParentIn(l.table, l.id), Prompt: true}
				l.nameTimeline(feed)
				l.term.Tell(f.subscriber, &wire.Request{Op: &wire.Request_Feed{Feed: feed}})
			}
		}
	}
	l.parent.releasePulls()
}
