package base

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// ListPending makes a base shard a shard.PendingLister. See index/unique/stalled.go for its use.
// model/pendingvalues_log.pml checks which definitions it may read past.
func (m *machine) ListPending(to api.ShardID, q *wire.ListPending, unapplied iter.Seq[[]byte]) *wire.PendingValues {
	b, feed := m.build(q.Build), &wire.Feed{}
	if m.sealed && !m.leavesRecordsInSight(m.table, q) {
		return nil
	}
	if b != nil && q.Scan != nil {
		return m.scanValues(b, to, q.Scan)
	}
	if b != nil {
		feed = m.feed(b, to, q.Checkpoint, maxBytesRead)
	}
	if feed.Trimmed && q.MayScan {
		return m.scanValues(b, to, &wire.RecordScan{After: max(q.Checkpoint, b.scan.Start)})
	}
	if feed.Trimmed || q.Scan != nil {
		return nil
	}
	knowsBuild, version := b != nil, m.table.GetVersion()
	said := &wire.PendingValues{}
	list := func(mutations []*wire.Mutation) { said.Values = appendTaken(said.Values, mutations, to) }
	list(feed.Mutations)
	if feed.More { // Whatever is applied before the next question comes after this part, so the last part misses nothing.
		said.MoreAfter = feed.Through
		return said
	}
	said.Copied = m.copiedAncestors()
	if len(q.Children) > 0 {
		said.Listed = (&wire.Ancestor{Shard: m.id, Eras: m.timelines.Eras, Last: m.state.Lsn}).CloneVT()
	}
	for _, branch := range m.ledger.AllPrepared() { // Each may have committed at its home.
		list(branch.Change.Mutations)
	}
	for command := range unapplied {
		var c wire.BaseCommand
		// A power cut can set the applied state back to before a recent definition. That changes no record, and every
		// change from the build's start on has its mutations. So the pending-value report is the same as if it had been applied.
		if wire.MustDecode(&c, command); m.leavesRecordsInSight(c.Define, q) {
			if c.Define.Version > version {
				hasBuild := kept(topology.Build(c.Define, q.Build))
				if knowsBuild && !hasBuild {
					return nil
				}
				knowsBuild, version = hasBuild, c.Define.Version
			}
			continue
		}
		if c.Fill != nil { // A child takes the oldest of its parents' last definitions.
			said.Copied = appendParent(said.Copied, c.Fill.GetTo())
			if last := c.Fill.GetTo().GetFinal().GetTable(); last != nil && (version == 0 || last.Version < version) {
				knowsBuild, version = kept(topology.Build(last, q.Build)), last.Version
			}
			continue
		}
		// Any other kind of command, such as an unforeseen seal, may lead to values that this log does not show. A load comes
		// before the table's first build.
		if c.Commit == nil && c.Txn == nil && c.Resumption == nil && !c.Reconciled && c.Load == nil && !isUpkeep(&c) {
			return nil
		}
		list(c.Commit.GetMutations())
		list(c.Txn.GetPrepare().GetChange().GetMutations())
		list(c.Txn.GetCommit().GetChange().GetMutations())
	}
	// A build is removed for good. So a log that lacks one which a later version has is from before it began, and the
	// build's scan will bring its values. A log without any definition has taken no write.
	if !knowsBuild && version >= max(q.BuildingIn, 1) {
		return nil
	}
	return said
}

// scanValues lists the values of some records in place of their changes, which the change log lacks. A record's version is
// the LSN of its last change. A value that it has had meanwhile, and has let go, is free.
func (m *machine) scanValues(b *build, to api.ShardID, part *wire.RecordScan) *wire.PendingValues {
	said, rows, size := &wire.PendingValues{Scan: part.CloneVT(), MoreAfter: m.state.Lsn, Copied: m.copiedAncestors()}, 0, 0
	m.scanRecords(part.From, func(key []byte, stored *wire.Stored) bool {
		if rows >= layout.SliceRows || size >= maxBytesRead {
			said.NextKey = bytes.Clone(key)
			return false
		}
		if rows, size = rows+1, size+len(stored.Record); stored.Version > part.After {
			puts, _ := b.putsFor(key, stored)
			said.Values, rows = appendTaken(said.Values, puts, to), rows+len(puts)
		}
		return true
	})
	return said
}

// copiedAncestors returns how the shards ended whose records this one has copied. Its change log has none of their values.
func (m *machine) copiedAncestors() (copied []*wire.Ancestor) {
	for _, a := range m.timelines.Ancestors {
		copied = append(copied, a.CloneVT())
	}
	for _, c := range m.state.Copies {
		copied = appendParent(copied, c)
	}
	return copied
}

// appendParent adds a parent that a child has copied to its end. Until then, a parent that is rolled back has the child begin again.
func appendParent(copied []*wire.Ancestor, c *wire.Copy) []*wire.Ancestor {
	if parent := wire.FindAncestor(c.GetFinal().GetAncestors(), c.GetParent()); parent != nil {
		copied = append(copied, parent.CloneVT())
	}
	return copied
}

// listAttempts answers at once with the values that the attempts under way have claimed at the asking index shard.
// The replica adds them to its pending-value report.
func (l *leader) listAttempts(req *shard.Request) {
	claimed := &wire.PendingValues{}
	for g := range l.locks.All() {
		if w := writeOf(g); w != nil {
			claimed.Values = appendTaken(claimed.Values, w.intended, req.From.Shard)
		}
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_PendingValues{PendingValues: claimed}})
}

// appendTaken adds the values that some mutations give to records, at one index shard.
func appendTaken(values [][]byte, mutations []*wire.Mutation, index api.ShardID) [][]byte {
	for _, e := range mutations {
		if e.Shard == index && e.Op == wire.Mutation_PUT {
			values = append(values, bytes.Clone(e.Key[:e.RecordAt]))
		}
	}
	return values
}

// leavesRecordsInSight reports whether a definition, which may be nil, leaves this shard its records, or gives them to
// children that are asked too.
func (m *machine) leavesRecordsInSight(table *api.Table, q *wire.ListPending) bool {
	children := topology.ParentIn(table, m.id).GetChildren()
	asked := len(children) > 0 && slices.EqualFunc(children, q.Children, (*api.Range).EqualVT)
	return table != nil && !table.Dropping && (topology.Has(table.Ranges, m.id) || asked)
}

// isUpkeep reports whether a command changes no record, and nothing that a request is judged by.
func isUpkeep(c *wire.BaseCommand) bool {
	return c.Scanned != nil || c.Trim != 0 || c.Revealed != 0 || c.Age || len(c.Purge) > 0 || c.Advance != nil ||
		c.Lapses != nil || c.RecordsMoves && c.Define == nil
}
