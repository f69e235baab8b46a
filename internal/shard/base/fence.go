package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Once the children have caught up, the catalog gives them the parents' ranges. To log that definition is the parent's
// fence. No attempt under way applies after it, since each was worked out by an older definition. So the parent's rows
// and its last LSN are final, and all that it still does is to tell its children and its index shards so.
//
// A fence is never lifted, since the children may have taken writes. model/reshard_eras.pml checks these rules.

// outlastsFence reports whether a fenced parent still takes a request.
// Those are from its children and its index shards, and none reads a record as it is now.
func outlastsFence(req *shard.Request) bool {
	switch req.Op.(type) {
	case *wire.Request_Pull, *wire.Request_Fetch, *wire.Request_Aggregate, *wire.Request_Refreshes,
		*wire.Request_AwaitIntents:
		return true
	}
	return false
}

// disowned reports whether a later definition than the logged one gives this shard's records to others. The shard
// then turns clients away at once. It may have logged that fence before and lost it, so that its children serve.
// Or it is a child whose cutover the catalog has lost, so that its parent may.
func (l *leader) disowned() bool {
	table := l.term.View().Table(l.table.GetId())
	return table.GetVersion() > l.table.GetVersion() && (!topology.Has(table.Ranges, l.id) || l.cutsOverAgain(table))
}

// inLimbo reports whether the shard can tell an index shard neither that it is current, nor where its changes end.
func (l *leader) inLimbo() bool { return l.fencing && !l.fenced }

// contradicts reports whether a definition would lift this shard's fence, or take its records away without naming
// children. Both come from a catalog that has lost a cutover, and which learns of that from the shard's report.
func (l *leader) contradicts(table *api.Table) bool {
	if table.Dropping {
		return false
	}
	if topology.Has(table.Ranges, l.id) {
		return l.fenced
	}
	return topology.ParentIn(table, l.id) == nil
}

// cutsOverAgain reports whether a definition repeats a cutover that this shard has logged and the catalog has lost.
// An era is then due. Other children may have given out versions, or the parent may have taken writes that are lost.
func (m *machine) cutsOverAgain(table *api.Table) bool {
	stepIn := topology.ChildIn
	if m.fenced {
		stepIn = topology.ParentIn
	}
	logged := stepIn(m.table, m.id).GetCutover()
	return logged != 0 && stepIn(table, m.id).GetCutover() > logged
}

// announceFence spares the index shards and the children the wait for their next question,
// since writes to these records stand still until both know.
func (l *leader) announceFence() {
	failpoint.Hit("parent-fenced")
	l.sendAllGathered() // The feeds below say that no change has been left out.
	for _, b := range l.builds {
		for _, r := range b.Ranges {
			if f := l.feeds[r.Shard]; f != nil && f.subscriber.Node != 0 {
				feed := &wire.Feed{After: f.sent, Through: l.state.Lsn, Fence: topology.ParentIn(l.table, l.id), Prompt: true}
				l.nameTimeline(feed)
				l.term.Tell(f.subscriber, &wire.Request{Op: &wire.Request_Feed{Feed: feed}})
			}
		}
	}
	l.releasePulls()
}

// Heirs makes a base shard a shard.Parent. This replica's own definition may be from long before its step.
func (m *machine) Heirs(view *topology.View) (heirs []api.ShardID, question *wire.Request) {
	table := view.Table(m.table.GetId())
	if m.table == nil || m.table.Dropping || table == nil || table.Dropping {
		return nil, nil
	}
	first, last, _ := m.hashes()
	for _, r := range table.Ranges[topology.Locate(table.Ranges, first) : topology.Locate(table.Ranges, last)+1] {
		heirs = append(heirs, r.Shard)
	}
	read := &wire.Read{TokenAncestors: []*wire.Written{m.lastWrite()}}
	return heirs, &wire.Request{Op: &wire.Request_Read{Read: read}}
}

// passedTo returns a test of whether a record belongs to one of some machines that has all of this one's writes.
func (m *machine) passedTo(others []shard.Machine) func(key []byte) bool {
	var spans [][2]uint64
	w := m.lastWrite()
	for _, other := range others {
		if heir := other.(*machine); heir.id != m.id && heir.hasWrite(w.Shard, w.Era, w.Lsn) {
			if first, last, known := heir.hashes(); known {
				spans = append(spans, [2]uint64{first, last})
			}
		}
	}
	return func(key []byte) bool {
		return slices.ContainsFunc(spans, func(span [2]uint64) bool {
			hash := schema.RecordHash(m.table, key)
			return span[0] <= hash && hash <= span[1]
		})
	}
}

// Rivals reports whether two machines of different shards may each have a version of one record that the other lacks.
func Rivals(a, b shard.Machine) bool {
	m, n := a.(*machine), b.(*machine)
	follows := func(heir *machine, w *wire.Written) bool { return heir.hasWrite(w.Shard, w.Era, w.Lsn) }
	first, last, known := m.hashes()
	otherFirst, otherLast, otherKnown := n.hashes()
	return m.id != n.id && known && otherKnown && first <= otherLast && otherFirst <= last &&
		!follows(m, n.lastWrite()) && !follows(n, m.lastWrite())
}

// hashes returns the range that the shard has, or had until its fence. That is unknown
// for a child whose table was dropped before the cutover, and for remains that have lost their id.
func (m *machine) hashes() (first, last uint64, known bool) {
	ranges, end := m.table.Ranges, ^uint64(0)
	if step := topology.ParentIn(m.table, m.id); step != nil {
		ranges, end = step.Parents, step.Last
	}
	at := topology.Position(ranges, m.id)
	if at < 0 {
		return 0, 0, false
	}
	return ranges[at].Start, min(topology.LastHash(ranges, at), end), true
}

// lastWrite returns a position that stands for all the writes that this replica has.
func (m *machine) lastWrite() *wire.Written {
	return &wire.Written{Shard: m.id, Era: wire.ShardEraOf(m.timelines.Eras, m.state.Lsn), Lsn: m.state.Lsn}
}
