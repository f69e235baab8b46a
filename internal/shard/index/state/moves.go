package state

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/shard/moves"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Moves returns the record of the rows that have changed places within their values. Only a Machine may add to it.
func (s *State) Moves() moves.Log {
	return moves.Log{Space: s.space, Prefix: movePrefix, State: s.saved.Moves}
}

// RecordsMoves is false until the shard has logged that the cluster is at data format 6. No exact page may come before that.
func (s *State) RecordsMoves() bool { return s.saved.RecordsMoves }

// MoveSeed is the same for the builds that may share cursors. This one shares none unless every source had a record of moves
// when it began, with none in it. Nor does it share those of an index that was dropped, since rows may then have moved unseen.
func (s *State) MoveSeed() uint64 {
	switch {
	case s.saved.MovedBefore:
		return moves.Seed(uint32(s.Index.Build))
	case s.Index.FirstBuild != 0:
		return moves.Seed(^uint32(s.Index.FirstBuild))
	}
	return 0
}

// GaveUnstampedCursors reports whether a cursor without the seed is this build's own, from before all its recorded moves.
func (s *State) GaveUnstampedCursors() bool { return s.saved.GaveUnstampedCursors }

// MovesIn yields the moves among the mutations of whole changes, each with its value.
func MovesIn(mutations []*wire.Mutation) iter.Seq2[[]byte, *wire.Move] {
	return func(yield func([]byte, *wire.Move) bool) {
		for i, leave := range mutations {
			if !leave.Reorders {
				continue
			}
			value, later := leave.Key[:leave.SortAt], mutations[i+1:]
			at := slices.IndexFunc(later, func(put *wire.Mutation) bool {
				return put.Op == wire.Mutation_PUT && bytes.HasPrefix(put.Key, value) && bytes.Equal(put.Key[put.RecordAt:], leave.Key[leave.RecordAt:])
			})
			if at >= 0 && !yield(value, &wire.Move{From: leave.Key, To: later[at].Key, Version: leave.Version}) {
				return
			}
		}
	}
}

// recordMoves follows the mutations of a feed, of which those up to a checkpoint had been applied before.
func (m *Machine) recordMoves(mutations []*wire.Mutation, checkpoint api.LSN) {
	if !m.RecordsMoves() {
		return
	}
	for value, move := range MovesIn(mutations) {
		if move.Version <= checkpoint {
			continue
		}
		if m.saved.Moves == nil {
			m.saved.Moves = &wire.MoveLog{}
		}
		m.Moves().Add(value, move, m.mayHaveRows)
	}
}

// mayHaveRows is true of every value until the backfill has brought all entries.
func (m *Machine) mayHaveRows(value []byte) (found bool) {
	m.Scan(value, keys.PrefixEnd(value), false, func(Entry) bool {
		found = true
		return false
	})
	return found || !m.CoversAll()
}
