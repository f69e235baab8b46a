package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard's ancestors are the shards that its records have come from, by any number of splits and merges. It keeps how each
// one's change log ended (wire/ancestors.go). By that it judges their tokens, and gives a retry the token that its first try got.

// bequest returns the ancestors of a sealed parent's children.
func (m *machine) bequest(step *api.ReshardStep) []*wire.Ancestor {
	return append(slices.Clip(m.timelines.Ancestors), wire.NewAncestor(step, m.id, m.timelines.Eras, m.state.Lsn))
}

// inheritedAncestors returns those of the parents' bequests that had some of this child's hashes.
func (m *machine) inheritedAncestors(step *api.ReshardStep, finals []*wire.Final) (ancestors []*wire.Ancestor) {
	at := topology.Position(step.Children, m.id)
	first, last := step.Children[at].Start, min(topology.LastHash(step.Children, at), step.Last)
	for _, f := range finals {
		for _, a := range f.Ancestors {
			if a.Overlaps(first, last) {
				ancestors = wire.AddAncestor(ancestors, a)
			}
		}
	}
	return ancestors
}

// hasWrite reports whether the records reflect a write of this shard, or of an ancestor.
func (m *machine) hasWrite(shard api.ShardID, era uint64, lsn api.LSN) bool {
	if shard == m.id {
		return lsn <= m.state.Lsn && wire.ShardEraOf(m.timelines.Eras, lsn) == era
	}
	return wire.FindAncestor(m.timelines.Ancestors, shard).Has(era, lsn)
}

// lostWrite refuses a read that names a write which the records do not reflect.
func (m *machine) lostWrite(read *wire.Read) *api.Error {
	if !m.hasWrite(m.id, read.TokenEra, read.TokenLsn) {
		return token.NoSuchWrite(m.id)
	}
	for _, w := range read.TokenAncestors {
		if !m.hasWrite(w.Shard, w.Era, w.Lsn) {
			return token.NoSuchWrite(w.Shard)
		}
	}
	return nil
}

// tokenOf returns the token for a write's result, which may have been copied from an ancestor.
func (l *leader) tokenOf(result *wire.IdempotencyRecord) string {
	shard, eras := l.id, l.timelines.Eras
	if result.Shard != 0 {
		shard, eras = result.Shard, wire.FindAncestor(l.timelines.Ancestors, result.Shard).GetEras()
	}
	return token.OfWrite(l.term.View(), l.table, shard, wire.ShardEraOf(eras, result.Version), result.Version)
}
