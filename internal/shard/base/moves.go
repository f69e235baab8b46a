package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/moves"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A base shard records the moves in its local indexes, as an index shard does its own (package moves). No such record passes
// to a child or to a new build. Walks outlast those all the same if no row of the index has ever moved, so the shard also
// remembers in which orders some has, and its children inherit that.

func (m *machine) moves() moves.Log {
	return moves.Log{Space: m.space, Prefix: movePrefix, State: m.state.Moves}
}

// localValue names a partition of one local index. The keys of its entries begin with that, after localPrefix.
func localValue(at int, partition []byte) []byte { return append([]byte{byte(at)}, partition...) }

// recordMoves follows the rows of a commit. Both of its lists are results of localRow.
func (m *machine) recordMoves(c *wire.Commit) {
	for _, from := range c.LocalDeletes {
		i := slices.IndexFunc(c.LocalPuts, func(to []byte) bool { return to[1] == from[1] })
		if i < 0 {
			continue
		}
		at, move := int(from[1]), &wire.Move{From: from[2:], To: c.LocalPuts[i][2:], Version: m.state.Lsn}
		if m.noteMoveIn(m.locals[at]); !m.state.RecordsMoves {
			continue
		}
		if m.state.Moves == nil {
			m.state.Moves = &wire.MoveLog{}
		}
		m.moves().Add(localValue(at, m.locals[at].ValueOf(move.From)), move, m.hasLocalRows)
	}
}

// noteMoveIn must leave the state of data format 5 as it is. But an index shard may have heard of format 6 before this one,
// and have begun an exact walk. Its build is older than this shard's record, and so hands no cursor on to the next.
func (m *machine) noteMoveIn(x *schema.Index) {
	if m.state.RecordsMoves {
		m.state.MovedOrders |= x.OrderBit()
	}
}

// beginMovesPause is how often a query looks whether the record has begun.
const beginMovesPause = 5 * time.Millisecond

// beginRecordingMoves has a shard of data format 5 record the moves of all commits after a command. That it is logged
// covers the writes that were worked out before, and a later leader that has yet to hear of format 6.
func (l *leader) beginRecordingMoves() {
	if l.state.RecordsMoves || l.table == nil || l.beginningMoves || !l.mayUse(version.ExactWalks) {
		return
	}
	l.beginningMoves = true
	l.propose(&wire.BaseCommand{RecordsMoves: true}, func(any) { l.beginningMoves = false })
}

// noteMoveAt follows a move that an index shard is to record.
func (m *machine) noteMoveAt(indexShard api.ShardID) {
	for _, b := range m.builds {
		if b.schema.OrderBit()&^m.state.MovedOrders != 0 && topology.Has(b.Ranges, indexShard) {
			m.noteMoveIn(b.schema)
		}
	}
}

func (m *machine) hasLocalRows(value []byte) (found bool) {
	first := append([]byte{localPrefix}, value...)
	m.space.Scan(first, keys.PrefixEnd(first), false, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

// droppedOrders returns the orders of the indexes that a definition leaves without a build. Their rows can then move unseen,
// and an index that is made again would take their cursors. From data format 7 the catalog sees to that, and spares the other indexes.
func (l *leader) droppedOrders(table *api.Table) (orders uint64) {
	if table.HasLostAnIndex {
		return 0
	}
	for _, b := range l.builds {
		succeeds := func(x *api.Index) bool {
			return schema.NewIndex(table, x.Definition).RowsIdentity() == b.schema.RowsIdentity()
		}
		if topology.Build(table, b.Build) == nil && !slices.ContainsFunc(table.Indexes, succeeds) {
			orders |= b.schema.OrderBit()
		}
	}
	return orders
}

// stampOf returns the stamp for the cursors of a local index's page, or false if its own cursor may have been crossed.
func (m *machine) stampOf(o order, p *schema.Plan) (stamp schema.Stamp, ok bool) {
	if !p.Exact() {
		return stamp, true
	}
	if m.state.InheritedOrders&o.OrderBit() != 0 {
		stamp.Digest = moves.Seed(uint32(m.id))
	}
	value := slices.Concat(o.prefix[1:], p.Value)
	if p.Resumes() {
		if passed, ok := m.moves().Since(value, p.MovesPassed(0), p.Crosses); !ok || !p.FollowsOn(stamp.Digest+passed) {
			return stamp, false
		}
	}
	now := m.moves().Position(value)
	stamp.Add(0, now.Count, now.Digest)
	return stamp, true
}
