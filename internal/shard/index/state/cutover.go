package state

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// When base shards split or merge, no entry changes. The shard takes all the parents' changes, up to their seals, and then
// logs a cutover, by which the children become its sources instead. So a record's changes still apply in order,
// and attempts of different shards are never compared. A build is never being scanned at that time.

func (m *Machine) cutOver(step *api.ReshardStep) {
	at, s := m.sources[step.Parents[0].Shard], m.saved
	invariant.Check(m.ScannedAll(), "a build meets a cutover only once every source has been scanned")
	var ends []*wire.Position
	for i, parent := range step.Parents {
		m.noteAncestor(wire.NewAncestor(step, parent.Shard, m.eras[at+i], m.Checkpoint(at+i)))
		ends = append(ends, &wire.Position{Lsn: m.Checkpoint(at + i), Timeline: m.Timeline(at + i)})
	}
	first := wire.FirstPosition(ends)
	s.Checkpoints = splice(s.Checkpoints, at, step, first.Lsn)
	s.Timelines = splice(s.Timelines, at, step, first.Timeline)
	s.ScanEnds = splice(s.ScanEnds, at, step, first.Lsn+1)
	s.Newest = splice(s.Newest, at, step, first.Lsn)
	s.ResolvedTerms = splice(s.ResolvedTerms, at, step, 0)
	s.ResolvedSequences = splice(s.ResolvedSequences, at, step, 0)
	s.Receipts = splice(s.Receipts, at, step, 0)
	s.ChunksAhead = slices.DeleteFunc(s.ChunksAhead, func(c *wire.ChunkAhead) bool {
		return at <= int(c.Source) && int(c.Source) < at+len(step.Parents)
	})
	for _, c := range s.ChunksAhead {
		if int(c.Source) > at {
			c.Source = uint32(int(c.Source) + len(step.Children) - len(step.Parents))
		}
	}
	m.cutOverEras(at, step)
	m.claims.CutOver(at, step)

	// Every replica of every index shard applies a wave's cutovers at the same moment, so each must be cheap.
	m.Table, m.tableUnsaved = Definition(m.Table, m.Index), true
	m.Table.Ranges, m.Table.Version = topology.CutOver(m.Table.Ranges, step), max(m.Table.Version, step.Cutover)
	for _, parent := range step.Parents {
		delete(m.sources, parent.Shard)
		m.unpermit(parent.Shard)
	}
	m.listSources(at)
}

// splice takes a list with one element for each source, and puts a value for each child where the parents' began.
func splice[T any](list []T, at int, step *api.ReshardStep, value T) []T {
	return slices.Replace(list, at, at+len(step.Parents), slices.Repeat([]T{value}, len(step.Children))...)
}
