package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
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

// recordMoves follows the rows of a commit.
func (m *machine) recordMoves(c *wire.Commit) {
	for _, move := range c.LocalMoves {
		if m.state.Moves == nil {
			m.state.Moves = &wire.MoveLog{}
		}
		x := m.locals[move.Local]
		m.state.MovedOrders |= x.OrderBit()
		value := localValue(int(move.Local), x.ValueOf(move.From))
		m.moves().Add(value, &wire.Move{From: move.From, To: move.To, Version: m.state.Lsn}, m.hasLocalRows)
	}
}

// recordEarlierMoves is for a command of data format 6, whose write may have been worked out or prepared at format 5.
// An exact walk may have begun since then.
func recordEarlierMoves(c *wire.BaseCommand) {
	switch {
	case c.Commit != nil:
		recordMovesOf(c.Commit)
	case c.Txn.GetCommit() != nil:
		recordMovesOfBranch(c.Txn.Commit)
	case c.Txn.GetResolve() != nil:
		c.Txn.RecordsMoves = true
	}
}

func recordMovesOfBranch(b *wire.TxnBranch) {
	recordMovesOf(b.Change)
	for _, part := range b.Parts {
		recordMovesOf(part)
	}
}

func recordMovesOf(c *wire.Commit) {
	for _, e := range c.Mutations {
		e.Recorded, e.Reorders = e.Recorded || e.Reorders, false
	}
	if len(c.LocalMoves) > 0 {
		return
	}
	for _, from := range c.LocalDeletes {
		if i := slices.IndexFunc(c.LocalPuts, func(to []byte) bool { return to[1] == from[1] }); i >= 0 {
			c.LocalMoves = append(c.LocalMoves, localMove(from, c.LocalPuts[i]))
		}
	}
}

// localMove takes two results of localRow.
func localMove(from, to []byte) *wire.Move {
	return &wire.Move{Local: uint32(from[1]), From: from[2:], To: to[2:]}
}

// noteMoveAt follows a move that an index shard is to record.
func (m *machine) noteMoveAt(indexShard api.ShardID) {
	for _, b := range m.builds {
		if bit := b.schema.OrderBit(); bit&^m.state.MovedOrders != 0 && topology.Has(b.Ranges, indexShard) {
			m.state.MovedOrders |= bit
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
// and an index that is made again would take their cursors.
func (l *leader) droppedOrders(table *api.Table) (orders uint64) {
	for _, b := range l.builds {
		succeeds := func(x *api.Index) bool {
			return schema.NewIndex(table, x.Definition).RowsIdentity() == b.schema.RowsIdentity()
		}
		if l.hasFormat6() && topology.Build(table, b.Build) == nil && !slices.ContainsFunc(table.Indexes, succeeds) {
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
