package state

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The shard keeps how each ancestor of its sources ended (wire/ancestors.go), so that it can judge their tokens without asking.
// It works that out at a cutover. Of the splits and merges before its build, it hears with the last chunk of each source.
//
// Nothing here goes by the catalog or by the order of ids. A copy of the catalog may be old, and ids need not rise across a restore.

// Ancestor returns how a shard ended that has been split or merged, if all its changes are here. Otherwise it returns nil.
func (s *State) Ancestor(shard api.ShardID) *wire.Ancestor { return s.ancestors[shard] }

// Had reports whether a source or an ancestor has had the records of a hash.
func (s *State) Had(shard api.ShardID, hash uint64) bool {
	if source, isSource := s.sources[shard]; isSource {
		return s.Table.Ranges[source].Start <= hash && hash <= topology.LastHash(s.Table.Ranges, source)
	}
	a := s.ancestors[shard]
	return a != nil && a.Overlaps(hash, hash)
}

// Resharded reports whether any source has an ancestor.
func (s *State) Resharded() bool { return len(s.ancestors) > 0 }

func (m *Machine) noteAncestor(a *wire.Ancestor) {
	known := m.ancestors[a.Shard]
	if a = known.Common(a); !a.EqualVT(known) {
		m.ancestors[a.Shard] = a
		m.space.Set(binary.BigEndian.AppendUint32([]byte{ancestorPrefix}, uint32(a.Shard)), wire.Encode(a))
	}
}

func (m *Machine) loadAncestors() {
	m.ancestors = map[api.ShardID]*wire.Ancestor{}
	m.space.Scan([]byte{ancestorPrefix}, []byte{ancestorPrefix + 1}, false, func(_, value []byte) bool {
		a := &wire.Ancestor{}
		wire.MustDecode(a, bytes.Clone(value))
		m.ancestors[a.Shard] = a
		return true
	})
}
